"""The reports that lost their shard to another worker's, which a replica keeps while their job is open.

A redo of the winner's worker puts them first, and may be decided without this replica knowing. Its copy of a
saved one may be the only one in the quorum that closes the job.

Each slice of a table has room for as many as it has shards, and at least `MIN_ROOM`. Past that, those that
rank lowest in their shards go, but only once each replica of an unsealed quorum is known to hold a report
that is no worse. Any later redo then voids the shard, or again leaves such a report on a quorum.

A worker's repeats of a report with another provenance need no quorum. No redo can change their order, so only
the best is kept once they are bulky.

A job from before `THINNING_FORMAT` drops them at once, as its log and its other replicas may do.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import extra_bytes, token_of, workers_of
from clippool.model.shardset import ShardSet
from clippool.protocol.reports.duplicates import Cells, Outdated, are_alike, rank_keys
from clippool.protocol.reports.redone import paint

THINNING_FORMAT = 7  # an earlier release cannot read `Thinned`
MIN_ROOM = 1_024
TRIM_AT = 1.5  # times the room
THINNED_BYTES = 2**20  # in one step, besides the room
MAX_NEW_BYTES = 8 * 2**20  # of provenance, before repeats are dropped

Ranks = NDArray[np.uint64]  # two rows, of which the second breaks ties. Lower is better
Step = tuple[bool, bool]  # of thinning: whether any report went, and whether it was the last step


def _are_better(ones: Ranks, others: Ranks) -> NDArray[np.bool_]:
    are_better: NDArray[np.bool_] = np.where(ones[0] == others[0], ones[1] < others[1], ones[0] < others[0])
    return are_better


class Outranked:
    """One job's. `held` is always its table's cells."""

    __slots__ = (
        "_by_slice",
        "_dtype",
        "_new_bytes",
        "_redone",
        "_room",
        "_slice_shards",
        "asks_quorum",
        "workers",
    )

    def __init__(self, dtype: np.dtype[np.void], slice_shards: int) -> None:
        self._dtype, self._slice_shards, self._room = dtype, slice_shards, max(slice_shards, MIN_ROOM)
        self._by_slice: dict[int, bytearray] = {}
        self._redone: frozenset[int] = frozenset()  # the slices that may have void ones
        self._new_bytes = 0
        self.asks_quorum = False  # before it drops any
        self.workers: set[int] = set()  # of all that it has ever had

    def _unpacked(self, bars: bytes) -> Ranks:
        """A release before format 14 may have logged bars for more cells, or for fewer."""
        ranks, known = np.full((2, self._slice_shards), 2**64 - 1, np.uint64), len(bars) // 16
        ranks[:, :known] = np.frombuffer(bars, np.uint64).reshape(2, -1)[:, : self._slice_shards]
        return ranks

    def _cells(self, packed: bytes | bytearray) -> Cells:
        return np.frombuffer(bytes(packed), (np.void, self._dtype.itemsize))

    def _rows(self, cells: Cells) -> Cells:
        return cells.view(self._dtype)["row"]

    def add(
        self, cells: bytes, held: Callable[[], Cells], outdated: Outdated, *, may_have: bool = False
    ) -> bool:
        """Returns whether that leaves a slice to thin. It `may_have` those of a copy already.

        `cells` is in shard order. They are mostly one or two, for which numpy's calls would cost the most.
        """
        size, view, start, is_full = self._dtype.itemsize, memoryview(cells), 0, False
        self.workers.update(keys := view.cast("Q")[:: size // 8])
        self._new_bytes += sum(extra_bytes(outdated.source_of(key) or "") for key in set(keys))
        shards = view.cast("I")[2 :: size // 4]
        while start < len(shards):
            number = shards[start] // self._slice_shards
            end = bisect_left(shards, (number + 1) * self._slice_shards, start)
            packed, some = self._by_slice.setdefault(number, bytearray()), cells[start * size : end * size]
            packed += self._lacked(packed, self._cells(some)) if may_have else some
            if not self.asks_quorum and len(packed) > self._most_bytes:
                packed[:] = self._trimmed(packed, held(), outdated)
            start, is_full = end, is_full or len(packed) > self._most_bytes
        if self._new_bytes > MAX_NEW_BYTES:
            self._new_bytes = 0
            for packed in self._by_slice.values():
                packed[:] = self._without_repeats(self._ranked(self._cells(packed), outdated), outdated)
        return is_full

    def _without_repeats(self, ranked: Cells, outdated: Outdated) -> bytes:
        """The first of those that have the same shard, generation, workers and token."""
        rows, crews = self._rows(ranked), dict[object, int]()
        keys, places = np.unique(rows["worker"], return_inverse=True)
        sources = ((key, outdated.source_of(key)) for key in keys.tolist())
        numbers = [
            crews.setdefault(key if one is None else (workers_of(one), token_of(one)), len(crews))
            for key, one in sources
        ]
        kinds = np.stack([np.array(numbers, np.uint32).take(places), rows["generation"], rows["shard"]])
        order = np.lexsort(kinds)
        return np.delete(ranked, order[1:][~np.diff(kinds[:, order]).any(axis=0)]).tobytes()

    def _lacked(self, packed: bytearray, cells: Cells) -> bytes:
        own = self._cells(packed)
        known = set(own.compress(np.isin(self._rows(own)["shard"], self._rows(cells)["shard"])).tolist())
        return b"".join(cell for cell in dict.fromkeys(cells.tolist()) if cell not in known)

    @property
    def _most_bytes(self) -> int:
        return int(TRIM_AT * self._room * self._dtype.itemsize)

    def excess_bytes(self) -> dict[int, int]:
        """Of the slices that need thinning, by their first shards."""
        most, step = self._most_bytes, self._slice_shards
        return {at * step: len(packed) - most for at, packed in self._by_slice.items() if len(packed) > most}

    def bars(self, start: int, winners: Sequence[Cells], outdated: Outdated, earlier: bytes = b"") -> bytes:
        """For each shard of the slice from `start`, the worst of the ranks that these replicas hold.

        `earlier` are the bars from another quorum's read of some of the slice. The better of the two holds.
        """
        bars = np.zeros((2, self._slice_shards), np.uint64)
        for cells in winners:
            cells = cells.compress(
                self._rows(cells)["shard"] // self._slice_shards == start // self._slice_shards
            )
            ranks = np.full_like(bars, 2**64 - 1)
            ranks[:, self._rows(cells)["shard"] - start] = self._ranks(cells, outdated)
            bars = np.where(_are_better(bars, ranks), ranks, bars)
        if earlier:
            ranks = self._unpacked(earlier)
            bars = np.where(_are_better(ranks, bars), ranks, bars)
        return bars.tobytes()

    def _ranks(self, cells: Cells, outdated: Outdated) -> Ranks:
        ranks = np.array(rank_keys(cells.view(self._dtype))[::-1], np.uint64)
        if outdated.generations:
            ranks[0, outdated.are_older(self._rows(cells))] += np.uint64(2**32)
        return ranks

    def thin(self, start: int, bars: bytes, held: Callable[[], Cells], outdated: Outdated) -> Iterator[Step]:
        """Trim a slice by a quorum's `bars`, a step at a time."""
        packed, size = self._by_slice.get(start // self._slice_shards, bytearray()), self._dtype.itemsize
        room = self._room * size
        first, step = 0, THINNED_BYTES // size * size
        for left in reversed(range(len(range(room, len(packed), step)) or 1)):
            part, ranks = packed[first : first + room + step], self._unpacked(bars)
            packed[first : first + len(part)] = kept = self._trimmed(part, held(), outdated, ranks)
            first += max(len(kept) - room, 0)
            yield len(kept) < len(part), not left

    def before_redo(self, shards: ShardSet, held: Cells, outdated: Outdated) -> None:
        """Those that go unasked go now, or what stays would depend on the order of arrival."""
        if not self._by_slice:
            return
        for packed in () if self.asks_quorum else self._by_slice.values():
            if len(packed) > self._room * self._dtype.itemsize:
                packed[:] = self._trimmed(packed, held, outdated)
        is_redone = np.zeros(len(held) // self._slice_shards + 1, bool)
        paint(is_redone, ShardSet.of_edges(shards.edges // self._slice_shards), True)
        self._redone |= self._by_slice.keys() & is_redone.nonzero()[0].tolist()

    def _trimmed(
        self, packed: bytearray, held: Cells, outdated: Outdated, bars: Ranks | None = None
    ) -> bytes:
        cells = self._ranked(self._cells(packed), outdated)
        rows = self._rows(cells)
        order = np.lexsort((rows["generation"], rows["worker"], rows["shard"]))
        by_worker = self._rows(cells.take(order))
        is_spent = are_alike(rows, self._rows(held.take(rows["shard"])))
        is_spent[order[1:]] |= are_alike(by_worker[1:], by_worker[:-1])
        cells, shards = cells.compress(~is_spent), rows["shard"].compress(~is_spent)
        order = (np.arange(len(cells)) - shards.searchsorted(shards)).argsort(kind="stable")
        stays = np.arange(len(cells)) < self._room
        if bars is not None:
            stays |= _are_better(self._ranks(cells, outdated), bars[:, shards % self._slice_shards])[order]
        return cells.take(order.compress(stays)).tobytes()

    def _ranked(self, cells: Cells, outdated: Outdated) -> Cells:
        """By shard, and then the best first. The worker's key breaks a tie."""
        rows = self._rows(cells)
        are_older = [outdated.are_older(rows)] if outdated.generations else []
        keys = rows["worker"], *rank_keys(cells.view(self._dtype)), *are_older, rows["shard"]
        return cells.take(np.lexsort(keys))

    def drop_void(self, floors: NDArray[np.uint32]) -> None:
        for packed in map(self._by_slice.__getitem__, self._redone):
            rows = self._rows(cells := self._cells(packed))
            if not (stands := rows["generation"] >= floors.take(rows["shard"])).all():
                packed[:] = cells.compress(stands).tobytes()
        self._redone = frozenset()

    def take_challengers(self, held: Cells, outdated: Outdated, newly: Outdated) -> Iterator[Cells]:
        """Take out those that lost to a report that is `newly` outdated, a slice at a time."""
        for packed in self._by_slice.values() if newly.generations else ():
            cells = self._cells(packed)
            if (may_win := newly.are_older(self._rows(held.take(self._rows(cells)["shard"])))).any():
                packed[:] = cells.compress(~may_win).tobytes()
                yield self._ranked(cells.compress(may_win), outdated)

    def take(self, where: Callable[[Cells], NDArray[np.bool_]], near: Iterable[int] | None = None) -> Cells:
        """Take out those whose rows are wanted, from all slices or from the slices of these cells."""
        taken, slices = [], self._by_slice.keys()
        for number in slices if near is None else slices & {one // self._slice_shards for one in near}:
            cells = self._cells(packed := self._by_slice[number])
            if (is_wanted := where(self._rows(cells))).any():
                packed[:] = cells.compress(~is_wanted).tobytes()
                taken.append(cells.compress(is_wanted).tobytes())
        return self._cells(b"".join(taken))

    def within(self, shards: range) -> Cells:
        """With their fields."""
        numbers = range(shards.start // self._slice_shards, (shards.stop - 1) // self._slice_shards + 1)
        cells = self._cells(b"".join(self._by_slice.get(number, b"") for number in numbers))
        own = self._rows(cells)["shard"]
        return cells.compress((own >= shards.start) & (own < shards.stop)).view(self._dtype)

    def __bool__(self) -> bool:
        return bool(self._by_slice)
