"""A time that orders calls at different reducers, whatever their wall clocks say."""

from collections.abc import Callable


class SharedClock:
    """It runs with the monotonic clock, and jumps ahead to any reading that a heartbeat brings.

    So all reducers follow the one that started furthest ahead, to within a message's delay.
    """

    def __init__(self, now: Callable[[], float], wall_ns: int) -> None:
        self.now, self._ahead_ms = now, wall_ns / 1e6 - 1000 * now()

    def ms(self, at: float | None = None) -> int:
        """The present time, or that of an earlier reading of `now`."""
        return int(1000 * (self.now() if at is None else at) + self._ahead_ms)

    def hear(self, ms: int) -> None:
        if ms:
            self._ahead_ms = max(self._ahead_ms, ms - 1000 * self.now())
