"""The counted reports of closed jobs, in SQLite."""

import asyncio
import logging
import sqlite3
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

FORMAT = 1
MAX_EXPIRED_AT_ONCE = 5_000
MAX_KEYS_PER_QUERY = 500
_SCHEMA = f"""
PRAGMA page_size = 16384;
PRAGMA journal_mode = TRUNCATE;
PRAGMA synchronous = FULL;
PRAGMA secure_delete = OFF;
BEGIN;
CREATE TABLE IF NOT EXISTS counted (key BLOB PRIMARY KEY, closed_ms INTEGER NOT NULL, reports BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS counted_by_time ON counted (closed_ms);
PRAGMA user_version = {FORMAT};
COMMIT;
"""

T = TypeVar("T")
logger = logging.getLogger(__name__)


def _id(key: int) -> bytes:
    return key.to_bytes(8, "big")


def _blob_in(db: sqlite3.Connection, key: int) -> bytes | None:
    query = "SELECT CAST(reports AS BLOB) FROM counted WHERE key = ?"  # rot may have changed its type
    found = db.execute(query, [_id(key)]).fetchone()
    return found[0] if found else None


class SqliteArchive:
    """Only one process may use the file.

    A call that finds it damaged sets it aside, and goes on with an empty one. `on_damage` is called on the
    event loop, before any answer from the empty one. `get` still looks in the files set aside, since the
    other replicas may have damage of their own.
    """

    def __init__(self, path: Path, on_damage: Callable[[], None]) -> None:
        self._path, self._on_damage = path, on_damage
        self._db: sqlite3.Connection | None = None
        self._thread = ThreadPoolExecutor(1, "archive")

    async def put(self, items: Sequence[tuple[int, int, bytes]]) -> None:
        rows = [(_id(key), closed_ms, blob) for key, closed_ms, blob in items]
        await self._run(lambda db: db.executemany("INSERT OR REPLACE INTO counted VALUES (?, ?, ?)", rows))

    async def get(self, key: int) -> bytes | None:
        return await self._run(lambda db: _blob_in(db, key) or self._salvage(key))

    def _salvage(self, key: int) -> bytes | None:
        for path in reversed(self._damaged()):
            uri = f"{path.absolute().as_uri()}?immutable=1"
            with suppress(sqlite3.Error), closing(sqlite3.connect(uri, uri=True)) as db:
                if blob := _blob_in(db, key):
                    return blob
        return None

    def _damaged(self) -> list[Path]:
        """Oldest first."""
        return sorted(self._path.parent.glob(f"{self._path.stem}.damaged*"))

    async def lacking(self, keys: Sequence[int]) -> list[int]:
        def present(db: sqlite3.Connection) -> set[bytes]:
            found: set[bytes] = set()
            for at in range(0, len(ids), MAX_KEYS_PER_QUERY):
                some = ids[at : at + MAX_KEYS_PER_QUERY]
                query = f"SELECT key FROM counted WHERE key IN ({','.join('?' * len(some))})"
                found.update(key for (key,) in db.execute(query, some))
            return found

        ids = list(map(_id, keys))
        found = await self._run(present)
        return [key for key in keys if _id(key) not in found]

    async def keys(self) -> NDArray[np.uint64]:
        """None of them if rot has put the index out of order, since `get` may then miss one that is there."""
        sound = "SELECT key FROM counted WHERE typeof(key) = 'blob' AND length(key) = 8 ORDER BY key"

        def read(db: sqlite3.Connection) -> NDArray[np.uint64]:
            [(digits,)] = db.execute(f"SELECT group_concat(hex(key), '') FROM ({sound})")
            keys = np.frombuffer(bytes.fromhex(digits or ""), ">u8").astype(np.uint64)
            return keys if (keys[:-1] < keys[1:]).all() else keys[:0]

        return await self._run(read)

    async def expire(self, before_ms: int) -> None:
        query = "DELETE FROM counted WHERE rowid IN (SELECT rowid FROM counted WHERE closed_ms < ? LIMIT ?)"

        def delete(db: sqlite3.Connection) -> None:
            db.execute(query, [before_ms, MAX_EXPIRED_AT_ONCE])
            for path in self._damaged():
                with suppress(FileNotFoundError):
                    if path.stat().st_mtime * 1000 < before_ms:
                        path.unlink()

        await self._run(delete)

    async def _run(self, work: Callable[[sqlite3.Connection], T]) -> T:
        def attempt() -> T:
            try:
                return self._transact(work)
            except (sqlite3.Error, FileNotFoundError) as error:
                if isinstance(error, sqlite3.Error) and not _is_damage(error):
                    raise
                loop.call_soon_threadsafe(self._on_damage)
                self._set_aside(error)
            return self._transact(work)

        loop = asyncio.get_running_loop()
        try:
            return await loop.run_in_executor(self._thread, attempt)
        except sqlite3.Error as error:
            raise OSError(f"{self._path}: {error}") from error

    def _transact(self, work: Callable[[sqlite3.Connection], T]) -> T:
        self._db = self._db or self._open()
        self._path.stat()  # SQLite notices that its file has gone only when it writes
        with self._db:
            return work(self._db)

    def _set_aside(self, error: Exception) -> None:
        logger.error("%s is damaged, and will be rebuilt from the other replicas: %s", self._path, error)
        if self._db:
            self._db.close()
        self._db = None
        with suppress(FileNotFoundError):
            self._path.replace(self._path.with_suffix(f".damaged-{time.time_ns()}"))

    def _open(self) -> sqlite3.Connection:
        db = sqlite3.connect(self._path)
        [(version,)] = db.execute("PRAGMA user_version")
        if version > FORMAT:
            raise RuntimeError(
                f"{self._path} is in format {version}, which needs a later release of clippool"
            )
        db.executescript(_SCHEMA if version < FORMAT else _SCHEMA.partition("BEGIN")[0])
        return db


def _is_damage(error: sqlite3.Error) -> bool:
    """The file is corrupt, or has been taken away."""
    code: int = getattr(error, "sqlite_errorcode", 0)  # the errors of Python's own wrapper have none
    return code == sqlite3.SQLITE_READONLY_DBMOVED or code & 0xFF in (
        sqlite3.SQLITE_CORRUPT,
        sqlite3.SQLITE_NOTADB,
    )
