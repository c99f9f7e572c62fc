"""One reducer's old files, and the questions that other reducers ask about them."""

import shutil
import sqlite3
import threading
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import msgspec

from clippool.migration.log import Note, OldLog
from clippool.migration.values import OldReports, OldSlot, sound_reports

MAX_ANSWER_BYTES = 4 * 2**20  # passed by one job at most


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
    is_whole: bool  # it had a slot, and has all that the slot saved


def old_files(folder: Path) -> list[Path]:
    return [*folder.glob("log"), *folder.glob("archive.db*"), *folder.glob("archive.damaged*")]


def remove_old_files(folder: Path) -> None:
    for path in old_files(folder):
        shutil.rmtree(path) if path.is_dir() else path.unlink()


class OldDisk:
    def __init__(self, folder: Path) -> None:
        self._log = OldLog(folder / "log")
        self._archives = [*folder.glob("archive.db"), *sorted(folder.glob("archive.damaged*"), reverse=True)]
        self._turn = threading.Lock()  # bounds the memory of many callers at once

    def answer(self, request: GetCounted | GetOpen) -> bytes:
        with self._turn:
            answers, size = [], 0
            for answer in self._held(request) if isinstance(request, GetOpen) else self._counted(request):
                answers.append(msgspec.Raw(msgspec.msgpack.encode(answer)))
                if (size := size + len(answers[-1])) >= MAX_ANSWER_BYTES:
                    break
            return msgspec.msgpack.encode(answers)

    def _held(self, request: GetOpen) -> Iterator[Held]:
        for key, slot in request.jobs:
            job, is_whole = self._log.jobs[key], slot is not None and self._log.is_whole(key, slot)
            yield Held(self._log.reports(key), job.notes, job.age_s, is_whole)

    def _counted(self, request: GetCounted) -> Iterator[OldReports | None]:
        for key, digest in request.jobs:
            yield self._archived(key, digest) or self._logged(key, digest)

    def _archived(self, key: int, digest: bytes) -> OldReports | None:
        query = "SELECT CAST(reports AS BLOB) FROM counted WHERE key = ?"
        for path in self._archives:
            try:
                with closing(
                    sqlite3.connect(path)
                ) as db:  # writable, to roll back what a kill left half done
                    found = db.execute(query, [key.to_bytes(8, "big")]).fetchone()
            except sqlite3.Error as error:
                if getattr(error, "sqlite_errorcode", 0) & 0xFF in _PASSING_ERRORS:
                    raise OSError(f"{path}: {error}") from error
                continue
            except UnicodeDecodeError:  # SQLite's message quotes a damaged schema
                continue
            if found and (reports := sound_reports(found[0], digest)):
                return reports
        return None

    def _logged(self, key: int, digest: bytes) -> OldReports | None:
        if key in self._log.jobs:
            for reports in (*self._log.jobs[key].chosen, self._log.reports(key)):
                if reports.are_sound(digest):
                    return OldReports(reports.rows, reports.names)
        return None


# These say nothing of whether there is a copy, so the job must not be taken for lost.
_PASSING_ERRORS = sqlite3.SQLITE_BUSY, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_FULL, sqlite3.SQLITE_NOMEM
