"""A job's spec, as it is stored and shown. `submission` has what the API accepts."""

import hashlib
import math
import re
from functools import cached_property, lru_cache
from typing import TYPE_CHECKING, Annotated, Any, Literal, NamedTuple

import msgspec
from msgspec import Meta

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.named_limits import MAX_JOB_LIMITS, MAX_RUNNING, LimitName
from clippool.model.placing import Affinity, Needs
from clippool.model.ranges import Ranges, ids_in
from clippool.model.sharing import Teams
from clippool.model.spending import Budget
from clippool.model.stop import Goal

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

Weighting = Literal["auto", "precision", "shards"]
Assignment = Literal["unknown", "random"]
Name = Annotated[str, Meta(min_length=1, max_length=limits.MAX_NAME_CHARS)]
ShardName = Annotated[str, Meta(min_length=1, max_length=limits.MAX_SHARD_NAME_CHARS)]
Seconds = Annotated[float, Meta(gt=0, le=limits.MAX_DEADLINE_S)]

DEFAULT_MIN_COVERAGE = 0.98
FORMAT = 15  # the latest format of specs, messages and records that this release knows
PLAN_FORMAT = 8  # before it, `rollouts_per_shard` was only the most that a shard had
PLACING_FORMAT = 14

JOB_ID = re.compile(r"[A-Za-z0-9._-]{1,128}")
_REDUNDANCY = re.compile(r"(none|hedge)|replicate:([2-9])|parity:([0-9]{1,2})\+([1-8])")


def check_job_id(job_id: str) -> str:
    if not isinstance(job_id, str) or not JOB_ID.fullmatch(job_id):
        raise Invalid(f"job id {str(job_id)[:140]!r} must be 1 to 128 of A-Z, a-z, 0-9, '.', '_' and '-'")
    return job_id


@lru_cache(maxsize=32_768)
def key_of(name: str) -> int:
    """The 64-bit number that stands for a job id or a worker's name in packed reports. Never 0."""
    return int.from_bytes(hashlib.blake2b(name.encode(), digest_size=8).digest(), "little") or 1


class Redundancy(NamedTuple):
    """Two kinds are off unless a job asks for them.

    `replicate` has a stand-in running when a draw is lost, but costs R times the slots. Choose it when slots
    are plentiful, and reruns cannot be awaited. See journal/5220.

    `parity` saves the scores of a worker that has lost its link, but workers must reach each other. Choose
    it when links fail, and rollouts are costly. See journal/1731.
    """

    kind: Literal["none", "hedge", "replicate", "parity"]
    copies: int = 1
    data: int = 0
    parity: int = 0

    @classmethod
    def parse(cls, text: str) -> "Redundancy":
        match = _REDUNDANCY.fullmatch(text)
        if not match or (match[3] and not 1 <= int(match[3]) <= 24):
            raise Invalid(
                f"redundancy {text!r} must be 'none', 'hedge', 'replicate:R' (R from 2 to 9) "
                "or 'parity:K+M' (K from 1 to 24, M from 1 to 8)"
            )
        if match[1]:
            return cls("none" if text == "none" else "hedge")
        if match[2]:
            return cls("replicate", copies=int(match[2]))
        return cls("parity", data=int(match[3]), parity=int(match[4]))


def check_value_range(value_range: tuple[float, float]) -> None:
    low, high = value_range
    if not -limits.MAX_ESTIMATE <= low < high <= limits.MAX_ESTIMATE:
        raise Invalid(f"value_range must be [low, high] with low < high, within 1e50; got [{low}, {high}]")


class Metric(msgspec.Struct, frozen=True, omit_defaults=True):
    value_range: tuple[float, float] | None = None
    judge: bool = False  # test workers on it too, as on the first metric. Format 3.


def _shown(default: Any) -> Any:
    """A default that is written out, in spite of `omit_defaults`."""
    return msgspec.field(default_factory=lambda: default)


class _Fields(msgspec.Struct, frozen=True, omit_defaults=True):
    shards: Annotated[int, Meta(ge=1, le=limits.MAX_SHARDS)]
    deadline_s: Annotated[float, Meta(gt=0, le=limits.MAX_DEADLINE_S)]
    min_coverage: Annotated[float, Meta(gt=0, le=1)] = _shown(DEFAULT_MIN_COVERAGE)
    rollouts_per_shard: Annotated[int, Meta(ge=1, le=10**9)] | None = _shown(None)
    value_range: tuple[float, float] | None = _shown(None)
    weighting: Weighting = _shown("auto")
    close: Literal["auto", "manual", "hold"] | None = _shown(None)
    task: Annotated[str, Meta(min_length=1, max_length=256)] | None = _shown(None)
    params: Any = _shown(None)
    redundancy: str | None = _shown(None)
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] | None = _shown(None)
    labels: dict[str, str] | None = _shown(None)
    from_job: str | None = _shown(None)
    # Format 2. Each is written only when it is in use, since readers of format 1 refuse unknown fields.
    groups: Annotated[dict[Name, Ranges], Meta(min_length=1, max_length=limits.MAX_GROUPS)] | None = None
    assignment: Assignment | None = None
    without_workers: list[str] | None = None
    without_shards: Ranges | None = None
    metrics: Annotated[dict[Name, Metric], Meta(min_length=1, max_length=limits.MAX_METRICS)] | None = None
    priority: Annotated[int, Meta(ge=-(10**6), le=10**6)] = 0
    max_attempts: Annotated[int, Meta(ge=1, le=1000)] = 3
    task_version: Annotated[str, Meta(min_length=1, max_length=256)] | None = None
    # Format 3. A node of format 2 would ignore them, and pool the job as if they were not there.
    own_scores: bool = False
    equal_groups: bool = False  # each group has the same share of the job, whatever its size
    shard_names: list[ShardName] | None = None  # of the task that each shard runs, from shard 0 on
    stop: Goal | None = None
    earlier_results: int = 0  # the service counts the final jobs that this one carries on, by `from_job`
    # Format 8
    max_rollouts_per_shard: Annotated[int, Meta(ge=1, le=10**9)] | None = None  # for shards of uneven size
    # A rollout gives the same score whenever it runs. Then copies may race, and lost draws widen nothing. It
    # is off since races would bias any other job. Turn it on if the seed fixes the score. See journal/5220.
    seeded: bool = False
    rollout_timeout_s: Seconds | dict[Name, Seconds] | None = None  # for the job, or by group
    score_on_timeout: float | dict[Name, float] | None = None  # for the first metric, or by metric
    score_on_error: float | dict[Name, float] | None = None
    cleanup_s: Seconds | None = None  # between asking an attempt to stop and killing it
    shared_with: Teams | None = None  # the other teams that may read the job
    max_running: Annotated[int, Meta(ge=1, le=MAX_RUNNING)] | None = None  # rollouts at once
    limits: Annotated[tuple[LimitName, ...], Meta(min_length=1, max_length=MAX_JOB_LIMITS)] | None = None
    top_ups: int = 0  # the service counts the times that a `from_job` has added rollouts to its shards
    # Format 14
    affinity: Affinity | None = None  # what a worker loads to run it, such as a checkpoint
    needs: Needs = ()  # what a worker must have, to run any of it
    group_needs: dict[Name, Needs] | None = None  # and what else, to run these groups
    # It may stop its owner's running draws of lower priority, and so starts at once. It is off since their
    # work is lost. Turn it on for an urgent job beside long rollouts. See journal/5602.
    preempts: bool = False
    budget: Budget | None = None  # by unit. Once any is spent, no more rollouts start
    # Format 15. The service sets it if a `from_job` must keep its earlier job's rows. See `model.summaries`.
    rows_per_shard: int = 0


_written_assignment = vars(_Fields)["assignment"]


class Spec(_Fields, frozen=True):
    """Unknown fields are ignored, so that one from a later release never stops a reader."""

    def __post_init__(self) -> None:
        if self.value_range is not None:
            check_value_range(self.value_range)
        if self.from_job is not None:
            check_job_id(self.from_job)
        if self.close is None:  # closing cannot be undone, so infer the end only if min_coverage was given
            is_declared = self.min_coverage is not DEFAULT_MIN_COVERAGE
            msgspec.structs.force_setattr(self, "close", "auto" if is_declared else "manual")
        if self.redundancy is None:
            msgspec.structs.force_setattr(self, "redundancy", "hedge" if self.task else "none")
        if self.policy.kind != "none" and not self.task:
            raise Invalid("redundancy needs a task: it applies to jobs that `clippool worker` runs")
        if self.assignment == self._usual_assignment:
            _written_assignment.__set__(self, None)

    @property
    def _usual_assignment(self) -> Assignment:
        return "random" if self.task else "unknown"

    @property  # type: ignore[misc]
    def assignment(self) -> Assignment:
        """Its default depends on `task`, and is not written out."""
        return _written_assignment.__get__(self) or self._usual_assignment

    @property
    def policy(self) -> Redundancy:
        return Redundancy.parse(self.redundancy or "none")

    @property
    def planned_rollouts(self) -> int | None:
        """How many rollouts every shard must have. Those that a report lacks are missing."""
        return None if self.max_rollouts_per_shard else self.rollouts_per_shard

    @property
    def most_rollouts(self) -> int | None:
        """The most that a shard can have. A report that claims more is not believed."""
        return self.max_rollouts_per_shard or self.rollouts_per_shard

    @property
    def rollout_seed(self) -> int:
        """What its rollouts' seeds derive from. A top-up numbers them anew, so it needs another."""
        return key_of(f"{self.seed} {self.top_ups}") >> 11 if self.top_ups else self.seed or 0

    def as_before_plans(self) -> "Spec":
        """The spec with the meaning that it had before `PLAN_FORMAT`: its shards may be smaller."""
        if not self.planned_rollouts:
            return self
        return msgspec.structs.replace(self, max_rollouts_per_shard=self.rollouts_per_shard)

    @property
    def min_shards(self) -> int:
        """The least count with count / shards >= min_coverage, as floating point evaluates that."""
        count = max(math.ceil(self.min_coverage * self.shards) - 1, 1)
        while count / self.shards < self.min_coverage:
            count += 1
        return count

    @property
    def metric_names(self) -> tuple[str, ...]:
        """Sorted, as the columns of packed reports are; () for the one unnamed metric."""
        return tuple(sorted(self.metrics or ()))

    @property
    def metric_ranges(self) -> dict[str, tuple[float, float] | None] | None:
        """In the declared order, whose first metric fills the result's top-level figures."""
        return {name: metric.value_range for name, metric in self.metrics.items()} if self.metrics else None

    @property
    def first_range(self) -> tuple[float, float] | None:
        return next(iter(self.metrics.values())).value_range if self.metrics else self.value_range

    @property
    def needs_by_group(self) -> list[frozenset[str]]:
        """All that a worker must have, by place in `list(groups)`. With no groups there is one entry."""
        further = self.group_needs or {}
        return [frozenset((*self.needs, *further.get(name, ()))) for name in self.groups or [""]]

    @property
    def strata(self) -> tuple[int, ...]:
        """For each group, the place of the first that has the same needs. It is empty if all have."""
        firsts: dict[frozenset[str], int] = {}
        needs = self.needs_by_group if self.group_needs else ()
        places = tuple(firsts.setdefault(own, at) for at, own in enumerate(needs))
        return places if len(firsts) > 1 else ()

    def name_of(self, shard: int) -> str | None:
        return self.shard_names[shard] if self.shard_names and shard < len(self.shard_names) else None

    def group_index(self) -> "NDArray[np.int64]":
        """Each shard's place in `list(groups)`; zeros with no groups. Raises unless each is in just one."""
        import numpy as np  # kept out of the client's start-up

        index = np.full(self.shards, -1 if self.groups else 0, np.int64)
        names = list(self.groups or ())
        for place, (name, ranges) in enumerate((self.groups or {}).items()):
            ids = ids_in(ranges, self.shards, f"groups.{name}")
            if not len(ids):
                raise Invalid(f"groups: {name!r} has no shards")
            if len(taken := ids[index[ids] >= 0]):
                raise Invalid(f"groups: shard {taken[0]} is in both {names[index[taken[0]]]!r} and {name!r}")
            index[ids] = place
        if len(loose := (index < 0).nonzero()[0]):
            raise Invalid(f"groups: shard {loose[0]} is in no group ({len(loose)} such shards)")
        return index


class StoredSpec(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """A spec in a store or between peers. It stays encoded, so that fields of a later release survive."""

    packed: bytes
    format: int = FORMAT  # of the release that accepted it, whose defaults apply

    @classmethod
    def of(cls, spec: Spec, format: int = FORMAT) -> "StoredSpec":
        return cls(msgspec.msgpack.encode(spec), format)

    @cached_property
    def spec(self) -> Spec:
        spec = msgspec.msgpack.decode(self.packed, type=Spec)
        return spec if self.format >= PLAN_FORMAT else spec.as_before_plans()
