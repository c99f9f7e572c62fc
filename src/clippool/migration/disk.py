"""Reads one reducer's files of release 0.3, and answers other reducers' requests for their contents."""

import sqlite3
import threading
from collections.abc import Generator, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import msgspec

from clippool.migration.log import Note, OldLog
from clippool.migration.values import OldReports, OldSlot, sound_reports
from clippool.model.files import sync_folder

FENCE = "this folder needs a later release of clippool.log"
MAX_ANSWER_BYTES = 4 * 2**20  # an answer ends with the job that passes this
# These errors are temporary, so they must not be taken to mean that a job's copy is lost.
TEMPORARY_ERRORS = sqlite3.SQLITE_BUSY, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_FULL, sqlite3.SQLITE_NOMEM


class Present(msgspec.Struct, tag=True):
    """Any answer shows that the reducer runs this release."""


class GetCounted(msgspec.Struct, tag=True):
    """Answered with the `OldReports`, or None, of each of the first jobs."""

    jobs: list[tuple[int, bytes]]  # key and digest


class GetOpen(msgspec.Struct, tag=True):
    """Answered with a `Held` for each of the first jobs."""

    jobs: list[tuple[int, OldSlot | None]]  # key, and the slot that the reducer had in it


class Held(msgspec.Struct):
    reports: OldReports
    notes: list[Note]
    age_s: float
    is_whole: bool  # the disk had a slot in the job, and has every report that the slot saved


def shut_out_old_release(folder: Path) -> None:
    """Add a log file whose name is not a number. Release 0.3 fails on it before it opens a port."""
    if not (path := folder / "log" / FENCE).exists():
        path.parent.mkdir(exist_ok=True)
        path.touch()
        sync_folder(path.parent)
        sync_folder(folder)


def old_files(folder: Path) -> list[Path]:
    logs = [path for path in folder.glob("log/*") if path.name != FENCE]
    return [*logs, *folder.glob("archive.db*"), *folder.glob("archive.damaged*")]


def remove_old_files(folder: Path) -> None:
    for path in old_files(folder):
        path.unlink()


@contextmanager
def _ignoring_damage(path: Path) -> Iterator[None]:
    try:
        yield
    except sqlite3.Error as error:
        if getattr(error, "sqlite_errorcode", 0) & 0xFF in TEMPORARY_ERRORS:
            raise OSError(f"{path}: {error}") from error
    except UnicodeDecodeError:  # SQLite's message quotes a damaged schema
        pass


def _archived(path: Path, db: sqlite3.Connection, key: int, digest: bytes) -> OldReports | None:
    with _ignoring_damage(path):
        query = "SELECT CAST(reports AS BLOB) FROM counted WHERE key = ?"
        if found := db.execute(query, [key.to_bytes(8, "big")]).fetchone():
            return sound_reports(found[0], digest)
    return None


class OldDisk:
    def __init__(self, folder: Path) -> None:
        self._log = OldLog(folder / "log")
        self._archives = [*folder.glob("archive.db"), *sorted(folder.glob("archive.damaged*"), reverse=True)]
        self._turn = threading.Lock()  # bounds the memory of many callers at once

    def answer(self, request: GetCounted | GetOpen) -> bytes:
        with self._turn:
            answers, size = [], 0
            with closing(
                self._held(request) if isinstance(request, GetOpen) else self._counted(request)
            ) as each:
                for answer in each:
                    answers.append(msgspec.Raw(msgspec.msgpack.encode(answer)))
                    if (size := size + len(answers[-1])) >= MAX_ANSWER_BYTES:
                        break
            return msgspec.msgpack.encode(answers)

    def _held(self, request: GetOpen) -> Generator[Held, None, None]:
        for key, slot in request.jobs:
            job, is_whole = self._log.jobs[key], slot is not None and self._log.is_whole(key, slot)
            yield Held(self._log.reports(key), job.notes, job.age_s, is_whole)

    def _counted(self, request: GetCounted) -> Generator[OldReports | None, None, None]:
        with ExitStack() as stack:
            archives = []
            for path in self._archives:
                with _ignoring_damage(path):  # writable, to roll back what a kill left half done
                    archives.append((path, stack.enter_context(closing(sqlite3.connect(path)))))
            for key, digest in request.jobs:
                copies = (_archived(path, db, key, digest) for path, db in archives)
                yield next(filter(None, copies), None) or self._logged(key, digest)

    def _logged(self, key: int, digest: bytes) -> OldReports | None:
        if key in self._log.jobs:
            for reports in (*self._log.jobs[key].chosen, self._log.reports(key)):
                if reports.are_sound(digest):
                    return OldReports(reports.rows, reports.names)
        return None
