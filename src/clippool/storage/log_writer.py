"""Writes the log's blocks, in a thread of its own, and reuses the files of dropped segments.

A write to space that was never written commits the file system's journal, which all reducers share. So
files are reused, and while the log is idle a new one is filled with zeros a little ahead of its blocks.
"""

import errno
import os
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import ParamSpec

from clippool.model.files import is_for_lack_of_room, sync_folder, why_unwritable
from clippool.storage import blocks
from clippool.storage.blocks import SECTOR_BYTES, Contents, Framer, aligned
from clippool.storage.log_end import LogEnd, write_all

SEGMENT_BYTES = 16 * 2**20  # of a file, and of its records before they are compressed
# Replicas log the same records. Each ends a segment at a random share of its size, from this one up, so that
# a quorum does not wait for new files at the same moment.
LEAST_FILL = 0.8
MAX_SPARE_FILES = 8
ZEROS_BYTES, ZEROS_AHEAD_BYTES = 2**18, 2**20
BUFFER_BYTES = 8 * 2**20  # a larger block is written in pieces
RETRY_FULL_DISK_S = 0.5

P = ParamSpec("P")


def path_of(folder: Path, segment: int) -> Path:
    return folder / f"{segment:010}.log"


class LogWriter:
    """`unended` is the segments of earlier runs that lack their last block."""

    def __init__(
        self, folder: Path, segment: int, unended: dict[int, Contents], end: LogEnd | None = None
    ) -> None:
        self.segment, self._end = segment, end
        self.full: str | None = None  # why it waits for room
        self._folder, self._unended = folder, unended
        self._descriptor, self._format = -1, 0
        self._at = self._size = self._record_bytes = self._end_from = 0
        self._written: dict[int, int] = {}  # bytes ever written to each reusable file
        self._spares: deque[tuple[Path, int]] = deque()
        self.must_start_afresh = False  # see `Log.start_afresh`
        self._reusable_from, self._spares_lock = 0, threading.Lock()
        self._dropped: list[Path] = []  # spares that the next `discard` deletes
        self._is_direct = True
        self._zeros, self._buffer = aligned(ZEROS_BYTES), aligned(BUFFER_BYTES)
        self._filled = 0  # the active file is written up to here, with blocks or zeros or an earlier segment

    def write(self, records: bytes, oldest: int, format: int) -> None:
        payload = blocks.payload_of(records, format)
        room = blocks.block_bytes(len(payload), format) + blocks.block_bytes(0, format)
        is_long = max(self._at, self._record_bytes) >= self._end_from
        if self.must_start_afresh:
            self.must_start_afresh, is_long = False, True
            self._drop_spares()
        if is_long or self._at + room > self._size or format != self._format:
            self._next_segment(max(SEGMENT_BYTES, room), format)
        for piece in self._framer.block(self._at, oldest, payload):
            self._write_at(self._at, piece)
            self._at += len(piece)
        if self._end:
            self._with_room(self._end.write, self.segment, self._at)
        self._record_bytes += len(records)
        self._filled = max(self._filled, self._at)

    def _drop_spares(self) -> None:
        with self._spares_lock:
            self._reusable_from = self.segment + 1
            self._dropped += [path for path, _ in self._spares]
            self._spares.clear()

    @property
    def lacks_zeros(self) -> bool:
        return self._filled < min(self._at + ZEROS_AHEAD_BYTES, self._size)

    def write_zeros(self) -> None:
        size = min(ZEROS_BYTES - self._filled % ZEROS_BYTES, self._size - self._filled)
        self._write_at(self._filled, self._zeros[:size])
        self._filled += size

    def _with_room(self, write: Callable[P, None], *arguments: P.args, **options: P.kwargs) -> None:
        """A file system that copies on write can lack room for reserved bytes. All are then written again."""
        while True:
            try:
                write(*arguments, **options)
            except OSError as error:
                if not is_for_lack_of_room(error):
                    raise
                self.full = why_unwritable(error)
                time.sleep(RETRY_FULL_DISK_S)
            else:
                self.full = None
                return

    def _write_at(self, at: int, data: bytes | memoryview) -> None:
        try:
            self._with_room(write_all, self._descriptor, data, at)
        except OSError as error:
            if error.errno != errno.EINVAL or not self._is_direct:
                raise
            self._is_direct = False  # the disk's sectors are larger than ours
            self._open(self._format)
            self._with_room(write_all, self._descriptor, data, at)

    def _open(self, format: int) -> None:
        """Open with O_DIRECT if possible: the page cache would write, and perhaps read, a whole page per
        sync."""
        self._close()
        path, flags = path_of(self._folder, self.segment), os.O_WRONLY | os.O_CREAT | os.O_DSYNC
        try:
            self._descriptor = os.open(
                path, flags | (os.O_DIRECT if self._is_direct and format > 2 else 0), 0o600
            )
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            self._is_direct, self._descriptor = False, os.open(path, flags, 0o600)

    def _close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1

    def _next_segment(self, size: int, format: int) -> None:
        if self._format:
            self._unended = {self.segment: Contents(format=self._format, end=self._at)}
            if self._format > 2 and self._size == SEGMENT_BYTES:
                self._written[self.segment] = self._filled
            self.segment += 1
        self._at = self._filled = self._record_bytes = 0
        self._size, self._format = size, format
        self._end_from = int(SEGMENT_BYTES * random.uniform(LEAST_FILL, 1))
        self._framer = Framer(self.segment, format, self._buffer)
        while not self._has_new_file():
            time.sleep(RETRY_FULL_DISK_S)
        for segment, contents in self._unended.items():
            self._end_segment(segment, contents.end, contents.format or format)

    def _has_new_file(self) -> bool:
        """Space is reserved here, so that a full disk stops the log between blocks, where it can wait."""
        try:
            if self._spares and not self._filled:
                spare, written = self._spares.popleft()
                spare.rename(path_of(self._folder, self.segment))
                self._filled = written
            self._open(self._format)
            # On some file systems libc does this with single bytes, which O_DIRECT refuses.
            with path_of(self._folder, self.segment).open("r+b") as file:
                os.posix_fallocate(file.fileno(), 0, self._size)
            os.fsync(self._descriptor)
            if self._end:
                self._end.reserve()
            sync_folder(self._folder)
        except OSError as error:
            self.full = why_unwritable(error)
            return False
        self.full = None
        return True

    def _end_segment(self, segment: int, at: int, format: int) -> None:
        """This overwrites the start of a torn block, if there is one."""
        is_direct = self._is_direct and segment in self._written  # then direct writes are known to work
        descriptor = os.open(
            path_of(self._folder, segment), os.O_WRONLY | os.O_DSYNC | os.O_DIRECT * is_direct
        )
        try:
            [block] = Framer(segment, format, aligned(SECTOR_BYTES)).block(at, 0, b"", is_last=True)
            self._with_room(write_all, descriptor, block, at)
        finally:
            os.close(descriptor)

    def discard(self, segments: range) -> None:
        """Safe from any thread. Only this run's files are reused, since their stamps are known to be
        lower."""
        with self._spares_lock:
            dropped, self._dropped = self._dropped, []
        for path in dropped:
            path.unlink(missing_ok=True)
        for segment in segments:
            path, written = path_of(self._folder, segment), self._written.pop(segment, 0)
            with self._spares_lock, suppress(OSError):
                if written and segment >= self._reusable_from and len(self._spares) < MAX_SPARE_FILES:
                    self._spares.append((path.rename(path.with_suffix(".spare")), written))
            path.unlink(missing_ok=True)
