"""A worker's real logic in virtual time, with rollouts that are timers."""

import heapq
import itertools
import math
from functools import partial

from clippool.simulate.sleeping import SleepingRunner
from clippool.worker.machine import Call, Share, WorkerMachine

LOST = object()  # the answer to a call that failed


class Clock:
    def __init__(self):
        self.now, self._timers, self._order = 0.0, [], itertools.count()

    def time(self):
        return self.now

    def call_at(self, when, callback):
        heapq.heappush(self._timers, (max(when, self.now), next(self._order), callback))

    def run_until(self, end):
        while self._timers and self._timers[0][0] <= end:
            self.now, _, callback = heapq.heappop(self._timers)
            callback()
        self.now = end


class VirtualWorker:
    """`serve(message, reply)` stands for the cluster. It calls `reply` later, with an answer or `LOST`."""

    def __init__(self, clock, info, function, draw, serve):
        self.machine, self.shares = WorkerMachine([info]), []
        self.runner = SleepingRunner(info.task, info.slots, function, draw, clock)
        self._clock, self._serve, self._wake_at = clock, serve, math.inf
        self.runner.open(partial(self.feed, self.machine.hear))

    def feed(self, method, *arguments):
        method(*arguments, self._clock.time())
        self._wake_by(self._clock.time())

    def _wake_by(self, at):
        if at < self._wake_at:
            self._wake_at = at
            self._clock.call_at(at, partial(self._poll, at))

    def _poll(self, at):
        if at != self._wake_at:
            return
        self._wake_at = math.inf
        for instruction in self.machine.poll(self._clock.time()):
            if isinstance(instruction, Call):
                self._serve(instruction.message, partial(self._reply, instruction))
            elif isinstance(instruction, Share):
                self.shares.append(instruction)
            else:
                self.runner.obey(instruction)
        self.machine.check()
        self._wake_by(self.machine.wake_at)

    def _reply(self, call, answer):
        if answer is LOST:
            self.feed(self.machine.unanswered, call)
        else:
            self.feed(self.machine.answered, call, answer)
