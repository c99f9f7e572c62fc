"""A process of the lab's workers. It makes up each draw, and logs it as it ends."""

import logging
import random
import secrets
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np

from clippool.client.transport.address import Access
from clippool.scheduler.trials import FIRST_TRIAL
from clippool.simulate.lab.draws import INTERRUPTED, SCORED, STOPPED, pack_draw
from clippool.simulate.lab.load import Clock, Strain, first_of, until_told
from clippool.simulate.lab.machines import Life, Machine, machines_of
from clippool.simulate.lab.shape import Lab, job_index, zone_name
from clippool.simulate.lab.tasks import tasks_of, two_uniforms
from clippool.simulate.processes import wait_for_start
from clippool.simulate.worker import SimulatedWorker
from clippool.wire.fleet import Brief
from clippool.wire.work import WorkerInfo
from clippool.worker.messages import Grant

LINK_DELAY_SHARDS = 5  # a slow link holds each message for as long as this many shards take


class LoggedRollouts:
    """Those of one worker."""

    def __init__(self, lab: Lab, machine: Machine, life: int, start: float, log: BinaryIO) -> None:
        self._lab, self._machine, self._life, self._start, self._log = lab, machine, life, start, log
        self._running: dict[int, tuple[Any, ...]] = {}  # by id: fields up to `starts_at`, and if it crashes
        self._lists: dict[int, tuple[float, list[tuple[tuple[Any, ...], int]]]] = {}

    def begin(self, brief: Brief, grant: Grant, at: float) -> tuple[float | None, float]:
        lab, machine, (shard, index) = self._lab, self._machine, divmod(grant.rollout, brief.per_shard)
        luck = two_uniforms(brief.seed + 1, grant.rollout)[0] if lab.is_seeded else random.random()
        drawn, length = tasks_of(brief.seed, lab.world).draw(shard, luck, random.gauss())
        score = true_score = float(drawn if isinstance(drawn, bool) else np.float32(drawn))  # as it is logged
        if at - self._start >= machine.breaks_at and random.random() < machine.lost_passes:
            score = 0.0
        crashes = bool(lab.failures_crash) and not true_score and random.random() < lab.failures_crash
        which = job_index(brief.id), shard, index, machine.number, self._life
        marks = grant.draw >= FIRST_TRIAL, min(grant.draw, 255)
        self._running[grant.id] = *which, *marks, true_score, score, at, crashes
        return None if crashes else score, at + length * lab.rollout_s * machine.slowness

    def end(self, brief: Brief, grant: Grant, at: float) -> str:
        self._write(brief, grant, at, INTERRUPTED if self._running[grant.id][-1] else SCORED)
        return f"s3://transcripts/{brief.id}/{grant.rollout}/{grant.draw}"

    def stop(self, brief: Brief, grant: Grant, at: float) -> None:
        has_died = at - self._start >= self._machine.lives[self._life].dies_at
        self._write(brief, grant, at, INTERRUPTED if has_died else STOPPED)

    def _write(self, brief: Brief, grant: Grant, at: float, fate: int) -> None:
        *draw, started_at, _ = self._running.pop(grant.id)
        fields = *draw, started_at - self._start, at - self._start
        if self._lab.function != "list":
            self._log.write(pack_draw(*fields, at - started_at, fate))
            return
        # A list tells of its scores at its end, and each has the length of the whole call.
        called_at, call = self._lists.setdefault(grant.id, (started_at, []))
        call.append((fields, fate))
        if fate != SCORED or len(call) == brief.per_shard:
            del self._lists[grant.id]
            for fields, own_fate in call:
                self._log.write(pack_draw(*fields, (at - called_at) * (fate == SCORED), own_fate))


async def run_workers(parent: Connection, lab: Lab, share: slice, file: Path) -> Strain:
    """Play this share of the machines until the parent speaks again."""
    logging.disable(logging.WARNING)
    machines, access = machines_of(lab)[share], Access.of(None, None, None)
    clock = Clock(await wait_for_start(parent), lab.hold)

    frame_bytes: list[int] = []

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
            rollouts = LoggedRollouts(lab, machine, number, clock.start, log)
            worker = SimulatedWorker(access, info, rollouts, lab.function)
            if lab.batch:
                delay_s = LINK_DELAY_SHARDS * lab.batch.rollouts * lab.rollout_s
                worker.slow_link(clock.start + machine.link_slows_at, delay_s)
            try:
                await first_of(worker.run(), end(worker, life))
            finally:
                frame_bytes.append(worker.frame_bytes)

    with file.open("wb") as log:
        await until_told(parent, map(play, machines))
    return clock.stop()._replace(frame_bytes=sum(frame_bytes))
