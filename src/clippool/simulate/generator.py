"""One process of simulated workers. It keeps to the schedule however the service answers."""

import asyncio
import logging
import math
import random
import sys
import time
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from multiprocessing.connection import Connection
from typing import NamedTuple

import numpy as np

from clippool.model.rows import REPORT, Rows, from_version_1
from clippool.model.spec import key_of
from clippool.simulate.acceptance import Acceptance
from clippool.simulate.processes import receive, sleep_until, wait_for_start
from clippool.simulate.schedule import Block, blocks_of
from clippool.simulate.senders import JsonSender, Receipts, SdkSender, Sender
from clippool.simulate.strain import BusyMeter, histogram, percentiles_in
from clippool.simulate.workload import RESULT_TIMEOUT_S, Ints, Workload, worker_name

MAX_PREPARED_BYTES = 96 * 2**20  # a longer run makes the rest as it goes, in a thread
BLOCKS_AHEAD = 2  # no more, so that the reports of refused jobs need not be made at all
SWITCH_INTERVAL_S = 0.0005  # the longest that this thread keeps the event loop waiting
MAX_BATCHES_PER_TURN = 200  # then the event loop gets a turn, to read answers
DRAIN_S = 5.0
POLL_S = 0.05


class Handed(NamedTuple):
    """These workers had all reports due by `until_s` saved, but for those in `refused`."""

    workers: Ints
    until_s: float
    refused: Rows  # in the order of their jobs' keys
    refusals: Counter[str]
    reports: int
    lateness: Ints  # batches, as a `histogram`
    receipts: Ints  # the same, by the time from when a batch was due to its receipt
    cpu_s: float
    busy: float = 0  # of the busiest process

    @classmethod
    def nothing(cls) -> "Handed":
        refused = np.zeros(0, REPORT)
        return cls(np.zeros(0, np.int64), math.inf, refused, Counter(), 0, histogram([]), histogram([]), 0)

    @classmethod
    def join(cls, parts: Sequence["Handed"]) -> "Handed":
        workers, until_s, refused, refusals, reports, lateness, receipts, cpu_s, busy = zip(
            *parts, strict=True
        )
        rows = np.concatenate(refused)
        return cls(
            np.concatenate(workers),
            min(until_s),
            rows[np.argsort(rows["job"])],
            sum(refusals, Counter()),
            sum(reports),
            np.sum(lateness, axis=0),
            np.sum(receipts, axis=0),
            sum(cpu_s),
            max(busy),
        )

    def lateness_percentiles(self) -> dict[str, float]:
        return percentiles_in(self.lateness)


async def run_workers(parent: Connection, load: Workload, workers: Ints, acceptance: Acceptance) -> Handed:
    """Says "sent" when the schedule is done, and ends when the parent says anything."""
    logging.getLogger("clippool.reporter").disabled = True  # refusals are counted here
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    generator = _Generator(load, workers, acceptance)
    await generator.connect()
    start_at = await wait_for_start(parent)
    cpu_s, meter = time.process_time(), BusyMeter()

    async def send_all() -> None:
        await generator.send_all(start_at)
        await generator.drain(RESULT_TIMEOUT_S)
        parent.send("sent")

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(send_all()), group.create_task(generator.restart_workers())]
        await receive(parent)
        for task in tasks:
            task.cancel()
    await generator.drain(DRAIN_S)
    return generator.summary(time.process_time() - cpu_s)._replace(busy=meter.stop())


class _Generator:
    def __init__(self, load: Workload, workers: Ints, acceptance: Acceptance) -> None:
        self._load, self._workers, self._acceptance = load, workers, acceptance
        self._receipts, self._lateness, self._waits = Receipts(), histogram([]), histogram([])
        self._until_s, self._sent = -math.inf, 0
        self._senders = dict(zip(workers.tolist(), self._make_senders(), strict=True))
        self._blocks = blocks_of(load, workers, acceptance.given_up)
        self._prepared, self._more, size = deque[Block](), True, 0
        while self._more and size < MAX_PREPARED_BYTES:
            size += self._keep(next(self._blocks, None))

    def _make_senders(self) -> Iterator[Sender]:
        names = map(worker_name, self._workers.tolist())
        if self._load.transport != "json":
            return (SdkSender(name, self._receipts) for name in names)
        job_ids = {key_of(id): id for id in map(self._load.job_id, range(self._load.total_jobs))}
        return (JsonSender(name, self._receipts, job_ids) for name in names)

    async def connect(self) -> None:
        await asyncio.gather(*(sender.connect() for sender in self._senders.values()))

    async def send_all(self, start_at: float) -> None:
        while self._prepared:
            wanted = self._more and len(self._prepared) <= BLOCKS_AHEAD
            following = asyncio.create_task(asyncio.to_thread(next, self._blocks, None)) if wanted else None
            block = self._prepared.popleft()
            await asyncio.sleep(start_at + block.start_s - time.monotonic())
            if len((block := block.without(self._acceptance.given_up(block.jobs))).due_s):
                await self._send_block(block, start_at)
            if following:
                self._keep(await following)
        self._until_s = math.inf

    def _keep(self, block: Block | None) -> int:
        self._more = block is not None
        if block is None:
            return 0
        self._prepared.append(block)
        return len(block.rows) + block.jobs.nbytes + 3 * block.due_s.nbytes

    async def _send_block(self, block: Block, start_at: float) -> None:
        due_at: list[float] = (block.due_s + start_at).tolist()
        senders, clock = [self._senders[worker] for worker in block.senders.tolist()], time.monotonic
        width = senders[0].row_bytes
        rows = block.rows if width == REPORT.itemsize else from_version_1(block.rows).tobytes()
        cuts = (block.cuts // REPORT.itemsize * width).tolist()
        sent_at: list[float] = []
        in_turn, now = 0, clock()
        try:
            for index, at in enumerate(due_at):
                in_turn += 1
                if at > now or in_turn > MAX_BATCHES_PER_TURN:
                    await (sleep_until(at) if at > now else asyncio.sleep(0))
                    in_turn = 0
                senders[index].send(rows[cuts[index] : cuts[index + 1]], at)
                sent_at.append(now := clock())
        finally:
            done = len(sent_at)
            self._lateness += histogram(np.subtract(sent_at, due_at[:done]))
            self._count_receipts()
            self._sent += cuts[done] // width
            self._until_s = block.due_s[-1] if done == len(due_at) else block.due_s[done] - 1e-6

    def _count_receipts(self) -> None:
        self._waits += histogram(self._receipts.waits_s)
        self._receipts.waits_s.clear()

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
        for sender in self._senders.values():
            for rows, _ in sender.unanswered:
                self._receipts.waits_s.append(math.inf)
                for row in sender.split(rows):
                    self._receipts.note_refused("unanswered", row)
        self._count_receipts()
        by_code = self._receipts.refused
        refusals = Counter({code: len(rows) // REPORT.itemsize for code, rows in by_code.items()})
        refused = np.frombuffer(b"".join(by_code.values()), REPORT)
        return Handed(
            self._workers, self._until_s, refused, refusals, self._sent, self._lateness, self._waits, cpu_s
        )
