"""The reports that lost their shard to another worker's, which a replica keeps while their job is open.

A redo of the winner's worker puts them first, and may be decided without this replica knowing. Its copy of a
saved one may be the only one in the quorum that closes the job.

Each slice of a table has room for as many as it has shards, and at least `MIN_ROOM`. Past that, those that
rank lowest in their shards go. What stays does not depend on the order of arrival, so a replay agrees.
"""

from bisect import bisect_left
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from clippool.protocol.rivals import Cells, Outdated, are_alike, rank_keys

MIN_ROOM = 1_024
TRIM_AT = 1.5  # times the room


class Beaten:
    """One job's. `held` is always its table's cells."""

    __slots__ = ("_by_slice", "_dtype", "_room", "_slice_shards")

    def __init__(self, dtype: np.dtype[np.void], slice_shards: int) -> None:
        self._dtype, self._slice_shards, self._room = dtype, slice_shards, max(slice_shards, MIN_ROOM)
        self._by_slice: dict[int, bytearray] = {}

    def _cells(self, packed: bytes | bytearray) -> Cells:
        return np.frombuffer(bytes(packed), (np.void, self._dtype.itemsize))

    def _rows(self, cells: Cells) -> Cells:
        return cells.view(self._dtype)["row"]

    def add(self, cells: Cells, held: Cells, outdated: Outdated, *, may_have: bool = False) -> None:
        """`cells` is in shard order. It `may_have` those of a copy already."""
        shards, start = self._rows(cells)["shard"], 0
        while start < len(cells):
            number = shards.item(start) // self._slice_shards
            end = bisect_left(shards, (number + 1) * self._slice_shards, start)
            packed = self._by_slice.setdefault(number, bytearray())
            packed += cells[start:end].tobytes()
            if may_have:
                both = self._cells(packed)
                packed[:] = both.take(np.sort(np.unique(both, return_index=True)[1])).tobytes()
            if len(packed) > TRIM_AT * self._room * self._dtype.itemsize:
                self._trim(packed, held, outdated)
            start = end

    def trim(self, held: Cells, outdated: Outdated) -> None:
        """Call before a redo changes the ranks."""
        for packed in self._by_slice.values():
            if len(packed) > self._room * self._dtype.itemsize:
                self._trim(packed, held, outdated)

    def _trim(self, packed: bytearray, held: Cells, outdated: Outdated) -> None:
        cells = self._ranked(self._cells(packed), outdated)
        rows = self._rows(cells)
        order = np.lexsort((rows["generation"], rows["worker"], rows["shard"]))
        by_worker = self._rows(cells.take(order))
        is_spent = are_alike(rows, self._rows(held.take(rows["shard"])))
        is_spent[order[1:]] |= are_alike(by_worker[1:], by_worker[:-1])
        cells, shards = cells.compress(~is_spent), rows["shard"].compress(~is_spent)
        ranks = np.arange(len(cells)) - shards.searchsorted(shards)
        packed[:] = cells.take(ranks.argsort(kind="stable")[: self._room]).tobytes()

    def _ranked(self, cells: Cells, outdated: Outdated) -> Cells:
        """By shard, and then the best first. The worker's key breaks a tie."""
        rows = self._rows(cells)
        are_older = [outdated.are_older(rows)] if outdated.generations else []
        keys = rows["worker"], *rank_keys(cells.view(self._dtype)), *are_older, rows["shard"]
        return cells.take(np.lexsort(keys))

    def drop_void(self, floors: NDArray[np.uint32]) -> None:
        for packed in self._by_slice.values():
            rows = self._rows(cells := self._cells(packed))
            if not (stands := rows["generation"] >= floors.take(rows["shard"])).all():
                packed[:] = cells.compress(stands).tobytes()

    def take_challengers(self, held: Cells, outdated: Outdated) -> Iterator[Cells]:
        """Take out those that lost to a report that is now outdated, a slice at a time."""
        for packed in self._by_slice.values() if outdated.generations else ():
            cells = self._cells(packed)
            if (may_win := outdated.are_older(self._rows(held.take(self._rows(cells)["shard"])))).any():
                packed[:] = cells.compress(~may_win).tobytes()
                yield self._ranked(cells.compress(may_win), outdated)

    def within(self, shards: range) -> Cells:
        """With their fields."""
        numbers = range(shards.start // self._slice_shards, (shards.stop - 1) // self._slice_shards + 1)
        cells = self._cells(b"".join(self._by_slice.get(number, b"") for number in numbers))
        own = self._rows(cells)["shard"]
        return cells.compress((own >= shards.start) & (own < shards.stop)).view(self._dtype)

    def __bool__(self) -> bool:
        return bool(self._by_slice)
