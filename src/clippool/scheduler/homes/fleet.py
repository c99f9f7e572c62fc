"""The workers of one task, and what holds of each across jobs."""

import math
import statistics
from bisect import bisect_left, insort
from collections import Counter, OrderedDict
from dataclasses import dataclass, field
from itertools import takewhile

from clippool.coding.placement import spread
from clippool.model.fleet import Verdict
from clippool.scheduler.homes.repeats import Repeats
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.messages import (
    LEASE_S,
    SLOW_EVIDENCE,
    Busy,
    Census,
    Eligibility,
    Ended,
    Fate,
    Haste,
    Pace,
    Paces,
    Profile,
    Recovered,
    Silent,
)
from clippool.wire.work import MAX_BEAT_S, Mailbox, WorkerInfo

SILENT_S = 3.0  # a live worker speaks more often than this
MAX_FORMER_WORKERS = 5_000
MAX_PARITY_PEERS = 32
GRACE, MAX_GRACE_S = 4, 60.0  # the first is in the median worker's round trips
GAPS_KEPT_S = 2 * MAX_BEAT_S
PACED_JOBS, MIN_EVIDENCE = 16, -3.0  # the floor keeps one large job from hiding a later change
CENSUS_S_PER_WORKER = 1e-4  # how stale a count may be, so that counting costs the same in any fleet
WAVE_WORKERS, WAVE_SHARE = 3, 0.01  # a wave has at least so many, and this share of the fleet
WAVE_S, DEATHS_KEPT_S = 1.5 * MAX_BEAT_S, 600.0


@dataclass(slots=True, eq=False)
class Worker:
    id: str
    name: str
    team: str | None = None
    info: WorkerInfo | None = None  # None: known only from a stored record
    heard_at: float = -math.inf
    round_trip_s: float = 0
    known_for_s: float = 0  # up to `GAPS_KEPT_S`
    # The mean time since its last message. A moment at which it could send none counts as 0.
    quiet_s: float = 0
    last_run_heard_at: float = -math.inf  # before it restarted
    left_at: float = -math.inf  # when it last gave notice
    shards: int = 0
    failures: int = 0
    running: Counter[str] = field(default_factory=Counter)  # attempts, by job
    stopping: list[str] = field(default_factory=list)  # the jobs that wait for its attempts to stop
    repeats: Repeats = field(default_factory=Repeats)
    paces: dict[str, Pace] = field(default_factory=dict)  # in its latest jobs
    slowness: float = 1  # above 1 only once it is shown to be slow
    is_failing: bool = False
    is_hasty: bool | None = None
    is_suspect: bool = False
    verdict: Verdict | None = None

    @property
    def is_sound(self) -> bool:
        return self.slowness == 1 and not self.is_failing

    @property
    def speed(self) -> float | None:
        """Relative to the other workers of its latest jobs."""
        logs = [math.log(pace.slowness) for pace in self.paces.values()]
        return math.exp(-sum(logs) / len(logs)) if logs else None

    def hear(self, now: float) -> None:
        gap_s, self.heard_at = now - self.heard_at, now
        if 0 < gap_s < LEASE_S:
            self.known_for_s = min(self.known_for_s + gap_s, GAPS_KEPT_S)
            quiet_s = max(gap_s - self.round_trip_s**2 / gap_s, 0) / 2
            self.quiet_s += (quiet_s - self.quiet_s) * min(gap_s / self.known_for_s, 1)

    def profile(self, info: WorkerInfo) -> Profile:
        return Profile(self.id, info, self.slowness, self.is_hasty, self.is_suspect)

    def note_pace(self, job: str, pace: Pace) -> None:
        """It is slow if one of its latest jobs shows that, or all of them together."""
        self.paces[job] = pace
        if len(self.paces) > PACED_JOBS:
            del self.paces[next(iter(self.paces))]
        if pace.evidence > 0 or self.slowness > 1:
            total = sum(max(each.evidence, MIN_EVIDENCE) for each in self.paces.values())
            strongest = max(self.paces.values())
            # A job that stopped its draws early knows only the least that its slowness can be.
            shown = [each.slowness for each in self.paces.values() if each.evidence > SLOW_EVIDENCE / 4]
            is_slow = max(total, strongest.evidence) > SLOW_EVIDENCE
            self.slowness = max(strongest.slowness, *shown, 1) if is_slow else 1


EVERYONE = Eligibility()


class Fleet:
    def __init__(self) -> None:
        self.known: dict[str, Worker] = {}  # by id
        self.live: OrderedDict[str, Worker] = OrderedDict()  # the longest silent first
        self.has_grown = False
        self._running = 0  # the sound workers' attempts, up to a constant
        self._censuses: dict[Eligibility, tuple[Census, int]] = {}  # each with `_running` at the time
        self._is_stale, self._counted_at = False, -math.inf
        self._has_teams = False
        self._deaths: list[float] = []  # when each worker that fell silent was last heard, ascending
        self._lone_deaths: dict[str, float] = {}  # those of them that were in no wave, by worker
        self._began_at = math.inf
        self._grace_s = 0.0  # added to each time-out, since silence may be a message that waits in a queue

    def named(self, name: str, team: str | None = None) -> Worker:
        return self.known.get(id := id_of(name, team)) or self.known.setdefault(id, Worker(id, name, team))

    def by_id(self, id: str) -> Worker:
        return self.known.get(id) or self.named(*subject_of(id))

    def greet(self, worker: Worker, info: WorkerInfo, now: float) -> None:
        if worker.id not in self.live or worker.info != info:
            if worker.id in self.live and worker.info and worker.info.run_id != info.run_id:
                insort(self._deaths, worker.heard_at)
                worker.last_run_heard_at = worker.heard_at
            self.live[worker.id], worker.info, self.has_grown = worker, info, True
            self._has_teams |= bool(info.team)
            self._began_at = min(self._began_at, now)
            self.recount()
        self.live.move_to_end(worker.id)
        worker.hear(now)

    def leave(self, worker: Worker, now: float) -> None:
        worker.hear(now)
        worker.left_at = now
        if self.live.pop(worker.id, None):
            self.recount()

    def _silent(self, for_s: float, now: float) -> list[Worker]:
        return list(
            takewhile(lambda worker: now - worker.heard_at > for_s + self._grace_s, self.live.values())
        )

    def expire(self, now: float) -> list[str]:
        """Returns the ids of the workers that are forgotten altogether."""
        usual_s = statistics.median_low([worker.round_trip_s for worker in self.live.values()] or [0])
        self._grace_s = min(GRACE * usual_s, MAX_GRACE_S)
        for worker in self._silent(LEASE_S, now):
            insort(self._deaths, self.live.pop(worker.id).heard_at)
        del self._deaths[: bisect_left(self._deaths, now - DEATHS_KEPT_S)]
        self._lone_deaths = {id: at for id, at in self._lone_deaths.items() if now - at < DEATHS_KEPT_S}
        self._censuses.clear()
        if len(self.known) - len(self.live) <= MAX_FORMER_WORKERS:
            return []
        former = sorted(self.known.keys() - self.live.keys(), key=lambda name: self.known[name].heard_at)
        former = [name for name in former if not (self.known[name].verdict or self.known[name].running)]
        return [self.known.pop(name).id for name in former[: len(former) // 2]]

    def hear(self, job: str, message: Busy | Ended | Paces | Recovered | Haste) -> None:
        """Take in what a job has learnt of its workers."""
        if isinstance(message, Paces):
            for id, pace in message.by_worker.items():
                was_sound = (worker := self.by_id(id)).is_sound
                worker.note_pace(job, pace)
                self._is_stale |= was_sound != worker.is_sound
            return
        worker = self.by_id(message.worker)
        before = worker.is_sound, worker.is_hasty
        if isinstance(message, Busy):
            worker.running[job] += message.change
            self._running += message.change * worker.is_sound
            if not worker.running[job]:
                del worker.running[job]
        elif isinstance(message, Ended):
            worker.shards += message.shards
            worker.failures += message.failures
            worker.is_failing = message.is_failing
        elif isinstance(message, Haste):
            worker.is_hasty = message.is_hasty
        else:
            worker.paces, worker.slowness = {}, 1
        self._is_stale |= before != (worker.is_sound, worker.is_hasty)

    def fate(self, silent: Silent, now: float) -> Fate:
        """A worker was preempted if it gave notice, or went in a wave. If not, a draw may have killed it."""
        worker = self.by_id(silent.worker)
        has_restarted = worker.info and worker.info.run_id != silent.run_id
        if not has_restarted and now - worker.heard_at < SILENT_S + self._grace_s:
            return Fate(worker.id, "alive", silent.heard_at)
        heard_at = max(silent.heard_at, worker.last_run_heard_at) if has_restarted else worker.heard_at
        is_preempted = worker.left_at >= silent.heard_at or self._is_wave(heard_at, now)
        if not is_preempted:
            self._lone_deaths[worker.id] = heard_at
        until = heard_at + worker.quiet_s
        return Fate(worker.id, "preempted" if is_preempted else "died", until, worker.round_trip_s)

    def _is_wave(self, at: float, now: float) -> bool:
        """Whether far more workers fell silent around this time than the fleet's usual rate explains."""
        near = bisect_left(self._deaths, at + WAVE_S) - bisect_left(self._deaths, at - WAVE_S)
        watched_s = min(max(at - WAVE_S - self._began_at, 2 * WAVE_S), DEATHS_KEPT_S)
        expected = len(self._lone_deaths) * 2 * WAVE_S / watched_s
        near += sum(abs(worker.heard_at - at) <= WAVE_S for worker in self._silent(SILENT_S, now))
        return near >= max(WAVE_WORKERS, WAVE_SHARE * len(self.live), 1 + expected + 4 * math.sqrt(expected))

    def recount(self) -> None:
        self._is_stale = True

    def able(self, eligibility: Eligibility = EVERYONE) -> list[tuple[Worker, WorkerInfo]]:
        return [
            (worker, worker.info)
            for worker in self.live.values()
            if worker.info and not worker.verdict and eligibility.admits(worker.info)
        ]

    def census(self, eligibility: Eligibility, now: float) -> Census:
        if self._is_stale and now - self._counted_at >= CENSUS_S_PER_WORKER * (len(self.live) - 64):
            self._censuses, self._is_stale, self._counted_at = {}, False, now
        if eligibility.owner and not self._has_teams:  # so that many owners share one count
            eligibility = Eligibility(eligibility.version, None, eligibility.without)
        if eligibility not in self._censuses:
            self._censuses[eligibility] = self._count(eligibility, now), self._running
        (workers, slots, zones, sound, idle_slots, hasty, _), running = self._censuses[eligibility]
        idle_slots = min(max(idle_slots + running - self._running, 0), slots)
        return Census(workers, slots, zones, sound, idle_slots, hasty, LEASE_S + self._grace_s)

    def _count(self, eligibility: Eligibility, now: float) -> Census:
        able = self.able(eligibility)
        return Census(
            workers=len(able),
            slots=sum(info.slots for _, info in able),
            zones=len({info.zone for _, info in able}),
            sound=sum(
                worker.is_sound and now - worker.heard_at < SILENT_S + self._grace_s for worker, _ in able
            ),
            idle_slots=sum(info.slots - worker.running.total() for worker, info in able if worker.is_sound),
            hasty=sum(bool(worker.is_hasty) for worker, _ in able),
        )

    def parity_peers(self, asker: WorkerInfo) -> list[Mailbox]:
        """Who should hold this worker's fragments, best first. Each worker gets its own order."""
        able = (info for _, info in self.able() if info.team in (None, asker.team))
        others = [info for info in able if info.mailbox and info.name != asker.name]
        others.sort(key=lambda info: (info.name < asker.name, info.name))
        chosen = spread([asker, *others], lambda info: info.zone, MAX_PARITY_PEERS + 1)[1:]
        return [info.mailbox for info in chosen if info.mailbox]
