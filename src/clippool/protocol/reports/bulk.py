"""Sources with long lists, which are counted one by one. A sample of a job's rows could miss them all.

A job's spec bounds the scores and lengths that its reports list (`provenance.fitted`). Nothing in it
foretells their lost draws or other workers, or how many rivals bring lists of their own.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import Provenance, Source, extra_bytes

BULKY_BYTES = 1024  # about 20 lost draws


def unforeseen_bytes(source: Source) -> int:
    """The `extra_bytes` of its lost draws and other workers."""
    if isinstance(source, str) or not (source.lost or source.others):
        return 0
    return extra_bytes(Provenance("", source.others, lost=source.lost))


def bulk_of(source: Source) -> int:
    """The memory that it takes, or 0 unless it is bulky. Lost draws take twice their encoded size."""
    if isinstance(source, str) or (size := extra_bytes(source)) - len(source.uri) <= BULKY_BYTES:
        return 0
    return size + unforeseen_bytes(source)


class Bulk:
    """The bulky sources of one job's rows, outranked ones too."""

    __slots__ = ("_by_key", "_checked_bytes", "_generation", "size_bytes")

    def __init__(self) -> None:
        self._by_key: dict[int, int] = {}
        self.size_bytes = self._checked_bytes = self._generation = 0

    def add(self, key: int, size_bytes: int) -> None:
        if key not in self._by_key:
            self._by_key[key] = size_bytes
            self.size_bytes += size_bytes

    def is_stale(self, generation: int) -> bool:
        """Whether it has grown by an eighth since `keep_only`, or a redo may have voided some."""
        return self.size_bytes > (self._checked_bytes * 9 // 8 if generation == self._generation else 0)

    def keep_only(self, held: NDArray[np.uint64], generation: int) -> None:
        keys = np.fromiter(self._by_key, np.uint64, len(self._by_key))
        for key in keys[~np.isin(keys, held)].tolist():
            self.size_bytes -= self._by_key.pop(key)
        self._checked_bytes, self._generation = self.size_bytes, generation
