"""Reports for shards that a closed job has counted. A resend needs nothing, and any other is kept as late."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress

from clippool.protocol.ingest.intake import take_rivals
from clippool.protocol.ingest.validation import take_rows
from clippool.protocol.messages import Ack, Append, Vote
from clippool.protocol.reports.values import Reports
from clippool.protocol.timing import CALL_TIMEOUT_S, SLOW_TICK_S
from clippool.reducer.driver import Driver
from clippool.reducer.peers import Reply
from clippool.reducer.ports import Clock
from clippool.reducer.tasks import Tasks, resolve

READ_FOR_S = SLOW_TICK_S  # the frame's sender is waiting, so after this it must send the other rows again
KEEP_READ_S = 2 * CALL_TIMEOUT_S  # a client that got 503 meanwhile has time to repeat its call

Read = asyncio.Future[Reports | None]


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
        self._reads: dict[int, Read] = {}
        driver.on_counted = lambda *answer: tasks.spawn(self._answer(*answer))

    async def _answer(self, frame: Append, ack: Ack, reply: Reply) -> None:
        numbers = [at for at, vote in enumerate(ack.votes) if vote == Vote.COUNTED]
        keys = take_rows(frame, [ack.rows[at] for at in numbers])["job"].tolist()
        by_job: dict[int, list[int]] = defaultdict(list)
        for at, key in zip(numbers, keys, strict=True):
            by_job[key].append(at)
        until = self._now() + READ_FOR_S
        kept_from_ms = self._clock.wall_ns() / 1e6 - 1000 * self._keep_reports_s
        for key, some in by_job.items():
            if (read := await self._read(key, until)) and read.done():
                take_rivals(self._driver.replica, frame, ack, key, some, read.result(), kept_from_ms)
            else:
                for at in some:
                    ack.votes[at] = Vote.RETRY
        await self._driver.durable()
        reply(ack)

    async def _read(self, key: int, until: float) -> Read | None:
        """One that outlasts the frame goes on, and is kept for when its rows are sent again."""
        if self._now() >= until:
            return self._reads.get(key)
        if not (read := self._reads.get(key)):
            read = self._reads[key] = asyncio.get_running_loop().create_future()
            self._tasks.spawn(self._carry_out(key, read, until))
        await asyncio.wait([read], timeout=until - self._now())
        return read

    async def _carry_out(self, key: int, read: Read, until: float) -> None:
        try:
            with suppress(OSError):
                read.set_result(await self._counted(key))
            resolve(read)
            if self._now() >= until:
                await asyncio.sleep(KEEP_READ_S)
        finally:
            del self._reads[key]
