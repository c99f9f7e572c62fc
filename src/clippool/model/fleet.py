"""Workers as an operator sees them."""

import hashlib
import re
from collections import defaultdict
from collections.abc import Iterable
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from clippool.model import limits

Standing = Literal[
    "new", "good", "slow", "hasty", "failing", "suspect", "doubted", "convicted", "probation", "banned"
]

# A worker is "draining" after a SIGTERM, or an admin's drain, for as long as it has rollouts.
Activity = Literal["idle", "working", "draining", "drained", "left", "lost"]

Name = TypeVar("Name", bound=str | UnsetType)


def digest_of(name: str) -> str:
    """A digest is its own."""
    if re.fullmatch("#[0-9a-f]{12}", name):
        return name
    return f"#{hashlib.blake2b(name.encode(), digest_size=6).hexdigest()}"


def name_among(names: Iterable[Name], given: Name) -> Name:
    """The name of a job's metric or group, which a verdict may give as its digest."""
    return next((one for one in names if one and isinstance(one, str) and digest_of(one) == given), given)


class Evidence(msgspec.Struct, frozen=True):
    """Other workers' shards in the block that convicted one."""

    job: str
    params: str  # a digest of that job's
    shards: tuple[int, ...]
    scores: tuple[float, ...] = ()  # only releases before 0.15 wrote any, and they need the field


class Verdict(msgspec.Struct, frozen=True, kw_only=True):
    """Why a worker gets no shard that counts. It is stored, and holds for every task."""

    worker: str
    kind: Literal["convicted", "banned"]
    reason: str
    at_ms: int = 0
    task: str | None = None
    metric: str = ""
    bet: int = 0  # the index of the reputation test's bet that convicted it; its probation uses the same bet
    team: str | None = None  # of a convicted worker's token, or as in `scopes`. Others are not affected
    group: str | UnsetType = UNSET  # of the shards that convicted it, if their job declared groups
    exhibit: Evidence | UnsetType = UNSET
    has_digests: bool | UnsetType = UNSET

    def with_digests(self) -> "Verdict":
        """With no name or score from its job, since a deletion could not erase the ledger's files."""
        if self.has_digests or not (self.metric or self.group or (self.exhibit and self.exhibit.scores)):
            return self
        metric = self.metric and digest_of(self.metric)
        return replace(
            self,
            reason=self.reason.replace(f"its {self.metric} was", f"its metric {metric} was", 1),
            metric=metric,
            group=self.group and digest_of(self.group),
            exhibit=self.exhibit and replace(self.exhibit, scores=()),
            has_digests=True,
        )

    def reason_naming(self, metrics: Iterable[str]) -> str:
        """Its reason as it was given, if these are its job's metrics."""
        name = name_among(metrics, self.metric)
        if name == self.metric:
            return self.reason
        return self.reason.replace(f"its metric {self.metric} was", f"its {name} was", 1)


Subject = tuple[str, str | None]  # a worker's name, and its team if the ruling is for that team's jobs


class Ruling(msgspec.Struct, frozen=True):
    """A verdict, or its lifting. Of two on one subject, the one of higher `order` holds.

    An operator's ruling raises the first number, and a scheduler's only the second. So no scheduler, however
    stale, undoes a ban or a clear.
    """

    worker: str
    order: tuple[int, int]
    at_ms: int
    verdict: Verdict | None
    team: str | None = None

    @property
    def subject(self) -> Subject:
        return self.worker, self.team

    def outranks(self, other: "Ruling | None") -> bool:
        return not other or self._rank > other._rank

    @property
    def _rank(self) -> tuple[tuple[int, int], bool, bool, bytes]:
        has_digests = bool(self.verdict and self.verdict.has_digests)
        return self.order, bool(self.verdict), has_digests, msgspec.msgpack.encode(self)


class WorkerStatus(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """One worker's record with one task. `speed` is relative to the typical worker of the same jobs."""

    name: str
    task: str | None
    standing: Standing
    live: bool = False
    slots: int = 0
    zone: str | None = None
    task_version: str | None = None
    code: str | None = None  # the fingerprint of its task's code, which is its version if it declares none
    shards: int = 0
    failures: int = 0
    speed: float | None = None
    reason: str | None = None
    closed_jobs: list[str] = []  # final jobs that counted its reports, if it is convicted or banned
    team: str | None = None  # of its token, or whose jobs doubt it
    activity: Activity | None = None  # None if it is listed only for its standing
    busy_slots: int = 0  # in which a rollout of this task runs
    has: tuple[str, ...] = ()
    silent_s: float | None = None  # of one that has gone
    run_id: str | None = None  # of its process, whose tasks all share its `slots`


class Slots(msgspec.Struct, frozen=True):
    """Of live workers. One that takes no more work has only those that are still in use."""

    total: int = 0
    in_use: int = 0


def _slots_of(workers: Iterable[WorkerStatus]) -> Slots:
    """Each process counts once, whatever its number of tasks."""
    processes = dict[tuple[str, str | None, str | None], tuple[int, int]]()
    for one in workers:
        offered, used = processes.get(process := (one.name, one.team, one.run_id), (0, 0))
        takes_work = one.activity in ("idle", "working") and not one.reason
        processes[process] = max(offered, one.slots * takes_work), min(used + one.busy_slots, one.slots)
    return Slots(sum(map(max, processes.values())), sum(used for _, used in processes.values()))


class WorkerList(msgspec.Struct, frozen=True):
    """`partial`: some reducer did not answer, so workers or closed jobs may be missing."""

    workers: list[WorkerStatus]
    partial: bool = False
    gone: list[WorkerStatus] = []  # in the last ten minutes, the latest first
    drained: list[str] = []  # by an admin, whether or not they are live
    slots: Slots = Slots()
    task_slots: dict[str, Slots] = {}  # a worker of several tasks counts in each

    def with_slots(self) -> "WorkerList":
        live, by_task = [one for one in self.workers if one.live], defaultdict[str, list[WorkerStatus]](list)
        for one in live:
            by_task[one.task or ""].append(one)
        task_slots = {task: _slots_of(own) for task, own in by_task.items()}
        return replace(self, slots=_slots_of(live), task_slots=task_slots)


class WorkerChoice(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    worker: Annotated[str, Meta(min_length=1, max_length=limits.MAX_WORKER_CHARS)]
