"""Workers as an operator sees them."""

from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType

from clippool.model import limits

Standing = Literal[
    "new", "good", "slow", "hasty", "failing", "suspect", "doubted", "convicted", "probation", "banned"
]


class Evidence(msgspec.Struct, frozen=True):
    """Other workers' shards in the block that convicted one, and their scores on the verdict's metric."""

    job: str
    params: str  # a digest of that job's
    shards: tuple[int, ...]
    scores: tuple[float, ...]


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
    def _rank(self) -> tuple[tuple[int, int], bool, bytes]:
        return self.order, bool(self.verdict), msgspec.msgpack.encode(self)


class WorkerStatus(msgspec.Struct, frozen=True, kw_only=True):
    """One worker's record with one task. `speed` is relative to the typical worker of the same jobs."""

    name: str
    task: str | None
    standing: Standing
    live: bool = False
    slots: int = 0
    zone: str | None = None
    task_version: str | None = None
    shards: int = 0
    failures: int = 0
    speed: float | None = None
    reason: str | None = None
    closed_jobs: list[str] = []  # final jobs that counted its reports, if it is convicted or banned
    team: str | None = None  # of its token, or whose jobs doubt it


class WorkerList(msgspec.Struct, frozen=True):
    """`partial`: some reducer did not answer, so workers or closed jobs may be missing."""

    workers: list[WorkerStatus]
    partial: bool = False


class WorkerChoice(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    worker: Annotated[str, Meta(min_length=1, max_length=limits.MAX_WORKER_CHARS)]
