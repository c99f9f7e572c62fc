"""A process of the lab's workers. It makes up each draw, and logs it as it ends."""

import logging
import random
import secrets
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, BinaryIO

from clippool.cell.trials import FIRST_TRIAL
from clippool.client.transport.address import Access
from clippool.simulate.lab.draws import INTERRUPTED, SCORED, STOPPED, pack_draw
from clippool.simulate.lab.load import Clock, Strain, first_of, until_told
from clippool.simulate.lab.machines import Life, Machine, machines_of
from clippool.simulate.lab.shape import Lab, job_index, zone_name
from clippool.simulate.lab.tasks import tasks_of
from clippool.simulate.processes import wait_for_start
from clippool.simulate.worker import SimulatedWorker
from clippool.wire.fleet import Brief
from clippool.wire.work import WorkerInfo
from clippool.worker.seated.messages import Grant


class LoggedRollouts:
    """Those of one worker."""

    def __init__(self, lab: Lab, machine: Machine, life: int, start: float, log: BinaryIO) -> None:
        self._lab, self._machine, self._life, self._start, self._log = lab, machine, life, start, log
        self._running: dict[int, tuple[Any, ...]] = {}  # a draw's fields up to `starts_at`, by its grant's id

    def begin(self, brief: Brief, grant: Grant, at: float) -> tuple[float, float]:
        machine, now, (shard, index) = self._machine, at - self._start, divmod(grant.rollout, brief.per_shard)
        passes, length = tasks_of(brief.seed).draw(shard, random.random(), random.gauss())
        score = passes and (now < machine.breaks_at or random.random() >= machine.lost_passes)
        which = job_index(brief.id), shard, index, machine.number, self._life
        self._running[grant.id] = *which, grant.draw >= FIRST_TRIAL, passes, score, at
        return float(score), at + length * self._lab.rollout_s * machine.slowness

    def end(self, brief: Brief, grant: Grant, at: float) -> str:
        self._write(grant, at, SCORED)
        return f"s3://transcripts/{brief.id}/{grant.rollout}/{grant.draw}"

    def stop(self, brief: Brief, grant: Grant, at: float) -> None:
        has_died = at - self._start >= self._machine.lives[self._life].dies_at
        self._write(grant, at, INTERRUPTED if has_died else STOPPED)

    def _write(self, grant: Grant, at: float, fate: int) -> None:
        *draw, started_at = self._running.pop(grant.id)
        self._log.write(pack_draw(*draw, started_at - self._start, at - self._start, at - started_at, fate))


async def run_workers(parent: Connection, lab: Lab, share: slice, file: Path) -> Strain:
    """Play this share of the machines until the parent speaks again."""
    logging.disable(logging.WARNING)
    machines, access = machines_of(lab)[share], Access.of(None, None, None)
    clock = Clock(await wait_for_start(parent), lab.hold)

    async def end(worker: SimulatedWorker, life: Life) -> None:
        if life.drains_at < life.dies_at:
            await clock.until(life.drains_at)
            worker.drain()
        await clock.until(life.dies_at)

    async def play(machine: Machine) -> None:
        for number, life in enumerate(machine.lives):
            await clock.until(life.starts_at)
            name, zone = lab.worker_name(machine.number, number), zone_name(life.zone)
            info = WorkerInfo(name, lab.name, zone, machine.slots, run_id=secrets.token_hex(4))
            worker = SimulatedWorker(access, info, LoggedRollouts(lab, machine, number, clock.start, log))
            await first_of(worker.run(), end(worker, life))

    with file.open("wb") as log:
        await until_told(parent, map(play, machines))
    return clock.stop()
