"""Asks a job's replicas until a quorum of one epoch agrees, or one of them knows the job's result."""

import asyncio
from collections.abc import Callable, Hashable
from typing import Any

from clippool.model.errors import Unavailable
from clippool.protocol.health import has_lost_quorum
from clippool.protocol.messages import Decide, Doubt, Message, Nothing, Watch
from clippool.protocol.partitions import Placement
from clippool.protocol.timing import (
    CALL_TIMEOUT_S,
    SLOW_TICK_S,
    TICK_S,
    backoff_s,
)
from clippool.protocol.values import Closed
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Clock
from clippool.reducer.tasks import resolve, within

WATCH_AGAIN_S = 4 * SLOW_TICK_S
DOUBT_FROM_TRY = 2


class Quorum:
    def __init__(self, peers: Peers, maps: Maps, clock: Clock) -> None:
        self._peers, self._maps, self._now = peers, maps, clock.now
        self._waiting: dict[int, list[asyncio.Future[Closed | None]]] = {}

    def placement(self, key: int) -> Placement:
        if not self._maps.current.version:
            raise Unavailable("this node is waiting for the partition map")
        return self._maps.current.placement_of(key)

    def patience_s(self, placement: Placement) -> float:
        return CALL_TIMEOUT_S + 8 * max(map(self._peers.lag_s, placement.reducers))

    def is_hopeless(self, placement: Placement) -> bool:
        return has_lost_quorum(self._peers, placement.reducers)

    def unavailable(self, key: int) -> Unavailable:
        return Unavailable(f"fewer than {self.placement(key).quorum} of the job's replicas can answer now")

    async def ask(
        self, key: int, request: Callable[[int], Message], alike: Callable[[Any], Hashable] = type
    ) -> Closed | list[Any]:
        """`request` makes the message for a version of the map. Answers agree if `alike` gives the same."""
        started_at, tries = self._now(), 0
        while True:
            placement = self.placement(key)
            give_up_at = started_at + self.patience_s(placement)
            poll = self._peers.poll(
                placement.reducers, request(self._maps.current.version), give_up_at - self._now()
            )
            agreeing: dict[Hashable, list[Any]] = {}
            has_no = False
            while poll.awaited or await poll.wait(0):
                if await poll.wait(TICK_S):
                    answer = await anext(poll)
                    if isinstance(answer, Decide) and isinstance(answer.value, Closed):
                        return answer.value
                    if answer is not None and not isinstance(answer, Nothing):
                        agreeing.setdefault(alike(answer), []).append(answer)
                        if len(answers := agreeing[alike(answer)]) >= placement.quorum:
                            return answers
                    has_no |= answer is None or isinstance(answer, Nothing) or len(agreeing) > 1
                elif has_no or self._now() >= give_up_at or self.is_hopeless(placement):
                    break
            if self._now() >= give_up_at or self.is_hopeless(placement):
                raise self.unavailable(key)
            if (tries := tries + 1) >= DOUBT_FROM_TRY:
                for reducer in placement.reducers:
                    self._peers.tell(reducer, Doubt([key]))
            await asyncio.sleep(backoff_s(tries))

    async def wait_closed(self, key: int, wait_s: float) -> Closed | None:
        future: asyncio.Future[Closed | None] = asyncio.get_running_loop().create_future()
        waiting = self._waiting.setdefault(key, [])
        waiting.append(future)
        try:
            if len(waiting) == 1:
                self._watch([key])
            closed: Closed | None = await within(wait_s, future)
            return closed
        finally:
            waiting.remove(future)
            if not waiting and self._waiting.get(key) is waiting:
                del self._waiting[key]

    def on_result(self, key: int, closed: Closed) -> None:
        for future in self._waiting.pop(key, ()):
            resolve(future, closed)

    def watch_again(self) -> None:
        """Replicas forget their watchers, and change."""
        self._watch(list(self._waiting))

    def _watch(self, keys: list[int]) -> None:
        by_reducer: dict[str, list[int]] = {}
        for key in keys:
            for reducer in self.placement(key).reducers:
                by_reducer.setdefault(reducer, []).append(key)
        for reducer, some in by_reducer.items():
            self._peers.tell(reducer, Watch(some))
