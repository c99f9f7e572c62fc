"""Syncs a spool before each call returns. Threads that wait together share a sync."""

import threading
from collections.abc import Callable


class Syncer:
    """`sync` covers all that was written before it began, or returns False. Threads may run it at once."""

    def __init__(self, sync: Callable[[], bool]) -> None:
        self._sync = sync
        self._written = self._synced = 0  # counts of entries
        self._waiting = threading.RLock()  # among callers only: the sender never waits for one

    def note_written(self) -> None:
        self._written += 1

    def cover_call(self) -> None:
        wanted = self._written
        with self._waiting:
            self.catch_up(wanted)

    def catch_up(self, wanted: int | None = None) -> None:
        written = self._written
        if self._synced < (written if wanted is None else wanted) and self._sync():
            self._synced = max(self._synced, written)
