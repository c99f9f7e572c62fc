"""A budget for bytes that clients make a process hold: for requests half sent, or answers not yet read."""

import time
from collections.abc import Callable

MAX_BYTES = 64 * 2**20

Abort = Callable[[], None]


class Buffers:
    """Each connection is identified by the function that aborts it, and may hold `free_bytes` uncounted."""

    def __init__(self, free_bytes: int = 0) -> None:
        self._free_bytes = free_bytes
        self.held_bytes = 0
        self.dropped = 0
        self._held: dict[Abort, tuple[int, float]] = {}  # how much, and when it last made progress

    def hold(self, abort: Abort, size: int) -> None:
        """Note that the connection has made progress, and now holds `size` bytes."""
        self.release(abort)
        if size > self._free_bytes:
            self._held[abort] = size, time.monotonic()
            self.held_bytes += size
            while self.held_bytes > MAX_BYTES and len(self._held) > 1:
                self._drop_worst()

    def release(self, abort: Abort) -> None:
        if held := self._held.pop(abort, None):
            self.held_bytes -= held[0]

    def _drop_worst(self) -> None:
        """Abort the largest bytes times stall. By the stall alone, a flood would push out small requests."""
        now, held = time.monotonic(), self._held
        self.release(abort := max(held, key=lambda one: held[one][0] * (now - held[one][1])))
        self.dropped += 1
        abort()
