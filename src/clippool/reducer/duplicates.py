"""Reports for shards that a closed job has counted. A resend needs nothing, and any other is kept as late."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from clippool.protocol.ingest.intake import (
    Repeats,
    are_resends,
    facts_to_vote_by,
    repeats_by_job,
    take_rivals,
)
from clippool.protocol.messages import Ack, Append, Vote
from clippool.protocol.reports.values import Reports
from clippool.protocol.timing import CALL_TIMEOUT_S, SLOW_TICK_S
from clippool.reducer.answers import counted_in_memory
from clippool.reducer.driver import Driver
from clippool.reducer.peers import Reply
from clippool.reducer.ports import Clock
from clippool.reducer.tasks import Tasks, resolve

READ_FOR_S = SLOW_TICK_S  # the frame's sender is waiting, so after this it must send the other rows again
KEEP_READ_S = 2 * CALL_TIMEOUT_S  # a client that got 503 meanwhile has time to repeat its call
SHARE_READ_S, MAX_SHARED, MAX_SHARED_BYTES = SLOW_TICK_S, 128, 2**18  # the last is for each
JOBS_AT_ONCE, MAX_SMALL_SHARDS = 16, 5000

Read = asyncio.Future[Reports | None]
Close = tuple[int, int]  # a job's key and `closed_ms`, since a deleted job's id may be used again


class Rivals:
    """`counted` reads a job's counted reports, if this replica has them."""

    def __init__(
        self,
        driver: Driver,
        counted: Callable[[int], Awaitable[Reports | None]],
        tasks: Tasks,
        clock: Clock,
        keep_reports_s: float,
    ) -> None:
        self._driver, self._counted, self._tasks, self._now = driver, counted, tasks, clock.now
        self._clock, self._keep_reports_s = clock, keep_reports_s
        self._reads: dict[Close, Read] = {}
        driver.on_counted = lambda *answer: tasks.spawn(self._answer(*answer))

    async def _answer(self, frame: Append, ack: Ack, reply: Reply) -> None:
        by_job, until = repeats_by_job(frame, ack), self._now() + READ_FOR_S
        for start in range(0, len(by_job), JOBS_AT_ONCE):
            await self._settle(frame, ack, by_job[start : start + JOBS_AT_ONCE], until)
            await asyncio.sleep(0)
        await self._driver.durable()
        reply(ack)

    async def _settle(self, frame: Append, ack: Ack, by_job: list[Repeats], until: float) -> None:
        """Small jobs are read together, since each read takes several turns of a loop that may be busy."""
        replica = self._driver.replica
        kept_from_ms = self._clock.wall_ns() / 1e6 - 1000 * self._keep_reports_s
        jobs = [(one, facts_to_vote_by(replica, frame, one.key)) for one in by_job]
        ahead = {
            one.key: self._start_read((one.key, facts.closed_ms), until)
            for one, facts in jobs
            if facts and facts.spec.shards <= MAX_SMALL_SHARDS
        }
        for repeats, before in jobs:
            key = repeats.key
            read = before and (ahead.get(key) or self._start_read((key, before.closed_ms), until))
            if read and not read.done() and self._now() < until:
                await asyncio.wait([read], timeout=until - self._now())
            facts = facts_to_vote_by(replica, frame, key)
            # A deleted job's tombstone has its `closed_ms`, but not the spec that these rows were judged by.
            is_same = before and facts and facts.closed_ms == before.closed_ms and not facts.is_deleted
            if not (read and read.done() and facts and is_same):
                for at in repeats.numbers.tolist():
                    ack.votes[at] = Vote.RETRY
            elif not are_resends(frame, repeats, facts, read.result()):
                take_rivals(replica, frame, ack, repeats, facts, read.result(), kept_from_ms)

    def _start_read(self, close: Close, until: float) -> Read | None:
        """One that outlasts the frame goes on, and is kept for when its rows are sent again."""
        if close in self._reads or self._now() >= until:
            return self._reads.get(close)
        read: Read = asyncio.get_running_loop().create_future()
        if reports := counted_in_memory(self._driver.replica.state, close[0]):
            read.set_result(reports)
        else:
            self._reads[close] = read
            self._tasks.spawn(self._carry_out(close, read, until))
        return read

    async def _carry_out(self, close: Close, read: Read, until: float) -> None:
        try:
            with suppress(OSError):
                read.set_result(await self._counted(close[0]))
            resolve(read)
            if self._now() >= until:
                await asyncio.sleep(KEEP_READ_S)
            elif self._is_worth_sharing(read.result()):
                await asyncio.sleep(SHARE_READ_S)
        finally:
            del self._reads[close]

    def _is_worth_sharing(self, reports: Reports | None) -> bool:
        """When a node dies, its clients resend the same jobs' reports through all the other reducers."""
        return bool(reports and reports.size_bytes <= MAX_SHARED_BYTES and len(self._reads) <= MAX_SHARED)
