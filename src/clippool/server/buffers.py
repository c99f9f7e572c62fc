"""A budget for bytes that clients make a process hold: for requests half sent, or answers not yet read."""

import time
from collections.abc import Callable

from clippool.server.bodies import SLICE_BYTES

MAX_BYTES = 64 * 2**20

Abort = Callable[[], None]


class Buffers:
    """A holder is known by the function that ends its connection."""

    def __init__(self) -> None:
        self.held_bytes = 0
        self.dropped = 0
        self._held: dict[Abort, tuple[int, float]] = {}  # how much, and when it last made progress

    def hold(self, abort: Abort, size: int) -> None:
        """It has made progress, and now holds this much."""
        self.release(abort)
        if size > SLICE_BYTES:
            self._held[abort] = size, time.monotonic()
            self.held_bytes += size
            while self.held_bytes > MAX_BYTES and len(self._held) > 1:
                self._drop_worst()

    def release(self, abort: Abort) -> None:
        if held := self._held.pop(abort, None):
            self.held_bytes -= held[0]

    def _drop_worst(self) -> None:
        """By bytes times the length of the stall. By time alone, a flood pushes out small requests."""
        now, held = time.monotonic(), self._held
        self.release(abort := max(held, key=lambda one: held[one][0] * (now - held[one][1])))
        self.dropped += 1
        abort()
