"""What a closed job found. `docs/internals/estimator.md` says how to read each figure."""

from typing import Literal

import msgspec

from clippool.model.shardset import ShardSet
from clippool.model.stop import Stop
from clippool.model.traces import Errors

Cause = Literal["all_shards", "map_ended", "inferred", "deadline", "cancelled", "stopped", "budget"]
DoubtCause = Literal[
    "workers_cut",  # workers unlike the rest were cut, but may have been dealt the hard shards
    "workers_counted",  # workers unlike the rest were counted, as a suite perhaps, but may be broken
    "outvoted",  # a worker or two sent much of the job, and disagree with the rest
    "workers_differ",  # workers disagree more than chance allows, and none stands out
    "far_cut",  # a few far reports were cut, but may be honest
    "far_counted",  # a set of far reports was counted, but may be lies
    "n_clipped",  # a few reports claim far more rollouts than the rest, perhaps truly
    "sizes",  # n varies with the score, so the mean over shards differs from the mean over rollouts
    "precision",  # the mean by precision differs from the mean by n
    "missing",  # shards or rollouts gave no score
    "redrawn",  # reruns stand in for draws whose scores are unknown
    "workers_doubted",  # workers were counted whose scores in other recent jobs were unlike the rest
    "stopped",  # the job stopped early, at one of several looks and before it had met every kind of task
]
RangeBasis = Literal["declared", "evident", "seen"]


class Failure(msgspec.Struct, frozen=True, repr_omit_defaults=True, gc=False):
    """Why an attempt at a shard gave no report."""

    shard: int
    error: str
    worker: str = ""
    attempt: int = 0
    # Only among replicas: when the shard last failed, by their shared clock. `wanted` tells retries by it.
    at_ms: int | msgspec.UnsetType = msgspec.UNSET


class Redone(msgspec.Struct, frozen=True):
    """The shards whose earlier reports a redo made void, and whose reports those were."""

    generation: int
    shards: ShardSet
    workers: list[str] = []
    # Single rollouts of other shards, each as its shard times `rollouts_per_shard`, plus its index.
    rollouts: ShardSet = msgspec.field(default_factory=ShardSet)
    # The shards of those that had no whole report. One of an earlier generation is now void.
    reopened: ShardSet = msgspec.field(default_factory=ShardSet)


class Doubt(msgspec.Struct, frozen=True):
    """One reason that `interval` is wider than chance alone makes it, and by how much at each end."""

    cause: DoubtCause
    below: float
    above: float


class GroupResult(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """One group of shards. With nothing counted, it has no estimate."""

    estimate: float | None = None
    stderr: float | None = None
    interval: tuple[float, float] | None = None
    coverage: float
    rollout_coverage: float
    share: float  # its planned share of the job, which is its weight in the job's estimate


class MetricResult(msgspec.Struct, frozen=True, kw_only=True):
    """One metric. The fields mean what they do in `Result`. With nothing counted, it has no estimate."""

    estimate: float | None = None
    stderr: float | None = None
    interval: tuple[float, float] | None = None
    interval_these_tasks: tuple[float, float] | None = None
    other_reading: float | None = None
    doubts: list[Doubt] = []
    missing_range: tuple[float, float] | None = None
    missing_range_basis: RangeBasis | None = None
    clip_bound: float | None = None
    plain_mean: float | None = None
    precision_share: float | None = None
    precision_cap: float | None = None
    coverage: float
    rollout_coverage: float
    rollouts: int | None = None
    flags: dict[str, ShardSet] = {}
    by_group: dict[str, GroupResult] = {}
    age_correction: float = 0.0
    unknown_draws: int = 0
    unbounded: bool = False


class Result(msgspec.Struct, frozen=True, kw_only=True):
    """The pooled figures are those of the first metric, and are None unless the job is final."""

    estimate: float | None = None
    stderr: float | None = None  # the sampling error alone
    interval: tuple[float, float] | None = None  # 95%, allowing for every doubt
    interval_with_missing: tuple[float, float] | None = None  # `interval`, where a range was declared
    interval_these_tasks: tuple[float, float] | None = None  # `interval`, but for no new draw of tasks
    clip_bound: float | None = None
    plain_mean: float | None = None
    precision_share: float | None = None
    precision_cap: float | None = None
    estimator_version: int | None = None
    coverage: float
    rollouts: int | None = None
    counted: ShardSet
    missing: ShardSet
    flags: dict[str, ShardSet] = {}
    suspect_workers: list[str] = []
    failures: list[Failure] = []
    closed_by: Cause | None = None
    closed_at: str | None = None
    other_reading: float | None = None  # the estimate if the undecided shards were judged the other way
    doubts: list[Doubt] = []  # the largest first
    missing_range: tuple[float, float] | None = None  # where missing and unknown scores are taken to lie
    missing_range_basis: RangeBasis | None = None  # "seen" is an assumption: the range of the uncut values
    rollout_coverage: float | None = None  # None in a result stored by estimator version 1
    unscored: int = 0
    short: ShardSet = msgspec.field(default_factory=ShardSet)  # counted, but lacking some scores
    by_group: dict[str, GroupResult] = {}
    metrics: dict[str, MetricResult] = {}  # empty for a job with one unnamed metric
    redone: list[Redone] = []
    task_code: dict[str, list[str]] = {}  # version -> workers, only where workers ran different code
    convicted_workers: list[str] = []  # by the scheduler, on the evidence of many jobs
    # Ran more than a fair share of shards before their speed could be trusted.
    unvouched_workers: list[str] = []
    rollouts_run: int | None = None  # for a job with a task: with backups, retries and redone shards
    stop: Stop | None = None  # for a final job with a goal, met or not
    skipped: ShardSet = msgspec.field(default_factory=ShardSet)  # past the stop, and never reported
    unused: ShardSet = msgspec.field(default_factory=ShardSet)  # past the stop, and kept for `from_job`
    earlier_results: int = 0  # as in the spec. Each is one more chance of 5% that some interval missed
    # Had only some of their single rollouts. They count as `short`, unless the job stopped early.
    partial: ShardSet = msgspec.field(default_factory=ShardSet)
    redrawn: dict[str, int] = {}  # rollouts for which a rerun stands in, by the first draw's `LossCause`
    age_correction: float = 0.0  # the part of `estimate` that makes up for preempted draws
    unknown_draws: int = 0  # the lost draws that `interval` allows any score in `missing_range`
    unbounded: bool = False  # scores are missing or unknown, and no range limits them
    doubted_workers: list[str] = []  # counted, though their scores in other recent jobs were unlike the rest
    failed_shards: int = 0  # the missing shards at which some attempt failed, be they in `failures` or not
    # Only in a job that was open in a backup, and that its restore cancelled.
    interrupted: bool | msgspec.UnsetType = msgspec.UNSET
    # Only in a job that was accepted before the upgrade to 0.10 had ended, or that carries such a job on.
    # It may have lost draws that it does not list, and that its interval does not allow for.
    untracked_draws: bool | msgspec.UnsetType = msgspec.UNSET
    task_versions: list[str] | msgspec.UnsetType = msgspec.UNSET  # of the code that workers ran, from 0.16 on
    errors: Errors | msgspec.UnsetType = msgspec.UNSET  # if any draw of `clippool worker` failed
    # By unit, if any rollout has said: in all its draws, counted or not, and in those of its `from_job`.
    spent: dict[str, float] | msgspec.UnsetType = msgspec.UNSET
    # With `spent`, for a job with a task: draws that were cut off, and may have spent more than they told.
    unmetered_draws: int | msgspec.UnsetType = msgspec.UNSET
    # For a job with a task: those that alone ran nearly all of it, or of its groups with some needs.
    unchecked_workers: list[str] | msgspec.UnsetType = msgspec.UNSET

    @property
    def shards_at_stop(self) -> int:
        """How far a job with a goal got. Its last look reads every shard, also those that never ran."""
        return self.stop.shards if self.stop and self.closed_by == "stopped" else len(self.counted)
