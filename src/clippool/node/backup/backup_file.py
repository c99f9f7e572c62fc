"""A backup on disk: one SQLite file, with a row for each closed job.

SQLite has no checksums, so each value has its own, and the rows are numbered and counted. Damage is then
always noticed, and costs only the jobs that it hits.
"""

import contextlib
import itertools
import os
import sqlite3
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np

from clippool.client.spool.locks import lock
from clippool.migration.values import OldClosed, load, sound_reports
from clippool.model.errors import Conflict, Invalid
from clippool.model.files import sync_folder
from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.protocol.job.amendments import Amendments, tombstone
from clippool.protocol.reports.values import Closed, Reports
from clippool.storage.encoding import (
    CheckedJob,
    PackedJob,
    checked,
    pack_closed,
    pack_reports,
    unpack_closed,
    unpack_reports,
)
from clippool.storage.folder import either_copy, twice, verified, with_checksum
from clippool.storage.late_packed import tag_in, union
from clippool.storage.witness import checked_rows, sound_rows

FORMAT = 3  # reports may have draws and packed `uri`s, which a reader of format 2 would drop
HEADER_FORMAT = 2
BLOCK_DIGESTS = 400  # a block takes one page
APPLICATION_ID = int.from_bytes(b"clip")
_PLACE = struct.Struct("<QB")  # a row's number, and a column's
_EMPTY_VALUE_BYTES = len(with_checksum(_PLACE.pack(0, 0)))
_SCHEMA = f"""
PRAGMA page_size = 16384;
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = {FORMAT};
PRAGMA journal_mode = OFF;
CREATE TABLE header (value BLOB NOT NULL);
CREATE TABLE jobs (number INTEGER PRIMARY KEY, closed BLOB NOT NULL, counted BLOB, late BLOB);
CREATE TABLE digests (number INTEGER PRIMARY KEY, block BLOB NOT NULL);
"""


class Header(msgspec.Struct):
    jobs: int = 0
    ledger: dict[bytes, bytes] = {}  # the keys that are worth keeping
    lacking_late: list[int] = []  # the rows of jobs that may have had late reports which are not here
    # By row: digests that replicas had of its late reports. It has all those, unless it is in `lacking_late`.
    late_tags: dict[int, list[int]] = {}
    digest_blocks: int = 0  # each is stored twice. Releases before 0.9 have none
    lacks: list[str] = []  # in words: what an outage kept out of it


class InMemory(msgspec.Struct):
    """A backup file's contents."""

    name: str
    data: bytes

    def __str__(self) -> str:
        return self.name


Source = Path | InMemory


def _row(number: int, job: PackedJob) -> list[bytes]:
    """Each checksum covers the value's row and column, so a value in the wrong place fails it."""
    return [with_checksum(_PLACE.pack(number, column) + (value or b"")) for column, value in enumerate(job)]


def _values(number: int, row: Sequence[bytes | None]) -> Iterator[bytes | None]:
    """The row's values, with None for a damaged one."""
    for column, stored in enumerate(row):
        data = verified(stored or b"") or b""
        yield data[_PLACE.size :] if data.startswith(_PLACE.pack(number, column)) else None


def _fingerprint(number: int, late: bytes | None) -> tuple[int, ...]:
    """Stands in for the digest of a row's late reports, if it has any. It is the same in whichever row they
    lie, and outlasts damage that spares their length and checksum."""
    if (size := len(late or b"") - _EMPTY_VALUE_BYTES) <= 0 or not late:
        return ()
    blank = _row(number, PackedJob(b"", None, bytes(size)))[-1]
    return (size << 32 | int.from_bytes(late[-4:], "little") ^ int.from_bytes(blank[-4:], "little"),)


def screened(job: CheckedJob, amended: Amendments) -> CheckedJob:
    """The job, or only its tombstone if it is deleted."""
    if not amended.deleted or not amended.is_deleted(job.closed.key, job.closed):
        return job
    return CheckedJob(closed := tombstone(job.closed), PackedJob(pack_closed(closed), None, None))


class Writer:
    def __init__(self, db: sqlite3.Connection) -> None:
        self._db, self.header = db, Header()
        self.size_bytes, self.has_reports = 0, False
        db.executescript(_SCHEMA)

    def add(self, jobs: Sequence[PackedJob]) -> None:
        first = self.header.jobs + 1
        rows = [(number, *_row(number, job)) for number, job in enumerate(jobs, first)]
        self._db.executemany("INSERT INTO jobs VALUES (?, ?, ?, ?)", rows)
        self.header.jobs += len(rows)
        self.size_bytes += sum(len(value) for job in jobs for value in job if value)
        self.has_reports |= any(job.counted or job.late for job in jobs)

    def finish(self) -> None:
        self._db.execute("INSERT INTO header VALUES (?)", [twice(msgspec.msgpack.encode(self.header))])
        self._db.commit()

    def contents(self) -> bytes:
        """Finishes the backup."""
        self.finish()
        return self._db.serialize()

    def closed(self, number: int) -> Closed:
        return unpack_closed(self._read_back(number, "closed"))

    def late(self, number: int) -> Reports:
        return unpack_reports(late) if (late := self._read_back(number, "late")) else Reports()

    def late_tag(self, number: int) -> int:
        return tag_in(self._read_back(number, "late"))

    def _read_back(self, number: int, column: str) -> bytes:
        [[stored]] = self._db.execute(f"SELECT {column} FROM jobs WHERE number = ?", [number])
        if (data := verified(stored)) is None:
            raise Invalid("the backup does not read back as it was written")
        return data[_PLACE.size :]

    def add_late(self, number: int, late: bytes) -> None:
        """Merge these late reports into those of the job that was added as that row."""
        if (held := self._read_back(number, "late")) != late:
            stored = _row(number, PackedJob(b"", None, union(held, late)))[-1]
            self._db.execute("UPDATE jobs SET late = ? WHERE number = ?", [stored, number])

    def add_digests(self, table: Rows) -> None:
        """Of every job that has or had late reports, by ascending key. They outlast damage to its row."""
        starts = range(0, len(table), BLOCK_DIGESTS)
        blocks = (checked_rows(table[at : at + BLOCK_DIGESTS]) for at in [*starts, *starts])
        self._db.executemany("INSERT INTO digests VALUES (?, ?)", enumerate(blocks))
        self.header.digest_blocks = len(starts)


@contextlib.contextmanager
def writing_in_memory() -> Iterator[Writer]:
    with contextlib.closing(sqlite3.connect(":memory:")) as db:
        yield Writer(db)


def incomplete(path: Path) -> Path:
    """A free name for a backup that an outage cut short. An earlier one may hold more, so it stays."""
    ends = (f".incomplete{number or ''}" for number in itertools.count())
    return next(one for end in ends if not (one := path.with_name(path.name + end)).exists())


@contextlib.contextmanager
def writing(path: Path) -> Iterator[Writer]:
    """The file appears only once it is durable, and as `incomplete` if its header `lacks` anything."""
    with _partial_of(path) as partial:
        with _opened(partial, "rw") as db:
            yield (writer := Writer(db))
            writer.finish()
        partial.replace(incomplete(path) if writer.header.lacks else path)
        sync_folder(path.parent)


@contextlib.contextmanager
def _partial_of(path: Path) -> Iterator[Path]:
    """An empty file that no other backup uses. The lock is another file, since SQLite locks this one."""
    partial, lock_path = (path.with_name(path.name + end) for end in (".partial", ".partial.lock"))
    _require_new(path)
    if not (held := lock(lock_path, os.O_CREAT)):
        raise Conflict(f"another backup is writing {path}: give a new name")
    try:
        _require_new(path)  # the last to hold the lock may have just made it
        os.close(os.open(partial, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600))
        yield partial
    finally:
        with contextlib.closing(held):
            partial.unlink(missing_ok=True)
            lock_path.unlink(missing_ok=True)


def _require_new(path: Path) -> None:
    if path.exists():
        raise Conflict(f"{path} exists: give a new name")


def _header(path: Source, db: sqlite3.Connection) -> Header | None:
    """The backup's header, or None for format 1, which has none."""
    [(application,)], [(version,)] = db.execute("PRAGMA application_id"), db.execute("PRAGMA user_version")
    if application != APPLICATION_ID:
        raise Invalid(f"{path} is not a clippool backup")
    if version > FORMAT:
        raise Invalid(f"{path} is in format {version}, which needs a later release of clippool")
    if version < HEADER_FORMAT:
        return None
    [stored] = db.execute("SELECT CAST(value AS BLOB) FROM header").fetchone() or [None]
    if not (header := either_copy(stored or b"")):
        raise Invalid(f"{path} is damaged: it does not say how many jobs it has")
    return msgspec.msgpack.decode(header, type=Header)


def read_header(path: Source) -> Header:
    with _opened(path, "ro") as db:
        return _header(path, db) or Header()


def read_digests(path: Source) -> Rows:
    def block(number: int) -> Rows:
        with contextlib.suppress(sqlite3.DatabaseError):
            for (stored,) in db.execute("SELECT CAST(block AS BLOB) FROM digests WHERE number = ?", [number]):
                return sound_rows(stored or b"")
        return sound_rows(b"")

    with _opened(path, "ro") as db:
        count = (_header(path, db) or Header()).digest_blocks
        blocks = [max(block(number), block(number + count), key=len) for number in range(count)]
    return np.concatenate([sound_rows(b""), *blocks])


def read(path: Source) -> Iterator[CheckedJob | None]:
    """Each job whose result is sound, and a None for each job with any damage."""
    with _opened(path, "ro") as db:
        if not (header := _header(path, db)):
            yield from _read_format_1(db)
            return
        # Corruption can change a type.
        values = ", ".join(f"CAST({column} AS BLOB)" for column in PackedJob._fields)
        query = f"SELECT {values} FROM jobs WHERE number = ?"
        lacking_late, digests = set(header.lacking_late), read_digests(path)
        keys = digests["key"].copy()
        for number in range(1, header.jobs + 1):
            try:
                row = db.execute(query, [number]).fetchone() or [None] * 3
            except sqlite3.DatabaseError:
                row = [None] * 3
            closed, counted, late = _values(number, row)
            job = checked(PackedJob(closed, counted or None, late or None)) if closed else None
            tags = tuple(header.late_tags.get(number, ()))
            if job and number not in lacking_late:
                if late is None:
                    key = np.uint64(key_of(job.closed.summary.id))
                    known = digests["tag"][keys.searchsorted(key) : keys.searchsorted(key, "right")]
                    tags = tuple(known.tolist()) or _fingerprint(number, row[-1])
                else:
                    tags += _fingerprint(number, row[-1])
            yield job and job._replace(lacks_late=late is None or number in lacking_late, late_tags=tags)
            if closed and None in (counted, late):
                yield None


def _read_format_1(db: sqlite3.Connection) -> Iterator[CheckedJob | None]:
    """Its results have no checksums, so only their form can be checked, and their reports' digests."""
    by_time = "SELECT job FROM jobs ORDER BY (SELECT max(key) FROM indexes WHERE job = jobs.job) DESC"
    query = "SELECT CAST(closed AS BLOB), CAST(reports AS BLOB) FROM jobs WHERE job = ?"
    for (job,) in db.execute(by_time):
        value, stored = db.execute(query, [job]).fetchone() or (b"", None)
        try:
            old = load(value or b"", OldClosed)
            reports = sound_reports(stored, old.digest)
            new = reports.upgraded() if reports else None
            closed = old.upgraded(new)
        except ValueError:
            yield None
            continue
        packed = PackedJob(pack_closed(closed), pack_reports(new) if new and new.rows else None, None)
        yield CheckedJob(closed, packed) if job == b"%016x" % key_of(old.job.id) else None


@contextlib.contextmanager
def _opened(path: Source, mode: str) -> Iterator[sqlite3.Connection]:
    """Threads may take turns with it."""
    uri = f"{path.resolve().as_uri()}?mode={mode}" if isinstance(path, Path) else ":memory:"
    try:
        with contextlib.closing(sqlite3.connect(uri, uri=True, check_same_thread=False)) as db:
            if isinstance(path, InMemory):
                db.deserialize(path.data or b"\0")
            yield db
    except (sqlite3.Error, UnicodeDecodeError) as error:  # SQLite's message may quote a damaged schema
        raise Invalid(f"{path}: {error}") from None
