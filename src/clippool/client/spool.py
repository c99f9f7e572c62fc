"""Reports on disk until the service has saved them, so that they outlive a killed worker or a refusal.

A folder holds segments, named *.spool. Each is locked by the process that is sending it, and any other is
free for the next reporter to take. Refused reports wait in one *.refused file for each job, which is locked
only while it is written or taken. `segments` has the format of both.
"""

import fcntl
import logging
import os
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from clippool.client.names import job_id_of, job_key
from clippool.client.records import Source, record_bytes
from clippool.client.segments import MAGIC, Entry, is_readable, pack_entry, read_entries, write_all
from clippool.model.errors import Invalid
from clippool.model.files import sync_folder

MAX_SEGMENT_BYTES = 4 * 2**20

log = logging.getLogger("clippool.reporter")


@dataclass
class _Segment:
    path: Path
    fd: int
    end: int = 0  # the outbox's position after this segment's last report
    size: int = 0


class Spool:
    """Not thread-safe: the outbox's lock guards it."""

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self.folder = Path(folder).absolute()
        self._full: deque[_Segment] = deque()
        self._failing = False
        self._keeps_all = False
        try:
            above = (folder.parent for folder in (self.folder, *self.folder.parents) if not folder.exists())
            self._folders = [self.folder, *above]
            self.folder.mkdir(parents=True, exist_ok=True)
            self._open: _Segment | None = self._create()
        except OSError as error:
            raise Invalid(f"cannot spool to {self.folder}: {error.strerror}") from None

    def _create(self) -> _Segment:
        path = self.folder / f"{time.time_ns()}-{os.urandom(4).hex()}.spool"
        unlisted = path.with_suffix(".new")  # until it is locked, another reporter could take it
        fd = os.open(unlisted, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o600)
        try:
            fcntl.flock(fd, fcntl.LOCK_EX)
            write_all(fd, MAGIC)
            unlisted.rename(path)
        except OSError:
            os.close(fd)
            unlisted.unlink()
            raise
        return _Segment(path, fd)

    def append(self, source: Source, job: str, records: bytes, end: int) -> None:
        """A disk error is logged, not raised: the report is still in memory, and will be sent."""
        entry = pack_entry(source, job, records)
        try:
            segment = self._open = self._open or self._create()
            segment.end = end
            segment.size += len(entry)
            write_all(segment.fd, entry)
            self._failing = False
        except OSError as error:
            if not self._failing:
                log.error("cannot spool to %s, so new reports are only in memory: %s", self.folder, error)
            self._failing = True
        # Nothing may follow an entry that was written in part.
        if self._open and (self._failing or self._open.size >= MAX_SEGMENT_BYTES):
            self._full.append(self._open)
            self._open = None

    def adopt(self, max_bytes: int) -> Iterator[Entry]:
        """Take over the entries that ended reporters left. They must be the first in the outbox."""
        position = size = 0
        for path in sorted(self.folder.glob("*.spool")):
            if size >= max_bytes:
                log.warning(
                    "%s holds more than one reporter can take: the next one sends the rest", self.folder
                )
                return
            fd = _lock(path)
            if fd is None:
                continue
            data = path.read_bytes()
            if not is_readable(data):
                log.error("%s is not a spool of this version, so it is left unsent", path)
                os.close(fd)
                continue
            for entry in read_entries(data, path):
                size += len(entry.records)
                position += len(entry.records) // record_bytes(entry.metrics)
                yield entry
            self._full.append(_Segment(path, fd, position))

    def release(self, position: int) -> None:
        """Forget the reports before this position."""
        if self._keeps_all:
            return
        try:
            while self._full and self._full[0].end <= position:
                segment = self._full.popleft()
                segment.path.unlink(missing_ok=True)
                os.close(segment.fd)
            if self._open and self._open.size and self._open.end <= position:
                os.ftruncate(self._open.fd, len(MAGIC))
                self._open.size = 0
        except OSError as error:
            log.warning(
                "cannot trim the spool in %s; saved reports may be sent again: %s", self.folder, error
            )

    def keep_refused(self, source: Source, key: int, records: bytes) -> None:
        """Add one job's refused reports to its file. If that fails, the segments keep them."""
        job = job_id_of(key) or ""
        # The key tells apart ids that differ only in case, which some file systems do not.
        path = self.folder / f"{job or 'job'}-{key:016x}.refused"
        try:
            while True:
                with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), "ab") as file:
                    fcntl.flock(file, fcntl.LOCK_EX)
                    # Otherwise another process has just taken the file.
                    if (status := os.fstat(file.fileno())).st_nlink:
                        file.write(MAGIC[status.st_size :] + pack_entry(source, job, records))
                        file.flush()
                        os.fsync(file.fileno())  # before the segment that has them is trimmed
                        if not status.st_size:
                            self._sync_names()
                        return
        except OSError as error:
            log.error("cannot keep refused reports in %s, so the spool is no longer trimmed: %s", path, error)
            self._keeps_all = True

    def refused_files(self, job: str | None) -> list[Path]:
        return sorted(self.folder.glob("*.refused" if job is None else f"*-{job_key(job):016x}.refused"))

    def sync(self) -> None:
        """Raises `OSError` unless every report that was appended is on disk."""
        if self._failing:
            raise OSError(f"cannot write to {self.folder}")
        for segment in self._segments():
            os.fsync(segment.fd)
        self._sync_names()

    def _sync_names(self) -> None:
        """A power cut loses a synced file unless its name, and any new folder's, is synced too."""
        for folder in self._folders:
            sync_folder(folder)

    def close(self) -> None:
        """Leave what is unsent, durably, to the next reporter."""
        try:
            for segment in self._segments():
                if segment is self._open and not segment.size:
                    segment.path.unlink(missing_ok=True)
                else:
                    os.fsync(segment.fd)
            if self._full or (self._open and self._open.size):
                self._sync_names()
        except OSError as error:
            log.error("cannot sync the spool in %s: %s", self.folder, error)
        self.disown()

    def disown(self) -> None:
        """Close the files and change nothing. A forked child must, or it would keep its parent's locks."""
        for segment in self._segments():
            os.close(segment.fd)
        self._full.clear()
        self._open = None

    def _segments(self) -> list[_Segment]:
        return [*self._full, self._open] if self._open else [*self._full]


@contextmanager
def taking_refused(path: Path) -> Iterator[list[Entry]]:
    """The file's entries. It is deleted once the block ends without an error."""
    fd = _lock(path, fcntl.LOCK_EX)
    if fd is None:
        yield []
        return
    try:
        if not is_readable(data := path.read_bytes()):
            raise Invalid(f"{path} is not a spool of this version")
        yield list(read_entries(data, path))
        path.unlink()
    finally:
        os.close(fd)


def _lock(path: Path, how: int = fcntl.LOCK_EX | fcntl.LOCK_NB) -> int | None:
    """The file's descriptor, or None if another reporter has it or has just finished it."""
    try:
        fd = os.open(path, os.O_RDWR)
    except FileNotFoundError:
        return None
    except PermissionError:
        log.warning("%s is another user's, so it is left unsent", path)
        return None
    try:
        fcntl.flock(fd, how)
        if os.fstat(fd).st_nlink:
            return fd
    except BlockingIOError:
        pass
    os.close(fd)
    return None
