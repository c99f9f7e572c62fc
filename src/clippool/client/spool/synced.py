"""Reports on disk until the service has saved them, so that they outlive a killed worker or a refusal.

A folder holds segments, named *.spool. Each is locked by the process that is sending it, and any other is
free for the next reporter to take. A lock only spares others from sending the same reports, so a process
with many segments lets some go unlocked. `segments` has their format, and `refused` and `failed` have the
folder's other files.
"""

import errno
import logging
import math
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import contextmanager, suppress
from io import FileIO
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec
from msgspec.structs import replace

from clippool.client.records import Source
from clippool.client.spool import failed, refused
from clippool.client.spool.locks import HAS_LOCKS, count_held, lock, unlock
from clippool.client.spool.origins import Destination, Origin, for_another
from clippool.client.spool.segments import (
    MAGIC,
    Entry,
    is_readable,
    pack_entry,
    pack_origin,
    read_entries,
    write_all,
)
from clippool.client.spool.syncing import Syncer
from clippool.model.errors import Invalid
from clippool.model.files import sync_folder

MAX_SEGMENT_BYTES = 4 * 2**20
MAX_SPARE_SEGMENTS = 4  # of settled reports, before the unsettled ones among them are copied out
MAX_LOCKED_FILES = 64  # in a process, besides the segments that are being written
LOG_GAP_S = 30

_NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EMFILE, errno.ENFILE)

log = logging.getLogger("clippool.reporter")


class Segment(msgspec.Struct, eq=False, weakref=True):
    path: Path
    file: FileIO | None
    size: int = 0
    end: float = math.inf  # a position of the outbox that is past this segment's last report
    is_listed: bool = False  # its name is synced
    has_origin: bool = False

    def unlock(self) -> None:
        unlock(self.file)
        self.file = None


def _sync_file(path: Path) -> None:
    """By name, since the sender may close the segment at any time. One that is gone is not needed."""
    with suppress(FileNotFoundError), FileIO(path) as file:
        os.fsync(file.fileno())


_unlocked: WeakValueDictionary[Path, Segment] = WeakValueDictionary()  # that this process is sending


class Spool:
    """Any thread may append, take and sync. The rest is for the sender, which never waits for those.

    A report is in the outbox before it is appended. So a segment that is handed to the sender has no report
    that the outbox has yet to get.
    """

    def __init__(
        self,
        folder: str | os.PathLike[str],
        authors: Container[str] | None = None,
        to: Destination | None = None,
    ) -> None:
        """With `authors`, it takes over only the files that those wrote."""
        if not HAS_LOCKS:
            raise Invalid("a spool needs the file locks of Linux or macOS")
        self.author = os.urandom(6).hex()  # ends the names of its files
        self.folder = Path(folder).absolute()
        self._to = to
        self._earlier: Origin | None = None  # of a file that it has taken over
        self.left: list[str] = []  # why files, or parts of them, could not be sent
        self._writing = threading.RLock()  # a signal's handler may report
        self.syncer = Syncer(self._sync_appended)
        self._unsynced: dict[Segment, None] = {}  # that may have entries that no sync has covered
        self._open: Segment | None = None
        self._handed: deque[Segment] = deque()
        self._full: list[Segment] = []
        self.is_failing = False  # its last write failed
        self.lacks_some = False  # any has, since all that was unsettled was last copied
        self._keeps_all = False
        self._copy_out_after = self._log_after = -math.inf
        try:
            above = (folder.parent for folder in (self.folder, *self.folder.parents) if not folder.exists())
            self._folders = [self.folder, *above]
            self._open = self._create()
        except OSError as error:
            if error.errno not in _NO_ROOM:
                raise Invalid(f"cannot spool to {self.folder}: {error.strerror}") from None
        own = self._open and self._open.path
        self.backlog: deque[Path] = deque()
        self._failed: list[Path] = []
        try:
            listed = self.folder.iterdir()
            paths = sorted(one for one in listed if authors is None or one.stem.rpartition("-")[2] in authors)
            self.backlog += (one for one in paths if one.suffix == ".spool" and one != own)
            self._failed += (one for one in paths if one.suffix == failed.SUFFIX)
        except FileNotFoundError:
            pass
        except OSError as error:
            self.leave(f"{self.folder} cannot be listed, so it is left unsent: {error.strerror}")

    @property
    def _origin(self) -> Origin | None:
        return self._to.origin if self._to and self._to.has_answered() else self._earlier

    def _is_anothers(self, path: Path, origins: Iterable[Origin | None]) -> bool:
        """Whether the file was made for another cluster, in which a job of the same id is another run."""
        for origin in origins:
            if origin and self._to and not (self._to.takes_any or origin.is_like(self._to.origin)):
                self.leave(for_another(path, origin))
                return True
            self._earlier = origin or self._earlier
        return False

    def _new_path(self) -> Path:
        return self.folder / f"{time.time_ns()}-{os.urandom(2).hex()}-{self.author}.new"

    def _create(self) -> Segment:
        self.folder.mkdir(parents=True, exist_ok=True)
        unlisted = self._new_path()  # until it is locked, another reporter could take it
        path = unlisted.with_suffix(".spool")
        if (file := lock(unlisted, os.O_CREAT | os.O_EXCL)) is None:
            raise OSError(f"{unlisted} is in use")
        try:
            write_all(file, MAGIC)
            unlisted.rename(path)
        except BaseException:
            unlock(file)
            unlisted.unlink(missing_ok=True)
            raise
        return Segment(path, file)

    @contextmanager
    def _unless_writing(self) -> Iterator[bool]:
        is_free = self._writing.acquire(blocking=False)
        try:
            yield is_free
        finally:
            if is_free:
                self._writing.release()

    def append(self, source: Source, job: str, records: bytes) -> bool:
        """Whether it is written. A disk error is logged, not raised: the report will be sent from memory."""
        entry = pack_entry(source, job, records)
        with self._writing:
            try:
                segment = self._open = self._open or self._create()
                if not segment.has_origin and (origin := self._origin):
                    entry, segment.has_origin = pack_origin(origin) + entry, True
                segment.size += len(entry)
                with suppress(ValueError):  # the reporter has just been closed, which its caller will hear
                    if file := segment.file:
                        write_all(file, entry)
                self._unsynced[segment] = None
                self.syncer.note_written()
                self.is_failing = False
            except OSError as error:
                self._note_failing(error)
            # Nothing may follow an entry that was written in part.
            if (last := self._open) and (self.is_failing or last.size >= MAX_SEGMENT_BYTES):
                self.end_segment()
            return not self.is_failing

    def end_segment(self) -> None:
        """No other thread may be appending."""
        if last := self._open:
            self._open = None
            self._handed.append(last)

    def _note_failing(self, error: OSError) -> None:
        if not self.is_failing and time.monotonic() > self._log_after:
            self._log_after = time.monotonic() + LOG_GAP_S
            log.error("cannot spool to %s, so new reports are only in memory: %s", self.folder, error)
        self.is_failing = self.lacks_some = True

    def _sync_appended(self) -> bool:
        """Let what has been appended outlast a power cut."""
        try:
            for segment in list(self._unsynced):
                is_full = segment is not self._open
                _sync_file(segment.path)
                if not segment.is_listed:
                    self._sync_names()
                    segment.is_listed = True
                if is_full:
                    self._unsynced.pop(segment, None)
        except OSError as error:
            self._note_failing(error)
            return False
        return True

    def take(self, path: Path) -> tuple[Segment, list[Entry]] | None:
        """A file that no other reporter is sending, with its entries. `hand_over` or `unlock` must follow."""
        file = None
        try:
            if path in _unlocked or (file := lock(path)) is None:
                self._note_busy(path)
                return None
            if not is_readable(data := file.readall()):
                self.leave(f"{path} is not a spool of this version, so it is left unsent")
            else:
                origins = list[Origin]()
                entries = list(read_entries(data, path, self.leave, origins.append))
                if not self._is_anothers(path, origins):
                    return Segment(path, file, len(data)), entries
        except FileNotFoundError:
            pass
        except PermissionError:
            self.leave(f"{path} is another user's, so it is left unsent")
        except OSError as error:
            self.leave(f"{path} cannot be read, so it is left unsent: {error.strerror}")
        unlock(file)
        return None

    def _note_busy(self, path: Path) -> None:
        if path.stat().st_size > len(MAGIC):
            self.left.append(f"{path} is left to the running process that has locked it")

    def leave(self, why: str) -> None:
        self.left.append(why)
        log.warning("%s", why)

    def hand_over(self, segment: Segment) -> None:
        """Have it deleted once its reports, which must all be in the outbox, are settled."""
        self._handed.append(segment)

    def let_go(self, segment: Segment, is_copied: bool) -> None:
        """Delete a file that was taken: now if its reports were copied, or else once they are settled."""
        if is_copied:
            with suppress(OSError):
                self.sync()
                segment.path.unlink()
                segment.unlock()
                return
        self.hand_over(segment)

    def collect(self, position: Callable[[], int]) -> None:
        """Take on the segments that were handed over. `position` is past all that the outbox has."""
        segments = [self._handed.popleft() for _ in range(len(self._handed))]
        end = position()
        for segment in segments:
            segment.end = end
            self._full.append(segment)
            # Others add to a file of refused reports, so that one keeps its lock.
            if count_held() > MAX_LOCKED_FILES and segment.path.suffix == ".spool":
                _unlocked[segment.path] = segment
                segment.unlock()

    def release(self, position: int, is_all_settled: Callable[[], bool]) -> None:
        """Forget the reports before this position."""
        if self._keeps_all:
            return
        try:
            self._delete([segment for segment in self._full if segment.end <= position])
            with self._unless_writing() as is_free:
                if is_free and (last := self._open) and last.file and last.size and is_all_settled():
                    last.file.truncate(len(MAGIC))
                    last.size, last.has_origin = 0, False
        except OSError as error:
            log.warning(
                "cannot trim the spool in %s; saved reports may be sent again: %s", self.folder, error
            )

    def _delete(self, segments: list[Segment]) -> None:
        if gone := set(segments):
            self._full = [segment for segment in self._full if segment not in gone]
        try:
            for segment in segments:
                segment.path.unlink(missing_ok=True)
        finally:
            for segment in segments:
                segment.unlock()

    def is_mostly_settled(self, unsettled_bytes: int) -> bool:
        spare_bytes = sum(segment.size for segment in self._full) - 2 * unsettled_bytes
        is_due = not self._keeps_all and time.monotonic() > self._copy_out_after
        return is_due and spare_bytes > MAX_SPARE_SEGMENTS * MAX_SEGMENT_BYTES

    def copy_out(self, unsettled: Iterable[tuple[Source, str, bytes]], end: int) -> None:
        """Put the unsettled reports in place of the full segments, so that a stuck one keeps no others."""
        old = list(self._full)
        try:
            self._add_copy(unsettled, end)
            self._delete(old)
        except OSError as error:
            log.warning("cannot trim the spool in %s: %s", self.folder, error)
            self._copy_out_after = time.monotonic() + 30

    def make_whole(self, unsettled: Iterable[tuple[Source, str, bytes]], end: int) -> None:
        """Write all the unsettled reports, since a disk's error has kept some out."""
        self.lacks_some = False
        try:
            self._add_copy(unsettled, end)
        except OSError as error:
            self._note_failing(error)

    def _add_copy(self, unsettled: Iterable[tuple[Source, str, bytes]], end: int) -> None:
        copy = self._create()
        try:
            data = pack_origin(self._origin) + b"".join(pack_entry(*entry) for entry in unsettled)
            assert copy.file
            write_all(copy.file, data)
            os.fsync(copy.file.fileno())
            self._sync_names()
        except OSError:
            self._delete([copy])
            raise
        copy.size, copy.end = len(data), end
        self._full.append(copy)

    def keep_refused(self, source: Source, key: int, code: str, records: bytes) -> None:
        """Keep one job's refused reports for `resend`. If that fails, the segments keep them."""
        try:
            if refused.add(self.folder, source, key, code, records, self._origin):
                self._sync_names()
        except OSError as error:
            log.error(
                "cannot keep refused reports in %s, so the spool is no longer trimmed: %s", self.folder, error
            )
            if not self._keeps_all:
                self.left.append(f"{self.folder} has refused reports that cannot be set aside: {error}")
            self._keeps_all = True

    def keep_failure(self, one: failed.Failed) -> Path | None:
        """Its synced file. A disk error is logged, not raised: the failure will be sent from memory."""
        path = None
        try:
            path = failed.add(self._new_path(), replace(one, origin=self._origin))
            self._sync_names()
        except OSError as error:
            self._note_failing(error)
        return path

    def settle_failure(self, path: Path, job: str, code: str) -> None:
        """Delete a failure's file, or keep it for `resend` if it was refused with this code."""
        with suppress(OSError):  # it is then sent again, which does no harm
            refused.add_failure(path, job, code) if code else path.unlink()

    def earlier_failures(self) -> Iterator[tuple[Path, failed.Failed]]:
        """Those that other reporters had not sent when this one began, oldest first."""
        return ((path, one) for path in self._failed if (one := self.read_failure(path)))

    def read_failure(self, path: Path) -> failed.Failed | None:
        try:
            one = failed.read(path)
            return None if self._is_anothers(path, [one.origin]) else one
        except FileNotFoundError:
            pass
        except (OSError, Invalid) as error:
            self.leave(f"{path} cannot be read, so it is left unsent: {error}")
        return None

    def sync(self) -> None:
        """Raises `OSError` unless every report that was appended is on disk."""
        # In the order in which a segment passes through them, so that none slips by.
        for segment in dict.fromkeys([self._open, *list(self._handed), *self._full]):
            if segment and segment.size:
                _sync_file(segment.path)
        self._sync_names()

    def try_to_sync(self) -> None:
        try:
            self.sync()
        except OSError as error:
            log.error("cannot sync the spool in %s: %s", self.folder, error)

    def _sync_names(self) -> None:
        """A power cut loses a synced file unless its name, and any new folder's, is synced too."""
        for folder in self._folders:
            sync_folder(folder)

    def close(self) -> None:
        """Leave what is unsent, durably, to the next reporter. A later `append` starts a new segment."""
        with self._unless_writing() as is_free:
            last = self._open
            if self._full or self._handed or (last and last.size):
                self.try_to_sync()
            self._open = None
            if is_free and last and not last.size:
                with suppress(OSError):
                    last.path.unlink()
        for segment in filter(None, [last, *list(self._handed), *self._full]):
            _unlocked.pop(segment.path, None)
            segment.unlock()
        self._handed.clear()
        self._full = []
