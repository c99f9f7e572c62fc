"""Many logical workers in one process. Each is the real worker, with its own connection and mailbox.

Only the task is a stand-in: it scores synthetic rollouts, and sleeps for as long as they take.
"""

import asyncio
import logging
import math
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from typing import NamedTuple

from clippool.client import AsyncClient
from clippool.scheduler.messages import FIRST_TRIAL
from clippool.simulate.processes import receive, wait_for_start
from clippool.simulate.rollouts import Metric
from clippool.simulate.sleeping import Function, SleepingRunner
from clippool.wire.stream import Answer
from clippool.wire.work import Assignment
from clippool.worker.agent import Worker
from clippool.worker.parity_peers import ParityPeers
from clippool.worker.seeds import rollout_seeds

METRIC = Metric("pass_fail", 0.5)
FAILURE_COST = 3  # a failed rollout takes this many times as long as a passed one
TIMING_NOISE = 0.1


class Loss(NamedTuple):
    """A worker's machine goes, and a new one takes its place. With `notice_s`, it first gets a SIGTERM."""

    at: float
    notice_s: float | None = None


@dataclass(frozen=True)
class Part:
    """What one worker does. Times are seconds from the common start."""

    name: str
    zone: str
    slowness: float = 1
    dies_at: float = math.inf  # for good; or in its next rollout, if it has none then
    link_slows_at: float = math.inf
    slots: int = 1
    lost_passes: float = 0  # the share that it quietly scores as failures
    losses: tuple[Loss, ...] = ()


@dataclass(frozen=True)
class Troupe:
    urls: list[str]
    token: str
    task: str
    parts: list[Part]
    rollout_s: float  # the mean
    link_delay_s: float = 0
    follow_seeds: bool = False
    function: Function = "generator"
    # In place of `pass_or_fail`: the score, or None for a crash, and a sound worker's seconds.
    draw: Callable[[Part, Assignment, int], tuple[float | None, float]] | None = None

    def pass_or_fail(self, part: Part, given: Assignment, index: int) -> tuple[float, float]:
        if self.follow_seeds:
            passes = METRIC.score(rollout_seeds(given.seed, given.shard, given.rollouts, [index])[0]) > 0
        else:
            passes = random.random() < METRIC.truth
        cost = (1 if passes else FAILURE_COST) / (METRIC.truth + (1 - METRIC.truth) * FAILURE_COST)
        return float(passes), self.rollout_s * cost * random.uniform(1 - TIMING_NOISE, 1 + TIMING_NOISE)


@dataclass
class Spent:
    rollouts: int = 0  # begun, so an abandoned one counts
    interrupted: int = 0  # of those, by a crash or the loss of their machine
    bytes: int = 0  # of message bodies, both ways, and of datagrams
    starts: list[tuple[float, str, int]] = field(default_factory=list)  # each attempt's time, job and shard
    # By job, shard and rollout: when its first draw began, and its score had all gone well.
    first_draws: dict[tuple[str, int, int], tuple[float, float | None]] = field(default_factory=dict)
    busiest_cpu: float = 0  # the share of a core that the busiest process of workers used

    def add(self, other: "Spent") -> None:
        self.rollouts += other.rollouts
        self.interrupted += other.interrupted
        self.bytes += other.bytes
        self.starts += other.starts
        self.busiest_cpu = max(self.busiest_cpu, other.busiest_cpu)
        for key, draw in other.first_draws.items():
            if key not in self.first_draws or draw[0] < self.first_draws[key][0]:
                self.first_draws[key] = draw


class CountingLink:
    """A worker's connection, which counts bytes and can turn slow. Datagrams to peers stay quick."""

    def __init__(self, troupe: Troupe, spent: Spent) -> None:
        self.client = AsyncClient(troupe.urls, troupe.token)
        self.slows_at = math.inf
        self._delay_s, self._spent = troupe.link_delay_s, spent

    async def call(
        self, method: str, target: str, body: bytes = b"", *, timeout: float | None = None, usual_s: float = 0
    ) -> Answer:
        if time.monotonic() >= self.slows_at:
            await asyncio.sleep(self._delay_s)
        answer = await self.client.call(method, target, body, timeout=timeout, usual_s=usual_s)
        self._spent.bytes += len(body) + len(answer.body)
        return answer


class _Player:
    """Plays one part: a worker, and those that replace it."""

    def __init__(self, troupe: Troupe, part: Part, spent: Spent) -> None:
        self._troupe, self._part, self._spent = troupe, part, spent
        self._loop = asyncio.get_running_loop()
        self._dies_at = math.inf

    async def hire(self, name: str) -> None:
        troupe, part = self._troupe, self._part
        self._link, self._peers = CountingLink(troupe, self._spent), await ParityPeers.listen("127.0.0.1")
        await self._link.client.connect()
        self._runner = SleepingRunner(troupe.task, part.slots, troupe.function, self._draw, self._loop)
        self._worker = Worker(self._link, name, [troupe.task], part.zone, self._runner, self._peers)
        self._working = asyncio.create_task(self._worker.run())

    async def play(self, start: float) -> None:
        self._link.slows_at, self._dies_at = start + self._part.link_slows_at, start + self._part.dies_at
        for number, loss in enumerate(self._part.losses, 1):
            await asyncio.sleep(start + loss.at - time.monotonic())
            if loss.notice_s is not None:
                self._worker.drain()
                await asyncio.sleep(loss.notice_s)
            self._kill()
            await self.leave()
            await self._link.client.close()
            await self.hire(f"{self._part.name}.{number}")

    async def leave(self) -> None:
        self._working.cancel()
        await asyncio.wait([self._working])
        self._spent.bytes, self._peers.sent_bytes = self._spent.bytes + self._peers.sent_bytes, 0
        if not self._working.cancelled():
            self._working.result()

    def _kill(self) -> None:
        self._spent.interrupted += len(self._runner.running)
        self._runner.running.clear()
        self._working.cancel()

    def _draw(self, given: Assignment, index: int) -> tuple[float | None, float]:
        score, seconds = (self._troupe.draw or self._troupe.pass_or_fail)(self._part, given, index)
        spent, now, seconds = self._spent, time.monotonic(), seconds * self._part.slowness
        spent.rollouts += 1
        spent.interrupted += score is None
        if index == given.first:
            spent.starts.append((now, given.job, given.shard))
        if given.attempt < FIRST_TRIAL:
            spent.first_draws.setdefault((given.job, given.shard, index), (now, score))
        if self._dies_at < now + seconds:  # a timer of its own could fire between shards, and cost nothing
            self._loop.call_later(max(self._dies_at - now, 0), self._kill)
        return 0.0 if score and random.random() < self._part.lost_passes else score, seconds


async def perform(parent: Connection, troupe: Troupe) -> Spent:
    """Work until the parent speaks again."""
    logging.disable(logging.WARNING)
    spent = Spent()
    players = [_Player(troupe, part, spent) for part in troupe.parts]
    for player, part in zip(players, troupe.parts, strict=True):
        await player.hire(part.name)
    start = await wait_for_start(parent)
    spent.bytes, cpu_s = 0, time.process_time()
    playing = [asyncio.create_task(player.play(start)) for player in players]
    await receive(parent)
    spent.busiest_cpu = (time.process_time() - cpu_s) / (time.monotonic() - start)
    for each in playing:
        if not each.cancel():
            each.result()
    await asyncio.gather(*(player.leave() for player in players))
    return spent
