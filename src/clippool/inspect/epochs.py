"""What is kept of one run of one sample, and the one score to which a reducer takes several."""

import re
from contextlib import nullcontext
from typing import NamedTuple, NoReturn

from inspect_ai._eval.task.results import reduce_scores
from inspect_ai.log import EvalSample
from inspect_ai.scorer import SampleScore, Score, ScoreReducer

from clippool.formats.readers.inspect_scores import Scores, has_fault, scores_of
from clippool.model.preparing import setting_up

Run = tuple[str, int]  # a sample's id, and an epoch

# A key or a package is lacking, or a provider refuses the key. Graders and helpers load only when first used.
_OF_THE_WORKER = re.compile("PrerequisiteError: |AuthenticationError: Error code: 401")


class Epoch(NamedTuple):
    scores: dict[str, Score]  # by scorer
    error: str | None
    retries: int
    seconds: float
    is_workers_fault: bool = False  # as when its sandbox could not be made

    @classmethod
    def of(cls, sample: EvalSample) -> "Epoch":
        error = sample.error.message if sample.error else None
        retries, lacks = (
            len(sample.error_retries or ()),
            sample.error and _OF_THE_WORKER.search(sample.error.traceback),
        )
        is_workers_fault = sample.total_time is None or bool(lacks)
        return cls(sample.scores or {}, error, retries, sample.total_time or 0, is_workers_fault)

    @property
    def numbers(self) -> Scores:
        return _numbers(self.scores)

    @property
    def is_cancelled(self) -> bool:
        return (self.error or "").startswith(("CancelledError(", "Cancelled("))

    def has_fault(self, scorer: str | None = None) -> bool:
        """Whether it crashed, had a grader fail, or got no score at all."""
        reasons = {name: {"reason": score.reason} for name, score in self.scores.items()}
        return has_fault({"scores": reasons, "error": self.error}, scorer) or not self.numbers


def first_error(epochs: list[Epoch]) -> str | None:
    return next((one.error for one in epochs if one.error), None)


def raise_for(epochs: list[Epoch], why: str) -> NoReturn:
    """An error earns a declared score only if it is that of a sample which had begun, on a fit worker."""
    is_own = epochs and not (epochs[-1].is_workers_fault or epochs[-1].is_cancelled)
    with nullcontext() if is_own else setting_up():
        raise RuntimeError(why)


def _numbers(scores: dict[str, Score]) -> Scores:
    return scores_of({scorer: {"value": score.value} for scorer, score in scores.items()})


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
