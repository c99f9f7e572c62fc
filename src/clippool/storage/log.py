"""The reducer's log on disk, in numbered segments. `blocks` has their format.

Each run starts a new segment. A segment gets its last block once the next one exists, and every block names
the oldest segment that is still needed. So a missing segment is noticed at either end.
"""

import asyncio
import logging
import os
import queue
import shutil
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from clippool.model.files import sync_folder
from clippool.storage.blocks import END, OVERHEAD_BYTES, Contents, header, read_segment
from clippool.wire.frames import LENGTH

SEGMENT_BYTES = 16 * 2**20
IDLE_AFTER_S = 0.01
ZEROS = bytes(2**18)
RETRY_FULL_DISK_S = 0.5
STUCK_AFTER_S = 5.0

logger = logging.getLogger(__name__)


def _remove(paths: list[Path]) -> None:
    for path in paths:
        path.unlink(missing_ok=True)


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
    """`on_failure` is called when a write fails, after which nothing in the page cache can be trusted."""

    def __init__(self, folder: Path, on_failure: Callable[[OSError], None]) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        for made in (folder.parent, folder.parent.parent):
            sync_folder(made)
        self._folder, self._on_failure = folder, on_failure
        earlier = {int(path.stem): self._read(path) for path in sorted(folder.glob("*.log"))}
        self.oldest_segment = max(found.oldest for found in [Contents(), *earlier.values()]) or min(
            earlier, default=1
        )
        _remove([self._path(number) for number in earlier if number < self.oldest_segment])
        earlier = {number: found for number, found in earlier.items() if number >= self.oldest_segment}
        self._intact = _is_intact(earlier, self.oldest_segment)
        self._records = [record for found in earlier.values() for record in found.records]
        # After damage, a gap in the numbers keeps the log from looking whole until its old part is dropped.
        self.segment = max(earlier, default=0) + (1 if self._intact else 2)
        self._unended = {n: found.end for n, found in earlier.items() if self._intact and not found.is_ended}
        self.backlog_bytes = 0
        self._full: str | None = None
        self._loop = asyncio.get_running_loop()
        self._parts: list[bytes] = []
        self._callbacks: list[Callable[[], None]] = []
        self._in_flight: list[Callable[[], None]] | None = None  # the callbacks of the block being written
        self._in_flight_since = 0.0
        self._blocks: queue.SimpleQueue[tuple[int, bytes]] = queue.SimpleQueue()
        threading.Thread(target=self._write_blocks, name="log", daemon=True).start()

    @property
    def problem(self) -> str | None:
        stuck = self._in_flight is not None and time.monotonic() - self._in_flight_since > STUCK_AFTER_S
        return self._full or ("its disk, which has not finished a write for 5 s" if stuck else None)

    def _path(self, segment: int) -> Path:
        return self._folder / f"{segment:010}.log"

    @staticmethod
    def _read(path: Path) -> Contents:
        with path.open("rb") as file:
            os.fsync(file.fileno())  # a killed run may have left a block in the page cache alone
            return read_segment(int(path.stem), file.read())

    def replay(self) -> tuple[Iterable[bytes], bool]:
        records, self._records = self._records, []
        if not self._intact:
            logger.error(
                "the log in %s is damaged; its jobs will be copied from the other replicas", self._folder
            )
        return records, self._intact

    def append(self, record: bytes) -> None:
        self._add(LENGTH.pack(len(record)), record)

    def _add(self, length: bytes, record: bytes) -> None:
        if not self._parts and self._in_flight is None:
            self._loop.call_soon(self._commit)
        self._parts += length, record
        self.backlog_bytes += len(length) + len(record)

    def when_durable(self, callback: Callable[[], None]) -> None:
        if self._parts:
            self._callbacks.append(callback)
        elif self._in_flight is not None:
            self._in_flight.append(callback)
        else:
            callback()

    def _commit(self) -> None:
        if self._parts and self._in_flight is None:
            payload = b"".join(self._parts)
            self._in_flight, self._in_flight_since = self._callbacks, time.monotonic()
            self._parts, self._callbacks = [], []
            self._blocks.put((self.oldest_segment, payload))

    def _committed(self, size: int) -> None:
        callbacks, self._in_flight = self._in_flight or [], None
        self.backlog_bytes -= size
        self._commit()
        for callback in callbacks:
            callback()

    def _write_blocks(self) -> None:
        descriptor, at, zeroed, size = -1, 0, 0, 0
        try:
            while True:
                try:
                    oldest, payload = self._blocks.get(timeout=IDLE_AFTER_S if zeroed < size else None)
                except queue.Empty:
                    # Overwriting written space needs no commit of the file system's journal, which is shared.
                    zeroed += os.pwrite(descriptor, ZEROS[: size - zeroed], zeroed)
                    continue
                length = len(payload) + OVERHEAD_BYTES
                if at + length + OVERHEAD_BYTES > size:
                    if descriptor >= 0:
                        os.close(descriptor)
                        self._unended = {self.segment: at}
                        self.segment += 1
                    at, zeroed, size = 0, 0, max(SEGMENT_BYTES, length + OVERHEAD_BYTES)
                    descriptor = self._new_segment(size)
                    for segment, end in self._unended.items():
                        self._end_segment(segment, end)
                if (
                    os.pwritev(descriptor, (header(self.segment, at, oldest, payload), payload, END), at)
                    < length
                ):
                    raise OSError("a write to the log was cut short")
                at += length
                zeroed = max(zeroed, at)
                self._loop.call_soon_threadsafe(self._committed, len(payload))
        except OSError as error:
            self._on_failure(error)

    def _new_segment(self, size: int) -> int:
        """Space is reserved here, so that a full disk stops the log between blocks, where it can wait."""
        while True:
            descriptor = -1
            try:
                descriptor = os.open(self._path(self.segment), os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
                os.posix_fallocate(descriptor, 0, size)
                os.fsync(descriptor)
                sync_folder(self._folder)
            except OSError as error:
                self._full = f"room on its disk: {error.strerror}"
                if descriptor >= 0:
                    os.close(descriptor)
                time.sleep(RETRY_FULL_DISK_S)
            else:
                self._full = None
                return descriptor

    def _end_segment(self, segment: int, at: int) -> None:
        """This overwrites the start of a torn block, if there is one."""
        descriptor = os.open(self._path(segment), os.O_WRONLY | os.O_DSYNC)
        try:
            os.pwrite(descriptor, header(segment, at, 0, b"", is_last=True) + END, at)
        finally:
            os.close(descriptor)

    def drop_before(self, segment: int) -> None:
        """They go once a block says so."""
        paths = [self._path(old) for old in range(self.oldest_segment, segment)]
        self.oldest_segment = max(segment, self.oldest_segment)

        def remove() -> None:
            self._loop.run_in_executor(None, _remove, paths)

        self._add(b"", b"")
        self.when_durable(remove)

    def free_bytes(self) -> int:
        try:
            return shutil.disk_usage(self._folder).free
        except OSError:
            return 0
