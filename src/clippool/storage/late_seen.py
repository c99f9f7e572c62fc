"""Remembers which late rows the chains that grow have, so that a repeat is known without a read."""

from collections import OrderedDict
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.protocol.reports.late import stamps_of
from clippool.protocol.reports.values import Reports
from clippool.storage.index import Keys, row_hashes

MAX_BYTES, BYTES_A_JOB, BYTES_A_ROW = 48 * 2**20, 600, 20


class Seen(NamedTuple):
    """A job's different rows."""

    hashes: Keys = np.zeros(0, np.uint64)  # ascending, without their stamps
    stamps: Keys = np.zeros(0, np.uint64)  # the earliest of each
    shards: NDArray[np.uint32] = np.zeros(0, np.uint32)

    @classmethod
    def of(cls, reports: Reports) -> "Seen":
        return cls().plus(cls.unsorted(reports))[0]

    @classmethod
    def unsorted(cls, reports: Reports) -> "Seen":
        """Only for `plus`. It does not keep the rows alive."""
        rows = reports.array
        return cls(row_hashes(rows), stamps_of([reports]), rows["shard"].copy())

    def plus(self, more: "Seen") -> tuple["Seen", NDArray[np.intp]]:
        """Also gives the places in `more`, which has any order, of the rows that are new or came earlier."""
        hashes, stamps = (
            np.concatenate([self.hashes, more.hashes]),
            np.concatenate([self.stamps, more.stamps]),
        )
        shards = np.concatenate([self.shards, more.shards])
        order = hashes.argsort(kind="stable")
        ascending = hashes.take(order)
        if (repeats := ascending[1:] == ascending[:-1]).any():
            is_first = np.append(True, ~repeats)
            by_hash = stamps.take(order)
            numbers = is_first.cumsum() - 1
            earliest = (
                by_hash == np.minimum.reduceat(by_hash, is_first.nonzero()[0]).take(numbers)
            ).nonzero()[0]
            order = order.take(earliest.take(np.unique(numbers.take(earliest), return_index=True)[1]))
            ascending = hashes.take(order)
        known = len(self.hashes)
        return Seen(ascending, stamps.take(order), shards.take(order)), order[order >= known] - known

    @property
    def size_bytes(self) -> int:
        return BYTES_A_JOB + BYTES_A_ROW * len(self.hashes)


class RecentlySeen:
    """An entry holds for the chain whose newest record is at its place."""

    def __init__(self) -> None:
        self._entries: OrderedDict[int, tuple[int, Seen]] = OrderedDict()
        self._size_bytes = 0

    def get(self, key: int, place: int) -> Seen | None:
        entry = self._entries.get(key)
        return entry[1] if entry and entry[0] == place else None

    def put(self, key: int, place: int, seen: Seen) -> None:
        if old := self._entries.pop(key, None):
            self._size_bytes -= old[1].size_bytes
        while self._entries and self._size_bytes + seen.size_bytes > MAX_BYTES:
            self._size_bytes -= self._entries.popitem(last=False)[1][1].size_bytes
        self._entries[key] = place, seen
        self._size_bytes += seen.size_bytes
