"""A final job with its counted reports, which are judged once however many questions are asked of it."""

from collections.abc import Callable, Sequence
from functools import cache, cached_property
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.analysis.audit import scores_and_names
from clippool.analysis.pairing import Tasks
from clippool.model.errors import Conflict, Expired, Invalid
from clippool.model.job import Job
from clippool.model.no_result import Incomplete
from clippool.model.report import CountedReport
from clippool.model.result import Result
from clippool.model.spec import Spec
from clippool.pooling import arguments_of
from clippool.pooling.interval import Interval
from clippool.pooling.reports import Floats, Ints
from clippool.pooling.sides import Side, pool_sides
from clippool.stopping import Scores


class Counted(NamedTuple):
    """A job's counted reports, in the order of their shards."""

    scores: Scores
    name_of: Callable[[int], str]  # a worker's name, from its key
    samples: NDArray[np.uint64]  # each report's `sample_key`, or 0


class Judged(NamedTuple):
    """What this release's estimator makes of those reports."""

    result: Result
    side_at: Callable[[int], Side | None]
    intervals: dict[int, Interval]  # by the place of each metric that has an estimate


class Singles(NamedTuple):
    """A job's single rollouts. NaN is no score, or no length."""

    shard: Ints
    scores: Floats  # by rollout and metric
    seconds: Floats
    uri: NDArray[np.object_]


class Evaluation:
    """One model's scores on a set of tasks. `counted` is None if the job's reports have expired."""

    def __init__(self, job: Job, counted: Counted | None) -> None:
        self.job, self.result, self.has_reports = job, final_result(job), counted is not None
        self._counted, self._judged = counted, dict[frozenset[str], Judged]()
        self.later_doubts = frozenset[str]()  # its workers that were not yet in doubt when it closed
        self.singles: Singles | None = None
        self.has_clusters = False  # whether some shard is known to hold several tasks
        self.notes: list[str] = []  # of one that was read from files: what was left out, and why

    def relabel(self, labels: dict[str, str]) -> None:
        """Use the labels that the job has now, in place of those that it was submitted with."""
        self.job = replace(self.job, spec=replace(self.job.spec, labels=labels or None))

    def doubt(self, workers: Sequence[str]) -> None:
        """Allow for these workers too, which are in doubt today."""
        if workers:
            self.later_doubts = frozenset(workers).difference(self.result.doubted_workers) & self._workers

    @classmethod
    def of(cls, job: Job, reports: Sequence[CountedReport] | None) -> "Evaluation":
        if reports is None:
            return cls(job, None)
        scores, name_of = scores_and_names(job.spec, reports)
        samples = {one.shard: one.sample for one in reversed(reports)}
        return cls(
            job, Counted(scores, name_of, np.array([samples[at] for at in sorted(samples)], np.uint64))
        )

    @classmethod
    def pooled(cls, name: str, spec: Spec, counted: Counted) -> "Evaluation":
        """Reports that no cluster has seen, such as a file's."""
        judged = _judge(spec, counted, frozenset())
        if judged.result.estimate is None:
            raise Invalid(f"{name} has no score for its first metric")
        found = cls(Job(id=name, status="final", spec=spec, accepted_at="", result=judged.result), counted)
        found._judged[frozenset()] = judged
        return found

    def __getstate__(self) -> dict[str, object]:
        """A copy in another process judges its reports again."""
        return self.__dict__ | {"_judged": {}}

    def __repr__(self) -> str:
        return f"<evaluation {self.job.id}>"

    @property
    def counted(self) -> Counted:
        if self._counted is None:
            raise Expired(f"the counted reports of job {self.job.id} have expired")
        return self._counted

    @cached_property
    def tasks(self) -> Tasks:
        past = np.zeros(self.job.spec.shards, bool)
        past[[*self.result.skipped, *self.result.unused]] = True
        spec, (scores, _, samples) = self.job.spec, self.counted
        return Tasks(spec, scores.shard, samples.view(np.int64), past, spec.group_index())

    @cached_property
    def is_counted(self) -> NDArray[np.bool_]:
        """By shard."""
        return np.bincount(self.tasks.shards, minlength=self.job.spec.shards) > 0

    @cached_property
    def _workers(self) -> set[str]:
        scores, name_of, _ = self.counted
        shared = () if scores.provenance is None else (one.others for one in scores.provenance if one)
        return set(map(name_of, np.unique(scores.worker).tolist())).union(*shared)

    def judged(self, doubted: frozenset[str] = frozenset()) -> Judged:
        """The reports as they are judged if these workers are doubted, as well as the job's own."""
        if doubted := doubted.union(self.result.doubted_workers, self.later_doubts):
            doubted &= self._workers
        if doubted not in self._judged:
            self._judged[doubted] = _judge(self.job.spec, self.counted, doubted)
        return self._judged[doubted]

    def place_of(self, metric: str | None) -> int:
        """Among the job's metrics. None is the first."""
        names = list(self.job.spec.metrics or ())
        if metric and metric not in names:
            raise Invalid(f"{self.job.id} has no metric named {metric!r}; it has {names or 'one, unnamed'}")
        return names.index(metric) if metric else 0

    def side(self, metric: str | None, doubted: frozenset[str] = frozenset()) -> Side | None:
        return self.judged(doubted).side_at(self.place_of(metric))

    def scored_side(self, metric: str | None, doubted: frozenset[str] = frozenset()) -> Side:
        if not (side := self.side(metric, doubted)):
            raise Conflict(f"{self.job.id} has no score for {metric or 'its first metric'}")
        return side

    def doubts_from(self, other: "Evaluation") -> frozenset[str]:
        """A fault that only the later of two jobs knew of may be in the earlier too."""
        if (goal := other.job.spec.stop) and goal.baseline == self.job.id:
            return frozenset(goal.baseline_doubted)
        return frozenset(other.result.doubted_workers if self.job.owner == other.job.owner else ())


def _judge(spec: Spec, counted: Counted, doubted: frozenset[str]) -> Judged:
    intervals: dict[int, Interval] = {}
    result, side_at = pool_sides(
        *counted.scores, counted.name_of, arguments_of(spec) | {"doubted": doubted}, intervals
    )
    return Judged(result, cache(side_at), intervals)


def final_result(job: Job) -> Result:
    if job.result is None:
        raise Conflict(f"job {job.id} is still running, so it has no estimate to compare")
    if job.result.estimate is None:
        raise Incomplete(f"job {job.id} is {job.status}, so it has no estimate to compare", job)
    return job.result
