"""A worker's processes, as its state machine knows them: when to start and kill each, and what to tell it.

A *lane* has `concurrency` slots, and keeps one process going for them. Only killing its process ends a stuck
rollout or a leaked thread, and that must not cost the other rollouts their draws. So the process *retires*: a
new one takes over the slots as they come free, and the old one is killed after its last rollout. One that
holds an affinity or a server goes before the new one starts, since two may not fit in memory, or on a port.
"""

import logging
import math
from collections.abc import Iterator
from typing import NamedTuple

from clippool.wire.fleet import Brief
from clippool.worker.draw import Draw
from clippool.worker.messages import Orders

FIRST_WAIT_S, MAX_RELOAD_S, MAX_REPLACE_S = 1.0, 30.0, 600.0
MAX_RETIRED = 2  # of a lane at once, since each may hold much memory
MAX_JOBS = 256  # whose briefs a process keeps

log = logging.getLogger(__name__)


class Spawn(NamedTuple):
    """Start a process, which loads the team's own modules from `sources` if they are there."""

    process: int
    sources: dict[str, bytes]


class Tell(NamedTuple):
    process: int
    orders: Orders


class Kill(NamedTuple):
    """End it, with all that it has started. An `Exited` must follow."""

    process: int
    sweeps: bool = False  # even daemons, which other processes may use


class Process:
    def __init__(self, id: int, lane: "Lane") -> None:
        self.id, self.lane = id, lane
        self.waiting: dict[int, Draw] = {}
        self.running: dict[int, Draw] = {}
        self.recalled: set[int] = set()  # those of `waiting` that it has been asked to give back
        self.stuck: set[int] = set()  # draws that would not stop, and count as ended
        self.is_loaded = self.is_retired = self.is_killed = self.rings_when_idle = False
        self.slots, self.has_server = 0, False
        self.affinity: str | None = None  # of the draws that it has been given
        self.fetching: str | None = None  # that, while it loads it
        self.is_switched = False  # away from that
        self.unwanted_at = math.inf  # since when no draw waits for that load
        self.spoilt = ""  # why it should retire
        self.frozen_at, self.frozen_seen_at = math.inf, -math.inf
        self._orders: Orders | None = None
        self._briefs: dict[int, Brief] = {}

    @property
    def is_open(self) -> bool:
        return self.is_loaded and not (self.is_retired or self.is_killed)

    @property
    def is_sole(self) -> bool:
        """It must go before its successor starts."""
        return self.has_server or bool(self.affinity)

    @property
    def room(self) -> int:
        """Negative if it has more draws than slots."""
        return self.slots - len(self.running) - len(self.waiting) + len(self.recalled)

    @property
    def orders(self) -> Orders:
        if self._orders is None:
            self._orders = Orders(jobs={}, grants=[], recalls=[], stops=[], hurries=[], reaches={})
        return self._orders

    def give(self, draw: Draw) -> None:
        grant, orders = draw.grant, self._orders or self.orders
        if self._briefs.get(grant.job) is not draw.brief:
            if len(self._briefs) >= MAX_JOBS and not orders.grants:
                self._briefs, orders.forgets_jobs = {}, True
            self._briefs[grant.job], orders.jobs[grant.job] = draw.brief, (draw.task, draw.brief)
            self.affinity = self.affinity or draw.brief.affinity
        draw.process, self.waiting[grant.id] = self.id, draw
        orders.grants.append(grant)
        if draw.is_hurried:
            orders.hurries.append(grant.id)

    def recall(self, id: int) -> None:
        if id not in self.recalled:
            self.recalled.add(id)
            self.orders.recalls.append(id)

    def set_slots(self, slots: int) -> None:
        if slots != self.slots:
            self.slots = self.orders.slots = slots

    def retire(self) -> None:
        self.is_retired, self.lane.is_switching = True, bool(self.affinity and not self.running)
        self.set_slots(0)
        for id in self.waiting:
            self.recall(id)

    def take_orders(self) -> Orders | None:
        orders, self._orders = self._orders, None
        return None if self.is_killed else orders


class Lane:
    def __init__(self, concurrency: int, ids: Iterator[int]) -> None:
        self._concurrency, self._ids = concurrency, ids
        self.processes: list[Process] = []  # only the last may be open
        self.is_switching = False  # to a new process, for which its grants wait
        self.wake_at = -math.inf
        self._spawn_at = self._retire_at = -math.inf
        self._reload_s = self._replace_s = FIRST_WAIT_S

    def note_load(self, error: str, now: float) -> None:
        """A task that loaded once and fails to load again costs only these slots, until it loads."""
        self.is_switching = False
        if error:
            log.warning("%s; trying again in %.0f s", error, self._reload_s)
            self._spawn_at = now + self._reload_s
        self._reload_s = min(2 * self._reload_s, MAX_RELOAD_S) if error else FIRST_WAIT_S

    def tend(self, now: float, may_spawn: bool) -> Iterator[Process]:
        """Yields each process that must be killed, and any that must be started."""
        self.wake_at = math.inf
        newest = self.processes[-1] if self.processes else None
        if newest and newest.is_open and newest.spoilt and len(self.processes) <= MAX_RETIRED:
            if now >= self._retire_at or newest.stuck:
                self._retire(newest, now)
            else:
                self.wake_at = self._retire_at
        for process in self.processes:
            may_start = process.waiting and not (process.stuck or process.fetching)  # it may never answer
            if process.is_retired and not (process.running or may_start or process.is_killed):
                process.is_killed = True
                yield process
        if newest and newest.is_open:
            others = sum(len(process.running) for process in self.processes[:-1])
            newest.set_slots(max(self._concurrency - others - len(newest.stuck), 0))
        elif may_spawn and all(one.is_retired and one.running and not one.is_sole for one in self.processes):
            if now < self._spawn_at:
                self.wake_at = self._spawn_at
            else:
                self.processes.append(Process(next(self._ids), self))
                yield self.processes[-1]

    def _retire(self, process: Process, now: float) -> None:
        """The waits double while one replacement follows another, since a new process may not help."""
        log.warning("replacing the task's process, since %s", process.spoilt)
        is_soon = now < self._retire_at + 4 * self._replace_s
        self._replace_s = min(2 * self._replace_s, MAX_REPLACE_S) if is_soon else FIRST_WAIT_S
        self._retire_at = now + self._replace_s
        process.retire()
