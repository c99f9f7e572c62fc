"""Gives TLS handshakes their turns, so that a crowd of new clients cannot hold up the loop that also votes.

A handshake costs milliseconds of CPU. So only a few begin in each turn of the loop, and few are under way
at once. The rest wait with nothing but their first bytes. Addresses take turns, so a machine that opens
thousands of connections does not keep a health check waiting behind them.

Once an address's queue is long, its newest goes first. The oldest are about to give up and call again, so in
their order a crowd would have nearly every handshake made in vain.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable

MAX_UNDER_WAY = 64
HOLD_S = 0.25  # a client that takes longer keeps its handshake, but gives up its place
LONG_WAIT_S = 0.25

Begin = Callable[[], bool]  # returns False if its client has left


class Handshakes:
    """Each handshake is identified by the function that begins it."""

    def __init__(self, per_turn: Callable[[], int] = lambda: 1) -> None:
        self._per_turn = per_turn
        self._waiting: OrderedDict[str, OrderedDict[Begin, float]] = OrderedDict()  # by address: since when
        self._addresses: dict[Begin, str] = {}  # of those that wait
        self._under_way: dict[Begin, float] = {}  # when each gives up its place, earliest first
        self._next: asyncio.Handle | None = None
        self._is_full = False

    @property
    def is_busy(self) -> bool:
        return bool(self._waiting or self._under_way)

    def add(self, address: str, begin: Begin) -> None:
        self._waiting.setdefault(address, OrderedDict())[begin] = time.monotonic()
        self._addresses[begin] = address
        self._next = self._next or asyncio.get_running_loop().call_soon(self._take_turn)

    def end(self, begin: Begin) -> None:
        if (address := self._addresses.pop(begin, None)) is not None:
            del self._waiting[address][begin]
            if not self._waiting[address]:
                del self._waiting[address]
        if self._under_way.pop(begin, None) and self._is_full and self._next:
            self._next.cancel()
            self._is_full, self._next = False, asyncio.get_running_loop().call_soon(self._take_turn)

    def _take_turn(self) -> None:
        loop, now = asyncio.get_running_loop(), time.monotonic()
        self._is_full = False
        for _ in range(min(self._per_turn(), len(self._addresses))):
            if len(self._under_way) >= MAX_UNDER_WAY:
                oldest, until = next(iter(self._under_way.items()))
                if now < until:
                    self._is_full, self._next = True, loop.call_later(until - now, self._take_turn)
                    return
                del self._under_way[oldest]
            self._begin_one(now)
        self._next = loop.call_soon(self._take_turn) if self._waiting else None

    def _begin_one(self, now: float) -> None:
        address, queue = self._waiting.popitem(last=False)
        begin, _ = queue.popitem(last=now - next(iter(queue.values())) > LONG_WAIT_S)
        del self._addresses[begin]
        if queue:
            self._waiting[address] = queue
        if begin():
            self._under_way[begin] = now + HOLD_S
