"""Keeps a reducer's threads together on one core, for as long as nobody else wants that core.

They take turns with the GIL anyway. Apart, each turn wakes another core and moves the interpreter's memory to
it. And where each core has a reducer, they push the others off theirs. See journal/331.

Where there is just about a core for each, a reducer has a *home* core from its start, so that a burst finds
it there. Elsewhere it pins itself only once it is busy. See journal/2912.
"""

import asyncio
import os
import threading
import time
from collections.abc import Callable, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from clippool.protocol.timing import SLOW_TICK_S

FOLLOWERS = (
    "log",
    "archive-write",
    "pooling",
)  # the threads that share its core, by their names' start
MIN_BUSY_SHARE = 0.4  # below this, the kernel may have put several reducers on one core
MAX_WAITED_SHARE = 0.3  # for the core. Its followers cause about half as much
SPARE_CORES = 2  # with so many for each reducer, its threads disturb nobody
AWAY_S = 10  # from its home, after another program has wanted that core


def should_pin(busy_share: float, waited_share: float) -> bool:
    return busy_share > MIN_BUSY_SHARE and waited_share < MAX_WAITED_SHARE


def home_core(number: int, reducers: int, allowed: Set[int]) -> int | None:
    """For one of a machine's reducers, numbered from 0."""
    has_one_each = reducers <= len(allowed) < SPARE_CORES * reducers
    return sorted(allowed)[number] if has_one_each else None


def _current_core() -> int:
    with open("/proc/thread-self/stat", "rb") as file:
        return int(file.read().rpartition(b")")[2].split()[36])


class Affinity:
    """Away from a home, it stays on the core where the kernel has put it."""

    def __init__(self, home: int | None = None) -> None:
        self._allowed, self._home, self._away_until = os.sched_getaffinity(0), home, 0.0
        self._core: int | None = None
        self._placed: set[int] = set()  # threads

    async def run(self, waited_s: Callable[[], float]) -> None:
        """`waited_s`: how long the event loop's thread has waited for a core, so far."""
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(initializer=self._free_thread))
        while True:
            started_at, busy_s, waited_before_s = time.monotonic(), time.thread_time(), waited_s()
            await asyncio.sleep(SLOW_TICK_S)
            elapsed_s = time.monotonic() - started_at
            shares = (time.thread_time() - busy_s) / elapsed_s, (waited_s() - waited_before_s) / elapsed_s
            with suppress(OSError):  # some sandboxes forbid it
                self.review(*shares, time.monotonic())

    def review(self, busy_share: float, waited_share: float, now: float) -> None:
        if waited_share >= MAX_WAITED_SHARE and self._core == self._home:
            self._away_until = now + AWAY_S
        if self._home is not None and now >= self._away_until:
            self.set_pinned(True, self._home)
        else:
            self.set_pinned(should_pin(busy_share, waited_share))

    def _free_thread(self) -> None:
        """At once, since it may start a process for heavy work, which would keep the one core for good."""
        if self._core is not None:
            with suppress(OSError):
                os.sched_setaffinity(0, self._allowed)

    def set_pinned(self, is_pinned: bool, core: int | None = None) -> None:
        """Call in the event loop's thread, and often: a thread that it starts inherits its core."""
        if self._core is None and not is_pinned:
            return
        if self._core is None:
            self._allowed, self._core, self._placed = os.sched_getaffinity(0), _current_core(), set()
        if not is_pinned:
            self._placed = set()
        elif core not in (None, self._core):
            self._core, self._placed = core, set()
        followers = {one.native_id for one in threading.enumerate() if one.name.startswith(FOLLOWERS)}
        pinned = {threading.get_native_id(), *followers} if is_pinned else set()
        threads = set(map(int, os.listdir("/proc/self/task")))
        for thread in threads - self._placed:
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread, {self._core} if thread in pinned else self._allowed)
        self._core, self._placed = self._core if is_pinned else None, threads
