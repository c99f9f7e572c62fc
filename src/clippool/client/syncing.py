"""When a spool is synced: before each call returns, unless its thread is doing little but wait for that."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from queue import Empty, SimpleQueue

from clippool.client.background import start_thread

MAX_SYNCS_IN_A_ROW = 5000
IDLE_S = 1  # after which the background's thread ends


class _Allowance(threading.local):
    """A thread's. Each wait spends one, and as long a time spent on anything else earns it back."""

    def __init__(self) -> None:
        self.syncs = float(MAX_SYNCS_IN_A_ROW)
        self.wait_s = 0.0  # lately
        self.counted_at = time.monotonic()

    def has_one(self) -> bool:
        now = time.monotonic()
        if self.wait_s:
            self.syncs = min(self.syncs + (now - self.counted_at) / self.wait_s, MAX_SYNCS_IN_A_ROW)
        self.counted_at = now
        return self.syncs >= 1

    def spend(self) -> None:
        now = time.monotonic()
        took_s, self.counted_at = now - self.counted_at, now
        self.wait_s += (took_s - self.wait_s) / 8 if self.wait_s else took_s
        self.syncs -= 1


class Syncer:
    """`sync` covers all that was written before it began, or returns False. Threads may run it at once."""

    def __init__(self, sync: Callable[[], bool]) -> None:
        self._sync = sync
        self._written = self._synced = 0  # counts of entries
        self._waiting = threading.RLock()  # so that callers share syncs. None waits for the background's
        self._allowance = _Allowance()
        self._wakes: SimpleQueue[None] = SimpleQueue()
        self._is_running = False

    def note_written(self) -> None:
        self._written += 1

    def cover_call(self) -> None:
        if not self._allowance.has_one() and self._wake_background():
            return
        wanted = self._written
        with self._waiting:
            self.catch_up(wanted)
        self._allowance.spend()

    def catch_up(self, wanted: int | None = None) -> None:
        written = self._written
        if self._synced < (written if wanted is None else wanted) and self._sync():
            self._synced = max(self._synced, written)

    def _wake_background(self) -> bool:
        if self._wakes.empty():
            self._wakes.put(None)
        if not self._is_running:
            try:
                start_thread("clippool-spool", self._run)
            except RuntimeError:  # as while Python exits
                return False
        return True

    def _run(self) -> None:
        """A second that starts meanwhile does no harm."""
        try:
            with suppress(Empty):
                while True:
                    self._is_running = True
                    self._wakes.get(timeout=IDLE_S)
                    self.catch_up()
        finally:
            self._is_running = False
        self.catch_up()  # for a call that still saw it running
