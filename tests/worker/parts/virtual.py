"""A worker's state machine with stand-ins for its processes, in virtual time."""

import heapq
import itertools
import math
from dataclasses import dataclass, field

from clippool.wire.fleet import Happened
from clippool.worker.lanes import Kill, Spawn
from clippool.worker.machine import Send, WorkerMachine
from clippool.worker.messages import Ended, Exited, Linked, Loaded, Started


@dataclass
class Begun:
    """The truth about one run of the team's function."""

    job: str
    rollout: int
    draw: int
    started_at: float
    ends_at: float
    end: Ended | None  # None if it was stopped, or its process died


@dataclass
class _Process:
    slots: int = 0
    rings_when_idle: bool = False
    briefs: dict = field(default_factory=dict)
    waiting: dict = field(default_factory=dict)
    running: dict = field(default_factory=dict)
    hurried: set = field(default_factory=set)
    journal: list = field(default_factory=list)


class VirtualWorker:
    """Call `step` at `wake_at`, and after each call to `machine`. It returns the frames to send.

    `behave(brief, grant)` gives a draw's length and its `Ended`, whose `id` and `at` are filled in here.
    """

    def __init__(self, infos, processes, concurrency, random, behave):
        self.machine = WorkerMachine(infos, processes, concurrency, random)
        self.begun: list[Begun] = []
        self._behave, self._codes = behave, {info.task: "code" for info in infos}
        self._processes: dict[int, _Process] = {}
        self._ends, self._ties, self._has_rung = [], itertools.count(), False

    @property
    def wake_at(self):
        if self.machine.has_left:
            return math.inf
        return min(self.machine.wake_at, self._ends[0][0] if self._ends else math.inf)

    def step(self, now, is_fed=True):
        """Unless `is_fed`, the machine is woken only as a real one is: by its timer, or by a ring."""
        while self._ends and self._ends[0][0] <= now:
            at, _, process, id = heapq.heappop(self._ends)
            if begun := process.running.pop(id, None):
                process.journal += [Linked(id, f"{begun.job}/{begun.rollout}/{begun.draw}"), begun.end]
                self._fill(process, at)
                is_idle = process.rings_when_idle and len(process.running) < process.slots
                self._has_rung |= id in process.hurried or is_idle or not process.slots
        frames: list[Send] = []
        self._has_rung |= is_fed or self.machine.wake_at <= now
        while self._has_rung:
            self._has_rung = False
            for id, process in list(self._processes.items()):
                events, process.journal = process.journal, []
                self.machine.hear(id, events, now)
                if events and isinstance(events[-1], Exited):
                    del self._processes[id]
            for instruction in self.machine.poll(now):
                if isinstance(instruction, Send):
                    frames.append(instruction)
                else:
                    self._obey(instruction, now)
        return frames

    def crash(self, now, random):
        """Call `step` for this time first, and again afterwards."""
        if self._processes:
            self._exit(random.choice(list(self._processes.values())), now)

    def _exit(self, process, now):
        for begun in process.running.values():
            begun.ends_at, begun.end = now, None
        process.running, process.waiting, self._has_rung = {}, {}, True
        process.journal.append(Exited(-9))

    def _obey(self, instruction, now):
        if isinstance(instruction, Spawn):
            self._processes[instruction.process] = _Process(journal=[Loaded(self._codes)])
            self._has_rung = True
            return
        process = self._processes[instruction.process]
        if isinstance(instruction, Kill):
            self._exit(process, now)
            return
        orders = instruction.orders
        process.slots = process.slots if orders.slots is None else orders.slots
        if orders.rings_when_idle is not None:
            process.rings_when_idle = orders.rings_when_idle
        if orders.forgets_jobs:
            process.briefs.clear()
        process.briefs |= {job: brief for job, (_, brief) in orders.jobs.items()}
        process.waiting |= {grant.id: (process.briefs[grant.job], grant) for grant in orders.grants}
        process.hurried.update(orders.hurries)
        for id in orders.recalls:
            if process.waiting.pop(id, None):
                process.journal.append(Ended(id, now, Happened.DENIED))
        for id in orders.stops:
            if begun := process.running.pop(id, None):
                begun.ends_at, begun.end = now, None
                process.journal.append(Ended(id, now, Happened.STOPPED))
        self._has_rung |= bool(orders.recalls or orders.stops)
        self._fill(process, now)

    def _fill(self, process, now):
        while process.waiting and len(process.running) < process.slots:
            id = min(process.waiting, key=lambda id: (-process.waiting[id][1].urgency, id))
            brief, grant = process.waiting.pop(id)
            seconds, end = self._behave(brief, grant)
            end.id, end.at = id, now + seconds
            process.running[id] = begun = Begun(brief.id, grant.rollout, grant.draw, now, end.at, end)
            self.begun.append(begun)
            process.journal.append(Started(id, now))
            heapq.heappush(self._ends, (end.at, next(self._ties), process, id))
