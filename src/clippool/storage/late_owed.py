"""The tags of late reports that are gone, kept for good, so that an older backup cannot pass for them.

They lie beside the results, in files that never change, and travel with a job's result and in backups. A
manifest lists those files, so that a deleted one counts as damage.
"""

import logging
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress

import numpy as np

from clippool.model.rows import Rows
from clippool.storage.folder import Folder
from clippool.storage.index import Keys, row_hashes
from clippool.storage.late_tags import RESTORED, UNKNOWN_TAG
from clippool.storage.segment import TABLE
from clippool.storage.witness import checked_rows, sound_rows

SUFFIX = ".owed"
MANIFEST = "owed.manifest"
MAX_TAGS = 64  # of one job, since a worker may go on reporting to it

Debt = tuple[int, int, int]  # a key, when its job closed, and a tag

logger = logging.getLogger(__name__)


def table_of(debts: Iterable[Debt]) -> Rows:
    return np.array([(*debt, 0, 0) for debt in debts], TABLE)


def debts_in(table: Rows) -> list[Debt]:
    return [row[:3] for row in table.tolist()]


def _name(table: Rows) -> str:
    """It shows whether a file still has all its rows."""
    return f"{int(row_hashes(table).sum()):016x}{SUFFIX}"


def _by_key(*tables: Rows) -> tuple[Keys, Rows]:
    table = np.concatenate(tables)
    table = table.take(table["key"].argsort(kind="stable"))
    return table["key"].copy(), table


class Owed:
    """One thread adds, and any may read. The files are read when they are first needed."""

    def __init__(self, folder: Folder, on_corrupt: Callable[[], None]) -> None:
        self._folder, self._on_corrupt, self._lock = folder, on_corrupt, threading.Lock()
        self.is_damaged = False  # until `rewrite`
        self._runs: list[tuple[Keys, Rows]] | None = None  # each is sorted, and longer than the next
        with suppress(OSError):  # a disk that cannot be written can still be read
            self._list_new_files()

    def _names(self) -> list[str]:
        return sorted(name for name in self._folder.sizes() if name.endswith(SUFFIX))

    def _listed(self) -> set[str]:
        text = self._folder.read(MANIFEST) if MANIFEST in self._folder.sizes() else b""
        return set(text.decode(errors="replace").split())

    def _list(self, names: Iterable[str]) -> None:
        self._folder.replace(MANIFEST, "\n".join(sorted(names)).encode())

    def _list_new_files(self) -> None:
        if not (listed := self._listed()).issuperset(names := self._names()):
            self._list(listed.union(names))

    def _tables(self) -> list[Rows]:
        listed = self._listed()
        tables = {name: sound_rows(self._folder.read(name)) for name in self._names()}
        is_whole = listed <= tables.keys() and all(name == _name(table) for name, table in tables.items())
        if not self.is_damaged and not is_whole:
            logger.error("the digests of expired late reports are damaged, and will be copied again")
            self.is_damaged = True
            self._on_corrupt()
        return list(tables.values())

    def check(self) -> None:
        self._tables()

    def rewrite(self) -> None:
        """Put all that is known in one file. Call once the other replicas' debts have been added."""
        table = np.concatenate([table_of([]), *(table for _, table in self._loaded())])
        self._folder.replace(kept := _name(table), checked_rows(table))
        self._list([kept])
        for name in set(self._names()) - {kept}:
            self._folder.remove(name)
        self.is_damaged = False

    def _loaded(self) -> list[tuple[Keys, Rows]]:
        with self._lock:
            if self._runs is None:
                self._runs = [_by_key(*tables)] if (tables := self._tables()) else []
            return self._runs

    def of(self, keys: Keys) -> list[Debt]:
        debts = list[Debt]()
        for held, table in self._loaded():
            starts = held.searchsorted(keys)
            counts = held.searchsorted(keys, "right") - starts
            places = (starts + counts - counts.cumsum()).repeat(counts) + np.arange(counts.sum())
            debts += debts_in(table.take(places))
        return debts

    def add(self, debts: Iterable[Debt], *, are_capped: bool = False) -> None:
        if not (debts := [debt for debt in debts if debt[2] not in (0, UNKNOWN_TAG, RESTORED)]):
            return
        held, new = dict[tuple[int, int], set[int]](), list[Debt]()
        for debt in self.of(np.unique(table_of(debts)["key"])):
            held.setdefault(debt[:2], set()).add(debt[2])
        for debt in debts:
            tags = held.setdefault(debt[:2], set())
            if debt[2] not in tags and not (are_capped and len(tags) >= MAX_TAGS):
                tags.add(debt[2])
                new.append(debt)
        if new:
            table, runs = table_of(new), self._loaded()[:]
            self._folder.replace(_name(table), checked_rows(table))
            self._list_new_files()
            while runs and len(runs[-1][0]) <= 2 * len(table):
                table = np.append(runs.pop()[1], table)
            self._runs = [*runs, _by_key(table)]
