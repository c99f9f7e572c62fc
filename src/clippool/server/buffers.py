"""One budget for the bytes that clients make a process hold: requests half sent, and answers not yet read."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from clippool.model.errors import Overloaded

MAX_BYTES = 256 * 2**20
MAX_BYTES_TO_START_A_LARGE_ANSWER = 128 * 2**20
SLICE_BYTES = 2**16  # of an answer, written at once. A connection may hold this much uncounted
SMALL_ANSWER_BYTES = 2**20
STALLED_AFTER_S = 2.0
WAIT_FOR_ROOM_S = 20.0
POLL_S = 0.05

Abort = Callable[[], None]


class Buffers:
    """A holder is known by the function that ends its connection."""

    def __init__(self) -> None:
        self.held_bytes = 0
        self.dropped = 0
        self._making_bytes = 0
        self._held: OrderedDict[Abort, tuple[int, float]] = OrderedDict()  # the longest stalled first

    def hold(self, abort: Abort, size: int) -> None:
        """It has made progress, and now holds this much. Past the budget, those that have made least go."""
        self.release(abort)
        if size > SLICE_BYTES:
            self._held[abort] = size, time.monotonic()
            self.held_bytes += size
            while self.held_bytes > MAX_BYTES and len(self._held) > 1:
                self._drop_first()

    def release(self, abort: Abort) -> None:
        if held := self._held.pop(abort, None):
            self.held_bytes -= held[0]

    def _drop_first(self) -> None:
        self.release(abort := next(iter(self._held)))
        self.dropped += 1
        abort()

    @asynccontextmanager
    async def room(self, size: int) -> AsyncIterator[None]:
        """For making an answer of about this size. Large ones wait for readers, and small ones for nobody."""
        give_up_at = time.monotonic() + WAIT_FOR_ROOM_S
        while size > SMALL_ANSWER_BYTES and (used := self.held_bytes + self._making_bytes):
            if used + size <= MAX_BYTES_TO_START_A_LARGE_ANSWER or used < SMALL_ANSWER_BYTES * 16:
                break
            now = time.monotonic()
            if self._held and now - next(iter(self._held.values()))[1] > STALLED_AFTER_S:
                self._drop_first()
            elif now > give_up_at:
                raise Overloaded("too many large answers are being read at once", 5)
            else:
                await asyncio.sleep(POLL_S)
        self._making_bytes += size
        try:
            yield
        finally:
            self._making_bytes -= size
