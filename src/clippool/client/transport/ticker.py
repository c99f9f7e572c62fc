"""One timer for all of an event loop's channels, so that a request needs none of its own."""

import asyncio
import time
from typing import Protocol
from weakref import WeakKeyDictionary

TICK_S = 0.01
MAX_STEP_S = 0.025  # of `now` in one tick


class Watched(Protocol):
    due: float  # on `Ticker.now`; it needs no tick before then

    def tick(self) -> None: ...


class Ticker:
    """Calls `tick` on each member of `watched`, and sleeps while there is none.

    `now` is a clock that nearly stops while this process is stalled. Silence is timed on it, so that a node
    is not blamed for answers that the client was too busy to read.
    """

    def __init__(self) -> None:
        self.now = 0.0
        self.watched: set[Watched] = set()
        self._armed_at: float | None = None

    def watch(self, member: Watched) -> None:
        self.watched.add(member)
        if self._armed_at is None:
            self._arm()

    def _arm(self) -> None:
        self._armed_at = time.monotonic()
        asyncio.get_running_loop().call_later(TICK_S, self._tick, self._armed_at)

    def _tick(self, armed_at: float) -> None:
        self.now += min(time.monotonic() - armed_at, MAX_STEP_S)
        self._armed_at = None
        if self.watched:
            self._arm()
        for member in [member for member in self.watched if member.due <= self.now]:
            member.tick()


_tickers: WeakKeyDictionary[asyncio.AbstractEventLoop, Ticker] = WeakKeyDictionary()


def ticker_of(loop: asyncio.AbstractEventLoop) -> Ticker:
    return _tickers.setdefault(loop, Ticker())
