"""A reducer's own workers, and which job each free slot should ask for next.

A free slot goes to the job that holds the fewest of this desk's slots. Every desk does the same, so jobs
share the fleet evenly with no master, and a new job is served next however many are ahead of it.
"""

import heapq
from collections import Counter
from dataclasses import dataclass, field

from clippool.coding.placement import spread
from clippool.dispatch.messages import Bulletin, Census, Take, WorkerInfo

FORGET_WORKER_S = 5.0
FORGET_BULLETIN_S = 2.0
ASK_AGAIN_S = 0.1
SAMPLE_WORKERS = 32

# slots held, turn last served, job, lead, the lead's counts
_Offer = tuple[int, int, str, str, dict[str, int]]
_Who = tuple[str, str]  # task and name: a machine may give one name to its workers of several tasks


@dataclass(slots=True, eq=False)
class Waiter:
    """One `Take`, until it is answered."""

    worker: WorkerInfo
    until: float
    refused_until: dict[str, float] = field(default_factory=dict)


@dataclass(slots=True)
class _Visitor:
    info: WorkerInfo
    heard_at: float
    busy: list[str] = field(default_factory=list)


def _who(worker: WorkerInfo) -> _Who:
    return worker.task, worker.name


class Desk:
    def __init__(self) -> None:
        self._visitors: dict[_Who, _Visitor] = {}
        self._parked: dict[str, dict[Waiter, None]] = {}  # by task, longest waiting first
        self._bulletins: dict[str, tuple[float, Bulletin]] = {}
        self._censuses: dict[str, dict[str, Census]] = {}
        self._held: Counter[str] = Counter()  # this desk's slots, by job
        self._served: dict[str, int] = {}
        self._turn = 0
        self._fleets: dict[str, Census] = {}

    @property
    def knows_workers(self) -> bool:
        return bool(self._visitors) or any(self._censuses.values())

    def greet(self, worker: WorkerInfo, now: float) -> bool:
        """Returns whether this changes the census."""
        visitor = self._visitors.get(_who(worker))
        changes_census = visitor is None or visitor.info != worker
        if visitor:
            visitor.info, visitor.heard_at = worker, now
        else:
            self._visitors[_who(worker)] = _Visitor(worker, now)
        return changes_census

    def leave(self, worker: WorkerInfo) -> None:
        self._forget(_who(worker))
        for waiter in self._parked.get(worker.task, ()):
            if waiter.worker.name == worker.name:
                waiter.until = 0

    def park(self, take: Take, until: float) -> Waiter:
        """The worker must have been greeted."""
        visitor = self._visitors[_who(take.worker)]
        self._release(visitor.busy)
        visitor.busy = take.busy
        self._held.update(take.busy)
        waiter = Waiter(take.worker, until)
        self._parked.setdefault(take.worker.task, {})[waiter] = None
        return waiter

    def unpark(self, waiter: Waiter) -> None:
        self._parked.get(waiter.worker.task, {}).pop(waiter, None)

    def read(self, bulletin: Bulletin, now: float) -> None:
        if bulletin.census is not None and bulletin.census != self._censuses.get(bulletin.sender):
            self._censuses[bulletin.sender] = bulletin.census
            self._fleets.clear()
        if bulletin.census is None and bulletin.sender in self._bulletins:
            bulletin.slow = self._bulletins[bulletin.sender][1].slow
        self._bulletins[bulletin.sender] = now, bulletin

    def slow_workers(self, job: str) -> list[str]:
        return next((each.slow[job] for _, each in self._bulletins.values() if job in each.slow), [])

    def revise(self, lead: str, wanted: dict[str, int] | None) -> None:
        """Fresher counts than the lead's bulletin has. None means that it did not answer."""
        if lead in self._bulletins:
            for jobs in self._bulletins[lead][1].wanted.values():
                if wanted is None:
                    jobs.clear()
                else:
                    jobs.update((job, count) for job, count in wanted.items() if job in jobs)

    def match(self, now: float) -> list[tuple[str, str, Waiter]]:
        """(lead, job, waiter) for each ask to send. Pass each outcome to `settle`."""
        asks = []
        for task, waiters in self._parked.items():
            offers = self._offers(task) if waiters else []
            matched = []
            for waiter in waiters:
                if not offers:
                    break
                if now < waiter.until and (choice := self._choose(waiter, offers, now)):
                    matched.append((*choice, waiter))
            for _, _, waiter in matched:
                del waiters[waiter]
            asks += matched
        return asks

    def _offers(self, task: str) -> list[_Offer]:
        offers = [
            (self._held.get(job, 0), self._served.get(job, 0), job, lead, bulletin.wanted[task])
            for lead, (_, bulletin) in self._bulletins.items()
            for job, count in bulletin.wanted.get(task, {}).items()
            if count > 0
        ]
        heapq.heapify(offers)
        return offers

    def _choose(self, waiter: Waiter, offers: list[_Offer], now: float) -> tuple[str, str] | None:
        put_back, choice = [], None
        while offers and not choice:
            _, _, job, lead, wanted = offer = heapq.heappop(offers)
            if waiter.refused_until.get(job, 0) > now:
                put_back.append(offer)
                continue
            choice = lead, job
            wanted[job] -= 1
            self._held[job] += 1
            self._served[job] = self._turn = self._turn + 1
            if wanted[job] > 0:
                put_back.append((self._held[job], self._turn, job, lead, wanted))
        for offer in put_back:
            heapq.heappush(offers, offer)
        return choice

    def settle(self, job: str, waiter: Waiter, granted: bool, now: float) -> bool:
        """Returns whether the waiter should now be answered. If not, it is parked again."""
        visitor = self._visitors.get(_who(waiter.worker))
        if granted and visitor:
            visitor.busy.append(job)
        else:
            self._release([job])
        if granted or not visitor or now >= waiter.until:
            return True
        waiter.refused_until[job] = now + ASK_AGAIN_S
        self._parked.setdefault(waiter.worker.task, {})[waiter] = None
        return False

    def pop_expired(self, now: float) -> list[Waiter]:
        expired = [waiter for waiters in self._parked.values() for waiter in waiters if now >= waiter.until]
        for waiter in expired:
            self.unpark(waiter)
        return expired

    def census(self, now: float) -> dict[str, Census]:
        """Count this desk's workers by task, and forget whatever has gone quiet."""
        for who in [who for who, each in self._visitors.items() if now - each.heard_at > FORGET_WORKER_S]:
            self._forget(who)
        for lead in [lead for lead, (at, _) in self._bulletins.items() if now - at > FORGET_BULLETIN_S]:
            del self._bulletins[lead]
            self._censuses.pop(lead, None)
            self._fleets.clear()
        offered = {
            job for _, each in self._bulletins.values() for jobs in each.wanted.values() for job in jobs
        }
        self._served = {job: turn for job, turn in self._served.items() if job in offered}
        self._parked = {task: waiters for task, waiters in self._parked.items() if waiters}
        by_task: dict[str, list[WorkerInfo]] = {}
        for visitor in self._visitors.values():
            by_task.setdefault(visitor.info.task, []).append(visitor.info)
        return {
            task: Census(len(workers), sum(each.slots for each in workers), _across_zones(workers))
            for task, workers in by_task.items()
        }

    def fleet(self, task: str) -> Census:
        """The workers of this task at every desk."""
        if task not in self._fleets:
            parts = [census[task] for census in self._censuses.values() if task in census]
            if not parts:
                return Census()
            self._fleets[task] = Census(
                sum(part.workers for part in parts),
                sum(part.slots for part in parts),
                _across_zones([worker for part in parts for worker in part.sample]),
            )
        return self._fleets[task]

    def mates(self, worker: WorkerInfo) -> list[WorkerInfo]:
        """Who should hold this worker's fragments, best first. Each worker gets its own order."""
        local = [each.info for each in self._visitors.values() if each.info.task == worker.task]
        known = {each.name: each for each in self.fleet(worker.task).sample + local if each.mailbox}
        ring = sorted(known.keys() - {worker.name}, key=lambda name: (name < worker.name, name))
        return _across_zones([worker, *(known[name] for name in ring)])[1:]

    def _forget(self, who: _Who) -> None:
        if visitor := self._visitors.pop(who, None):
            self._release(visitor.busy)

    def _release(self, jobs: list[str]) -> None:
        for job in jobs:
            self._held[job] -= 1
            if self._held[job] <= 0:
                del self._held[job]


def _across_zones(workers: list[WorkerInfo]) -> list[WorkerInfo]:
    return spread(workers, lambda worker: worker.zone, SAMPLE_WORKERS)
