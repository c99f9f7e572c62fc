"""The shards of a redo, which may be 500,000 ranges. Many messages carry them, so many ranges are packed."""

import zlib
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from clippool.model.shardset import ShardSet

MAX_PLAIN_RANGES = 500
SHARDS_PER_RANGE = 50  # a pass over so many shards takes as long as one range does in a loop


class Redo(Protocol):
    """A request or a decision. One of the two fields is empty."""

    @property
    def shards(self) -> list[tuple[int, int]]: ...

    @property
    def packed(self) -> bytes: ...


def fields_of(shards: ShardSet) -> tuple[list[tuple[int, int]], bytes]:
    """A `Redo`'s `shards` and `packed`."""
    if shards.range_count <= MAX_PLAIN_RANGES:
        return [(first, last) for first, last in shards.ranges], b""
    return [], pack_ranges(shards)


def shards_of(redo: Redo) -> ShardSet:
    return unpack_ranges(redo.packed) if redo.packed else ShardSet(map(list, redo.shards))


def pack_ranges(ids: ShardSet) -> bytes:
    return zlib.compress(np.diff(ids.edges.ravel(), prepend=0).astype("<u4").tobytes(), 1) if ids else b""


def unpack_ranges(packed: bytes) -> ShardSet:
    if not packed:
        return ShardSet()
    steps = np.frombuffer(zlib.decompress(packed), "<u4")
    return ShardSet.of_edges(steps.cumsum(dtype=np.int64).reshape(-1, 2))


def paint(cells: NDArray[Any], shards: ShardSet, value: int, start: int = 0) -> None:
    """Set those shards' cells. The first cell is shard `start`'s.

    >>> paint(cells := np.zeros(6, int), ShardSet([(10, 12), (15, 15)]), 7, 10)
    >>> cells.tolist()
    [7, 7, 7, 0, 0, 7]
    """
    if shards.range_count * SHARDS_PER_RANGE <= len(cells):
        for first, last in shards.ranges:
            cells[first - start : last - start + 1] = value
        return
    (firsts, lasts), size = (shards.edges - start).T, len(cells) + 1
    depth = np.bincount(firsts, minlength=size) - np.bincount(lasts + 1, minlength=size)
    cells[depth.cumsum()[:-1] > 0] = value
