"""One process of simulated workers. It keeps to the schedule however the service answers."""

import asyncio
import logging
import math
import random
import time
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from multiprocessing.connection import Connection
from typing import NamedTuple

import numpy as np

from clippool.model.report import PACKED, Refusal
from clippool.model.rows import REPORT, Rows
from clippool.model.spec import key_of
from clippool.simulate.processes import receive, sleep_until, wait_for_start
from clippool.simulate.rollouts import Floats
from clippool.simulate.schedule import Block, blocks_of
from clippool.simulate.senders import JsonSender, StreamSender
from clippool.simulate.workload import PATIENCE_S, Ints, Workload, worker_name

MAX_PREPARED_BYTES = 96 * 2**20  # a longer run makes the rest as it goes, in a thread
MAX_BATCHES_PER_TURN = 200  # then the event loop gets a turn, to read answers
DRAIN_S = 5.0
POLL_S = 0.05
LATENESS_EDGES_S = np.geomspace(1e-5, 1e3, 401)


class Handed(NamedTuple):
    """These workers had all reports due by `until_s` saved, but for those in `refused`."""

    workers: Ints
    until_s: float
    refused: Rows
    refusals: Counter[str]
    reports: int
    lateness: Ints  # batches, counted between LATENESS_EDGES_S
    cpu_s: float

    @classmethod
    def nothing(cls) -> "Handed":
        lateness = np.zeros(len(LATENESS_EDGES_S) + 1, np.int64)
        return cls(np.zeros(0, np.int64), math.inf, np.zeros(0, REPORT), Counter(), 0, lateness, 0)

    @classmethod
    def join(cls, parts: Sequence["Handed"]) -> "Handed":
        workers, until_s, refused, refusals, reports, lateness, cpu_s = zip(*parts, strict=True)
        return cls(
            np.concatenate(workers),
            min(until_s),
            np.concatenate(refused),
            sum(refusals, Counter()),
            sum(reports),
            np.sum(lateness, axis=0),
            sum(cpu_s),
        )

    def lateness_percentiles(self) -> dict[str, float]:
        """Each is rounded up by at most 5%."""
        shares = {"p50_s": 0.5, "p99_s": 0.99, "max_s": 1}
        at = np.searchsorted(np.cumsum(self.lateness), np.array(list(shares.values())) * self.lateness.sum())
        return dict(zip(shares, LATENESS_EDGES_S.take(at, mode="clip").tolist(), strict=True))


async def run_workers(parent: Connection, load: Workload, workers: Ints) -> Handed:
    """Says "sent" when the schedule is done, and ends when the parent says anything."""
    logging.getLogger("clippool.reporter").disabled = True  # refusals are counted here
    generator = _Generator(load, workers)
    await generator.connect()
    start_at = await wait_for_start(parent)
    cpu_s = time.process_time()

    async def send_all() -> None:
        await generator.send_all(start_at)
        await generator.drain(PATIENCE_S)
        parent.send("sent")

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(send_all()), group.create_task(generator.restart_workers())]
        await receive(parent)
        for task in tasks:
            task.cancel()
    await generator.drain(DRAIN_S)
    return generator.summary(time.process_time() - cpu_s)


class _Generator:
    def __init__(self, load: Workload, workers: Ints) -> None:
        self._load, self._workers = load, workers
        self._refused, self._refusals = bytearray(), Counter[str]()
        self._lateness = Handed.nothing().lateness
        self._until_s, self._sent_bytes = -math.inf, 0
        self._senders = dict(zip(workers.tolist(), self._make_senders(), strict=True))
        self._blocks = blocks_of(load, workers)
        self._prepared, self._more, size = deque[Block](), True, 0
        while self._more and size < MAX_PREPARED_BYTES:
            size += self._keep(next(self._blocks, None))

    def _make_senders(self) -> Iterator[StreamSender | JsonSender]:
        names = map(worker_name, self._workers.tolist())
        if self._load.transport == "stream":
            return (StreamSender(name, self._note_refused) for name in names)
        job_ids = {key_of(id): id for id in map(self._load.job_id, range(self._load.total_jobs))}
        return (JsonSender(name, self._note_refused, job_ids) for name in names)

    async def connect(self) -> None:
        await asyncio.gather(*(sender.connect() for sender in self._senders.values()))

    async def send_all(self, start_at: float) -> None:
        while self._prepared:
            following = (
                asyncio.create_task(asyncio.to_thread(next, self._blocks, None)) if self._more else None
            )
            await self._send_block(self._prepared.popleft(), start_at)
            if following:
                self._keep(await following)
        self._until_s = math.inf

    def _keep(self, block: Block | None) -> int:
        self._more = block is not None
        if block is None:
            return 0
        self._prepared.append(block)
        return len(block.rows) + 3 * block.due_s.nbytes

    async def _send_block(self, block: Block, start_at: float) -> None:
        due_at: list[float] = (block.due_s + start_at).tolist()
        cuts, rows, clock = block.cuts.tolist(), block.rows, time.monotonic
        senders = [self._senders[worker] for worker in block.senders.tolist()]
        sent_at: list[float] = []
        in_turn, now = 0, clock()
        try:
            for index, at in enumerate(due_at):
                in_turn += 1
                if at > now or in_turn > MAX_BATCHES_PER_TURN:
                    await (sleep_until(at) if at > now else asyncio.sleep(0))
                    in_turn = 0
                senders[index].send(rows[cuts[index] : cuts[index + 1]])
                sent_at.append(now := clock())
        finally:
            done = len(sent_at)
            self._note_lateness(np.subtract(sent_at, due_at[:done]))
            self._sent_bytes += cuts[done]
            self._until_s = block.due_s[-1] if done == len(due_at) else block.due_s[done] - 1e-6

    def _note_lateness(self, late_s: Floats) -> None:
        self._lateness += np.bincount(
            np.searchsorted(LATENESS_EDGES_S, late_s), minlength=len(self._lateness)
        )

    def _note_refused(self, rows: bytes, refused: list[Refusal]) -> None:
        for refusal in refused:
            self._refused += rows[refusal.index * PACKED.size : (refusal.index + 1) * PACKED.size]
            self._refusals[refusal.code] += 1

    async def restart_workers(self) -> None:
        rate = self._load.restarts_per_s * len(self._workers) / self._load.workers
        draw, senders = random.Random(self._load.seed + int(self._workers[0])), list(self._senders.values())
        while rate:
            await asyncio.sleep(draw.expovariate(rate))
            await draw.choice(senders).restart()

    async def drain(self, timeout_s: float) -> None:
        give_up_at = time.monotonic() + timeout_s
        while any(sender.unanswered for sender in self._senders.values()) and time.monotonic() < give_up_at:
            await asyncio.sleep(POLL_S)

    def summary(self, cpu_s: float) -> Handed:
        unanswered = b"".join(sender.unanswered for sender in self._senders.values())
        refusals = self._refusals + Counter(unanswered=len(unanswered) // PACKED.size)
        refused = np.frombuffer(self._refused + unanswered, REPORT)
        reports = self._sent_bytes // PACKED.size
        return Handed(self._workers, self._until_s, refused, refusals, reports, self._lateness, cpu_s)
