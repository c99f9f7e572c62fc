"""The workers of one task, and what holds of each across jobs."""

import math
import statistics
from bisect import bisect_left, insort
from collections import Counter, OrderedDict
from collections.abc import Collection
from dataclasses import dataclass, field
from itertools import islice, takewhile
from typing import NamedTuple

from clippool.coding.placement import spread
from clippool.model.fleet import Verdict
from clippool.model.tokens import may_report
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.letters import CALL_S
from clippool.scheduler.messages import (
    LEASE_S,
    MIN_EVIDENCE,
    SLOW_EVIDENCE,
    Census,
    Eligibility,
    Ended,
    Fate,
    Pace,
    Paces,
    Profile,
    Recovered,
    Silent,
    TooFast,
    Wave,
)
from clippool.scheduler.quiet import key_of_run
from clippool.scheduler.workers.repeats import Repeats
from clippool.scheduler.workers.small_jobs import SmallJobs
from clippool.scheduler.workers.waves import RAGGED_S, RECENT_S, Death, Proven, Zones, in_waves
from clippool.wire.work import MAX_BEAT_S, Mailbox, WorkerInfo

SILENT_S = 3.0  # a live worker speaks more often than this
MAX_FORMER_WORKERS = 5_000
DEATHS_KEPT_S = 600.0
MAX_FORMER_RUNS = 8  # of one worker
MAX_PARITY_PEERS = 32
GRACE, MAX_GRACE_S = 4, 60.0  # the first is in the median worker's round trips
MAX_ZONES = 64  # that a census counts. No policy asks for more copies
PACED_JOBS = 16
FAILING_JOBS = 3  # a worker that fails so many, or all that are open, is not sound
CENSUS_S_PER_WORKER = 1e-4  # how stale a count may be, so that counting costs the same in any fleet


@dataclass(slots=True)
class _Tally:
    """The able workers of one task version and team, kept current so that a census visits no worker."""

    workers: int = 0
    slots: int = 0
    sound: int = 0
    idle_slots: int = 0
    too_fast: int = 0
    zones: Counter[str] = field(default_factory=Counter)


class _Counted(NamedTuple):
    """A worker, as its tally has it."""

    tally: _Tally
    info: WorkerInfo
    is_sound: bool
    is_heard: bool
    is_too_fast: bool


class LastSign(NamedTuple):
    """Of one run of a worker."""

    heard_at: float
    watched_until: float  # as in a `Fate`


@dataclass(slots=True, eq=False)
class Worker:
    id: str
    name: str
    team: str | None = None
    info: WorkerInfo | None = None  # None: known only from a stored record
    joined_at: float = math.inf  # when it was first heard, under any run
    heard_at: float = -math.inf
    round_trip_s: float = 0
    quiet_s: float = 0  # as in a `Beat`
    told_at: float = -math.inf  # when its latest `Tell` was heard of
    clock_s: float = 0  # as in that `Tell`
    unheard_since: dict[str, float] = field(default_factory=dict)  # as in a `Beat`
    home: str = ""  # the reducer that it last called
    run: int = 0  # its `key_of_run`
    is_silent: bool = False
    counted: _Counted | None = None
    stalled_s: float = 0  # that were added to `heard_at`, since the matcher stood still
    former_runs: dict[str | None, LastSign] = field(default_factory=dict)
    died_alone_at: float = -math.inf
    left_at: float = -math.inf  # when it last gave notice
    shards: int = 0
    failures: int = 0
    running: int = 0  # attempts
    was_idle: bool = False  # when it was last heard, and ever since
    stopping: list[str] = field(default_factory=list)  # the jobs that wait for its attempts to stop
    repeats: Repeats = field(default_factory=Repeats)
    refused_by: set[tuple[str, bool]] | None = None  # jobs, since it last had work or had asked them all
    paces: dict[str, Pace] = field(default_factory=dict)  # in its latest jobs
    pooled_slowness: float = 1  # as small jobs show it together
    slowness: float = 1  # above 1 only once it is shown to be slow
    failing_in: set[str] = field(default_factory=set)  # the open jobs that give it only trials
    is_failing: bool = False  # in so many of them that the fault is likely its own
    is_too_fast: bool | None = None
    is_suspect: bool = False
    verdict: Verdict | None = None

    @property
    def is_sound(self) -> bool:
        return self.slowness == 1 and not self.is_failing

    @property
    def is_unusual(self) -> bool:
        return (
            bool(self.verdict or self.is_suspect or self.is_too_fast or self.failing_in) or not self.is_sound
        )

    @property
    def speed(self) -> float | None:
        """Relative to the other workers of its latest jobs."""
        logs = [math.log(pace.slowness) for pace in self.paces.values()]
        return math.exp(-sum(logs) / len(logs)) if logs else None

    @property
    def death(self) -> Death:
        """If it is never heard again."""
        return Death.after(self.heard_at, self.quiet_s, self.info.zone if self.info else "", self.was_idle)

    def last_sign(self, run_id: str | None) -> LastSign | None:
        """None if that run was never heard. A request for work shows that it lived, but tells of no draw."""
        if self.info.run_id != run_id if self.info else self.left_at == -math.inf:
            return self.former_runs.get(run_id)
        until = self.heard_at - self.stalled_s + self.quiet_s
        return LastSign(self.heard_at, min(until, self.told_at + MAX_BEAT_S) if self.clock_s else until)

    def end_run(self, run_id: str | None, sign: LastSign) -> None:
        self.former_runs[run_id] = sign
        if len(self.former_runs) > MAX_FORMER_RUNS:
            del self.former_runs[next(iter(self.former_runs))]

    def profile(self, info: WorkerInfo) -> Profile:
        return Profile(self.id, info, self.slowness, self.is_too_fast, self.is_suspect)

    def note_pace(self, job: str, pace: Pace) -> None:
        self.paces[job] = pace
        if len(self.paces) > PACED_JOBS:
            del self.paces[next(iter(self.paces))]
        if pace.evidence > 0 or self.slowness > 1:
            self.judge_speed()

    def judge_speed(self) -> None:
        """It is slow if one of its latest jobs shows that, or all of them together."""
        total = sum(max(each.evidence, MIN_EVIDENCE) for each in self.paces.values())
        strongest = max(self.paces.values(), default=Pace(0, 1))
        # A job that stopped its draws early knows only the least that its slowness can be.
        shown = [each.slowness for each in self.paces.values() if each.evidence > SLOW_EVIDENCE / 4]
        self.slowness = self.pooled_slowness
        if max(total, strongest.evidence) > SLOW_EVIDENCE:
            self.slowness = max(strongest.slowness, *shown, self.slowness)


def _add_to_tally(worker: Worker, sign: int) -> None:
    if not worker.counted:
        return
    tally, info, is_sound, is_heard, is_too_fast = worker.counted
    tally.workers += sign
    tally.slots += sign * info.slots
    tally.sound += sign * (is_sound and is_heard)
    tally.idle_slots += sign * is_sound * (info.slots - worker.running)
    tally.too_fast += sign * is_too_fast
    tally.zones[info.zone] += sign
    if not tally.zones[info.zone]:
        del tally.zones[info.zone]


EVERYONE = Eligibility()


class Fleet:
    def __init__(self) -> None:
        self.known: dict[str, Worker] = {}  # by id
        self.live: OrderedDict[str, Worker] = OrderedDict()  # the longest silent first
        self.slow: dict[str, float] = {}  # the slowness of each live worker that is shown to be slow
        self.missing: dict[str, None] = {}  # the live ones that have missed a heartbeat, and not spoken since
        self._failing: dict[Worker, None] = {}  # in any job
        self._small_jobs = SmallJobs()
        self._tallies: dict[tuple[str | None, str | None], _Tally] = {}
        self._running = 0  # the sound workers' attempts, up to a constant
        self._censuses: dict[Eligibility, tuple[Census, int]] = {}  # each with `_running` at the time
        self._is_stale, self._counted_at = False, -math.inf
        self._deaths: list[Death] = []  # of the workers that are no longer live, in order
        self._proven = Proven()
        self._in_waves: dict[float, Wave] = {}  # the latest verdict, as every job asks of each lost worker
        self._judged_at = self._judged_until = -math.inf  # the time that it was about, and when it is stale
        self._grace_s = 0.0  # added to each time-out, since silence may be a message that waits in a queue

    def named(self, name: str, team: str | None = None) -> Worker:
        return self.known.get(id := id_of(name, team)) or self.known.setdefault(id, Worker(id, name, team))

    def by_id(self, id: str) -> Worker:
        return self.known.get(id) or self.named(*subject_of(id))

    @property
    def lease_s(self) -> float:
        return LEASE_S + self._grace_s

    @property
    def versions(self) -> list[str | None]:
        return list(dict.fromkeys(version for version, _ in self._tallies))

    def note_restart(self, worker: Worker, run_id: str | None) -> None:
        """Call it before anything that this run says is noted."""
        if worker.info and (last := worker.info.run_id) != run_id and (sign := worker.last_sign(last)):
            worker.end_run(last, sign)

    def greet(self, worker: Worker, info: WorkerInfo, at: float) -> bool:
        """It was heard at this time. Returns whether it is new, has returned, or has changed."""
        if is_news := worker.id not in self.live or worker.info != info:
            if worker.id in self.live and worker.info and worker.info.run_id != info.run_id:
                insort(self._deaths, Death.after(worker.heard_at, 0, worker.info.zone, worker.was_idle))
            self.live[worker.id], worker.info, worker.run = worker, info, key_of_run(worker.id, info)
            worker.joined_at = min(worker.joined_at, at)
        self.live.move_to_end(worker.id)
        worker.heard_at, worker.stalled_s, worker.was_idle = at, 0, not worker.running
        self.missing.pop(worker.id, None)
        if is_news or worker.is_silent:
            worker.is_silent = False
            self.recount(worker)
        return is_news

    def leave(self, worker: Worker, at: float) -> None:
        worker.heard_at, worker.left_at, worker.stalled_s = at, at, 0
        if self.live.pop(worker.id, None):
            self.recount(worker)

    def _silent(self, for_s: float, now: float) -> list[Worker]:
        return list(
            takewhile(lambda worker: now - worker.heard_at > for_s + self._grace_s, self.live.values())
        )

    def expire(self, now: float) -> list[str]:
        """Returns the ids of the workers that are forgotten altogether."""
        usual_s = statistics.median_low([worker.round_trip_s for worker in self.live.values()] or [0])
        self._grace_s = min(GRACE * usual_s, MAX_GRACE_S)
        for worker in self._silent(SILENT_S, now):
            if now - worker.heard_at > self.lease_s:
                insort(self._deaths, self.live.pop(worker.id).death)
            worker.is_silent = True
            self.recount(worker)
        self._proven.review(sum(worker.running > 0 for worker in self.live.values()), now)
        self._tallies = {kind: tally for kind, tally in self._tallies.items() if tally.workers}
        del self._deaths[: bisect_left(self._deaths, (now - DEATHS_KEPT_S,))]
        self.missing = {id: None for id in self.missing if id in self.live}
        self._censuses.clear()
        self._judged_at = -math.inf
        if len(self.known) - len(self.live) <= MAX_FORMER_WORKERS:
            return []
        former = sorted(self.known.keys() - self.live.keys(), key=lambda name: self.known[name].heard_at)
        former = [name for name in former if not (self.known[name].verdict or self.known[name].running)]
        return [self.known.pop(name).id for name in former[: len(former) // 2]]

    def add_running(self, id: str, change: int) -> None:
        (worker := self.by_id(id)).running += change
        worker.was_idle &= not worker.running
        if (counted := worker.counted) and counted.is_sound:
            counted.tally.idle_slots -= change
            self._running += change

    def hear(self, job: str, message: Ended | Paces | Recovered | TooFast) -> None:
        """Take in what a job has learnt of its workers."""
        if isinstance(message, Paces):
            if message.timings:
                self._small_jobs.add(job, message)
            for id, pace in message.by_worker.items():
                slowness = (worker := self.by_id(id)).slowness
                worker.note_pace(job, pace)
                if worker.slowness != slowness:
                    self.recount(worker)
            return
        worker = self.by_id(message.worker)
        before = worker.is_too_fast, worker.slowness
        if isinstance(message, Ended):
            worker.shards += message.shards
            self._proven.note(shards=message.shards)
            worker.failures += message.failures
            (worker.failing_in.add if message.is_failing else worker.failing_in.discard)(job)
            if worker.failing_in:
                self._failing[worker] = None
        elif isinstance(message, TooFast):
            worker.is_too_fast = message.is_too_fast
        else:
            worker.paces, worker.slowness, worker.pooled_slowness = {}, 1, 1
            self._small_jobs.forget(worker.id)
        if before != (worker.is_too_fast, worker.slowness):
            self.recount(worker)

    def review_failing(self, jobs: Collection[str]) -> None:
        """These jobs are open. One that fails everywhere must not keep its workers from the others."""
        for worker in list(self._failing):
            worker.failing_in = {job for job in worker.failing_in if job in jobs}
            if worker.is_failing != (len(worker.failing_in) >= min(len(jobs), FAILING_JOBS) > 0):
                worker.is_failing = not worker.is_failing
                self.recount(worker)
            if not worker.failing_in:
                del self._failing[worker]

    def compare_speeds(self, now: float) -> None:
        for id, slowness in self._small_jobs.review(self.census(EVERYONE, now).slots, now).items():
            if worker := self.known.get(id):
                worker.pooled_slowness = slowness
                worker.judge_speed()
                self.recount(worker)

    def note_missing(self, worker: Worker, run_id: str | None, at: float) -> LastSign:
        """A run that this matcher never heard counts toward a wave at this time, which dates no draw."""
        worker.end_run(run_id, sign := LastSign(at, -math.inf))
        insort(self._deaths, Death.after(at, 0))
        return sign

    def fate(self, silent: Silent, sign: LastSign, now: float) -> Fate:
        """A worker was preempted if it gave notice, or went in a wave. If not, a draw may have killed it."""
        worker = self.by_id(silent.worker)
        has_restarted = worker.info and worker.info.run_id != silent.run_id
        has_left = worker.left_at >= silent.heard_at - CALL_S  # its last news and its notice travel apart
        if not has_restarted and now - worker.heard_at < SILENT_S + self._grace_s:
            return Fate(worker.id, "alive", silent.heard_at)
        kind = "preempted" if has_left else self.wave_at(sign.heard_at, now)
        fate = Fate(worker.id, kind or "died", sign.watched_until, worker.round_trip_s, worker.quiet_s)
        if fate.may_be_own_fault and sign.heard_at > worker.died_alone_at:
            worker.died_alone_at = sign.heard_at
            self._proven.note(lone_deaths=1)
        return fate

    def wave_at(self, at: float, now: float) -> Wave | None:
        """The kind of wave, if any, that took the worker that was last heard at this time."""
        if abs(at - self._judged_at) > RAGGED_S or (at not in self._in_waves and now >= self._judged_until):
            silent = {*self._silent(SILENT_S, now), *filter(None, map(self.live.get, self.missing))}
            start, end = (bisect_left(self._deaths, (at + way * RECENT_S,)) for way in (-1, 1))
            deaths = sorted([*self._deaths[start:end], *(worker.death for worker in silent)])
            self._in_waves, self._judged_at = in_waves(deaths, self._proven.since, self._zones()), at
            self._judged_until = now + CENSUS_S_PER_WORKER * (len(deaths) + len(self.live) - 256)
        return self._in_waves.get(at)

    def _zones(self) -> Zones:
        """A fleet on one host has only its processes to lose, so those count as its machines."""
        known = [(worker, worker.info) for worker in self.known.values() if worker.info]
        hosts = {info.zone for _, info in known if info.zone_is_host}
        return Zones(
            hosts if len(hosts) > 1 else set(),
            {info.zone for _, info in known if info.zone_is_host is False} - hosts,
            [(worker.joined_at, worker.heard_at, info.zone) for worker, info in known],
        )

    def recount(self, worker: Worker) -> None:
        """After any change to a worker that a census depends on."""
        self._is_stale, info, is_live = True, worker.info, worker.id in self.live
        _add_to_tally(worker, -1)
        worker.counted = None
        if info and is_live and not worker.verdict:
            tally = self._tallies.setdefault((info.task_version, info.team), _Tally())
            worker.counted = _Counted(
                tally, info, worker.is_sound, not worker.is_silent, bool(worker.is_too_fast)
            )
            _add_to_tally(worker, 1)
        if is_live and worker.slowness > 1:
            self.slow[worker.id] = worker.slowness
        else:
            self.slow.pop(worker.id, None)

    def able(self, eligibility: Eligibility = EVERYONE) -> list[tuple[Worker, WorkerInfo]]:
        return [
            (worker, worker.info)
            for worker in self.live.values()
            if worker.info and not worker.verdict and eligibility.admits(worker.info)
        ]

    def census(self, eligibility: Eligibility, now: float) -> Census:
        if self._is_stale and now - self._counted_at >= CENSUS_S_PER_WORKER * (len(self.live) - 64):
            self._censuses, self._is_stale, self._counted_at = {}, False, now
        if eligibility not in self._censuses:
            self._censuses[eligibility] = self.count(eligibility), self._running
        (workers, slots, zones, sound, idle_slots, too_fast, _), running = self._censuses[eligibility]
        idle_slots = min(max(idle_slots + running - self._running, 0), slots)
        return Census(workers, slots, zones, sound, idle_slots, too_fast, self.lease_s)

    def teams(self, eligibility: Eligibility) -> list[str | None]:
        """Those that have an able worker of the right version, and may run the owner's jobs."""
        return list(dict.fromkeys(team for _, team in self._tallies_of(eligibility)))

    def _tallies_of(self, eligibility: Eligibility) -> dict[tuple[str | None, str | None], _Tally]:
        return {
            (version, team): tally
            for (version, team), tally in self._tallies.items()
            if eligibility.version in (None, version) and may_report(team, eligibility.owner)
        }

    def count(self, eligibility: Eligibility) -> Census:
        tallies, teams = self._tallies_of(eligibility).values(), self.teams(eligibility)
        ids = {
            id_of(name, team)
            for name, _ in eligibility.without
            for team in teams
            if eligibility.excludes(name, team)
        }
        left_out = [self.known[id] for id in ids if id in self.known]
        for worker in left_out:
            _add_to_tally(worker, -1)
        census = Census(
            workers=sum(one.workers for one in tallies),
            slots=sum(one.slots for one in tallies),
            zones=min(len({zone for one in tallies for zone in islice(one.zones, MAX_ZONES)}), MAX_ZONES),
            sound=sum(one.sound for one in tallies),
            idle_slots=sum(one.idle_slots for one in tallies),
            too_fast=sum(one.too_fast for one in tallies),
        )
        for worker in left_out:
            _add_to_tally(worker, 1)
        return census

    def parity_peers(self, asker: WorkerInfo) -> list[Mailbox]:
        """Who should hold this worker's fragments, best first. Each worker gets its own order."""
        able = (info for _, info in self.able() if info.team in (None, asker.team))
        others = [info for info in able if info.mailbox and info.name != asker.name]
        others.sort(key=lambda info: (info.name < asker.name, info.name))
        chosen = spread([asker, *others], lambda info: info.zone, MAX_PARITY_PEERS + 1)[1:]
        return [info.mailbox for info in chosen if info.mailbox]
