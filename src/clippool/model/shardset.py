"""A set of shard ids, held as sorted inclusive ranges."""

from array import array
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence, Set
from contextlib import suppress
from itertools import chain
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

FEW_SHARDS = 64  # a loop over so few is quicker than the calls to numpy
_NO_ENDS = array("q")


class ShardSet(Set[int]):
    """Iterates over shard ids in order. `ranges` is the form that JSON shows.

    >>> ShardSet.of([3, 1, 2, 7]).ranges
    [[1, 3], [7, 7]]
    """

    __slots__ = ("_edges", "_flat", "_ranges")

    def __init__(self, ranges: Iterable[Sequence[int]] = ()) -> None:
        self._ranges: list[Sequence[int]] | None = list(ranges)
        self._edges: Any = None  # the ranges as an array of (first, last); a large set may have only this
        self._flat = _NO_ENDS  # or only their ends in turn, which need no numpy

    @classmethod
    def compact(cls, ranges: Any) -> "ShardSet":
        """With no list for each of many ranges, since the garbage collector would keep visiting those."""
        made = cls(ranges)
        with suppress(TypeError, OverflowError):
            if made.range_count > FEW_SHARDS and set(map(len, ranges)) == {2}:
                made._flat, made._ranges = array("q", chain.from_iterable(ranges)), None
        return made

    @classmethod
    def of_edges(cls, edges: "NDArray[Any]") -> "ShardSet":
        made = cls()
        made._ranges, made._edges = None, edges
        return made

    @property
    def ranges(self) -> list[Sequence[int]]:
        if self._ranges is None:
            self._ranges = self.some_ranges(0, self.range_count)
        return self._ranges

    @property
    def edges(self) -> "NDArray[np.int64]":
        """`ranges` as an array of (first, last)."""
        import numpy as np

        if self._edges is None:
            return np.fromiter(chain.from_iterable(self.ranges), np.int64).reshape(-1, 2)
        edges: NDArray[np.int64] = self._edges
        return edges

    @property
    def range_count(self) -> int:
        if self._ranges is not None:
            return len(self._ranges)
        return len(self._flat) // 2 or len(self._edges)

    def some_ranges(self, start: int, end: int) -> list[Sequence[int]]:
        """`ranges[start:end]`, without making the rest."""
        if self._ranges is not None:
            return self._ranges[start:end]
        edges: Any = (
            memoryview(self._flat).cast("B").cast("q", (self.range_count, 2)) if self._flat else self._edges
        )
        some: list[Sequence[int]] = edges[start:end].tolist()
        return some

    @classmethod
    def of(cls, shards: Iterable[int]) -> "ShardSet":
        import numpy as np  # kept out of the client's start-up

        return cls.of_sorted(np.unique(np.fromiter(shards, np.int64)))

    @classmethod
    def _from_iterable(cls, it: Iterable[Any]) -> Any:
        return cls.of(it)

    @classmethod
    def of_sorted(cls, shards: "NDArray[Any]") -> "ShardSet":
        """From an ascending array with no repeats."""
        if not len(shards):
            return cls()
        first, last = int(shards[0]), int(shards[-1])
        if last - first + 1 == len(shards):
            return cls([[first, last]])
        if len(shards) <= FEW_SHARDS:
            ranges: list[list[int]] = []
            for shard in shards.tolist():
                if ranges and ranges[-1][1] == shard - 1:
                    ranges[-1][1] = shard
                else:
                    ranges.append([shard, shard])
            return cls(ranges)
        import numpy as np

        gaps = (shards[1:] - shards[:-1] != 1).nonzero()[0]
        edges = np.empty((len(gaps) + 1, 2), np.int64)
        edges[0, 0], edges[:-1, 1], edges[1:, 0], edges[-1, 1] = first, shards[gaps], shards[1:][gaps], last
        return cls.of_edges(edges)

    def complement(self, shards: int) -> "ShardSet":
        """The ids from 0 to `shards` - 1 that are not in this set."""
        if self._edges is not None:
            import numpy as np

            edges = np.concatenate([[-1], self._edges.ravel(), [shards]]).reshape(-1, 2)
            edges += 1, -1
            return self.of_edges(edges.compress(edges[:, 0] <= edges[:, 1], axis=0))
        starts = [0, *(last + 1 for _, last in self.ranges)]
        ends = [*(first - 1 for first, _ in self.ranges), shards - 1]
        return ShardSet([first, last] for first, last in zip(starts, ends, strict=True) if first <= last)

    def __contains__(self, shard: Any) -> bool:
        ranges = self.ranges if self._edges is None else self._edges
        at = bisect_right(ranges, shard, key=lambda pair: pair[0])
        return at > 0 and bool(shard <= ranges[at - 1][1])

    def __iter__(self) -> Iterator[int]:
        return chain.from_iterable(range(first, last + 1) for first, last in self.ranges)

    def __len__(self) -> int:
        if self._edges is not None:
            return int((self._edges[:, 1] - self._edges[:, 0] + 1).sum())
        return sum(last - first + 1 for first, last in self.ranges)

    def __bool__(self) -> bool:
        return self.range_count > 0

    def __eq__(self, other: object) -> bool:
        if isinstance(other, ShardSet):
            return self.ranges == other.ranges
        if isinstance(other, list):
            return other == self.ranges or other == list(self)
        return super().__eq__(other)

    def __repr__(self) -> str:
        return f"ShardSet({self.ranges})"
