"""From what a team's function gives or raises to what a worker sends."""

import math
import os
import traceback
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any

from clippool.model import limits
from clippool.model.errors import Invalid, RetryLater
from clippool.model.scores import is_score, summarize_rollouts
from clippool.wire.work import MAX_RETRY_S, Record
from clippool.worker.commands import Outcome

Scores = tuple[float | None, ...]  # one rollout's, in the order of the job's metrics


def scores_of(given: Any, metrics: Sequence[str]) -> Scores:
    """Check and copy one rollout's scores. Extra metrics are dropped, and a plain number is the first metric.

    >>> scores_of({"cost": 2, "note": "x"}, ["pass", "cost"])
    (None, 2.0)
    """
    if not isinstance(given, Mapping):
        summarize_rollouts([{metrics[0]: given} if metrics else given])
        values: list[Any] = [given, *[None] * (len(metrics) - 1)]
    elif not metrics:
        raise Invalid(f"the task gave a dict of {list(given)[:16]}, but the job's spec names no metrics")
    elif given and not any(name in given for name in metrics):
        raise Invalid(f"the task gave {list(given)[:16]}, but the job's metrics are {list(metrics)}")
    else:
        values = [given.get(name) for name in metrics]
        summarize_rollouts([dict(zip(metrics, values, strict=True))])
    return tuple(float(value) if is_score(value) else None for value in values)


def record_of(rollouts: Sequence[Scores], metrics: Sequence[str]) -> Record | None:
    """The record of a whole shard, or None if no rollout has a score."""
    headline = metrics[0] if metrics else None
    named = [dict(zip(metrics, each, strict=True)) if metrics else each[0] for each in rollouts]
    summary = summarize_rollouts(named, headline)
    if not summary:
        return None
    values: list[Any] = [None if value == math.inf else value for value in summary.values]
    measures = {name: tuple(values[3 * at : 3 * at + 3]) for at, name in enumerate(summary.metrics or [""])}
    estimate, precision, n = measures.pop(headline or "")
    return Record(estimate, precision, n, summary.unscored, measures or None)


def describe(error: BaseException) -> str:
    """The error and where it was raised. The whole traceback goes to the worker's own log.

    A long message loses its middle: it often quotes another traceback, whose end says what went wrong.
    """
    ours = os.path.dirname(__file__)
    frames = [at for at in traceback.extract_tb(error.__traceback__) if os.path.dirname(at.filename) != ours]
    place = f" (at {os.path.basename(frames[-1].filename)}:{frames[-1].lineno})" if frames else ""
    if isinstance(error, Invalid | ImportError):
        place = ""
    message = traceback.TracebackException.from_exception(error)  # the error's own `__str__` may raise
    text, most = f"{type(error).__name__}: {message}{place}", limits.MAX_FAILURE_CHARS
    if len(text) > most:
        text = f"{text[: most // 4]} [...] {text[-(most - most // 4 - 7) :]}"
    return text.encode(errors="replace").decode()


def log_error(error: BaseException) -> None:
    """The log's disk may be full, or its pipe closed. The attempt must end all the same."""
    with suppress(OSError, ValueError):
        traceback.print_exception(error)


def failure_of(error: BaseException) -> Outcome:
    leaves = leaves_of(error)
    if real := [each for each in leaves if not isinstance(each, RetryLater)]:
        log_error(error)
        return Outcome(error=describe(real[0]), cause="error")
    retry_s = min(max(each.seconds for each in leaves if isinstance(each, RetryLater)), MAX_RETRY_S)
    return Outcome(error=f"the task asked to be run again in {retry_s:g} s", retry_s=float(retry_s))


def leaves_of(error: BaseException) -> list[BaseException]:
    """The errors in a group, such as `asyncio.TaskGroup` raises, or else the error itself."""
    if isinstance(error, BaseExceptionGroup):
        return [leaf for each in error.exceptions for leaf in leaves_of(each)]
    return [error]
