"""The workers of one task, and what holds of each across jobs."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from clippool.coding.placement import spread
from clippool.model.fleet import Verdict
from clippool.model.tokens import may_report
from clippool.scheduler.failures import STREAK, Streak
from clippool.scheduler.identities import id_of
from clippool.scheduler.repeats import Repeats
from clippool.wire.work import Mailbox, WorkerInfo

LEASE_S = 5.0
SILENT_S, FAILING_S = 3.0, 10.0  # after so long, a worker is not waited for to vouch for others
MAX_FORMER_WORKERS = 5_000
MAX_PARITY_PEERS = 32
SLOW = 3  # times the typical worker's time
SLOW_SHARDS_TO_NAME = 3
SPEED_SHARDS = 8


@dataclass(slots=True, eq=False)
class Worker:
    name: str
    team: str | None = None
    info: WorkerInfo | None = None  # None: known only from a stored record
    heard_at: float = -math.inf
    shards: int = 0
    failures: int = 0
    running: int = 0
    streak: Streak = field(default_factory=Streak)
    repeats: Repeats = field(default_factory=Repeats)
    failed_job: str = ""
    rest_until: float = 0
    log_time: float | None = None  # of its recent shards, over the typical worker's
    slow_in_a_row: int = 0
    copies_in_a_row: int = 0  # that it was dealt under `replicate`
    overtaken: bool = False
    is_hasty: bool = False
    vouched_s: float = 0  # its time for a shard when others last vouched for its speed
    is_suspect: bool = False
    verdict: Verdict | None = None

    @property
    def id(self) -> str:
        return id_of(self.name, self.team)

    @property
    def is_proven(self) -> bool:
        """It has finished a shard, and has not failed much since."""
        return self.shards > 0 and self.streak.length < STREAK

    @property
    def is_slow(self) -> bool:
        return self.overtaken or (self.log_time or 0) > math.log(SLOW)

    @property
    def is_shown_slow(self) -> bool:
        """Sure enough to tell the team. One slow shard may just have been long."""
        return self.overtaken or self.slow_in_a_row >= SLOW_SHARDS_TO_NAME

    def is_written_off(self, now: float) -> bool:
        return now - self.heard_at > SILENT_S or (
            self.streak.is_wide and self.streak.until - self.streak.since > FAILING_S
        )

    def note_time(self, ratio: float) -> None:
        """`ratio` is a finished shard's time over the typical one."""
        latest = math.log(ratio)
        mean = latest if self.log_time is None else self.log_time
        self.log_time = mean + (latest - mean) / SPEED_SHARDS
        self.slow_in_a_row = self.slow_in_a_row + 1 if ratio > SLOW else 0
        self.overtaken &= ratio > SLOW


class Eligibility(NamedTuple):
    """Which workers may run a job. A job that names no version, or has no owner, takes those of any."""

    version: str | None = None
    owner: str | None = None
    without: frozenset[str] = frozenset()

    def admits(self, info: WorkerInfo) -> bool:
        return (
            self.version in (None, info.task_version)
            and may_report(info.team, self.owner)
            and info.name not in self.without
        )


EVERYONE = Eligibility()
_ANY_OTHER_OWNER = " "  # no token has this name


class Census(NamedTuple):
    """The live workers that may run a job."""

    workers: int
    slots: int
    failing: int
    heard: frozenset[str]  # not silent
    working: frozenset[str]  # neither silent, nor failing for long
    seasoned: int  # that have ever finished a shard
    proven: int
    busy_proven: int
    hasty: int
    zones: int


class Fleet:
    def __init__(self) -> None:
        self.known: dict[str, Worker] = {}  # by id
        self.live: dict[str, Worker] = {}
        self.has_grown = False
        self._censuses: dict[Eligibility, Census] = {}
        self._teams: set[str | None] = set()  # of every worker so far

    def named(self, name: str, team: str | None = None) -> Worker:
        return self.known.get(id := id_of(name, team)) or self.known.setdefault(id, Worker(name, team))

    def greet(self, worker: Worker, info: WorkerInfo, now: float) -> None:
        if worker.id not in self.live or worker.info != info:
            self.live[worker.id], worker.info, self.has_grown = worker, info, True
            self._teams.add(info.team)
            self.recount()
        worker.heard_at = now

    def leave(self, worker: Worker) -> None:
        if self.live.pop(worker.id, None):
            self.recount()

    def expire(self, now: float) -> list[str]:
        """Returns the ids of the workers that are forgotten altogether."""
        self.live = {name: each for name, each in self.live.items() if now - each.heard_at <= LEASE_S}
        self.recount()
        if len(self.known) - len(self.live) <= MAX_FORMER_WORKERS:
            return []
        former = sorted(self.known.keys() - self.live.keys(), key=lambda name: self.known[name].heard_at)
        former = [name for name in former if not self.known[name].verdict]
        return [self.known.pop(name).id for name in former[: len(former) // 2]]

    def recount(self) -> None:
        self._censuses.clear()

    def able(self, eligibility: Eligibility = EVERYONE) -> list[tuple[Worker, WorkerInfo]]:
        return [
            (worker, worker.info)
            for worker in self.live.values()
            if worker.info and not worker.verdict and eligibility.admits(worker.info)
        ]

    def census(self, eligibility: Eligibility, now: float) -> Census:
        if eligibility.owner and eligibility.owner not in self._teams:  # so that many owners share one count
            eligibility = Eligibility(eligibility.version, _ANY_OTHER_OWNER, eligibility.without)
        if eligibility not in self._censuses:
            able = self.able(eligibility)
            self._censuses[eligibility] = Census(
                workers=len(able),
                slots=sum(info.slots for _, info in able),
                failing=sum(worker.streak.is_wide for worker, _ in able),
                heard=frozenset(worker.name for worker, _ in able if now - worker.heard_at <= SILENT_S),
                working=frozenset(worker.name for worker, _ in able if not worker.is_written_off(now)),
                seasoned=sum(worker.shards > 0 for worker, _ in able),
                proven=sum(worker.is_proven for worker, _ in able),
                busy_proven=sum(worker.is_proven and worker.running > 0 for worker, _ in able),
                hasty=sum(worker.is_hasty for worker, _ in able),
                zones=len({info.zone for _, info in able}),
            )
        return self._censuses[eligibility]

    def parity_peers(self, asker: WorkerInfo) -> list[Mailbox]:
        """Who should hold this worker's fragments, best first. Each worker gets its own order."""
        able = self.able(Eligibility(owner=asker.team))
        others = [info for _, info in able if info.mailbox and info.name != asker.name]
        others.sort(key=lambda info: (info.name < asker.name, info.name))
        chosen = spread([asker, *others], lambda info: info.zone, MAX_PARITY_PEERS + 1)[1:]
        return [info.mailbox for info in chosen if info.mailbox]
