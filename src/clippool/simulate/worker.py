"""A simulated worker: `clippool worker`'s own state machine and connection, with timers for rollouts.

One process can hold thousands. As in a real worker, a rollout's end wakes nobody unless it is hurried. So
what the slots have done is worked out only when the worker has to speak.
"""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from random import Random

from clippool.client.fleet_link import FleetLink
from clippool.client.transport.address import Access
from clippool.simulate.slots import Rollouts, Slots
from clippool.wire.work import Form, WorkerInfo
from clippool.worker.lanes import Spawn, Tell
from clippool.worker.machine import Send, WorkerMachine
from clippool.worker.messages import Loaded

LAST_WORDS_S = 1.0  # for the last frame to go
TIMER_GRAIN_S = 0.001  # the event loop's timers count whole milliseconds


class SimulatedWorker:
    def __init__(
        self, access: Access, info: WorkerInfo, rollouts: Rollouts, function: Form = "rollout"
    ) -> None:
        self.frame_bytes = 0  # both ways
        self._slows_at, self._delay_s = math.inf, 0.0
        self._machine = machine = WorkerMachine([info], 1, info.slots, Random())
        self._slots, self._process = Slots(rollouts, function), 0
        self._loaded = Loaded({info.task: "simulated"}, forms={info.task: function})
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
                    self._slots.journal.append(self._loaded)
            has_news = self._hear(now)
        if machine.has_left:
            self._ended.set_result(None)
        elif (at := min(machine.wake_at, self._slots.rings_at)) < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at = at
            self._timer = self._loop.call_later(max(at - now, 0) + TIMER_GRAIN_S, self._on_timer)
