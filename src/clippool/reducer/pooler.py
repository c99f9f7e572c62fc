"""Pools sealed jobs in turn, so that a thousand closing at once never keep the event loop from its peers."""

import asyncio
from collections import deque
from collections.abc import Callable

from clippool.protocol.outcome import Sealed, conclude
from clippool.protocol.proposer import Round
from clippool.protocol.values import Closed
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import Tasks

MAX_INLINE_BYTES = 2**19  # of reports; a larger job is pooled beside the event loop, one at a time
# A turn of pooling lasts as long as other work has had since the last, but must not delay heartbeats.
MIN_TURN_S, MAX_TURN_S = 0.005, 0.1


class Pooler:
    def __init__(
        self,
        is_wanted: Callable[[int, Round], bool],
        on_pooled: Callable[[int, Round, Sealed, Closed], None],
        ports: Ports,
        tasks: Tasks,
    ) -> None:
        self._is_wanted, self._on_pooled, self._ports, self._tasks = is_wanted, on_pooled, ports, tasks
        self._loop, self._now = asyncio.get_running_loop(), ports.clock.now
        self._waiting: deque[tuple[float, int, Round, Sealed]] = deque()
        self._turn_ended_at = 0.0
        self._large = asyncio.Lock()

    @property
    def delay_s(self) -> float:
        return self._now() - self._waiting[0][0] if self._waiting else 0

    def add(self, key: int, attempt: Round, sealed: Sealed) -> None:
        if len(sealed.reports.rows) > MAX_INLINE_BYTES:
            self._tasks.spawn(self._pool_large(key, attempt, sealed))
            return
        if not self._waiting:
            self._loop.call_soon(self._take_turn)
        self._waiting.append((self._now(), key, attempt, sealed))

    def _conclude(self, sealed: Sealed) -> Closed:
        return conclude(sealed, self._ports.clock.wall_ns() // 10**6)

    def _take_turn(self) -> None:
        now = self._now()
        until = now + min(max(now - max(self._waiting[0][0], self._turn_ended_at), MIN_TURN_S), MAX_TURN_S)
        while self._waiting and self._now() < until:
            _, key, attempt, sealed = self._waiting.popleft()
            if self._is_wanted(key, attempt):
                self._on_pooled(key, attempt, sealed, self._conclude(sealed))
        self._turn_ended_at = self._now()
        if self._waiting:
            self._loop.call_soon(self._take_turn)

    async def _pool_large(self, key: int, attempt: Round, sealed: Sealed) -> None:
        async with self._large:
            if self._is_wanted(key, attempt):
                self._on_pooled(
                    key, attempt, sealed, await self._ports.offload(lambda: self._conclude(sealed))
                )
