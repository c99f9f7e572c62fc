"""One job's reports: at most one per shard.

The report with the lowest attempt counts, then the one with the earliest stamp. Merging is commutative and
idempotent, so replicas that have seen the same reports hold the same bytes, whatever the order.
"""

import hashlib
import math
import struct
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.reducer import _cells, _rows
from clippool.reducer.messages import Reports

ROW = np.dtype(
    [
        ("shard", "<u4"),
        ("attempt", "<u4"),
        ("estimate", "<f8"),
        ("precision", "<f8"),
        ("n", "<f8"),
        ("worker", "<u8"),
    ]
)
CONFLICTING = 1 << 31  # set in `attempt` once reports of the shard have differed
_LIMITS = struct.Struct("<Qdd")

split_by_job, keep_valid, squeeze, deal = _rows.split_by_job, _rows.keep_valid, _rows.squeeze, _rows.deal


def limits_of(spec: Spec) -> bytes:
    return _LIMITS.pack(spec.shards, *spec.value_range or (-math.inf, math.inf))


class Table(_cells.Cells):
    __slots__ = ("_digest", "_digested_merges", "_rows", "_stamps")

    def __init__(self, shards: int) -> None:
        rows, stamps = bytearray(shards * ROW.itemsize), bytearray(shards * 8)
        super().__init__(rows, stamps)
        self._rows, self._stamps = np.frombuffer(rows, ROW), np.frombuffer(stamps, np.uint64)
        self._digest, self._digested_merges = b"", -1

    def merge(self, reports: Reports) -> int:
        return self.add_stamped(reports.rows, reports.stamps)

    def seen(self) -> NDArray[np.bool_]:
        seen: NDArray[np.bool_] = self._stamps != 0
        return seen

    def has(self, shard: int) -> bool:
        return bool(self._stamps[shard])

    def bitmap(self) -> bytes:
        return np.packbits(self.seen()).tobytes()

    def rows(self) -> Rows:
        """In shard order. It may share memory with the table."""
        return self._rows if self.count == len(self._rows) else self._rows.compress(self.seen())

    def digest(self) -> bytes:
        if self._digested_merges != self.merges:
            self._digest, self._digested_merges = hashlib.sha256(self.rows().data).digest(), self.merges
        return self._digest

    def reports(self, names: Mapping[int, str], *, but: bytes = b"") -> Reports:
        """A copy to send or store, without the shards in the bitmap `but`."""
        wanted = self.seen() & ~from_bitmap(but, len(self._rows)) if but else self.seen()
        rows = self._rows.compress(wanted)
        return Reports(rows.tobytes(), names_in(rows, names), self._stamps[wanted].tobytes())


def from_bitmap(bitmap: bytes, shards: int) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(bitmap, np.uint8), count=shards).view(bool)


def names_in(rows: Rows, names: Mapping[int, str]) -> dict[int, str]:
    workers = np.sort(rows["worker"])
    distinct = workers[:1].tolist() + workers[1:][workers[1:] != workers[:-1]].tolist()
    return dict(zip(distinct, map(names.__getitem__, distinct), strict=True))
