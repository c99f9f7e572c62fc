"""A job as its team reads it."""

from typing import Literal

import msgspec

from clippool.model.result import Cause as Cause
from clippool.model.result import Failure as Failure
from clippool.model.result import Result as Result
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec
from clippool.model.traces import Errors

Status = Literal["running", "final", "incomplete", "cancelled"]

PLAN_ESTIMATOR = 9  # the version that came with `spec.PLAN_FORMAT`


class Progress(msgspec.Struct, frozen=True, kw_only=True):
    coverage: float
    counted: ShardSet
    missing: ShardSet
    map_ended: bool = False
    failures: list[Failure] = []
    slow_workers: list[str] = []
    workers: int | None = None  # the live ones that run the job's task, if it has one
    rollout_coverage: float | None = None  # None from a release that does not count unscored rollouts
    short: ShardSet = msgspec.field(default_factory=ShardSet)  # all in, with rollouts that gave no score
    generation: int = 0  # how many redos there have been
    waiting_for: str | None = None  # what the job needs besides reports, in a sentence
    metric_coverage: dict[str, float] = {}  # each named metric's `rollout_coverage`
    void: ShardSet = msgspec.field(default_factory=ShardSet)  # missing, since a redo voided their reports
    ever_failed: ShardSet = msgspec.field(default_factory=ShardSet)  # also in a `from_job`, or before a redo
    partial: ShardSet = msgspec.field(default_factory=ShardSet)  # missing, though they have single rollouts
    deadline_s: float | msgspec.UnsetType = msgspec.UNSET  # in place of the spec's, once it is lengthened
    errors: Errors | msgspec.UnsetType = msgspec.UNSET  # as in a result
    spent: dict[str, float] | msgspec.UnsetType = msgspec.UNSET  # likewise


class Job(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Has `progress` while it runs, and `result` once it is closed."""

    id: str
    status: Status
    spec: Spec
    accepted_at: str
    progress: Progress | None = None
    result: Result | None = None
    owner: str | None = None  # the name of the token that submitted it

    def __post_init__(self) -> None:
        """A stored result keeps its bytes, so an earlier release's spec is given its meaning on reading."""
        if self.result and (self.result.estimator_version or PLAN_ESTIMATOR) < PLAN_ESTIMATOR:
            msgspec.structs.force_setattr(self, "spec", self.spec.as_before_plans())


class JobSummary(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    status: Status
    shards: int
    accepted_at: str
    coverage: float | None
    estimate: float | None
    labels: dict[str, str] | None
    interval: tuple[float, float] | None = None
    owner: str | None = None
    # Both are None for a job that closed before release 0.5.0.
    metric: str | None = None  # the one that `estimate` is of; "" if the job names none
    rollout_coverage: float | None = None  # the least of any metric, once the job has closed
    stopped_at: int | None = None  # shards, for a job that met its goal early
    shared_with: list[str] | msgspec.UnsetType = msgspec.UNSET  # as in its spec, whatever was changed later
    from_job: str | msgspec.UnsetType = msgspec.UNSET  # unless it closed before release 0.10


class JobPage(msgspec.Struct, frozen=True):
    """Newest first. Pass `next` as `cursor` to get the page after this one."""

    jobs: list[JobSummary]
    next: str | None
    partial: bool = False  # some of the cluster did not answer, so jobs may be left out
    unranked: dict[str, str] | msgspec.UnsetType = msgspec.UNSET  # if asked for: see `choosing.left_out`
