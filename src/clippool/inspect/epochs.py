"""What is kept of one run of one sample, and the one score to which a reducer takes several."""

import math
import os
import re
import time
from collections.abc import Callable, Mapping
from contextlib import nullcontext
from pathlib import PurePath
from typing import Any, NamedTuple, NoReturn

from inspect_ai import Task
from inspect_ai._eval.task.error import SampleErrorHandler
from inspect_ai._eval.task.results import reduce_scores
from inspect_ai.log import EvalError, EvalSample
from inspect_ai.log._samples import ActiveSample, sample_active
from inspect_ai.scorer import SampleScore, Score, ScoreReducer
from inspect_ai.solver import TaskState

from clippool.formats.readers.inspect_scores import Scores, has_fault, scores_of
from clippool.model.errors import RetryLater
from clippool.model.preparing import setting_up
from clippool.model.stages import UNHEARD, Stages

Run = tuple[str, int]  # a sample's id, and an epoch

# A key or a package is lacking, or a provider refuses the key. Graders and helpers load only when first used.
_OF_THE_WORKER = re.compile("PrerequisiteError: |AuthenticationError: Error code: 401")
# Each provider words its 401 in its own way.
_IN_MODEL_CALL = re.compile(r'inspect_ai/model/_model\.py", line \d+, in _generate$', re.MULTILINE)
_REFUSED_KEY = re.compile(
    r"^[\w.]+(AuthenticationError:|: (.{0,40}[ ('])?401\b)|StatusCode\.UNAUTHENTICATED"
    r"|\((UnrecognizedClient|ExpiredToken|InvalidSignature)Exception\)",
    re.MULTILINE,
)
_IMPORT_ERRORS = "ModuleNotFoundError(", "ImportError(", "PackageNotFoundError("
_FILE_OF_FRAME = re.compile(r'File "(?!<frozen)(.*)", line \d')
_LOADED_AT = time.time()
_RAISED = "_clippool_raised"  # of an `ActiveSample`, since its log has only the error's text
_count_error = SampleErrorHandler.__call__


def _keep_error(handler: SampleErrorHandler, error: BaseException, **keywords: Any) -> Any:
    if active := sample_active():
        setattr(active, _RAISED, error)
    return _count_error(handler, error, **keywords)


SampleErrorHandler.__call__ = _keep_error  # type: ignore[method-assign, assignment]


class Epoch(NamedTuple):
    scores: dict[str, Score]  # by scorer
    error: str | None
    retries: int
    seconds: float
    is_workers_fault: bool = False  # as when its sandbox could not be made
    raised: BaseException | None = None  # on a worker

    @classmethod
    def of(cls, sample: EvalSample, active: ActiveSample | None, stages: Stages) -> "Epoch":
        raised = vars(active).pop(_RAISED, None) if active else None
        raised = raised if sample.error and stages is not UNHEARD else None
        error = sample.error.message if sample.error else None
        retries = len(sample.error_retries or ())
        is_workers_fault = sample.total_time is None or bool(sample.error and _is_of_worker(sample.error))
        is_workers_fault |= bool(raised and (_asks_to_wait(raised) or not stages.is_own(raised)))
        return cls(sample.scores or {}, error, retries, sample.total_time or 0, is_workers_fault, raised)

    @property
    def numbers(self) -> Scores:
        return _numbers(self.scores)

    @property
    def is_cancelled(self) -> bool:
        return (self.error or "").startswith(("CancelledError(", "Cancelled("))

    @property
    def has_own_error(self) -> bool:
        """Whether the sample raised once it had begun, on a fit worker. Only that earns a declared score."""
        return bool(self.error) and not (self.is_workers_fault or self.is_cancelled)

    def has_fault(self, scorer: str | None = None) -> bool:
        """Whether it crashed, had a grader fail, or got no score at all."""
        reasons = {name: {"reason": score.reason} for name, score in self.scores.items()}
        return has_fault({"scores": reasons, "error": self.error}, scorer) or not self.numbers


def _was_installed(path: str) -> bool:
    """Code that is in no file, or in a newer one than this process, may be what the model wrote.

    Cython's frames name sources that were never installed, and a zipped module's path goes on past its file.
    """
    files = (one for one in (PurePath(path), *PurePath(path).parents) if os.path.isfile(one))
    return path.endswith((".pyx", ".pxi", ".pxd")) or any(os.path.getmtime(one) < _LOADED_AT for one in files)


def _is_of_worker(error: EvalError) -> bool:
    lacks_package = error.message.startswith(_IMPORT_ERRORS) and all(
        map(_was_installed, _FILE_OF_FRAME.findall(error.traceback))
    )
    is_refused = _IN_MODEL_CALL.search(error.traceback) and _REFUSED_KEY.search(error.traceback)
    return lacks_package or bool(is_refused or _OF_THE_WORKER.search(error.traceback))


def _asks_to_wait(error: BaseException | None) -> bool:
    if isinstance(error, BaseExceptionGroup):
        return all(map(_asks_to_wait, error.exceptions))
    return isinstance(error, RetryLater)


def before_cleanup(task: Task, note: Callable[[TaskState], None]) -> None:
    """Have it tell of each sample that has been scored or has failed, while its sandbox is still there."""

    async def cleanup(state: TaskState) -> None:
        try:
            note(state)
        finally:
            if own:
                await own(state)

    own, task.cleanup = task.cleanup, cleanup


def first_error(epochs: list[Epoch]) -> str | None:
    return next((one.error for one in epochs if one.error), None)


def raise_for(failed: list[Epoch], why: str) -> NoReturn:
    """The worker judges an epoch's error as it does any other, by its cause."""
    others = [one for one in failed if not one.has_own_error]
    cause = next((one.raised for one in others + failed if one.raised), None)
    if cause and all(_asks_to_wait(one.raised) for one in failed):
        raise cause
    with nullcontext() if failed and not others else setting_up():
        raise RuntimeError(why) from cause


def _numbers(scores: dict[str, Score]) -> Scores:
    return scores_of({scorer: {"value": score.value} for scorer, score in scores.items()})


def with_scores(declared: Mapping[str, float], others: list[Epoch]) -> Epoch:
    """An epoch that has only these scores, written as the others write theirs: `mode` tells "I" from 0."""

    def value(scorer: str, key: str | None = None) -> Any:
        if (name := scorer if key is None else f"{scorer}/{key}") not in declared:
            return math.nan
        alike = (one.scores[scorer] for one in others if one.numbers.get(name) == declared[name])
        return next((one.value if key is None else one.as_dict()[key] for one in alike), declared[name])

    shapes = {name: own.value for one in others for name, own in one.scores.items() if _numbers({name: own})}
    values = {
        scorer: {key: value(scorer, key) for key in shape} if isinstance(shape, Mapping) else value(scorer)
        for scorer, shape in shapes.items()
    }
    return Epoch({scorer: Score(value=one) for scorer, one in values.items()}, None, 0, 0)


def reduced(epochs: list[Epoch], reducer: ScoreReducer) -> Scores:
    """Without a metric that an epoch lacks through a fault: the best of three is not the best of four."""
    by_scorer: dict[str, list[SampleScore]] = {}
    for epoch in epochs:
        for scorer, score in epoch.scores.items():
            by_scorer.setdefault(scorer, []).append(SampleScore(score=score, sample_id=0))
    scores = _numbers({scorer: reduce_scores(own, reducer)[0].score for scorer, own in by_scorer.items()})
    return {
        metric: score
        for metric, score in scores.items()
        if not any(metric not in one.numbers and one.has_fault(metric.partition("/")[0]) for one in epochs)
    }
