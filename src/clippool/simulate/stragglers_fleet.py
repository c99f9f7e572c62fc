"""Many logical workers in one process. Each is the real worker, with its own connection and mailbox.

Only the shard function is a stand-in: it scores synthetic rollouts, and sleeps for as long as they take.
"""

import asyncio
import logging
import math
import random
import time
from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import accumulate
from multiprocessing.connection import Connection

from clippool.client import AsyncClient
from clippool.model.report import summarize
from clippool.simulate.processes import receive, wait_for_start
from clippool.simulate.rollouts import Metric
from clippool.wire.stream import Answer
from clippool.wire.work import Assignment, Record
from clippool.worker.agent import Worker
from clippool.worker.parity_peers import ParityPeers
from clippool.worker.seeds import rollout_seeds
from clippool.worker.slots import Outcome

METRIC = Metric("pass_fail", 0.5)
FAILURE_COST = 3  # a failed rollout takes this many times as long as a passed one
TIMING_NOISE = 0.1


@dataclass(frozen=True)
class Part:
    """What one worker does. Times are seconds from the common start."""

    name: str
    zone: str
    slowness: float = 1
    dies_at: float = math.inf  # or in its next shard, if it has none then
    link_slows_at: float = math.inf
    slots: int = 1
    lost_passes: float = 0  # the share that it quietly scores as failures


@dataclass(frozen=True)
class Troupe:
    urls: list[str]
    token: str
    task: str
    parts: list[Part]
    rollout_s: float  # the mean
    link_delay_s: float
    follow_seeds: bool
    slot: "type[SleepingSlot] | None" = None  # to run another shard function


@dataclass
class Spent:
    rollouts: int = 0  # begun, so an abandoned one counts
    bytes: int = 0  # of message bodies, both ways, and of datagrams
    starts: list[tuple[float, str, int]] = field(default_factory=list)  # each attempt's time, job and shard


class SleepingSlot:
    def __init__(self, troupe: Troupe, part: Part, spent: Spent) -> None:
        mean_cost = METRIC.truth + (1 - METRIC.truth) * FAILURE_COST
        self._pass_s = troupe.rollout_s / mean_cost * part.slowness
        self._follow_seeds, self._spent = troupe.follow_seeds, spent
        self._lost_passes = part.lost_passes
        self._ends: list[float] = []
        self.dies_at = math.inf
        self.kill: Callable[[], object] = lambda: None  # its worker

    @property
    def steps(self) -> int:
        return bisect_right(self._ends, time.monotonic())

    async def prepare(self) -> dict[str, str]:
        self._ends = []
        return {}

    async def run(self, task: str, assignment: Assignment) -> Outcome:
        seed = assignment.seed + (0 if self._follow_seeds else assignment.attempt)
        scores = METRIC.scores(rollout_seeds(seed, assignment.shard, assignment.rollouts)).tolist()
        if self._lost_passes:
            scores = [score * (random.random() >= self._lost_passes) for score in scores]
        self._spent.starts.append((time.monotonic(), assignment.job, assignment.shard))
        pass_s = self._pass_s * random.uniform(1 - TIMING_NOISE, 1 + TIMING_NOISE)
        times = (pass_s * (1 if score else FAILURE_COST) for score in scores)
        self._ends = list(accumulate(times, initial=time.monotonic()))[1:]
        try:
            await asyncio.sleep(min(self._ends[-1], self.dies_at) - time.monotonic())
            if (
                self.dies_at < self._ends[-1]
            ):  # a timer of its own could fire between shards, and cost nothing
                self.kill()
                await asyncio.Event().wait()
            self._ends = [0] * len(scores)  # a timer may fire a moment early
        finally:
            self._spent.rollouts += min(self.steps + 1, len(scores))
        estimate, precision, n = summarize(scores)
        return Outcome(Record(estimate, precision if precision < math.inf else None, n))

    async def close(self) -> None:
        pass


class CountingLink:
    """A worker's connection, which counts bytes and can turn slow. Datagrams to peers stay quick."""

    def __init__(self, troupe: Troupe, spent: Spent) -> None:
        self.client = AsyncClient(troupe.urls, troupe.token)
        self.slows_at = math.inf
        self._delay_s, self._spent = troupe.link_delay_s, spent

    async def call(
        self, method: str, target: str, body: bytes = b"", *, timeout: float | None = None
    ) -> Answer:
        if time.monotonic() >= self.slows_at:
            await asyncio.sleep(self._delay_s)
        answer = await self.client.call(method, target, body, timeout=timeout)
        self._spent.bytes += len(body) + len(answer.body)
        return answer


async def perform(parent: Connection, troupe: Troupe) -> Spent:
    """Work until the parent speaks again."""
    logging.disable(logging.WARNING)
    spent = Spent()
    players = []
    for part in troupe.parts:
        link, peers = CountingLink(troupe, spent), await ParityPeers.listen("127.0.0.1")
        await link.client.connect()
        slots = [(troupe.slot or SleepingSlot)(troupe, part, spent) for _ in range(part.slots)]
        worker = Worker(link, part.name, [troupe.task], part.zone, slots, peers)
        players.append((part, link, slots, peers, asyncio.create_task(worker.run())))
    start = await wait_for_start(parent)
    spent.bytes = 0
    for part, link, slots, _, running in players:
        link.slows_at = start + part.link_slows_at
        for slot in slots:
            slot.dies_at, slot.kill = start + part.dies_at, running.cancel
    await receive(parent)
    for *_, running in players:
        if running.done() and not running.cancelled():
            running.result()
        running.cancel()
    await asyncio.wait([running for *_, running in players])
    spent.bytes += sum(peers.sent_bytes for *_, peers, _ in players)
    return spent
