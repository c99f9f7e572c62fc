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
from clippool.reducer import _rows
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

split_by_job, keep_valid, squeeze = _rows.split_by_job, _rows.keep_valid, _rows.squeeze


def limits_of(spec: Spec) -> bytes:
    return _LIMITS.pack(spec.shards, *spec.value_range or (-math.inf, math.inf))


class Table:
    __slots__ = ("_digest", "_row_bytes", "_rows", "_stamp_bytes", "_stamps", "count")

    def __init__(self, shards: int) -> None:
        self._row_bytes, self._stamp_bytes = bytearray(shards * ROW.itemsize), bytearray(shards * 8)
        self._rows = np.frombuffer(self._row_bytes, ROW)
        self._stamps = np.frombuffer(self._stamp_bytes, np.uint64)  # 0: no report yet
        self._digest = b""
        self.count = 0

    def add(self, squeezed: bytes, first_stamp: int) -> int:
        """Merge a run of valid reports, stamped one by one from `first_stamp`. Returns how many are new."""
        new_shards = _rows.add_squeezed(self._row_bytes, self._stamp_bytes, squeezed, first_stamp)
        self._digest = b""
        self.count += new_shards
        return new_shards

    def merge(self, reports: Reports) -> int:
        new_shards = _rows.merge(self._row_bytes, self._stamp_bytes, reports.rows, reports.stamps)
        self._digest = b""
        self.count += new_shards
        return new_shards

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
        self._digest = self._digest or hashlib.sha256(self.rows().data).digest()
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
