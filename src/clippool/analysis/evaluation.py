"""A final job with its counted reports, which are judged once however many questions are asked of it."""

from collections import Counter
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.analysis.asked import Asked
from clippool.analysis.audit import scores_and_names
from clippool.analysis.pairing import Tasks, value_range_of
from clippool.model.datasets import datasets_of
from clippool.model.errors import Conflict, Expired, Invalid
from clippool.model.job import Job
from clippool.model.no_result import Incomplete
from clippool.model.report import CountedReport
from clippool.model.result import GroupResult, MetricResult, Result
from clippool.model.samples import filters_of, param_of, reducer_of
from clippool.model.spare_cores import map_on_spare_cores
from clippool.model.spec import Spec
from clippool.pooling import arguments_of
from clippool.pooling.interval import Interval
from clippool.pooling.reports import Floats, Ints, Range
from clippool.pooling.sides import Side, pool_sides
from clippool.stopping import Scores

JUDGING_S, REPORT_S = 2e-3, 5e-7  # about what it takes to judge a job, and what each report adds

F = TypeVar("F", bound=Result | MetricResult | GroupResult)


class Counted(NamedTuple):
    """A job's counted reports, in the order of their shards."""

    scores: Scores
    name_of: Callable[[int], str]  # a worker's name, from its key
    samples: NDArray[np.uint64]  # each report's `sample_key`, or 0


class Judged(NamedTuple):
    """What this release's estimator makes of those reports."""

    result: Result
    side_at: Callable[..., Side | None]
    intervals: dict[int, Interval]  # by the place of each metric that has an estimate


class Singles(NamedTuple):
    """A job's single rollouts. NaN is no score, or no length."""

    shard: Ints
    scores: Floats  # by rollout and metric
    seconds: Floats
    uri: NDArray[np.object_]


def _named_in_full(spec: Spec) -> Spec:
    """The connector for lm-eval names a shard for its first document, whichever others it has."""
    if param_of(spec, "documents_per_shard") in (None, 1) or not spec.shard_names:
        return spec
    size, tasks = (
        param_of(spec, "documents_per_shard"),
        [name.rpartition("/")[0] for name in spec.shard_names],
    )
    strides = Counter(tasks)
    names = [
        f"{name} ({size} by {strides[task]})" for name, task in zip(spec.shard_names, tasks, strict=True)
    ]
    return replace(spec, shard_names=names)


def suites_of(spec: Spec, asked: Asked | None) -> frozenset[str]:
    """Those within which a harness numbered the job's tasks."""
    suites = param_of(spec, "suites_in_files")
    return frozenset(map(str, suites if isinstance(suites, list) else asked.suites if asked else ()))


class Evaluation:
    """One model's scores on a set of tasks. `counted` is None if the job's reports have expired."""

    def __init__(self, job: Job, counted: Counted | None) -> None:
        self.job, self.result, self.has_reports = job, final_result(job), counted is not None
        self._counted, self._judged = counted, dict[frozenset[str], Judged]()
        self._sides: dict[tuple[frozenset[str], int], Side | None] = {}
        self.later_doubts = frozenset[str]()  # its workers that were not yet in doubt when it closed
        self.singles: Singles | None = None
        self.has_clusters = False  # whether some shard is known to hold several tasks
        self.notes: list[str] = []  # of one that was read from files: what was left out, and why
        # What became of each task's epochs, by suite, where that is known. "" is every suite.
        self.reducers = {"": reducer} if (reducer := reducer_of(job.spec)) else {}
        self.filters, self.datasets = filters_of(job.spec), datasets_of(job.spec)
        self.lower_is_better = frozenset[str]()  # the metrics of which its harness says so
        self.epochs: Evaluation | None = None  # the same run before its epochs were reduced
        self.job_names: Sequence[str] = ()  # as in `Tasks`
        self.asked = Asked.of_job(job.spec)
        self.suites = suites_of(job.spec, self.asked)

    def relabel(self, labels: dict[str, str]) -> None:
        """Use the labels that the job has now, in place of those that it was submitted with."""
        self.job = replace(self.job, spec=replace(self.job.spec, labels=labels or None))

    def doubt(self, workers: Sequence[str]) -> None:
        """Allow for these workers too, which are in doubt today."""
        if workers:
            self.later_doubts = frozenset(workers).difference(self.result.doubted_workers) & self._workers

    def today(self, doubted: frozenset[str] = frozenset()) -> Result:
        """The result, with intervals that also allow for these workers and for those doubted since."""
        if not self.has_reports or self._with_own(doubted) <= set(self.result.doubted_workers):
            return self.result
        return _holding(self.result, self.judged(doubted).result)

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
        """A copy in another process has the first metric's sides. For more, it judges its reports again."""
        for doubted in list(self._judged):
            self.side(None, doubted)
        return self.__dict__ | {"_judged": {}}

    def __repr__(self) -> str:
        return f"<evaluation {self.job.id}>"

    @property
    def counted(self) -> Counted:
        if self._counted is None:
            raise Expired(f"the counted reports of job {self.job.id} have expired")
        return self._counted

    @cached_property
    def group(self) -> Ints:
        """By shard."""
        return self.job.spec.group_index()

    @cached_property
    def tasks(self) -> Tasks:
        past = np.zeros(self.job.spec.shards, bool)
        past[[*self.result.skipped, *self.result.unused]] = True
        spec, (scores, _, samples) = _named_in_full(self.job.spec), self.counted
        identity = self.suites, self.asked, self.job_names, self.datasets
        return Tasks(spec, scores.shard, samples.view(np.int64), past, self.group, *identity)

    @cached_property
    def is_counted(self) -> NDArray[np.bool_]:
        """By shard."""
        return np.bincount(self.tasks.shards, minlength=self.job.spec.shards) > 0

    @cached_property
    def _workers(self) -> set[str]:
        scores, name_of, _ = self.counted
        shared = () if scores.provenance is None else scores.provenance.helpers()
        return set(map(name_of, np.unique(scores.worker).tolist())).union(shared)

    def _with_own(self, doubted: frozenset[str]) -> frozenset[str]:
        doubted = doubted.union(self.result.doubted_workers, self.later_doubts)
        return doubted and doubted & self._workers

    def doubted_workers(self, doubted: frozenset[str]) -> list[str]:
        """Those that the interval allows for, if these are doubted as well as the job's own."""
        if not self.has_reports:
            return self.result.doubted_workers
        return self.judged(doubted).result.doubted_workers if self._with_own(doubted) else []

    def judged(self, doubted: frozenset[str] = frozenset()) -> Judged:
        """The reports as they are judged if these workers are doubted, as well as the job's own."""
        if (doubted := self._with_own(doubted)) not in self._judged:
            self._judged[doubted] = _judge(self.job.spec, self.counted, doubted)
        return self._judged[doubted]

    def place_of(self, metric: str | None) -> int:
        """Among the job's metrics. None is the first."""
        names = list(self.job.spec.metrics or ())
        if metric and metric not in names:
            raise Invalid(f"{self.job.id} has no metric named {metric!r}; it has {names or 'one, unnamed'}")
        return names.index(metric) if metric else 0

    def prefers_lower(self, metric: str | None) -> bool:
        return (metric or next(iter(self.job.spec.metrics or [""]))) in self.lower_is_better

    def side(self, metric: str | None, doubted: frozenset[str] = frozenset()) -> Side | None:
        if (key := (self._with_own(doubted), self.place_of(metric))) not in self._sides:
            self._sides[key] = self.judged(doubted).side_at(key[1])
        return self._sides[key]

    def side_within(self, metric: str | None, doubted: frozenset[str], extremes: Range) -> Side:
        """As `scored_side`, if the scores that it lacks may lie anywhere between these."""
        side = self.scored_side(metric, doubted)
        if side.extremes == extremes or not side.lacks_scores or value_range_of(self.job.spec, metric):
            return side
        return self.judged(doubted).side_at(self.place_of(metric), extremes) or side

    def scored_side(self, metric: str | None, doubted: frozenset[str] = frozenset()) -> Side:
        if not (side := self.side(metric, doubted)):
            raise Conflict(f"{self.job.id} has no score for {metric or 'its first metric'}")
        return side

    def doubts_from(self, other: "Evaluation") -> frozenset[str]:
        """A fault that only the later of two jobs knew of may be in the earlier too."""
        if (goal := other.job.spec.stop) and goal.baseline == self.job.id:
            return frozenset(goal.baseline_doubted)
        return frozenset(other.result.doubted_workers if self.job.owner == other.job.owner else ())


def judge_on_spare_cores(jobs: Sequence[Evaluation], metric: str | None) -> None:
    """Work out each job's `side` now. Threads would only contend for the GIL."""
    keys = {one: (one._with_own(frozenset()), one.place_of(metric)) for one in jobs if one.has_reports}
    new = [one for one, key in keys.items() if key not in one._sides and key[0] not in one._judged]
    about_s = sum(JUDGING_S + REPORT_S * one.job.spec.shards for one in new)
    for one, side in zip(new, map_on_spare_cores(lambda job: job.side(metric), new, about_s), strict=True):
        one._sides[keys[one]] = side


def _judge(spec: Spec, counted: Counted, doubted: frozenset[str]) -> Judged:
    intervals: dict[int, Interval] = {}
    result, side_at = pool_sides(
        *counted.scores, counted.name_of, arguments_of(spec) | {"doubted": doubted}, intervals
    )
    return Judged(result, side_at, intervals)


def _holding(stored: F, judged: F) -> F:
    """The stored figures, which allow for a goal's looks, with intervals that hold the judged ones too."""
    if stored.interval and judged.interval:
        ends = *stored.interval, *judged.interval
        stored = replace(stored, interval=(min(ends), max(ends)))
    parts = {
        field: {name: _holding(one, getattr(judged, field).get(name, one)) for name, one in own.items()}
        for field in ("by_group", "metrics")
        if (own := getattr(stored, field, None))
    }
    return replace(stored, **parts)


def final_result(job: Job) -> Result:
    if job.result is None:
        raise Conflict(f"job {job.id} is still running, so it has no estimate to compare")
    if job.result.estimate is None:
        raise Incomplete(f"job {job.id} is {job.status}, so it has no estimate to compare", job)
    return job.result
