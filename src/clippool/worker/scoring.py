"""From what a team's function gives or raises to what a worker sends."""

import os
import traceback
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.scores import is_score, summarize_rollouts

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


def leaves_of(error: BaseException) -> list[BaseException]:
    """The errors in a group, such as `asyncio.TaskGroup` raises, or else the error itself."""
    if isinstance(error, BaseExceptionGroup):
        return [leaf for each in error.exceptions for leaf in leaves_of(each)]
    return [error]
