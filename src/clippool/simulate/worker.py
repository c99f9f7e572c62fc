"""A simulated worker: `clippool worker`'s own state machine and connection, with timers for rollouts.

One process can hold thousands. As in a real worker, a rollout's end wakes nobody unless it is hurried. So
what the slots have done is worked out only when the worker has to speak.
"""

import asyncio
import heapq
import math
import time
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Literal, Protocol

from clippool.client.fleet_link import FleetLink
from clippool.client.transport.address import Access
from clippool.model.causes import Cause
from clippool.wire.fleet import Brief, Happened
from clippool.wire.work import WorkerInfo
from clippool.worker.seated.lanes import Spawn, Tell
from clippool.worker.seated.machine import Send, WorkerMachine
from clippool.worker.seated.messages import Ended, Event, Grant, Linked, Loaded, Orders, Started

# A `@clippool.rollout` function, a shard function that yields each score, or one that returns them all.
Function = Literal["rollout", "generator", "list"]

LAST_WORDS_S = 1.0  # for the last frame to go
TIMER_GRAIN_S = 0.001  # the event loop's timers count whole milliseconds


class Rollouts(Protocol):
    """What a simulated worker's rollouts do. Times are those of `time.monotonic`."""

    def begin(self, brief: Brief, grant: Grant, at: float) -> tuple[float | None, float]:
        """The draw's score, or None if it will crash, and when it will end."""

    def end(self, brief: Brief, grant: Grant, at: float) -> str:
        """It has run to its end. Returns its `uri`."""

    def stop(self, brief: Brief, grant: Grant, at: float) -> None:
        """It was told to stop, or its worker has gone."""


class Slots:
    """Stands in for the process that runs the team's code. It obeys `Orders`, and writes a journal."""

    def __init__(self, rollouts: Rollouts) -> None:
        self.journal: list[Event] = []
        self._rollouts, self._slots = rollouts, 0
        self._briefs: dict[int, Brief] = {}
        self._waiting: dict[int, tuple[Brief, Grant]] = {}
        self._running: dict[int, tuple[Brief, Grant, float | None, float]] = {}
        self._order: list[tuple[int, int]] = []  # a heap of the waiting grants, with stale entries
        self._ends: list[tuple[float, int]] = []  # and one of the running draws
        self._hurried: set[int] = set()

    @property
    def rings_at(self) -> float:
        """When a hurried draw next ends or, if one waits, when it may start."""
        running, rings_at = self._running, math.inf
        for id in self._hurried if self._ends else ():
            rings_at = min(rings_at, running[id][-1] if id in running else self._ends[0][0])
        return rings_at

    def advance(self, now: float) -> None:
        ends, journal = self._ends, self.journal
        while ends and ends[0][0] <= now:
            at, id = heapq.heappop(ends)
            if run := self._running.pop(id, None):
                brief, grant, score, _ = run
                journal.append(Linked(id, self._rollouts.end(brief, grant, at)))
                if score is None:
                    journal.append(Ended(id, at, Happened.FAILED, [], Cause.CRASHED, "its process crashed"))
                else:
                    journal.append(Ended(id, at, Happened.SCORED, [score] * (len(brief.metrics) or 1)))
                self._hurried.discard(id)
                self._fill(at)

    def obey(self, orders: Orders, now: float) -> None:
        if orders.slots is not None:
            self._slots = orders.slots
        if orders.forgets_jobs:
            self._briefs.clear()
        for job, (_, brief) in orders.jobs.items():
            self._briefs[job] = brief
        for grant in orders.grants:
            self._waiting[grant.id] = self._briefs[grant.job], grant
            heapq.heappush(self._order, (-grant.urgency, grant.id))
        self._hurried.update(id for id in orders.hurries if id in self._waiting or id in self._running)
        for id in orders.recalls:
            if self._waiting.pop(id, None):
                self._hurried.discard(id)
                self.journal.append(Ended(id, now, Happened.DENIED))
        for id in orders.stops:
            self._stop(id, now)
        self._fill(now)

    def stop_all(self, now: float) -> None:
        self.advance(now)
        for id in list(self._running):
            self._stop(id, now)

    def _stop(self, id: int, now: float) -> None:
        if run := self._running.pop(id, None):
            self._rollouts.stop(run[0], run[1], now)
            self._hurried.discard(id)
            self.journal.append(Ended(id, now, Happened.STOPPED))

    def _fill(self, at: float) -> None:
        while self._order and len(self._running) < self._slots:
            if waiting := self._waiting.pop(id := heapq.heappop(self._order)[1], None):
                score, ends_at = self._rollouts.begin(*waiting, at)
                self._running[id] = *waiting, score, ends_at
                heapq.heappush(self._ends, (ends_at, id))
                self.journal.append(Started(id, at))


class SimulatedWorker:
    def __init__(
        self, access: Access, info: WorkerInfo, rollouts: Rollouts, function: Function = "rollout"
    ) -> None:
        self.frame_bytes = 0  # both ways
        self._slows_at, self._delay_s = math.inf, 0.0
        self._machine = machine = WorkerMachine([info], 1, info.slots, Random())
        self._task, self._slots, self._process = info.task, Slots(rollouts), 0
        self._loop, self._link = asyncio.get_running_loop(), FleetLink(access)
        on_answer = partial(self._carry, partial(self._feed, machine.answered, info.task))
        self._channel = self._link.channel(
            info.task, on_answer, partial(self._feed, machine.reset, info.task)
        )
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        self._ended: asyncio.Future[None] = self._loop.create_future()

    async def run(self) -> None:
        """Until it has drained. To cancel it is to kill it."""
        linked = asyncio.create_task(self._link.run())
        try:
            self._feed()
            for done in (await asyncio.wait([linked, self._ended], return_when=asyncio.FIRST_COMPLETED))[0]:
                done.result()
            self._link.close()
            await asyncio.wait([linked], timeout=LAST_WORDS_S)
        finally:
            self._ended.cancel()
            linked.cancel()
            if self._timer:
                self._timer.cancel()
            self._slots.stop_all(time.monotonic())

    def drain(self) -> None:
        self._feed(self._machine.drain)

    def slow_link(self, at: float, delay_s: float) -> None:
        """From that time on, each frame and each answer is held up for so long."""
        self._slows_at, self._delay_s = at, delay_s

    def _carry(self, deliver: Callable[[bytes], None], message: bytes) -> None:
        self.frame_bytes += len(message)
        if time.monotonic() < self._slows_at:
            deliver(message)
        else:
            self._loop.call_later(self._delay_s, deliver, message)

    def _on_timer(self) -> None:
        self._timer_at = math.inf
        self._feed()

    def _feed(self, take: Callable[..., None] | None = None, *arguments: object) -> None:
        if self._ended.done():
            return
        try:
            self._slots.advance(now := time.monotonic())
            self._hear(now)
            if take:
                take(*arguments, now)
            self._act(now)
        except Exception as error:  # the event loop would only log it
            self._ended.set_exception(error)

    def _hear(self, now: float) -> bool:
        if events := self._slots.journal:
            self._slots.journal = []
            self._machine.hear(self._process, events, now)
        return bool(events)

    def _act(self, now: float) -> None:
        machine, has_news = self._machine, True
        while has_news:
            for instruction in machine.poll(now):
                if isinstance(instruction, Send):
                    self._carry(self._channel.send, instruction.frame)
                elif isinstance(instruction, Tell):
                    self._slots.obey(instruction.orders, now)
                elif isinstance(instruction, Spawn):
                    self._process = instruction.process
                    self._slots.journal.append(Loaded({self._task: "simulated"}))
            has_news = self._hear(now)
        if machine.has_left:
            self._ended.set_result(None)
        elif (at := min(machine.wake_at, self._slots.rings_at)) < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at = at
            self._timer = self._loop.call_later(max(at - now, 0) + TIMER_GRAIN_S, self._on_timer)
