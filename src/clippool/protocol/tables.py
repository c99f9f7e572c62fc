"""The reports of all open jobs with one number of metrics, in one flat array with a cell for each shard.

So a frame costs a few array operations, whatever its number of jobs. In a cell, the report with the lowest
attempt counts, then the one with the earliest stamp. Merging is commutative and idempotent: replicas that
have seen the same reports hold the same bytes.
"""

import bisect
import mmap
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import Rows
from clippool.protocol.values import CONFLICTING, Reports, row_dtype

Ints = NDArray[np.int64]
Words = NDArray[np.uint64]

NEVER = 2**62
FIRST_CELLS, FIRST_JOBS = 2**22, 64
RETURN_PAGES_FROM_BYTES = 2**20  # smaller tables are reused, since a first touch of a page is costly


def _gate_dtype(metrics: int) -> np.dtype[np.void]:
    """What a job's rows must fit to be taken without a closer look, and where they then go."""
    return np.dtype(
        [
            ("key", "<u8"),
            ("base", "<i8"),
            ("shards", "<u4"),
            ("generation", "<u4"),
            ("kind", "<i8"),  # stands for its metrics' names, and for whether it has a task
            ("open_from", "<i8"),  # the least map version whose frames it takes, or NEVER
            ("range", "<f8", (metrics, 2)),
            ("headline", "<i8"),  # the column that must have a score
            ("handle", "<i8"),
        ]
    )


class _Column:
    """An array in pages that take no memory until they are written."""

    def __init__(self, dtype: np.dtype[Any], cells: int) -> None:
        self._pages = mmap.mmap(-1, cells * dtype.itemsize, flags=mmap.MAP_PRIVATE)
        self.array: NDArray[Any] = np.frombuffer(self._pages, dtype)

    def grow(self, cells: int) -> None:
        dtype = self.array.dtype
        del self.array  # a mapping cannot move while an array shows it
        self._pages.resize(cells * dtype.itemsize)
        self.array = np.frombuffer(self._pages, dtype)

    def give_back(self, start: int, end: int) -> tuple[int, int]:
        """Return the whole pages among these cells to the system, and say which cells are now surely zero."""
        size = self.array.itemsize
        first, last = -(-start * size // mmap.PAGESIZE), end * size // mmap.PAGESIZE
        self._pages.madvise(mmap.MADV_DONTNEED, first * mmap.PAGESIZE, (last - first) * mmap.PAGESIZE)
        return -(-first * mmap.PAGESIZE // size), last * mmap.PAGESIZE // size

    def clear(self, start: int, end: int, needs_zeros: bool = True) -> None:
        first = last = end
        if (end - start) * self.array.itemsize >= RETURN_PAGES_FROM_BYTES:
            first, last = self.give_back(start, end)
        if needs_zeros:
            self.array[start:first] = self.array[last:end] = 0


class Tables:
    """A job's `handle` indexes `count`, `wake_at_count`, `changed_at` and `edits`."""

    def __init__(self, metrics: int) -> None:
        self.metrics, self.dtype = metrics, row_dtype(metrics)
        self._opaque = np.dtype((np.void, self.dtype.itemsize))  # numpy copies these far faster
        self._rows = _Column(self._opaque, FIRST_CELLS)
        self._stamps = _Column(np.dtype("<u8"), FIRST_CELLS)  # 0 in an empty cell
        self._floors = _Column(np.dtype("<u4"), FIRST_CELLS)  # the least generation that is not void
        self._free = [(0, FIRST_CELLS)]
        self._edit = 0
        self.keys: list[int] = []  # ascending, as the first of `_gates` are
        self._keys = np.zeros(FIRST_JOBS, np.uint64)
        self._gates = np.zeros(FIRST_JOBS, _gate_dtype(metrics))
        self._spare_handles: list[int] = []
        self.key_of_handle: list[int] = []
        self.count, self.edits = np.zeros(FIRST_JOBS, np.int64), np.zeros(FIRST_JOBS, np.int64)
        self.wake_at_count = np.full(FIRST_JOBS, NEVER)
        self.changed_at = np.zeros(FIRST_JOBS)
        self.redone_jobs = 0

    def open(
        self, key: int, shards: int, kind: int, ranges: list[tuple[float, float]], headline: int, now: float
    ) -> "Table":
        if not self._spare_handles:
            self._add_handle()
        handle, base = self._spare_handles.pop(), self._allocate(shards)
        at, jobs = bisect.bisect(self.keys, key), len(self.keys)
        self.keys.insert(at, key)
        self._shift(at, jobs, at + 1)
        self._keys[at], self._gates[at] = key, (key, base, shards, 0, kind, NEVER, ranges, headline, handle)
        self.key_of_handle[handle], self.changed_at[handle] = key, now
        return Table(self, key, handle, base, shards)

    def close(self, table: "Table") -> None:
        at, handle, start = bisect.bisect_left(self.keys, table.key), table.handle, table.base
        self._shift(at + 1, len(self.keys), at)
        del self.keys[at]
        self.count[handle], self.wake_at_count[handle], self.edits[handle] = 0, NEVER, 0
        self._spare_handles.append(handle)
        self._rows.clear(start, start + table.shards, needs_zeros=False)
        self._stamps.clear(start, start + table.shards)
        if table.generation:
            self._floors.clear(start, start + table.shards)
            self.redone_jobs -= 1
        self._release(start, start + table.shards)

    def _shift(self, start: int, end: int, to: int) -> None:
        for array in self._keys, self._gates:
            raw, size = array.view(np.uint8).data, array.itemsize
            raw[to * size : (to + end - start) * size] = raw[start * size : end * size]

    def _add_handle(self) -> None:
        handle = len(self.key_of_handle)
        if handle == len(self.count):
            self._keys, self._gates = _doubled(self._keys), _doubled(self._gates)
            self.count, self.edits, self.changed_at = map(_doubled, (self.count, self.edits, self.changed_at))
            self.wake_at_count = np.concatenate([self.wake_at_count, np.full(handle, NEVER)])
        self.key_of_handle.append(0)
        self._spare_handles.append(handle)

    def _allocate(self, shards: int) -> int:
        while True:
            for at, (start, end) in enumerate(self._free):
                if end - start >= shards:
                    self._free[at : at + 1] = [(start + shards, end)] if end - start > shards else []
                    return start
            cells = len(self._stamps.array)
            for column in self._rows, self._stamps, self._floors:
                column.grow(2 * cells)
            self._release(cells, 2 * cells)

    def _release(self, start: int, end: int) -> None:
        free = self._free
        first = last = bisect.bisect(free, (start, end))
        if first and free[first - 1][1] == start:
            first -= 1
            start = free[first][0]
        if last < len(free) and free[last][0] == end:
            end, last = free[last][1], last + 1
        free[first:last] = [(start, end)]

    def gate(self, key: int) -> np.void:
        """Writable, until the next job opens or closes."""
        gate: np.void = self._gates[bisect.bisect_left(self.keys, key)]
        return gate

    def gates_of(self, keys: Words) -> Rows:
        """For a key that is not here, another job's gate, or one that is all zeros."""
        jobs = len(self.keys)
        if not jobs:
            return np.zeros(len(keys), self._gates.dtype)
        return self._gates[:jobs].take(self._keys[:jobs].searchsorted(keys), mode="clip")

    def floors_of(self, cells: Ints) -> NDArray[np.uint32]:
        return self._floors.array.take(cells, mode="clip")

    def merge(self, handles: Ints, cells: Ints, rows: Rows, stamps: Words, now: float) -> None:
        held, order = self._stamps.array, np.arange(1, len(cells) + 1, dtype=np.uint64)
        before = held.take(cells)
        held[cells] = order  # of several rows for one cell, just one finds its own number there
        contested = (held.take(cells) != order) | (before != 0)
        self._edit += 1
        self.edits[handles], self.changed_at[handles] = self._edit, now
        if not contested.any():
            held[cells], self._rows.array[cells] = stamps, rows.view(self._opaque)
            self.count += np.bincount(handles, minlength=len(self.count))
            return
        held[cells] = before
        new = ~contested
        held[cells[new]], self._rows.array[cells[new]] = stamps[new], rows.view(self._opaque)[new]
        self.count += np.bincount(handles[new], minlength=len(self.count))
        self._contest(cells[contested], rows.compress(contested), stamps[contested])

    def _contest(self, cells: Ints, rows: Rows, stamps: Words) -> None:
        """For cells that already have a report."""
        held = np.unique(cells)
        rows = np.concatenate([self._rows.array.take(held), rows.view(self._opaque)]).view(self.dtype)
        cells, stamps = np.concatenate([held, cells]), np.concatenate([self._stamps.array[held], stamps])
        order = np.lexsort((stamps, rows["attempt"] & (CONFLICTING - 1), cells))
        rows, cells, stamps = rows.take(order), cells[order], stamps[order]
        starts = cells.searchsorted(held)
        winners = rows.take(starts)
        rivals = winners.take(held.searchsorted(cells))
        differs = (rows["values"] != rivals["values"]).any(axis=(1, 2)) | (rows["attempt"] >= CONFLICTING)
        differs |= rows["unscored"] != rivals["unscored"]
        winners["attempt"][np.logical_or.reduceat(differs, starts)] |= CONFLICTING
        self._rows.array[held], self._stamps.array[held] = winners.view(self._opaque), stamps[starts]

    def woken(self) -> list[int]:
        """The keys of the jobs that have reached their `wake_at_count`, which is then spent."""
        handles = (self.count >= self.wake_at_count).nonzero()[0]
        if not len(handles):
            return []
        self.wake_at_count[handles] = NEVER
        return [self.key_of_handle[handle] for handle in handles.tolist()]

    def edited_since(self, edit: int) -> tuple[int, list[int]]:
        """The number of the latest edit, and the keys of the jobs that were edited after the given one."""
        return self._edit, [self.key_of_handle[at] for at in (self.edits > edit).nonzero()[0].tolist()]


def _doubled(array: NDArray[Any]) -> NDArray[Any]:
    return np.concatenate([array, np.zeros_like(array)])


class Table:
    """One job's cells. It hands out copies, since the cells may move."""

    __slots__ = ("_digested", "base", "generation", "handle", "key", "shards", "tables")

    def __init__(self, tables: Tables, key: int, handle: int, base: int, shards: int) -> None:
        self.tables, self.key, self.handle, self.base, self.shards = tables, key, handle, base, shards
        self.generation = 0
        self._digested: tuple[int, Reports, bytes] | None = None

    @property
    def count(self) -> int:
        return self.tables.count.item(self.handle)

    @property
    def changed_at(self) -> float:
        return self.tables.changed_at.item(self.handle)

    @property
    def edit(self) -> int:
        return self.tables.edits.item(self.handle)

    def wake_at(self, count: int) -> None:
        self.tables.wake_at_count[self.handle] = count

    def open_from(self, version: int) -> None:
        self.tables.gate(self.key)["open_from"] = version

    def _own(self, column: _Column) -> NDArray[Any]:
        return column.array[self.base : self.base + self.shards]

    def seen(self) -> NDArray[np.bool_]:
        seen: NDArray[np.bool_] = self._own(self.tables._stamps) != 0
        return seen

    def short(self) -> NDArray[np.bool_]:
        """By shard: whether its report has unscored rollouts."""
        short = np.zeros(self.shards, bool)
        short[self.seen()] = self.column("unscored") != 0
        return short

    def has(self, shard: int) -> bool:
        return bool(self.tables._stamps.array.item(self.base + shard))

    def floor(self, shard: int) -> int:
        return int(self.tables._floors.array.item(self.base + shard))

    def column(self, name: str) -> NDArray[Any]:
        """Of the reports that it has, in shard order."""
        column: NDArray[Any] = self._own(self.tables._rows).view(self.tables.dtype)[name]
        return column.copy() if self.count == self.shards else column[self.seen()]

    def merge(self, reports: Reports, now: float) -> None:
        """Rows with no stamps were taken over from an earlier job, and come before all others."""
        if not reports.rows:
            return
        rows = reports.array
        stamps = np.frombuffer(reports.stamps, np.uint64) if reports.stamps else np.ones(len(rows), np.uint64)
        cells = rows["shard"].astype(np.int64) + self.base
        if self.generation:
            valid = rows["generation"] >= self.tables.floors_of(cells)
            rows, stamps, cells = rows.compress(valid), stamps[valid], cells[valid]
        if len(rows):
            self.tables.merge(np.full(len(rows), self.handle), cells, rows, stamps, now)

    def redo(self, ranges: list[tuple[int, int]], now: float) -> None:
        tables = self.tables
        tables.redone_jobs += not self.generation
        self.generation += 1
        for first, last in ranges:
            self._own(tables._floors)[first : last + 1] = self.generation
            self._own(tables._stamps)[first : last + 1] = 0
        tables._edit += 1
        tables.gate(self.key)["generation"] = self.generation
        tables.count[self.handle], tables.edits[self.handle] = self.seen().sum(), tables._edit
        tables.changed_at[self.handle] = now

    def copy(self, names: Mapping[int, str], wanted: NDArray[np.bool_] | None = None) -> Reports:
        """With stamps, for another replica to merge."""
        chosen = self.seen() if wanted is None else self.seen() & wanted
        rows, stamps = self._own(self.tables._rows).compress(chosen), self._own(self.tables._stamps)[chosen]
        return reports_of(rows.view(self.tables.dtype), names, stamps.tobytes())

    def chosen(self, names: Mapping[int, str]) -> tuple[Reports, bytes]:
        """The set that a result would count now, and its digest."""
        if not self._digested or self._digested[0] != self.edit:
            rows = self._own(self.tables._rows)
            if self.count < self.shards:
                rows = rows.compress(self.seen())
            reports = reports_of(rows.view(self.tables.dtype), names)
            self._digested = self.edit, reports, reports.digest()
        return self._digested[1:]


def reports_of(rows: Rows, names: Mapping[int, str], stamps: bytes = b"") -> Reports:
    workers = np.sort(rows["worker"])
    distinct = workers[:1].tolist() + workers[1:][workers[1:] != workers[:-1]].tolist()
    present = dict(zip(distinct, map(names.__getitem__, distinct), strict=True))
    return Reports(rows.tobytes(), present, rows.dtype["values"].shape[0], stamps)


def merged(sets: Sequence[Reports]) -> Reports | None:
    """As a table would merge them. Between reports with no stamps, the earlier set's stands."""
    sets = [reports for reports in sets if reports.rows]
    if len(sets) < 2:
        return sets[0] if sets else None
    shards = max(int(reports.array["shard"][-1]) for reports in sets) + 1
    table = Tables(sets[0].metrics).open(0, shards, 0, [(0, 0)] * sets[0].metrics, 0, 0)
    names: dict[int, str] = {}
    for reports in sets:
        table.merge(reports, 0)
        names |= reports.names
    return table.copy(names)
