"""Says when a process has gathered so much that it should be replaced."""

import contextlib
import os
import threading

from clippool.worker.child.calls import THREAD_NAME

SPARE_THREADS, THREADS_PER_RUN = 64, 8
MIN_WINDOW = 10  # rollouts between two readings of its memory. At least twice its slots
RISES = 6  # readings that each set a record. Loading a model makes one or two
MIN_GROWTH_BYTES = 256 * 1024 * 1024


def resident_bytes() -> int:
    """0 where the system does not say."""
    with contextlib.suppress(OSError), open("/proc/self/statm", "rb") as sizes:
        return int(sizes.read().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    return 0


def _teams_threads() -> int:
    return sum(not thread.name.startswith(THREAD_NAME) for thread in threading.enumerate())


class Health:
    """Make it once the tasks have loaded."""

    def __init__(self, concurrency: int) -> None:
        self.window = max(2 * concurrency, MIN_WINDOW)
        self._threads, self._loaded_bytes = _teams_threads(), resident_bytes()
        self._first_bytes = self._most_bytes = self._rises = 0

    def has_grown(self) -> bool:
        return resident_bytes() > self._loaded_bytes + MIN_GROWTH_BYTES / 2

    def trouble(self, running: int) -> str:
        """Call it after each `window` of rollouts."""
        if (threads := _teams_threads() - self._threads) > SPARE_THREADS + THREADS_PER_RUN * running:
            return f"its rollouts have left {threads} threads running"
        size = resident_bytes()
        self._first_bytes = self._first_bytes or size
        if size > 1.01 * self._most_bytes:
            self._most_bytes, self._rises = size, self._rises + 1
            if self._rises > RISES and size > self._first_bytes + max(
                self._first_bytes / 2, MIN_GROWTH_BYTES
            ):
                return f"it keeps growing: from {self._first_bytes >> 20:,} to {size >> 20:,} MiB"
        return ""
