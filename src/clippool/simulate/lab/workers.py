"""A process of the lab's workers. Each is the real worker with its own connection. Rollouts are timers."""

import logging
import random
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, BinaryIO

from clippool.client import AsyncClient
from clippool.scheduler.messages import FIRST_TRIAL
from clippool.simulate.lab.draws import INTERRUPTED, SCORED, STOPPED, pack_draw
from clippool.simulate.lab.load import Clock, Strain, first_of, until_told
from clippool.simulate.lab.machines import Life, Machine, machines_of
from clippool.simulate.lab.shape import Lab, job_index, zone_name
from clippool.simulate.lab.tasks import tasks_of
from clippool.simulate.processes import wait_for_start
from clippool.simulate.sleeping import SleepingRunner
from clippool.wire.work import Assignment
from clippool.worker.agent import Worker
from clippool.worker.commands import Command, Event, Progress, Start
from clippool.worker.parity_peers import ParityPeers


class LoggingRunner:
    """One worker's runner. It makes up each draw, and logs it as it ends."""

    def __init__(self, lab: Lab, machine: Machine, life: int, clock: Clock, log: BinaryIO) -> None:
        self.slots = machine.slots
        self._lab, self._machine, self._life, self._clock, self._log = lab, machine, life, clock, log
        self._timers = SleepingRunner(lab.name, self.slots, "rollout", self._draw, clock.timers)
        self._given: dict[int, Assignment] = {}  # by the attempt's id
        self._running: dict[int, tuple[Any, ...]] = {}  # a draw's fields up to `ends_at`, by `id(given)`

    async def run(self, hear: Callable[[Event], None]) -> None:
        def log_and_hear(event: Event) -> None:
            if isinstance(event, Progress):
                self._note(event)
            hear(event)

        await self._timers.run(log_and_hear)

    def obey(self, command: Command) -> None:
        if isinstance(command, Start):
            self._given[command.id] = command.assignment
        self._timers.obey(command)

    def end_all(self, fate: int) -> None:
        while self._running:
            self._cut_short(self._running.popitem()[1], fate)

    def _draw(self, given: Assignment, rollout: int) -> tuple[float, float]:
        machine, now = self._machine, self._clock.now()
        passes, length = tasks_of(given.seed).draw(given.shard, random.random(), random.gauss())
        score = passes and (now < machine.breaks_at or random.random() >= machine.lost_passes)
        seconds = length * self._lab.rollout_s * machine.slowness
        which = job_index(given.job), given.shard, rollout, machine.number, self._life
        self._running[id(given)] = *which, given.attempt >= FIRST_TRIAL, passes, score, now, now + seconds
        return float(score), seconds

    def _note(self, progress: Progress) -> None:
        key = id(self._given[progress.id])
        if progress.draw:
            self._log.write(pack_draw(*self._running.pop(key), progress.draw.seconds, SCORED))
        if progress.outcome:
            del self._given[progress.id]
            if draw := self._running.pop(key, None):
                self._cut_short(draw, STOPPED)

    def _cut_short(self, draw: tuple[Any, ...], fate: int) -> None:
        self._log.write(pack_draw(*draw[:-1], self._clock.now(), 0, fate))


async def run_workers(parent: Connection, lab: Lab, share: slice, file: Path) -> Strain:
    """Play this share of the machines until the parent speaks again."""
    logging.disable(logging.WARNING)
    machines = machines_of(lab)[share]
    clock = Clock(await wait_for_start(parent), lab.hold)

    async def play(machine: Machine) -> None:
        for number, life in enumerate(machine.lives):
            await clock.until(life.starts_at)
            runner = LoggingRunner(lab, machine, number, clock, log)
            try:
                await _live(lab, machine.number, number, life, runner, clock)
            finally:
                runner.end_all(INTERRUPTED if clock.now() >= life.dies_at else STOPPED)

    with file.open("wb") as log:
        await until_told(parent, map(play, machines))
    return clock.stop()


async def _live(lab: Lab, machine: int, number: int, life: Life, runner: LoggingRunner, clock: Clock) -> None:
    async def end() -> None:
        if life.drains_at < life.dies_at:
            await clock.until(life.drains_at)
            worker.drain()
        await clock.until(life.dies_at)

    async with AsyncClient() as client:
        name, peers = lab.worker_name(machine, number), await ParityPeers.listen("127.0.0.1")
        worker = Worker(client, name, [lab.name], zone_name(life.zone), runner, peers)
        await first_of(worker.run(), end())
