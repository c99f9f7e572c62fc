"""The reports of all open jobs with one number of metrics, in one flat array with a cell for each shard.

So a frame costs a few array operations, whatever its number of jobs. In a cell, the report with the lowest
attempt counts, then the one with the earliest stamp. Merging is commutative and idempotent: replicas that
have seen the same reports hold the same bytes, unless two of a shard's reports have one attempt and stamp.

A table also has its job's draws (`draws.table`), which hold its single rollouts. They count toward its extent
and go into its snapshot, but are merged and compared apart. Copies and reads go through a job by the numbers
of its `model.rollouts.Layout`, so a slice past its shards stands for the draws of those rollouts.
"""

import bisect
import hashlib
import io
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from itertools import compress, pairwise, starmap
from typing import Any, NamedTuple

import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.coverage import are_short
from clippool.model.draws import Draws, Runner, Sent, Stage, are_sent
from clippool.model.provenance import Provenance, Source, extra_bytes
from clippool.model.rollouts import SCORED, UNSCORED, Layout
from clippool.model.rows import Rows
from clippool.model.shardset import ShardSet
from clippool.protocol._place import gather, malformed, place
from clippool.protocol.reports import values
from clippool.protocol.reports.columns import Column
from clippool.protocol.reports.draws._rows import BLOCK
from clippool.protocol.reports.draws.gates import Gates
from clippool.protocol.reports.draws.runners import Runners
from clippool.protocol.reports.draws.sent import as_packed, as_rows, have_flag, merged_draws, only
from clippool.protocol.reports.draws.sifting import Sieve
from clippool.protocol.reports.draws.table import HAS_LIST, HAS_SCORE, DrawTable, Numbers
from clippool.protocol.reports.duplicates import INHERITED, Cells, Outdated, resolve
from clippool.protocol.reports.ended import (
    beaten_at_a_cost,
    beaten_by_rollouts,
    of_ended_tokens,
    scored_shares,
    sizes_of_rows,
)
from clippool.protocol.reports.many_sources import Sources, with_room
from clippool.protocol.reports.names import Names, distinct, distinct_in_parts, names_of
from clippool.protocol.reports.outranked import Outranked, Step
from clippool.protocol.reports.recent_counts import RecentCounts
from clippool.protocol.reports.redone import paint
from clippool.protocol.reports.scans import counts_by_shard
from clippool.protocol.reports.shortfall import Shortfall
from clippool.protocol.reports.singles import shards_of_cells
from clippool.protocol.reports.summed import give_counts
from clippool.protocol.reports.values import RedoDecision, Reports, row_dtype

NEVER = 2**62
WHOLE = slice(None)
_NO_SNAPSHOT, _NOT_PACKED = (-1, Reports(), b""), (-1, b"", np.zeros(0, np.uint64))
MAX_DUPLICATES = 2_000  # duplicates that may wait before they are resolved
BUSY_SWEEPS = 5
SUMMED_SLICES = 6  # in one step of a checksum, and of the draws in a quick snapshot
NAMED_WORKERS = 10_000  # in one step of a snapshot
FREED_BYTES = 2**24  # in one step
FIRST_CELLS, FIRST_JOBS = 2**22, 64
FIRST_WIDE_CELLS = 2**16  # for each number of metrics over one, since address space may have a limit


def gate_dtype(metrics: int) -> np.dtype[np.void]:
    """What a job's rows must fit to be taken without a closer look, and where they go. See `_place.c`."""
    return np.dtype(
        [
            ("key", "<u8"),
            ("base", "<i8"),
            ("shards", "<u4"),
            ("generation", "<u4"),
            ("kind", "<i8"),  # stands for its metrics' names, and for whether it has a task
            ("open_from", "<i8"),  # the least map version whose frames it takes, or NEVER
            ("headline", "<i8"),  # the column that must have a score, or -1 if any will do
            ("handle", "<i8"),
            ("owner", "<u8"),  # the key of its owner's name, or 0
            ("cells", "<u4"),  # as `Table.cells`
            ("per_shard", "<u4"),  # as in its `Layout`
            ("range", "<f8", (metrics, 2)),
        ]
    )


def cell_dtype(metrics: int) -> np.dtype[np.void]:
    """One cache line, for one metric."""
    return np.dtype([("row", row_dtype(metrics)), ("stamp", "<u8")])


def _cells_of(reports: Reports) -> Cells:
    """Malformed rows are left out. Release 0.5.1 could store them, and pass them on."""
    size, count = cell_dtype(reports.metrics).itemsize, len(reports.array)
    words = np.empty((count, size // 8), np.uint64)
    words[:, :-1] = np.frombuffer(reports.rows, np.uint64).reshape(count, -1)
    words[:, -1] = np.frombuffer(reports.stamps, np.uint64) if reports.stamps else 0
    cells: Cells = words.view((np.void, size))[:, 0]
    return np.delete(cells, bad) if (bad := malformed(reports.rows, reports.metrics, True)) else cells


class Extent(NamedTuple):
    """How far a job has got, in shards. Without single rollouts, all three are its count of reports."""

    complete: int
    arrived: float  # with each of the others as the share of its rollouts that it has
    begun: int


class Tables:
    """A job's `handle` indexes `count`, `wake_at_count`, `changed_at` and `edits`."""

    def __init__(self, metrics: int, names: Names | None = None, runners: Runners | None = None) -> None:
        self.runners, self.draw_gates = runners or Runners(), Gates(FIRST_JOBS)
        self.metrics, self.dtype, self.names = metrics, row_dtype(metrics), names or Names()
        self.cell_dtype = cell_dtype(metrics)
        cells = FIRST_CELLS if metrics == 1 else FIRST_WIDE_CELLS
        self._cells = Column(np.dtype((np.void, self.cell_dtype.itemsize)), cells, huge_pages=True)
        self._seen = Column(np.dtype(bool), cells, huge_pages=True)
        self._duplicates: list[bytes] = []  # cells whose shard already had a report
        self._duplicate_bases: list[int] = []  # of each one's table
        self._with_duplicates: set[int] = set()  # the handles of those tables
        self.to_thin: set[int] = set()  # the keys of tables that may have too many outranked reports
        self._large: dict[int, Table] = {}  # by key: those that have a `Shortfall`
        self._with_ended: dict[int, Table] = {}  # likewise, those that drop the rows that a redo has ended
        self._floors = Column(np.dtype("<u4"), cells)  # the least generation that is not void
        self._free = [(0, cells)]
        self._closed: list[tuple[int, int]] = []  # cells that are yet to be freed
        self._edit = 0
        self.keys: list[int] = []  # ascending, as the first of `_gates` are
        self._keys = np.zeros(FIRST_JOBS, np.uint64)
        self._gates = np.zeros(FIRST_JOBS, gate_dtype(metrics))
        self._spare_handles: list[int] = []
        self.by_handle: dict[int, Table] = {}
        self.count, self.edits = np.zeros(FIRST_JOBS, np.int64), np.zeros(FIRST_JOBS, np.int64)
        self.wake_at_count = np.full(FIRST_JOBS, NEVER)
        self.changed_at, self.recent = np.zeros(FIRST_JOBS), RecentCounts()
        self._asleep_at = np.zeros(FIRST_JOBS, np.int64)  # the edit at which `wake_at_count` was set
        self._swept = np.zeros(FIRST_JOBS, np.int64)  # the edit that `paused` last gave

    def open(
        self,
        key: int,
        shards: int,
        kind: int,
        ranges: list[tuple[float, float]],
        headline: int,
        now: float,
        owner: int = 0,
        first: int = 0,
        planned: int | None = None,
        per_shard: int = 0,
    ) -> "Table":
        base = self._allocate(shards)
        if not self._spare_handles:
            self._add_handle()
        handle = self._spare_handles.pop()
        self._cells.use_small_pages(base, base + shards)
        self._cells.touch(base, base + shards)
        at, jobs = bisect.bisect(self.keys, key), len(self.keys)
        self.keys.insert(at, key)
        self._shift(at, jobs, at + 1)
        self._keys[at] = key
        self._gates[at] = (
            key,
            base,
            shards,
            0,
            kind,
            NEVER,
            headline,
            handle,
            owner,
            shards,
            per_shard,
            ranges,
        )
        self.changed_at[handle], table = (
            now,
            Table(self, key, handle, base, Layout(shards, per_shard), planned, ranges),
        )
        self.by_handle[handle] = table
        if shards * self.dtype.itemsize > values.SLICE_BYTES:
            self._large[key], table._shortfall = table, Shortfall(shards, self.metrics, first, planned)
        return table

    def close(self, table: "Table") -> None:
        table._settle()
        at, handle = bisect.bisect_left(self.keys, table.key), table.handle
        self._shift(at + 1, len(self.keys), at)
        del self.keys[at]
        self.count[handle], self.wake_at_count[handle], self.edits[handle] = 0, NEVER, 0
        self.recent.forget(handle)
        table.draws.close()
        del self.by_handle[handle]
        self._large.pop(table.key, None)
        self._with_ended.pop(table.key, None)
        self.to_thin.discard(table.key)
        self._spare_handles.append(handle)
        start, end = table.base, table.base + table.shards
        self._seen.clear(start, end)
        if table.generation:
            self._floors.clear(start, end)
        self._closed.append((start, end))
        self.free_some()

    def too_small_for(self, rows: bytes) -> dict[int, int]:
        """By key, the last cell that these packed rollouts need, for the tables that lack it."""
        if not self.keys:
            return {}
        offered, keys = np.frombuffer(rows, self.dtype), self._keys[: len(self.keys)]
        jobs, cells = offered["worker"], offered["shard"]  # each has its job's key in place of its worker's
        at = keys.searchsorted(jobs).clip(max=len(keys) - 1)
        if not len(beyond := ((cells >= self._gates["cells"][at]) & (keys[at] == jobs)).nonzero()[0]):
            return {}
        beyond = beyond[cells[beyond].argsort()]
        return dict(zip(jobs[beyond].tolist(), cells[beyond].tolist(), strict=True))

    def free_some(self) -> None:
        """Call now and then. The kernel takes 0.1 s to free the largest table, so that goes in pieces."""
        if self._closed:
            start, end = self._closed.pop()
            if (stop := start + FREED_BYTES // self.cell_dtype.itemsize) < end:
                self._closed.append((stop, end))
            self._cells.clear(start, min(stop, end), needs_zeros=False)
            self._release(start, min(stop, end))

    def _shift(self, start: int, end: int, to: int) -> None:
        for array in self._keys, self._gates:
            raw, size = array.view(np.uint8).data, array.itemsize
            raw[to * size : (to + end - start) * size] = raw[start * size : end * size]

    def _add_handle(self) -> None:
        handle = len(self.by_handle)
        if handle == len(self.count):
            self._keys, self._gates, self._swept = map(_doubled, (self._keys, self._gates, self._swept))
            self.count, self.edits, self.changed_at = map(_doubled, (self.count, self.edits, self.changed_at))
            self._asleep_at = _doubled(self._asleep_at)
            self.draw_gates.double()
            self.wake_at_count = np.concatenate([self.wake_at_count, np.full(handle, NEVER)])
        self._spare_handles.append(handle)

    def make_room(self, shards: int) -> None:
        """Raises `OSError` if the system has no memory to map for such a table."""
        start = self._allocate(shards)
        self._release(start, start + shards)

    def _allocate(self, shards: int) -> int:
        while True:
            for at, (start, end) in enumerate(self._free):
                if end - start >= shards:
                    self._free[at : at + 1] = [(start + shards, end)] if end - start > shards else []
                    return start
            if self._closed:
                self.free_some()
                continue
            cells = len(self._seen.array)
            # If one fails, `_seen` keeps the old size.
            for column in self._cells, self._floors, self._seen:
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

    def gates_near(self, keys: NDArray[np.uint64]) -> NDArray[np.void]:
        """A copy of each one's gate, or of some other if it has none. There must be an open job."""
        return self._gates.take(self._keys[: len(self.keys) - 1].searchsorted(keys))

    def before_change(self, now: float) -> None:
        self.recent.before_change(now, self.count, self.draw_gates.count)

    def note_changes(self, handles: NDArray[np.int64], now: float) -> None:
        """Of these jobs' draws."""
        self._edit += 1
        self.edits[handles], self.changed_at[handles] = self._edit, now

    def open_from(self, versions: dict[int, int]) -> None:
        """`Table.open_from` for all at once, by key. Those that it does not name take no frames."""
        self._gates["open_from"][: len(self.keys)] = [versions.get(key, NEVER) for key in self.keys]

    def place(
        self,
        rows: bytes,
        workers: bytes,
        stamp: int,
        wanted: tuple[int, int, int],
        now: float,
        teams: bytes = b"",
    ) -> tuple[list[int], list[int]]:
        """Merge the packed reports that match their job's gate.

        Gives the indexes of the others, and of those that differ from the report that their shard had.
        `wanted` is the gate's kind, the bits of that which do not matter, and the frame's map version.
        """
        self._edit += 1
        self.before_change(now)
        arrays = (
            self._cells.array,
            self._seen.array,
            self._floors.array,
            self.count,
            self.edits,
            self.changed_at,
        )
        gates = self.metrics, self._keys[: len(self.keys)], self._gates.view(np.uint8)
        left, duplicates, conflicting, least_scored = place(
            *gates, *arrays, rows, workers, teams, stamp, *wanted, self._edit, now
        )
        planned = max(one.planned or 0 for one in self._large.values()) if self._large else 0
        if self._large and least_scored < planned:
            offered = np.frombuffer(rows, self.dtype)  # each has its job's key in place of its worker's
            short = offered.compress(_are_short(offered, planned))
            for key in self._large.keys() & distinct(short["worker"]).tolist():
                self._large[key]._weigh(short.compress(short["worker"] == key))
        size, tail = self.dtype.itemsize, stamp.to_bytes(8, "little")
        for at, handle in zip(duplicates[::2], duplicates[1::2], strict=True):
            self._duplicates.append(
                workers[8 * at : 8 * at + 8] + rows[size * at + 8 : size * at + size] + tail
            )
            self._duplicate_bases.append(self.by_handle[handle].base)
            self._with_duplicates.add(handle)
        if len(self._duplicates) > MAX_DUPLICATES:
            self._settle()
        if self._with_ended:
            offered = np.frombuffer(rows, self.dtype)
            for key in self._with_ended.keys() & distinct(offered["worker"]).tolist():
                self._with_ended[key].drop_beaten(offered["shard"][offered["worker"] == key])
        return left, conflicting

    def _settle(self) -> None:
        """Resolve all jobs' duplicates at once. That is put off until a table with one is read."""
        duplicates = np.frombuffer(b"".join(self._duplicates), self._cells.array.dtype)
        bases = np.array(self._duplicate_bases)
        tables = [self.by_handle[handle] for handle in self._with_duplicates]
        self._duplicates, self._duplicate_bases, self._with_duplicates = [], [], set()
        cells = self._cells.array
        outranked, places = resolve(
            cells, self.cell_dtype, duplicates, bases, [one.outdated for one in tables]
        )
        spans = places.searchsorted([(one.base, one.base + one.shards) for one in tables]).tolist()
        packed, size = outranked.tobytes(), outranked.itemsize
        for table, (start, end) in zip(tables, spans, strict=True):
            if table._shortfall:
                table._weigh(duplicates.compress(bases == table.base).view(self.cell_dtype)["row"])
            if start < end:
                table._keep_outranked(packed[start * size : end * size])

    def woken(self) -> list[int]:
        """The keys of the jobs that have changed and reached their `wake_at_count`, which is then cleared."""
        handles = ((self.count >= self.wake_at_count) & (self.edits > self._asleep_at)).nonzero()[0]
        if not len(handles):
            return []
        self.wake_at_count[handles] = NEVER
        return [self.by_handle[handle].key for handle in handles.tolist()]

    def paused(self, since: float, sweep: int) -> list[int]:
        """The keys of the changed jobs that have been quiet since `since`, and of busy ones every few
        sweeps."""
        is_turn = (np.arange(len(self.count)) + sweep) % BUSY_SWEEPS == 0
        handles = ((self.edits > self._swept) & ((self.changed_at < since) | is_turn)).nonzero()[0]
        self._swept[handles] = self.edits[handles]
        return [self.by_handle[handle].key for handle in handles.tolist()]


def _are_short(rows: Rows, planned: int | None) -> NDArray[np.bool_]:
    return are_short(rows["values"][:, :, 2], rows["unscored"], planned)


def _doubled(array: NDArray[Any]) -> NDArray[Any]:
    return np.concatenate([array, np.zeros_like(array)])


class Table:
    """One job's cells and draws. It hands out copies, since the cells may move."""

    __slots__ = (
        "_beaten",
        "_ending",
        "_extent",
        "_packed",
        "_redone",
        "_rollouts_redone",
        "_shortfall",
        "_snapshot",
        "_summed",
        "base",
        "cells",
        "draws",
        "generation",
        "handle",
        "key",
        "layout",
        "outdated",
        "outranked",
        "planned",
        "shards",
        "spare_among",
        "tables",
    )

    def __init__(
        self,
        tables: Tables,
        key: int,
        handle: int,
        base: int,
        layout: Layout,
        planned: int | None,
        ranges: list[tuple[float, float]],
    ) -> None:
        self.draws = DrawTable(layout, ranges, tables.runners, tables.draw_gates, handle)
        self.tables, self.key, self.handle, self.base, self.layout = tables, key, handle, base, layout
        self.shards = shards = layout.shards
        self.cells = shards  # the end of the ranges of its `Layout` that it has been let in for
        self.generation, self.planned = 0, planned
        self.outdated = Outdated({}, tables.names.get, base, base + shards)
        self._ending = Outdated({}, tables.names.get)  # by the redos that end rows. See `ended`
        # Set by a redo that `keeps_coverage`, to `job._spare_among`.
        self.spare_among: Callable[[Rows, NDArray[np.bool_], Rows], list[int]] | None = None
        self._beaten: dict[int, bytes] = {}  # by shard: the cell that has given way, while it has no other
        self.outranked = Outranked(tables.cell_dtype, min(shards, self._slice_shards))
        self._shortfall: Shortfall | None = None
        # For single rollouts: the generation of the last redo of each shard, and of each rollout's scores.
        self._redone: NDArray[np.uint32] | None = None
        self._rollouts_redone: NDArray[np.uint32] | None = None
        # Caches, each tagged with its `edit`.
        self._snapshot, self._summed, self._packed = _NO_SNAPSHOT, (-1, b""), _NOT_PACKED
        self._extent: tuple[int, Extent] | None = None

    @property
    def has_singles(self) -> bool:
        return self.cells > self.shards

    @property
    def charged_cells(self) -> int:
        """A rollout's first row takes less memory than a cell. Its other rows are charged as they come."""
        return min(self.cells, self.layout.losses_from)

    def grow_to(self, cell: int) -> None:
        """Take single rollouts from now on, and pending lists too if this cell is for one."""
        if self.cells <= cell < (layout := self.layout).cells:
            cells = layout.losses_from if cell < layout.losses_from else layout.cells
            self.cells = self.tables.gate(self.key)["cells"] = cells

    def _by_shard(self, by_rollout: NDArray[np.bool_]) -> NDArray[np.bool_]:
        return by_rollout.reshape(self.shards, self.layout.per_shard)

    def _counts(self) -> NDArray[np.uint32]:
        """Of each shard's rollouts. A whole report counts as all of them."""
        counts: NDArray[np.uint32] = np.zeros(self.shards, np.uint32)
        if self.draws.count:
            counts = counts_by_shard(self.draws.completion().is_complete, self.shards)
        np.putmask(counts, self._own(self.tables._seen), self.layout.per_shard)
        return counts

    @property
    def extent(self) -> Extent:
        if not self.has_singles:
            return Extent(count := self.count, count, count)
        if not self._extent or self._extent[0] != self.edit:
            counts, per_shard = self._counts(), self.layout.per_shard
            complete, begun = int(np.count_nonzero(counts == per_shard)), int(np.count_nonzero(counts))
            self._extent = self.edit, Extent(complete, int(counts.sum()) / per_shard, begun)
        return self._extent[1]

    def count_full_singles(self) -> int:
        """Of the shards that count by their single rollouts: those that have every score."""
        if not self.draws.count:
            return 0
        are_full = (self._counts() == self.layout.per_shard) & ~self._own(self.tables._seen)
        are_full[self.draws.completion().short // self.layout.per_shard] = False
        return int(np.count_nonzero(are_full))

    def are_complete(self) -> NDArray[np.bool_]:
        """By shard: whether it has a whole report, or all of its rollouts."""
        return self._counts() == self.layout.per_shard if self.has_singles else self.seen()

    @property
    def count(self) -> int:
        return self.tables.count.item(self.handle)

    @property
    def row_count(self) -> int:
        """With its draws."""
        return self.count + self.draws.count

    @property
    def changed_at(self) -> float:
        return self.tables.changed_at.item(self.handle)

    @property
    def edit(self) -> int:
        return self.tables.edits.item(self.handle)

    def wake_at(self, count: int) -> None:
        """At its next change that leaves it with so many reports. One that replaces another is a change."""
        self.tables.wake_at_count[self.handle], self.tables._asleep_at[self.handle] = count, self.edit
        self.draws.wake_after(count - self.count)

    def open_from(self, version: int) -> None:
        self.tables.gate(self.key)["open_from"] = version

    @property
    def required_column(self) -> int:
        return int(self.tables.gate(self.key)["headline"])

    def _own(self, column: Column) -> NDArray[Any]:
        return column.array[self.base : self.base + self.shards]

    def seen(self) -> NDArray[np.bool_]:
        """By shard: whether it has a whole report."""
        return self._own(self.tables._seen).copy()

    def seen_or_drawn(self) -> NDArray[np.bool_]:
        """By cell: whether its shard has a report, its rollout is complete, or that has a pending list."""
        seen, losses_from = np.zeros(self.cells, bool), self.layout.losses_from
        seen[: self.shards] = self._own(self.tables._seen)
        if self.draws.count:
            seen[self.shards : losses_from] = self.draws.completion().is_complete
        if self.cells > losses_from:
            seen[losses_from:] = self.draws.have_sent(HAS_LIST)
        return seen

    def short_drawn(self, part: slice = WHOLE) -> Rows:
        """A bare packed rollout for each cell of `part` whose counted draw lacks some score."""
        if not self.draws.count:
            return np.zeros(0, self.tables.dtype)
        _, numbers, scores, summaries = self.draws.completion()
        cells, span = self.shards + numbers, range(self.cells)[part]
        wanted = (cells >= span.start) & (cells < span.stop)
        rows = np.zeros(np.count_nonzero(wanted), self.tables.dtype)
        rows["shard"], rows["values"][:, :, 2] = (
            cells[wanted],
            np.where(np.isnan(scores[wanted]), UNSCORED, SCORED),
        )
        if summaries.rows:
            give_counts(rows, self.shards, summaries)
        return rows

    def drawn_in(self, part: slice, their_sums: bytes = b"") -> Numbers:
        """The rollouts of these cells, of whose draws a replica with those sums may lack some."""
        span = range(self.cells)[part]
        return self.draws.lacked_by(their_sums, span.start - self.shards, span.stop - self.shards)

    def sums_in(self, part: slice) -> tuple[int, bytes]:
        """The first block of rollouts that lies wholly in these cells, and the sums of all that do."""
        span, sums = range(self.cells)[part], self.draws.block_sums()
        if not self.draws.count:
            return 0, sums.tobytes()
        first = max(-((self.shards - span.start) // BLOCK), 0)
        end = len(sums) if span.stop >= self.charged_cells else max((span.stop - self.shards) // BLOCK, 0)
        return first, sums[first:end].tobytes()

    def cut_for_draws(self, start: int, end: int, their_sums: bytes = b"") -> int:
        """Where a slice of cells must end, if its draws fill it before `end`. An end of 0 is the last."""
        cuts = self.draws.cuts(their_sums, start - self.shards) if self.draws.count else []
        return min(self.shards + cuts[0], end or self.cells) if cuts else end

    def short(self, part: slice = WHOLE) -> NDArray[np.bool_]:
        """By cell: whether it is a shard of `part` whose report lacks some score."""
        self._settle()
        rows = self._own(self.tables._cells).view(self.tables.cell_dtype)["row"]
        short, seen, span = np.zeros(self.cells, bool), self._own(self.tables._seen), range(self.cells)[part]
        whole = slice(span.start, min(span.stop, self.shards))
        short[whole] = _are_short(rows[whole], self.planned) & seen[whole]
        return short

    def has_short(self) -> bool:
        """For a job that is about to close if it has none."""
        if self._shortfall:
            self._settle()
            return self._shortfall.count > 0
        if self._is_small:
            if not np.count_nonzero(
                _are_short(np.frombuffer(self._pack()[0], self.tables.dtype), self.planned)
            ):
                return False
            self._packed = _NOT_PACKED
        return bool(self.short().any())

    def rough_coverage(self) -> float | None:
        """A large table's, as in `Shortfall`."""
        self._settle()
        return self._shortfall.coverage(self.count) if self._shortfall else None

    def exact_coverage(self) -> float | None:
        """Likewise. It takes some milliseconds."""
        self._settle()
        return self._shortfall.exact_coverage(self.count) if self._shortfall else None

    def _weigh(self, offered: Rows) -> None:
        """Call once these reports have been merged, whether or not they won."""
        if self._shortfall and (self._shortfall.count or _are_short(offered, self.planned).any()):
            shards = distinct(offered["shard"][offered["shard"] < self.shards])
            cells = self._own(self.tables._cells).take(shards[self._own(self.tables._seen)[shards]])
            self._shortfall.hold(cells.view(self.tables.cell_dtype)["row"])

    def has(self, shard: int) -> bool:
        """Whether that shard is complete."""
        if self.tables._seen.array.item(self.base + shard):
            return True
        return bool(self.draws.count and self._by_shard(self.draws.completion().is_complete)[shard].all())

    def least_count_since(self, at: float) -> int:
        """Its `row_count` at a time in the last 0.16 s. Stamps cannot tell, since other clocks made them."""
        return min([self.row_count, *self.tables.recent.since(self.handle, at)])

    def count_unstamped(self) -> int:
        stamps = self._own(self.tables._cells).view(self.tables.cell_dtype)["stamp"]
        return int(np.count_nonzero((stamps == 0) & self._own(self.tables._seen)))

    @property
    def sieve(self) -> Sieve:
        return Sieve(
            self.layout, self.floors, self.outdated.generations, self._ending.generations, self.draws.redos
        )

    def outdate(self, more: Outdated, ending: Outdated | None = None) -> None:
        """Call after a decision's redos. An outranked report takes its shard back from an outdated one."""
        self._settle()
        self.outdated.generations.update(more.generations)
        self._ending.generations.update(ending.generations if ending else {})
        self.sieve.sift(self.draws)
        self.outranked.drop_void(self._own(self.tables._floors))
        more = more.knowing(self.outdated.source_of)
        for cells in self.outranked.take_challengers(self._own(self.tables._cells), self.outdated, more):
            self._resolve(cells)

    def drop_ended(self, workers: Iterable[str]) -> None:
        """From now on, hold none of the reports that these workers' redos end. Call after `outdate`."""
        self.tables._with_ended[self.key], keys = self, self.tables.names.keys_of(workers)

        def are_ended(rows: Rows) -> NDArray[np.bool_]:
            return of_ended_tokens(rows, self._ending)

        self.outranked.take(are_ended)
        cells = self._own(self.tables._seen).nonzero()[0][np.isin(self.column("worker"), keys)]
        if len(rivals := self._empty(cells[are_ended(self._rows_at(cells))])):
            self._merge(rivals, self.changed_at)
        self.drop_beaten(np.append(cells, np.fromiter(self._beaten, cells.dtype)))

    def _beaten_in(self, shards: range) -> Cells:
        """With their fields."""
        own = b"".join(cell for shard, cell in self._beaten.items() if shard in shards)
        return np.frombuffer(own, self.tables.cell_dtype)

    def drop_beaten(self, near: NDArray[np.integer]) -> None:
        """The outdated whole reports that would hide sound rollouts, in the shards of these cells."""
        if not (self.has_singles and self._ending.generations and (self.count or self._beaten)):
            return
        shards = distinct(shards_of_cells(self.layout, near))
        if self._beaten:
            self._review_beaten(shards.tolist())
        is_strict, shards = bool(self.spare_among), shards[self._own(self.tables._seen)[shards]]
        least = self.layout.per_shard if is_strict else self.planned or 1
        if not len(shards := shards[self._by_shard(self.draws.have_sent(HAS_SCORE))[shards].sum(1) >= least]):
            return
        whole = self._rows_at(shards)
        beaten = whole["shard"][self._are_beaten(whole, is_strict)]
        if is_strict:
            self._beaten.update(zip(beaten.tolist(), self._held().take(beaten).tolist(), strict=True))
        if len(rivals := self._empty(beaten)) and is_strict:  # one with more scores may not give way
            rivals = rivals[~self._are_beaten(rivals.view(self.tables.cell_dtype)["row"], True)]
            if len(rivals):
                self._merge(rivals, self.changed_at)

    def _review_beaten(self, shards: list[int]) -> None:
        """What is kept aside must follow from the table's rows, or a copy of it would count other reports."""
        aside = {shard: self._beaten.pop(shard) for shard in shards if shard in self._beaten}
        seen, held = self._own(self.tables._seen), self._held().dtype
        if not (aside := {shard: cell for shard, cell in aside.items() if not seen[shard]}):
            return
        cells = np.frombuffer(b"".join(aside.values()), held)
        stay = self._are_beaten(cells.view(self.tables.cell_dtype)["row"], True)
        self._beaten.update(compress(aside.items(), stay))
        if not stay.all():
            self._merge(cells[~stay], self.changed_at)

    def _are_beaten(self, whole: Rows, is_strict: bool) -> NDArray[np.bool_]:
        layout, are_ending = self.layout, self._ending.are_older(whole)
        firsts = layout.per_shard * distinct(whole["shard"][are_ending])[:, None].astype(np.intp)
        sent = self.draws.sent(
            (firsts + np.arange(layout.per_shard)).ravel(), with_text=False, is_settled=True
        )
        sent = only(sent, sent.array["stage"] == int(Stage.SCORED))
        rows = np.concatenate([whole, as_packed(layout, sent).array])
        are_older = np.append(self.outdated.are_older(whole), have_flag(sent.array, Sent.OUTDATED))
        if is_strict:
            found = beaten_by_rollouts(layout, rows["shard"], scored_shares(rows, self.planned), are_older)
        else:
            found = beaten_at_a_cost(layout, self.planned, rows["shard"], sizes_of_rows(rows), are_older)
        return found[: len(whole)] & are_ending

    def kept_for_coverage(self) -> NDArray[np.intp]:
        """The shards whose outdated whole reports stay beside a rerun, only in case the job needs them."""
        if not (self.spare_among and self.has_singles and self._ending.generations):
            return np.zeros(0, np.intp)
        are_begun = self._by_shard(self.draws.have_sent(HAS_SCORE)).any(axis=1)
        shards: NDArray[np.intp] = (self._own(self.tables._seen) & are_begun).nonzero()[0]
        return shards[self._are_beaten(self._rows_at(shards), False)] if len(shards) else shards

    def _less_spare(self, reports: Reports, names: Names) -> Reports:
        if not (self.spare_among and len(kept := self.kept_for_coverage())):
            return reports
        spare = self.spare_among(self._rows_at(kept), self.seen_or_drawn(), self.short_rows())
        rest = reports.where(~np.isin(reports.array["shard"], spare))
        return replace(rest, names=names.of(distinct(rest.array["worker"])))

    def _rows_at(self, cells: NDArray[np.integer]) -> Rows:
        self._settle()
        rows: Rows = self._held().take(cells).view(self.tables.cell_dtype)["row"]
        return rows

    def _empty(self, cells: NDArray[np.integer]) -> Cells:
        """Drop the reports of these distinct shards. Takes out those that they outranked."""
        tables, seen = self.tables, self._own(self.tables._seen)
        if len(cells):
            seen[cells] = False
            if self._shortfall:
                self._shortfall.keep_only(seen)
            tables._edit += 1
            tables.count[self.handle] -= len(cells)
            tables.edits[self.handle] = tables._edit
        return self.outranked.take(lambda rows: np.isin(rows["shard"], cells), cells.tolist())

    def _resolve(self, duplicates: Cells) -> None:
        tables = self.tables
        outranked, _ = resolve(tables._cells.array, tables.cell_dtype, duplicates, self.base, [self.outdated])
        self._keep_outranked(outranked.tobytes(), may_have=True)
        self._weigh(duplicates.view(tables.cell_dtype)["row"])

    def _keep_outranked(self, cells: bytes, *, may_have: bool = False) -> None:
        if self.outranked.add(cells, self._held, self.outdated, may_have=may_have):
            self.tables.to_thin.add(self.key)

    def _held(self) -> Cells:
        return self._own(self.tables._cells)

    def bars(self, start: int, winners: Sequence[Reports], earlier: bytes = b"") -> bytes:
        """As in `Outranked`."""
        for one in winners:
            self.tables.names.add(one.names)
        none = self._own(self.tables._cells)[:0]
        return self.outranked.bars(
            start, [_cells_of(one) if one.rows else none for one in winners], self.outdated, earlier
        )

    def thin(self, start: int, bars: bytes) -> Iterator[Step]:
        """As in `Outranked`. Go on only while its job `may_thin`."""
        self._settle()
        yield from self.outranked.thin(start, bars, self._held, self.outdated)

    def floor(self, cell: int) -> int:
        if cell < self.shards:
            return int(self.tables._floors.array.item(self.base + cell))
        return int(np.max(self.floors(np.array([cell], np.uint32))))

    def floors(self, cells: NDArray[np.uint32]) -> NDArray[np.uint32] | int:
        """For each, the least generation that is not void."""
        if not self.generation:
            return 0
        floors: NDArray[np.uint32] = self._own(self.tables._floors).take(cells, mode="clip")
        if self._redone is not None and len(at := (cells >= self.shards).nonzero()[0]):
            floors[at] = self._redone.take(shards_of_cells(self.layout, cells[at]))
            if self._rollouts_redone is not None:
                at = at[cells[at] < self.layout.losses_from]
                floors[at] = np.maximum(floors[at], self._rollouts_redone.take(cells[at] - self.shards))
        return floors

    def column(self, name: str, part: slice = WHOLE) -> NDArray[Any]:
        """One field of its reports, in shard order."""
        self._settle()
        column = self._own(self.tables._cells).view(self.tables.cell_dtype)["row"][name]
        seen = self._own(self.tables._seen)[part]
        # `compress` is quicker, but it first copies the empty cells too, and so touches all their pages.
        return column[part].compress(seen, axis=0) if len(seen) <= self._slice_shards else column[part][seen]

    def workers(self) -> NDArray[np.uint64]:
        """Of its reports, outranked ones too."""
        workers = self.column("worker")
        if self.outranked or self._beaten:
            return np.append(workers, self._set_aside(range(self.shards))["row"]["worker"])
        return workers

    def _set_aside(self, cells: range) -> Cells:
        """The reports that a redo could bring back, with their fields."""
        return np.concatenate([self.outranked.within(cells), self._beaten_in(cells)])

    def has_heard_from(self, workers: Set[str]) -> bool:
        keys = self.tables.names.keys_of(workers)
        return (
            bool(np.isin(self.column("worker"), keys).any())
            or not self.outranked.workers.isdisjoint(keys.tolist())
            or any(one.is_among(workers) for one in self.draws.runners())
        )

    def sources_with(self, workers: Set[str]) -> list[Source]:
        """The sources of its reports and draws in which one of these workers ran some rollouts."""
        names = self.tables.names
        keys = names.keys_of(workers)
        reported = [names.by_key[key] for key in keys[np.isin(keys, self.column("worker"))].tolist()]
        return [*reported, *map(source_of, self.draws.swayed_by(workers))]

    def merge(self, reports: Reports, now: float) -> None:
        """Rows with no stamps were taken over from an earlier job, and come before all others.

        Its sources must be among the `names` already. Any packed rollouts become sent rows.
        """
        sets = [reports.draws]
        if reports.rows:
            whole, sent = as_rows(self.layout, replace(reports, names=self.tables.names.by_key))
            sets.append(sent)
            if whole.rows:
                self._merge(_cells_of(whole), now)
        for draws in sets:
            if draws.rows:
                self._merge_draws(self.sieve.sifted(draws) if self.generation else draws, now)

    def _merge_draws(self, draws: Draws, now: float) -> None:
        sent = (rows := draws.array)[["rollout", "stage"]][are_sent(rows)]
        self.grow_to(self.layout.losses_from if (sent["stage"] != int(Stage.SCORED)).any() else self.shards)
        self.tables.before_change(now)
        if self.draws.merge(draws):
            self.tables.note_changes(np.array([self.handle]), now)
            self.drop_beaten(self.shards + sent["rollout"])

    def drop_written(self, numbers: Numbers, now: float) -> None:
        self.tables.before_change(now)
        self.draws.drop_written(numbers)
        self.tables.note_changes(np.array([self.handle]), now)

    def seal_ages(self, ages: bytes) -> None:
        """Give its snapshot these ages of open draws. Replicas differ in those, so a proposer chooses."""
        if ages != self.draws.sealed_ages:
            self.draws.sealed_ages = ages
            self.tables.note_changes(np.array([self.handle]), self.changed_at)

    def _merge(self, cells: Cells, now: float) -> None:
        self._settle()  # a tie goes to the first to arrive, which a replay of the log has to reproduce
        tables = self.tables
        shards = (rows := cells.view(tables.cell_dtype)["row"])["shard"]
        seen = self._own(tables._seen)
        if self.generation:
            is_valid = rows["generation"] >= self._own(tables._floors)[shards]
            if self._ending.generations:
                is_valid &= ~of_ended_tokens(rows, self._ending)
            cells, shards = cells[is_valid], shards[is_valid]
        is_duplicate = seen[shards]
        if (shards[1:] <= shards[:-1]).any():  # a shard may come twice
            is_duplicate[np.setdiff1d(np.arange(len(shards)), np.unique(shards, return_index=True)[1])] = True
        is_new = ~is_duplicate
        seen[shards[is_new]], self._own(tables._cells)[shards[is_new]] = True, cells[is_new]
        if self._shortfall:
            self._weigh(cells[is_new].view(tables.cell_dtype)["row"])
        duplicates = cells.compress(is_duplicate)
        if len(
            duplicates := duplicates.compress(
                duplicates != self._own(tables._cells).take(shards[is_duplicate])
            )
        ):  # few cells differ, if any
            self._resolve(duplicates)
        tables._edit += 1
        tables.before_change(now)
        tables.count[self.handle] += np.count_nonzero(is_new)
        tables.edits[self.handle], tables.changed_at[self.handle] = tables._edit, now
        self.drop_beaten(shards)

    def _settle(self) -> None:
        """Call before reading or emptying a cell."""
        if self.handle in self.tables._with_duplicates:
            self.tables._settle()

    def redo(
        self, shards: ShardSet, now: float, rollouts: ShardSet | None = None, reopened: ShardSet | None = None
    ) -> None:
        """Void all of `shards`, the scores of `rollouts`, and the whole reports of `reopened`.

        Sent rows go at the `outdate` that must follow.
        """
        tables = self.tables
        self._settle()
        if rollouts or reopened:
            self.grow_to(self.shards)
        if self.layout.per_shard:
            self._redone = _painted(self._redone, self.shards, shards, self.generation + 1)
        if rollouts:
            earlier, size = self._rollouts_redone, self.layout.rollouts
            self._rollouts_redone = _painted(earlier, size, rollouts, self.generation + 1)
        if reopened:
            shards = ShardSet.of_edges(np.concatenate([shards.edges, reopened.edges]))
        self.outranked.before_redo(shards, self._own(tables._cells), self.outdated)
        self.generation += 1
        paint(self._own(tables._floors), shards, self.generation)
        paint(seen := self._own(tables._seen), shards, False)
        if self._shortfall:
            self._shortfall.keep_only(seen)
        tables._edit += 1
        tables.gate(self.key)["generation"] = self.generation
        tables.count[self.handle], tables.edits[self.handle] = np.count_nonzero(seen), tables._edit
        tables.changed_at[self.handle] = now

    def _rows(self, wanted: NDArray[np.bool_] | None = None, part: slice = WHOLE) -> Rows:
        self._settle()
        cells, seen = self._own(self.tables._cells)[part], self._own(self.tables._seen)[part]
        return np.frombuffer(
            gather(cells, seen if wanted is None else seen & wanted[: self.shards][part]), self.tables.dtype
        )

    @property
    def _is_small(self) -> bool:
        return self.count * self.tables.dtype.itemsize <= values.SLICE_BYTES

    def _pack(self) -> tuple[bytes, NDArray[np.uint64]]:
        """Its rows, and their distinct workers, found while they are warm. One copy serves a whole close."""
        if self._packed[0] != self.edit:
            self._settle()
            rows = gather(self._own(self.tables._cells), self._own(self.tables._seen))
            self._packed = self.edit, rows, distinct(np.frombuffer(rows, self.tables.dtype)["worker"])
        return self._packed[1:]

    @property
    def _slice_shards(self) -> int:
        return max(values.SLICE_BYTES // self.tables.dtype.itemsize, 1)

    def slices(self) -> list[slice]:
        """Its shards, in slices of about `SLICE_BYTES`."""
        step = self._slice_shards
        return [slice(start, start + step) for start in range(0, self.shards, step)]

    def row_bytes(self) -> int:
        """The mean size of its reports with their provenance."""
        return self.tables.dtype.itemsize + self.extra_bytes()

    def extra_bytes(self) -> int:
        """The mean size of their provenance, from an evenly spaced sample."""
        if not ((names := self.tables.names).has_extras and self.count):
            return 0
        shards = self._own(self.tables._seen).nonzero()[0][:: self.count // values.SAMPLED_SOURCES + 1]
        keys = self._own(self.tables._cells).take(shards).view(self.tables.cell_dtype)["row"]["worker"]
        return sum(extra_bytes(names.by_key[key]) for key in keys.tolist()) // len(keys)

    def slices_to_copy(self, start: int = 0) -> list[slice]:
        """Its shards and rollouts from `start` on, in slices of about `SLICE_BYTES` with their provenance."""
        step = max(values.SLICE_BYTES // self.row_bytes(), 1)
        if self.draws.count:
            cuts = (self.shards + cut for cut in self.draws.cuts(first=start - self.shards))
            edges = sorted({min(start, self.cells), *range(start, self.shards, step), *cuts, self.cells})
            return list(starmap(slice, pairwise(edges)))
        return [
            slice(at, at + step) for at in range(start, max(self.shards, start + (start < self.cells)), step)
        ]

    def copy(
        self,
        names: Names,
        wanted: NDArray[np.bool_] | None = None,
        part: slice = WHOLE,
        *,
        with_outranked: bool = False,
    ) -> Reports:
        """Its reports with their stamps, for another replica to merge. The outranked ones come last."""
        rows = self._rows(wanted, part)
        stamps = self._own(self.tables._cells).view(self.tables.cell_dtype)["stamp"][rows["shard"]]
        if with_outranked and (self.outranked or self._beaten) and (own := range(self.shards)[part]):
            outranked = self._set_aside(own)
            rows = np.frombuffer(rows.tobytes() + outranked["row"].tobytes(), rows.dtype)
            stamps = np.append(stamps, outranked["stamp"])
        return reports_of(rows, names, stamps.tobytes())

    def copy_parts(
        self, names: Names, parts: Sequence[range], wanted: NDArray[np.bool_] | None = None
    ) -> Reports:
        """As `copy`, of the shards among these parts of its `Layout`."""
        return self.copy(names, wanted, slice(parts[0].start, parts[0].stop))

    def short_rows(self) -> Rows:
        rows = self._rows(self.short())
        return np.concatenate([rows, self.short_drawn()]) if self.draws.count else rows

    def words(self, wanted: NDArray[np.bool_], part: slice = WHOLE) -> NDArray[np.uint64]:
        """Those shards' reports without their stamps, a row of words for each."""
        return self._rows(wanted, part).view(np.uint64).reshape(-1, self.tables.dtype.itemsize // 8)

    def checksum(self, wanted: NDArray[np.bool_] | None = None) -> bytes:
        """A checksum of those shards' reports, to compare with another replica's. It is never stored."""
        if wanted is not None and not (self._own(self.tables._seen) > wanted[: self.shards]).any():
            wanted = None
        if wanted is None and self._summed[0] == self.edit:
            return self._summed[1]
        total = xxhash.xxh3_128()
        if wanted is None and self._packed[0] == self.edit:
            total.update(self._packed[1])
        else:
            first, end = 0, self.shards
            if wanted is not None:  # a recovery asks for one slice at a time
                first, end = int(wanted.argmax()), wanted.tobytes().rfind(1) + 1
            for part in self.slices():
                if first < part.stop and part.start < end:
                    total.update(self._rows(wanted, part).view(np.uint8).data)
        if wanted is None:
            self._summed = self.edit, total.digest()
        return total.digest()

    @property
    def has_quick_checksum(self) -> bool:
        size = self.count * self.tables.dtype.itemsize
        return size <= SUMMED_SLICES * values.SLICE_BYTES or self._summed[0] == self.edit

    def checksum_in_slices(self) -> Iterator[None]:
        """Compute `checksum` ahead, yielding now and then. Gives up if the table changes."""
        edit, total = self.edit, xxhash.xxh3_128()
        for number, part in enumerate(self.slices()):
            if not number % SUMMED_SLICES:
                yield
                if self.edit != edit:
                    return
            total.update(self._rows(None, part).view(np.uint8).data)
        self._summed = edit, total.digest()

    @property
    def has_quick_snapshot(self) -> bool:
        """Draws mostly share their runners, so a step can take more of them."""
        if self._snapshot[0] == self.edit:
            return True
        if not self.has_singles:
            return self._is_small
        size_bytes = self.count * self.tables.dtype.itemsize + self.draws.bytes_to_seal
        return size_bytes <= SUMMED_SLICES * values.SLICE_BYTES

    def snapshot(self, names: Names, digest: bytes = b"") -> tuple[Reports, bytes]:
        """The reports that a result would count now, and their digest, which the caller may supply."""
        if self._snapshot[0] != self.edit:
            rows, workers = self._pack()
            reports = self._less_spare(Reports(rows, names.of(workers), self.tables.metrics), names)
            reports = with_draws(reports, self.draws.sealed()) if self.draws.count else reports
            self._snapshot = self.edit, reports, digest or reports.digest()
        return self._snapshot[1:]

    def still_has(self, checksum: bytes) -> bool:
        """Whether that was its last checksum followed by its draws', and it has not changed since."""
        return self._summed[0] == self.edit and self._summed[1] + self.draws.checksum == checksum

    def snapshot_in_slices(self, names: Names) -> Iterator[None]:
        """Compute `snapshot` ahead, yielding after each slice. Gives up if the table changes."""
        self._snapshot, self._packed = _NO_SNAPSHOT, _NOT_PACKED
        edit, digest, workers = self.edit, hashlib.sha256(), []
        packed = io.BytesIO(bytes(self.count * self.tables.dtype.itemsize))  # `getvalue` will not copy it
        for part in self.slices():
            rows = self._rows(None, part)
            packed.write(raw := rows.view(np.uint8).data)
            digest.update(raw)
            workers.append(distinct(rows["worker"]))
            yield
            if self.edit != edit:
                return
        named: Sources = {}
        for keys in distinct_in_parts(workers, NAMED_WORKERS):
            if named:
                yield
                if self.edit != edit:
                    return
            (named := with_room(named)).update(names.of(keys))
        reports = Reports(packed.getvalue(), named, self.tables.metrics)
        for draws in self.draws.sealed_in_slices() if self.draws.count else ():
            reports = with_draws(reports, draws) if draws else reports
            yield
            if self.edit != edit:
                return
        for data in reports.after_rows():
            digest.update(data)
            yield
            if self.edit != edit:
                return
        counted = self._less_spare(reports, names)
        self._snapshot = edit, counted, digest.digest() if counted is reports else counted.digest()


def _painted(
    floors: NDArray[np.uint32] | None, size: int, ids: ShardSet, generation: int
) -> NDArray[np.uint32]:
    paint(floors := np.zeros(size, np.uint32) if floors is None else floors, ids, generation)
    return floors


def source_of(runner: Runner) -> Source:
    return runner.source or Provenance(runner.name, token=runner.token, teams=(runner.team,))


def with_draws(reports: Reports, draws: Draws) -> Reports:
    return replace(reports, draws=draws) if draws.count else reports


def reports_of(rows: Rows, names: Names, stamps: bytes = b"") -> Reports:
    packed = rows.base if isinstance(rows.base, bytes) and len(rows.base) == rows.nbytes else rows.tobytes()
    return Reports(packed, names.of(distinct(rows["worker"])), rows.dtype["values"].shape[0], stamps)


def merged(sets: Sequence[Reports], redos: Sequence[RedoDecision] = ()) -> Reports | None:
    """The sets, merged as a table would. Between reports with no stamps, the earlier set's wins."""
    reports = _merged_rows(sets, redos)
    if not (draws := [one.draws for one in sets if one.draws.rows]):
        return reports
    return replace(reports or Reports(metrics=draws[0].metrics), draws=merged_draws(*draws))


def _merged_rows(sets: Sequence[Reports], redos: Sequence[RedoDecision]) -> Reports | None:
    by_content = {(one.rows, one.stamps): one for one in sets if one.rows}  # replicas mostly agree
    if len(sets := list(by_content.values())) < 2:
        return sets[0] if sets else None
    dtype, cells = cell_dtype(sets[0].metrics), np.concatenate(list(map(_cells_of, sets)))
    shards = cells.view(dtype)["row"]["shard"]
    _, firsts, places = np.unique(shards, return_index=True, return_inverse=True)
    held, names = cells.take(firsts), {0: ""} | {key: name for one in sets for key, name in one.names.items()}
    if (differs := cells != held.take(places)).any():
        bases = (places - shards).compress(differs)
        outdated = Outdated(Outdated.by(redos).generations | INHERITED, names.get)
        resolve(held, dtype, cells.compress(differs), bases, [outdated])
    rows, stamps = held.view(dtype)["row"], held.view(dtype)["stamp"].tobytes()
    return Reports(rows.tobytes(), names_of(rows["worker"], names), sets[0].metrics, stamps)
