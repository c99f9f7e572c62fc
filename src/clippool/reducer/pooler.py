"""Pools sealed jobs in turn, so that a thousand closing at once never keep the event loop from its peers."""

import asyncio
import heapq
import itertools
from collections.abc import Callable

from clippool.ledger.records import Closed
from clippool.reducer.ports import Offload
from clippool.reducer.tasks import resolve

MAX_INLINE_SHARDS = 8_000  # larger jobs are pooled beside the event loop
MAX_JOBS_PER_TURN = 32

Work = Callable[[], Closed | None]


class Pooler:
    def __init__(self, offload: Offload) -> None:
        self._offload, self._loop = offload, asyncio.get_running_loop()
        self._waiting: list[tuple[int, int, Work, asyncio.Future[Closed | None]]] = []
        self._order = itertools.count()

    async def run(self, work: Work, shards: int, rank: int) -> Closed | None:
        """Jobs of a lower `rank` go first: another replica has probably started on the others."""
        if shards > MAX_INLINE_SHARDS:
            return await self._offload(work)
        if not self._waiting:
            self._loop.call_soon(self._take_turn)
        done: asyncio.Future[Closed | None] = self._loop.create_future()
        heapq.heappush(self._waiting, (rank, next(self._order), work, done))
        return await done

    def _take_turn(self) -> None:
        left = MAX_JOBS_PER_TURN
        while self._waiting and left:
            _, _, work, done = heapq.heappop(self._waiting)
            resolve(done, closed := work())
            left -= bool(closed)
        if self._waiting:
            self._loop.call_soon(self._take_turn)
