"""Tells whether a disk has stopped finishing writes."""

import asyncio
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

HUNG_AFTER_S = 5.0
PROBE_EVERY_S = 1.0


class DiskProbe:
    """It writes only while somebody asks, so an idle node's disk is left alone."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._thread: threading.Thread | None = None
        self._started_at = -PROBE_EVERY_S

    def is_hung(self) -> bool:
        """Starts a write, unless one is under way. So keep asking."""
        age_s = time.monotonic() - self._started_at
        if self._thread and self._thread.is_alive():
            return age_s > HUNG_AFTER_S
        if age_s > PROBE_EVERY_S:
            self._started_at = time.monotonic()
            self._thread = threading.Thread(target=self._write, name="disk probe", daemon=True)
            self._thread.start()
        return False

    async def wait_for_write(self) -> None:
        while self._thread and self._thread.is_alive():
            await asyncio.sleep(PROBE_EVERY_S / 20)

    def _write(self) -> None:
        with suppress(OSError), self._path.open("wb", buffering=0) as file:
            file.write(b"\n")
            os.fsync(file.fileno())
