"""The reducer's log on disk: segments of checksummed blocks, one block per group commit.

A block is `MAGIC`, its payload's length, a CRC-32C, and the payload: records, each after its length. A block
is written only once the one before it is durable. So a bad last block is a torn write, and a bad block with
a good one after it is damage. Each run starts a new segment, and never writes after a torn block.
"""

import asyncio
import logging
import os
import queue
import shutil
import struct
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from google_crc32c import value as crc32c

from clippool.model.files import sync_folder
from clippool.wire.frames import LENGTH

MAGIC = b"\xc1\x1bPL\x00\x01"  # ends in the format's version
HEADER = struct.Struct("<6sII")
SEGMENT_BYTES = 16 * 2**20
IDLE_AFTER_S = 0.01
ZEROS = bytes(2**18)
LAST_BLOCK = HEADER.pack(MAGIC, 0, crc32c(b""))  # ends a full segment, whose tail then cannot pass for torn
RETRY_FULL_DISK_S = 0.5
STUCK_AFTER_S = 5.0

logger = logging.getLogger(__name__)


def _remove(paths: list[Path]) -> None:
    for path in paths:
        path.unlink(missing_ok=True)


def read_segment(data: bytes) -> tuple[list[bytes], bool]:
    """The records of every good block, and whether no more than the tail is bad."""
    records, intact, expected_at = [], True, 0
    at = data.find(MAGIC)
    while 0 <= at <= len(data) - HEADER.size:
        _, size, checksum = HEADER.unpack_from(data, at)
        start, end = at + HEADER.size, at + HEADER.size + size
        if end > len(data) or crc32c(data[start:end]) != checksum:
            at = data.find(MAGIC, at + 1)
            continue
        intact &= at == expected_at
        while start < end:
            (length,) = LENGTH.unpack_from(data, start)
            records.append(data[start + 4 : start + 4 + length])
            start += 4 + length
        expected_at, at = end, data.find(MAGIC, end)
    return records, intact


class FileLog:
    """`on_failure` is called when a write fails, after which nothing in the page cache can be trusted."""

    def __init__(self, folder: Path, on_failure: Callable[[OSError], None]) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        for made in (folder.parent, folder.parent.parent):
            sync_folder(made)
        self._folder, self._on_failure = folder, on_failure
        self._earlier = sorted(int(path.stem) for path in folder.glob("*.log"))
        self.segment = self._earlier[-1] + 1 if self._earlier else 1
        self.oldest_segment = self._earlier[0] if self._earlier else 1
        self.backlog_bytes = 0
        self._full: str | None = None
        self._loop = asyncio.get_running_loop()
        self._parts: list[bytes] = []
        self._callbacks: list[Callable[[], None]] = []
        self._in_flight: list[Callable[[], None]] | None = None  # the callbacks of the block being written
        self._in_flight_since = 0.0
        self._blocks: queue.SimpleQueue[tuple[bytes, bytes]] = queue.SimpleQueue()
        threading.Thread(target=self._write_blocks, name="log", daemon=True).start()

    @property
    def problem(self) -> str | None:
        stuck = self._in_flight is not None and time.monotonic() - self._in_flight_since > STUCK_AFTER_S
        return self._full or ("its disk, which has not finished a write for 5 s" if stuck else None)

    def _path(self, segment: int) -> Path:
        return self._folder / f"{segment:010}.log"

    def replay(self) -> tuple[Iterable[bytes], bool]:
        records: list[bytes] = []
        intact = len(self._earlier) == self.segment - self.oldest_segment
        for segment in self._earlier:
            with self._path(segment).open("rb") as file:
                os.fsync(file.fileno())  # a killed run may have left a block in the page cache alone
                found, whole = read_segment(file.read())
            records += found
            intact &= whole
        if not intact:
            logger.error(
                "the log in %s is damaged; its jobs will be copied from the other replicas", self._folder
            )
        return records, intact

    def append(self, record: bytes) -> None:
        if not self._parts and self._in_flight is None:
            self._loop.call_soon(self._commit)
        self._parts += LENGTH.pack(len(record)), record
        self.backlog_bytes += 4 + len(record)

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
            self._blocks.put((HEADER.pack(MAGIC, len(payload), crc32c(payload)), payload))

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
                    header, payload = self._blocks.get(timeout=IDLE_AFTER_S if zeroed < size else None)
                except queue.Empty:
                    # Overwriting written space needs no commit of the file system's journal, which is shared.
                    zeroed += os.pwrite(descriptor, ZEROS[: size - zeroed], zeroed)
                    continue
                length = len(header) + len(payload)
                if at + length + len(LAST_BLOCK) > size:
                    if descriptor >= 0:
                        os.pwrite(descriptor, LAST_BLOCK, at)
                        os.close(descriptor)
                        self.segment += 1
                    at, zeroed, size = 0, 0, max(SEGMENT_BYTES, length + len(LAST_BLOCK))
                    descriptor = self._new_segment(size)
                if os.pwritev(descriptor, (header, payload), at) < length:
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
                sync_folder(self._folder)
            except OSError as error:
                self._full = f"room on its disk: {error.strerror}"
                if descriptor >= 0:
                    os.close(descriptor)
                time.sleep(RETRY_FULL_DISK_S)
            else:
                self._full = None
                return descriptor

    def drop_before(self, segment: int) -> None:
        paths = [self._path(old) for old in range(self.oldest_segment, segment)]
        self.oldest_segment = max(segment, self.oldest_segment)
        self._loop.run_in_executor(None, _remove, paths)

    def free_bytes(self) -> int:
        try:
            return shutil.disk_usage(self._folder).free
        except OSError:
            return 0
