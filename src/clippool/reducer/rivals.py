"""Reports for shards that a closed job has counted. A resend needs nothing, and any other is kept as late."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress

from clippool.protocol.intake import take_rivals
from clippool.protocol.judging import take_rows
from clippool.protocol.messages import Ack, Append, Vote
from clippool.protocol.timing import SLOW_TICK_S
from clippool.protocol.values import Reports
from clippool.reducer.driver import Driver
from clippool.reducer.peers import Reply
from clippool.reducer.tasks import Tasks

READ_FOR_S = (
    SLOW_TICK_S  # the frame's sender is waiting, so after this it must send the other jobs' rows again
)


class Rivals:
    """`counted` reads a job's counted reports, if this replica has them."""

    def __init__(
        self,
        driver: Driver,
        counted: Callable[[int], Awaitable[Reports | None]],
        tasks: Tasks,
        now: Callable[[], float],
    ) -> None:
        self._driver, self._counted, self._now = driver, counted, now
        driver.on_counted = lambda *answer: tasks.spawn(self._answer(*answer))

    async def _answer(self, frame: Append, ack: Ack, reply: Reply) -> None:
        numbers = [at for at, vote in enumerate(ack.votes) if vote == Vote.COUNTED]
        keys = take_rows(frame, [ack.rows[at] for at in numbers])["job"].tolist()
        by_job: dict[int, list[int]] = defaultdict(list)
        for at, key in zip(numbers, keys, strict=True):
            by_job[key].append(at)
        until = self._now() + READ_FOR_S
        for key, some in by_job.items():
            counted = await self._read(key, until)
            if counted or self._now() < until or key == keys[0]:  # so that each try settles some
                take_rivals(self._driver.replica, frame, ack, key, some, counted)
            else:
                for at in some:
                    ack.votes[at] = Vote.RETRY
        await self._driver.durable()
        reply(ack)

    async def _read(self, key: int, until: float) -> Reports | None:
        if self._now() < until:
            with suppress(OSError):  # which includes the time-out
                async with asyncio.timeout(until - self._now()):
                    return await self._counted(key)
        return None
