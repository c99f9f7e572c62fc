"""Lets a leader load a few jobs at a time, so that it goes on granting while it takes over thousands.

The most urgent go first, and then the largest and the newest, which are the likeliest to have work to grant.
But a job whose last draws are running would then wait for all the others, so those get most of the places.
"""

import asyncio
import heapq
import itertools
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager

from clippool.protocol.reports.values import Entry

MAX_LOADS = 512  # at once. Each trip waits for one of the leader's turns, and brings the whole fleet's names
ENDING_LOADS = 3 * MAX_LOADS // 8  # of the half that is admitted together
HOLD_S = 0.5  # after this a load gives up its place, since a job with no quorum must hold up no other

_Rank = tuple[int, int, int, int]


class LoadQueue:
    def __init__(self, ending: Callable[[], Iterable[int]]) -> None:
        """`ending` gives the tokens of the unread jobs that workers hold draws of, with the fewest first."""
        self._ending, self._by_token = ending, dict[int, asyncio.Future[None]]()
        self._loop, self._ties = asyncio.get_running_loop(), itertools.count()
        self._waiting: list[tuple[_Rank, asyncio.Future[None]]] = []
        self._loading: set[asyncio.Future[None]] = set()

    def __len__(self) -> int:
        """About how many jobs wait or are being read."""
        return len(self._waiting) + len(self._loading)

    @asynccontextmanager
    async def turn(self, token: int, entry: Entry) -> AsyncIterator[None]:
        spec, admitted = entry.spec, self._loop.create_future()
        rank = (
            -spec.priority,
            -spec.shards * (spec.planned_rollouts or 1),
            -entry.accepted_ms,
            next(self._ties),
        )
        if not self._waiting:
            self._loop.call_soon(self._admit)
        heapq.heappush(self._waiting, (rank, admitted))
        self._by_token[token] = admitted
        await admitted
        timer = self._loop.call_later(HOLD_S, self._leave, admitted)
        try:
            yield
        finally:
            timer.cancel()
            self._leave(admitted)

    def _leave(self, admitted: "asyncio.Future[None]") -> None:
        self._loading.discard(admitted)
        self._admit()

    def _admit(self) -> None:
        """Many at a time, since claims that are made together share their messages."""
        if len(self._loading) > MAX_LOADS // 2:
            return
        if len(self._loading) + len(self._waiting) > MAX_LOADS:
            ending = (one for one in map(self._by_token.get, self._ending()) if one and not one.done())
            for admitted in itertools.islice(ending, ENDING_LOADS):
                self._let_in(admitted)
        while self._waiting and len(self._loading) < MAX_LOADS:
            if not (admitted := heapq.heappop(self._waiting)[1]).done():
                self._let_in(admitted)
        if not self._waiting:
            self._by_token.clear()

    def _let_in(self, admitted: "asyncio.Future[None]") -> None:
        self._loading.add(admitted)
        admitted.set_result(None)
