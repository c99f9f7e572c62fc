"""Matches free slots with jobs. The matcher *grants* slots to a job, and the job's host picks the shards.

A job may have nothing for a given worker. The request then goes on to the next job, so each refusal costs a
round trip. Refusals have a budget, which bounds the cost of workers that no job will take.

Each grant comes back as more letters, and is wasted if they wait too long. So a matcher that is behind with
its letters starts nothing. Workers then ask for more slots at a time, which costs it less for each.
"""

import math
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Literal

from msgspec import Raw

from clippool.scheduler.letters import GRANT_S, Grant, Granted, Lot, LotOrder, Post, Want, Work
from clippool.scheduler.listings import Listings
from clippool.scheduler.lots import LOT_S
from clippool.scheduler.order import ListedJob
from clippool.scheduler.slow_hosts import SlowHosts
from clippool.scheduler.workers.crews import Crews
from clippool.scheduler.workers.fleet import Fleet, Worker
from clippool.scheduler.workers.probation import Probation
from clippool.scheduler.workers.replays import Replays
from clippool.wire.work import MAX_POLL_S, Assignment, WorkerInfo

REST_S = 0.1  # how long a waiting request rests once every job has refused it
HURRY_S = 0.1  # how long a request that may not wait goes on to other jobs. Its worker's news waits meanwhile
REFUSALS_A_SECOND, MAX_REFUSALS = 2_000, 500
PICKS = 8  # a job gets this part of a worker's slots in one turn, since a grant costs more than an attempt
MAX_MATCHES = 200  # of waiting requests in one call of `match`
MAX_KEPT_PARAMS = 4_096
BACKLOG_JOBS = 3
LOT_WORKERS = 1_000  # a smaller fleet gets no lots, since its matcher has time for every request
LOT_SLOTS = 16
LENT_SHARE, MIN_LENT = 2, 256  # a host's usual most in open lots: times an even share, and in slots
BEHIND_S = GRANT_S / 5  # the matcher is behind if its letters wait so long

_Caller = tuple[str, int]  # a home, and its number for the call


@dataclass(slots=True, eq=False)
class _Request:
    worker: Worker
    info: WorkerInfo
    number: int
    slots: int
    may_wait: bool
    ends_at: float
    callers: list[_Caller]
    state: Literal["granting", "waiting", "resting", "answered"] = "granting"
    grants: int = 0  # that are unanswered
    given: list[Assignment] = field(default_factory=list)


@dataclass(slots=True)
class _Grant:
    request: _Request
    job: ListedJob
    slots: int
    keeps_last: bool
    ends_at: float
    is_taken: bool = False


class Matching:
    def __init__(
        self,
        post: Post,
        fleet: Fleet,
        listings: Listings,
        crews: Crews,
        replays: Replays,
        probation: Probation,
        first_grant: int,
    ) -> None:
        self.opens_at = math.inf
        self._post, self._fleet, self._listings, self._queue = post, fleet, listings, listings.queue
        self._crews, self._replays, self._probation = crews, replays, probation
        self._numbered: dict[tuple[str, str | None, int], _Request] = {}  # the open ones, for their repeats
        self._takes: OrderedDict[_Caller, _Request] = OrderedDict()  # those that may wait, oldest first
        self._takes_of = defaultdict[Worker, dict[_Request, None]](dict)
        self._waiting = defaultdict[tuple[str | None, str | None], OrderedDict[_Request, None]](OrderedDict)
        self._resting: OrderedDict[_Request, None] = OrderedDict()
        self._grants: OrderedDict[int, _Grant] = OrderedDict()
        self._slow = SlowHosts()
        self._params: dict[str, Raw] = {}  # by job, so that the answers that are kept for repeats share them
        self._lent = deque[tuple[float, ListedJob, int]]()  # the lots that count as granted, and until when
        self._lent_to = Counter[str]()  # their slots, by host
        self._last_grant, self._budget, self._woken_at = first_grant, float(MAX_REFUSALS), -math.inf

    @property
    def is_idle(self) -> bool:
        return not (self._takes or self._grants or self._lent)

    @property
    def _is_behind(self) -> bool:
        return self._post.lag_s() > BEHIND_S

    def has_lots(self, now: float) -> bool:
        return (
            len(self._fleet.live) >= LOT_WORKERS and len(self._queue) > BACKLOG_JOBS and now >= self.opens_at
        )

    def want(self, home: str, want: Want, worker: Worker, now: float) -> None:
        info, caller = want.beat.worker, (home, want.call)
        if (given := worker.repeats.answer_to(info, want.number)) is not None:
            self._post.send(home, Work(want.call, given))
            return
        if request := self._numbered.get(key := (worker.id, info.run_id, want.number)):
            request.callers.append(caller)
            if request.may_wait:
                self._takes[caller] = request
            return
        ends_at = now + (MAX_POLL_S if want.may_wait else HURRY_S)
        request = _Request(worker, info, want.number, want.slots, want.may_wait, ends_at, [caller])
        if want.number:
            self._numbered[key] = request
        if want.may_wait:
            self._takes[caller], self._takes_of[worker][request] = request, None
        self._serve(request, now)

    def forget_params(self) -> None:
        self._params.clear()

    def withdraw(self, home: str, call: int) -> None:
        if request := self._takes.pop((home, call), None):
            request.callers.remove((home, call))
            if not request.callers and request.state != "granting":
                self._close(request)

    def _serve(self, request: _Request, now: float) -> None:
        """Grant its empty slots. If there are none, or no job is left to ask, it is answered or waits."""
        worker, info = request.worker, request.info
        is_open = now < request.ends_at and request.callers and worker.id in self._fleet.live
        request.state, is_spent = "granting", False
        if is_open and now >= self.opens_at and self._listings.current:
            while len(request.given) < request.slots and (replay := self._replays.deal(worker, info, now)):
                request.given.append(replay.in_format(self._post.known_format()))
            is_spent = (self._budget <= 0 and bool(worker.refused_by)) or self._is_behind
            if not (is_spent or worker.verdict):
                self._grant(request, now)
        if request.grants:
            return
        if request.given or (is_open and not is_spent):
            worker.refused_by = None
        if request.given or not (request.may_wait and is_open):
            self._answer(request)
        elif now >= self.opens_at and self._queue.has_work_for(info.task_version, info.team):
            request.state, self._resting[request] = "resting", None
        else:
            self._wait(request)

    def lend(self, order: LotOrder, now: float) -> list[Lot] | None:
        """None if no job has any. While the matcher or the jobs' hosts are behind, it lends none for now."""
        if self._is_behind:
            return []
        listings, lots, left = self._listings, list[Lot](), order.slots
        most = max(LENT_SHARE * self._lent_to.total() / max(len(self._post.reducers()), 1), MIN_LENT)
        while left > 0 and (pick := self._pick_lot(order, most, now)):
            job, keeps_last = pick
            slots = min(LOT_SLOTS, left, max(job.room - keeps_last, 1))
            crew = self._crews.of(job.terms.invited)
            lots.append(Lot(job.id, slots, crew, self._fleet.census(crew, now), keeps_last))
            self._lent.append((now + LOT_S, job, slots))
            self._lent_to[job.host] += slots
            job.granted += slots
            left -= slots
            self._queue.note_deal(job)
            listings.file(job, now)
            listings.note_deal(job, slots)
            self._probation.note_deal(slots)
        return lots if lots or listings.behind else None

    def _pick_lot(self, order: LotOrder, most: float, now: float) -> tuple[ListedJob, bool] | None:
        """The lots are spread, or every home would send its workers to the first few jobs' hosts at once."""
        first = None
        for pick in self._candidates(order.version, order.team, now, may_end_holds=False):
            if not (job := pick[0]).terms.limits and job.host not in self._listings.behind:
                if self._lent_to[job.host] < most:
                    return pick
                first = first or pick
        return first

    def _wait(self, request: _Request) -> None:
        request.state = "waiting"
        self._waiting[request.info.task_version, request.info.team][request] = None

    def _grant(self, request: _Request, now: float) -> None:
        listings, left = self._listings, request.slots - len(request.given)
        step, picked = max(request.info.slots // PICKS, 1), dict[tuple[ListedJob, bool], int]()
        while left and (pick := self._pick(request, now)):
            job, keeps_last = pick
            slots = min(step, left, max(listings.room_of(job) - keeps_last, 1))
            picked[pick] = picked.get(pick, 0) + slots
            job.granted += slots
            left -= slots
            self._queue.note_deal(job)
            listings.file(job, now)
        for (job, keeps_last), slots in picked.items():
            number = self._send_grant(request, job, slots, keeps_last, now)
            self._grants[number] = _Grant(request, job, slots, keeps_last, now + GRANT_S)
            request.grants += 1

    def _send_grant(self, request: _Request, job: ListedJob, slots: int, keeps_last: bool, now: float) -> int:
        self._last_grant += 1
        profile = request.worker.profile(request.info)
        census = self._fleet.census(self._crews.of(job.terms.invited), now)
        self._post.send(job.host, Grant(self._last_grant, job.id, profile, slots, census, keeps_last))
        return self._last_grant

    def _pick(self, request: _Request, now: float) -> tuple[ListedJob, bool] | None:
        """The next job to ask, and whether it is to keep its last shard.

        If a slow host has just held up this worker, its jobs let their owner's equally urgent ones go first.
        """
        passed: tuple[ListedJob, bool] | None = None
        for job, keeps_last in self._open_to(request, now):
            if passed and (job.owner != passed[0].owner or job.terms.priority < passed[0].terms.priority):
                break
            if not (slow := self._slow.get(job.host)):
                return job, keeps_last
            if now > slow.probed_at + GRANT_S:
                slow.probe, slow.probed_at = self._send_grant(request, job, 0, keeps_last, now), now
            if not slow.is_too_slow:
                passed = passed or (job, keeps_last)
                if now >= slow.passed_until.get(request.worker.id, now):
                    break
        return passed

    def _open_to(self, request: _Request, now: float) -> Iterator[tuple[ListedJob, bool]]:
        worker, info = request.worker, request.info
        picks = self._candidates(info.task_version, info.team, now, may_end_holds=not worker.is_too_fast)
        for job, keeps_last in picks:
            if worker.refused_by and (job.id, keeps_last) in worker.refused_by:
                continue
            if not self._crews.of(job.terms.invited).excludes(worker.name, worker.team):
                yield job, keeps_last

    def _candidates(
        self, version: str | None, team: str | None, now: float, *, may_end_holds: bool
    ) -> Iterator[tuple[ListedJob, bool]]:
        """No last shard is kept back from a worker that would otherwise be idle."""
        kept = []
        for job, may_finish in self._queue.candidates(version, team):
            keeps_last = not may_finish and self._listings.keeps_last(job, now)
            if keeps_last and job.undealt == 1:
                kept.append(job)
                if not job.supply.has_reruns:
                    continue
            yield job, keeps_last
        if may_end_holds:
            yield from ((job, False) for job in kept)

    def taken(self, numbers: list[int]) -> None:
        """Their job's next offer allows for these grants."""
        for number in numbers:
            if (grant := self._grants.get(number)) and not grant.is_taken:
                grant.is_taken = True
                grant.job.granted -= grant.slots

    def note_relisted(self, id: str, now: float) -> None:
        """A job has been listed afresh. The grants that are on their way still count toward its limits."""
        for grant in self._grants.values() if (job := self._listings.current.get(id)) else ():
            if job and grant.job.id == id and grant.job.host == job.host and not grant.is_taken:
                grant.job.granted -= grant.slots
                grant.job = job
                job.granted += grant.slots
                self._listings.file(job, now)

    def granted(self, granted: Granted, now: float) -> None:
        """The assignments of a grant that was given up are dropped, so they cannot break a limit."""
        if not (grant := self._grants.pop(granted.grant, None)):
            self._slow.note_probe(granted.grant, now)
            return
        request, job = grant.request, grant.job
        self._slow.note_grant(job.host, request.worker.id, now + GRANT_S - grant.ends_at, now)
        if not grant.is_taken:
            job.granted -= grant.slots
            self._listings.file(job, now)
        for given in granted.assignments:
            if job.id not in self._params and len(self._params) >= MAX_KEPT_PARAMS:
                self._params.clear()
            given.params = self._params.get(job.id) or self._params.setdefault(job.id, given.params.copy())
            request.given.append(given)
        self._listings.note_deal(job, len(granted.assignments))
        self._probation.note_deal(len(granted.assignments))
        if len(granted.assignments) < grant.slots:
            self._budget -= 1
            request.worker.refused_by = request.worker.refused_by or set()
            request.worker.refused_by.add((job.id, grant.keeps_last))
        if not granted.assignments:
            self._queue.note_refusal(job)
        request.grants -= 1
        if not request.grants:
            self._serve(request, now)

    def _answer(self, request: _Request) -> None:
        request.worker.repeats.note(request.info, request.number, request.given)
        for home, call in request.callers:
            self._takes.pop((home, call), None)
            self._post.send(home, Work(call, request.given, None, request.worker.is_too_fast))
        self._close(request)

    def _close(self, request: _Request) -> None:
        if request.state == "waiting":
            del self._waiting[request.info.task_version, request.info.team][request]
        elif request.state == "resting":
            del self._resting[request]
        if request.may_wait:
            del self._takes_of[request.worker][request]
            if not self._takes_of[request.worker]:
                del self._takes_of[request.worker]
        request.state = "answered"
        self._numbered.pop((request.worker.id, request.info.run_id, request.number), None)

    def release(self, worker: Worker) -> None:
        """Answer the waiting requests of a worker that is leaving."""
        for request in list(self._takes_of.get(worker, ())):
            if request.state in ("waiting", "resting"):
                self._answer(request)

    def give_up_grants(self, now: float) -> None:
        """Those whose host has lost its job."""
        for number, grant in list(self._grants.items()):
            if self._post.host_of(grant.job.id) != grant.job.host:
                self.granted(Granted(number, []), now)

    def match(self, now: float) -> None:
        """Serve the waiting requests that some job may have work for, the longest waiting first."""
        if not self._listings.has_changed or now < self.opens_at or self._is_behind:
            return
        for _ in range(MAX_MATCHES):
            lines = [line for kind, line in self._waiting.items() if line and self._queue.has_work_for(*kind)]
            if not lines or self._budget <= 0:
                self._listings.has_changed = False
                return
            line = min(lines, key=lambda one: next(iter(one)).ends_at)
            self._serve(request := line.popitem(last=False)[0], now)
            self._budget -= request.state == "resting"

    def offer_replays(self, now: float) -> None:
        """Deal them to idle workers at once, since jobs may be waiting for their cross-check."""
        for request in [request for line in self._waiting.values() for request in line]:
            if self._replays.suspicions.may_have_replay_for(request.worker):
                del self._waiting[request.info.task_version, request.info.team][request]
                self._serve(request, now)

    def tick(self, now: float) -> None:
        while self._lent and now > self._lent[0][0]:
            _, job, slots = self._lent.popleft()
            self._lent_to[job.host] -= slots
            job.granted -= slots
            self._listings.file(job, now)
        while self._grants and now > self._grants[number := next(iter(self._grants))].ends_at:
            self.granted(Granted(number, []), now)
        for request in list(takewhile(lambda one: now >= one.ends_at, self._takes.values())):
            if request.state in ("waiting", "resting"):
                self._answer(request)
        if (rested_s := now - self._woken_at) >= REST_S:
            self._budget = min(max(self._budget, 0) + REFUSALS_A_SECOND * min(rested_s, 1), MAX_REFUSALS)
            self._woken_at, self._listings.has_changed = now, True
            for _ in range(min(len(self._resting), int(self._budget) // 2)):
                self._wait(self._resting.popitem(last=False)[0])
