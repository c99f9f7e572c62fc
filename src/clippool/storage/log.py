"""The reducer's log on disk, in numbered segments. `blocks` has their format.

Each run starts a new segment. A segment gets its last block once the next one exists, and every block names
the oldest segment that is still needed. So a missing segment is noticed at either end.
"""

import asyncio
import logging
import math
import os
import queue
import shutil
import threading
import time
from collections.abc import Callable, Iterable
from itertools import chain
from pathlib import Path

from clippool.model.files import PAGE_BYTES, pieces_of, sync_folder, why_unwritable
from clippool.storage.blocks import FORMAT, SECTOR_BYTES, Contents, read_segment, records_in
from clippool.storage.folder import UNREADABLE
from clippool.storage.log_end import LogEnd
from clippool.storage.log_writer import RETRY_FULL_DISK_S, LogWriter
from clippool.wire.frames import LENGTH

IDLE_AFTER_S = 0.01
STUCK_AFTER_S = 5.0

logger = logging.getLogger(__name__)


def _remove(paths: Iterable[Path]) -> None:
    for path in paths:
        path.unlink(missing_ok=True)


def _segments_in(folder: Path) -> tuple[list[Path], OSError | None]:
    """The files, or why the disk cannot list them."""
    try:
        return sorted(path for path in folder.iterdir() if path.suffix == ".log"), None
    except FileNotFoundError:
        return [], None
    except OSError as error:
        return [], error


def _is_intact(segments: dict[int, Contents], oldest: int) -> bool:
    last = max(segments, default=0)
    last_written = max((number for number, found in segments.items() if found.end), default=0)
    return sorted(segments) == list(range(oldest, last + 1)) and all(
        not found.is_damaged
        and (found.is_ended or number >= last_written)
        and not (found.is_ended and number == last)
        for number, found in segments.items()
    )


class FileLog:
    """`on_failure` is called when a write fails, after which nothing in the page cache can be trusted.

    With no `end`, a last block that was confirmed and then lost goes unnoticed.
    """

    def __init__(
        self, folder: Path, on_failure: Callable[[OSError], None], end: LogEnd | None = None
    ) -> None:
        self._folder, self._on_failure, self._witness = folder, on_failure, end.witness if end else None
        paths, unlisted = _segments_in(folder)
        earlier = {int(path.stem): self._read(path) for path in paths}
        self.oldest_segment = max(found.oldest for found in [Contents(), *earlier.values()]) or min(
            earlier, default=1
        )
        self._unwritable = unlisted or self._tidy()  # it can still be read, for the other replicas' sake
        earlier = {number: found for number, found in earlier.items() if number >= self.oldest_segment}
        confirmed = end.read() if end else None
        self.knows_its_end = confirmed is not None and not self._unwritable
        last = max(((number, found.end) for number, found in earlier.items() if found.end), default=(0, 0))
        self._intact = _is_intact(earlier, self.oldest_segment) and last >= (confirmed or last)
        self._intact &= not unlisted
        self.witnessed_id = (
            self._witness.witnessed_id(*last) if self._witness and self.knows_its_end else None
        )
        self._payloads = [payload for found in earlier.values() for payload in found.payloads]
        self._format = max([2, *(found.format for found in earlier.values())])
        # After damage, a gap in the numbers keeps the log from looking whole until its old part is dropped.
        self.segment = max(earlier, default=0) + (1 if self._intact else 2)
        unended = {n: found for n, found in earlier.items() if self._intact and not found.is_ended}
        self._writer = LogWriter(folder, self.segment, unended, end)
        self.backlog_bytes = 0
        self._loop = asyncio.get_running_loop()
        self._parts: list[bytes] = []
        self._callbacks: list[Callable[[], None]] = []
        self._in_flight: list[Callable[[], None]] | None = None  # the callbacks of the block being written
        self._in_flight_since = 0.0
        self._blocks: queue.SimpleQueue[tuple[bytes, int, int]] = queue.SimpleQueue()
        threading.Thread(target=self._write_blocks, name="log", daemon=True).start()

    @property
    def problem(self) -> str | None:
        if self._unwritable:
            return why_unwritable(self._unwritable)
        stuck = self._in_flight is not None and time.monotonic() - self._in_flight_since > STUCK_AFTER_S
        return self._writer.full or ("its disk, which has not finished a write for 5 s" if stuck else None)

    def use_latest_format(self) -> None:
        """Until this is called, the log stays readable by the release that last wrote it."""
        self._format = FORMAT

    @staticmethod
    def _read(path: Path) -> Contents:
        data, first_unreadable = bytearray(), math.inf
        try:
            for piece in pieces_of(path):
                first_unreadable = first_unreadable if piece else min(first_unreadable, len(data))
                data += piece or bytes(PAGE_BYTES)
        except OSError as error:
            if error.errno not in UNREADABLE:
                raise
            first_unreadable = 0
        found = read_segment(int(path.stem), bytes(data))
        found.is_damaged |= first_unreadable < found.end + (0 if found.is_ended else SECTOR_BYTES)
        return found

    def _tidy(self) -> OSError | None:
        """Make what was read durable, since a killed run may have left a block in the page cache alone."""
        folder = self._folder
        try:
            folder.mkdir(parents=True, exist_ok=True)
            for made in (folder.parent, folder.parent.parent):
                sync_folder(made)
            _remove(folder.glob("*.spare"))
            for path in folder.glob("*.log"):
                if int(path.stem) < self.oldest_segment:
                    path.unlink()
                else:
                    with path.open("rb") as file:
                        os.fsync(file.fileno())
        except OSError as error:
            return error
        return None

    def replay(self) -> tuple[Iterable[bytes], bool]:
        payloads, self._payloads = self._payloads, []
        if not self._intact:
            logger.error(
                "the log in %s is damaged; its jobs will be copied from the other replicas", self._folder
            )
        return chain.from_iterable(map(records_in, payloads)), self._intact

    def append(self, record: bytes) -> None:
        self._add(LENGTH.pack(len(record)), record)

    def _add(self, length: bytes, record: bytes) -> None:
        if not self._parts and self._in_flight is None:
            self._loop.call_soon(self.flush)
        self._parts += length, record
        self.backlog_bytes += len(length) + len(record)

    def when_durable(self, callback: Callable[[], None]) -> None:
        if self._parts:
            self._callbacks.append(callback)
        elif self._in_flight is not None:
            self._in_flight.append(callback)
        else:
            callback()

    def flush(self) -> None:
        if self._parts and self._in_flight is None:
            records = b"".join(self._parts)
            self._in_flight, self._in_flight_since = self._callbacks, time.monotonic()
            self._parts, self._callbacks = [], []
            self._blocks.put((records, self.oldest_segment, self._format))

    def _committed(self, size: int) -> None:
        callbacks, self._in_flight = self._in_flight or [], None
        self.backlog_bytes -= size
        self.flush()
        for callback in callbacks:
            callback()

    def _write_blocks(self) -> None:
        writer = self._writer
        if self._unwritable:  # a failed sync may have dropped what was read, so start again once one works
            logger.error("the log in %s cannot be written: %s", self._folder, self._unwritable)
            self._distrust()
            while self._tidy():
                time.sleep(RETRY_FULL_DISK_S)
            self._on_failure(self._unwritable)
            return
        try:
            while True:
                try:
                    records, oldest, format = self._blocks.get(
                        timeout=IDLE_AFTER_S if writer.lacks_zeros else None
                    )
                except queue.Empty:
                    writer.write_zeros()
                else:
                    writer.write(records, oldest, format)
                    self.segment = writer.segment
                    self._loop.call_soon_threadsafe(self._committed, len(records))
                    del records  # or a large block would stay until the next
        except OSError as error:
            self._distrust()
            self._on_failure(error)

    def _distrust(self) -> None:
        if self._witness:
            self._witness.withdraw()

    def start_afresh(self) -> None:
        self._writer.must_start_afresh = True

    def drop_before(self, segment: int) -> None:
        """Delete the earlier segments, once a durable block records that they are not needed."""
        dropped = range(self.oldest_segment, segment)
        self.oldest_segment = max(segment, self.oldest_segment)

        def remove() -> None:
            self._loop.run_in_executor(None, self._writer.discard, dropped)

        self._add(b"", b"")
        self.when_durable(remove)

    def free_bytes(self) -> int:
        try:
            return shutil.disk_usage(self._folder).free
        except OSError:
            return 0
