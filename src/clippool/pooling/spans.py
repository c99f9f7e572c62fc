"""Spans, which prove `clip_bound`, and segments, which let one array operation serve every group.

A neighbour is the same job with one report removed, or replaced by any valid report from any worker. A span
is an array of three rows: the least that a quantity can be on any neighbour, its value here, and the most.
A span of booleans reads: surely, here, possibly. Spans over reports or workers cover those that the change
leaves alone. A rising function maps a span to a span, and a falling one does if its argument is flipped with
`[::-1]`. To learn what the estimator does, ignore the flips and every term in `SIDES`.
"""

from functools import cached_property
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[Any]  # float64; the stubs lose track of that in sums with masks and counts
Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]
Span = NDArray[Any]

LO, MID, HI = range(3)
SIDES = np.array([[-1], [0], [1]])
_ROWS = SIDES + 1
_START = np.zeros(1, np.intp)
HUGE = 1e70  # past every valid pull, and unlike infinity safe to multiply by 0
TINY = 1e-150


def fade(value: Span, start: Span, end: float) -> Span:
    """1 up to `start`, 0 from `end` times `start`, and linear between."""
    faded = end * start - value[::-1]
    faded /= (end - 1) * start
    np.copyto(faded, 1.0, where=value[::-1] <= start)  # exactly, whatever the rounding
    np.copyto(faded, 0.0, where=faded < 0)
    return faded


def loosened(value: Floats, slack: Any) -> Span:
    """The span of a value that is never negative and moves by at most `slack`."""
    return np.maximum(value + SIDES * slack, 0.0)


def magnitude(span: Span) -> Span:
    low, high = np.maximum(span[LO], -span[HI]), np.maximum(-span[LO], span[HI])
    return np.array([np.maximum(low, 0.0), np.abs(span[MID]), high])


class Segments:
    """Consecutive parts of an array, none empty, such as each group's reports. All work on the last axis.

    With one segment, counts and the ranks made from them are plain ints: numpy takes a microsecond for any
    operation, however small the array.
    """

    def __init__(self, counts: Ints | int) -> None:
        if isinstance(counts, np.ndarray) and len(counts) > 1:
            self.counts: Any = counts
            self.ends: Any = counts.cumsum()
            self.is_one, self.starts, self.total = False, self.ends - counts, int(self.ends[-1])
        else:
            self.total = self.counts = self.ends = counts if isinstance(counts, int) else counts.item()
            self.is_one, self.starts = True, _START

    def __len__(self) -> int:
        return len(self.starts)

    @cached_property
    def slices(self) -> list[slice]:
        return [slice(start, end) for start, end in pairwise([*self.starts.tolist(), self.total])]

    def each(self, values: NDArray[Any]) -> NDArray[Any]:
        """Repeat each segment's value for its members. One segment is left to broadcasting."""
        return values if self.is_one else values.repeat(self.counts, axis=-1)

    def sum(self, values: Floats) -> Floats:
        """Unlike `np.sum` and `@`, this adds in the same order on every processor and release of numpy."""
        return np.add.reduceat(values, self.starts, axis=-1)

    def count(self, mask: Mask) -> Any:
        if self.is_one and mask.ndim == 1:
            return int(np.count_nonzero(mask))
        return np.add.reduceat(mask, self.starts, axis=-1, dtype=np.int64)

    def max(self, values: Floats) -> Floats:
        return np.maximum.reduceat(values, self.starts, axis=-1)

    def min(self, values: Floats) -> Floats:
        return np.minimum.reduceat(values, self.starts, axis=-1)

    def sorted(self, values: Floats) -> Floats:
        values = values.copy()
        if self.is_one:
            values.sort()
            return values
        for part in self.slices:
            values[..., part].sort()
        return values

    def at(self, ascending: Floats, rank: Any, changes: Any = 1, past_end: float = 0.0) -> Span:
        """Each segment's value at a rank, where the largest has rank 1. The values or the rank may be a span.

        Adding, removing or changing a value moves the value at a rank by at most one place. That holds too
        where the rank grows with the count, by at most 1 for each value. `changes` may be a pair: how many
        places it can move down, and how many up.
        """
        down, up = changes if isinstance(changes, tuple) else (changes, changes)
        if self.is_one:
            low, here, high = rank.ravel().tolist() if isinstance(rank, np.ndarray) else (rank,) * 3
            low, high = low + down, high - up
            if min(low, here, high) > 0 and max(low, here, high) <= self.total:
                lows, values, highs = (ascending,) * 3 if ascending.ndim == 1 else ascending
                return np.array([lows[-low], values[-here], highs[-high]])[:, None]
        ranks = rank - (SIDES * up if down is up else np.array([[-down], [0], [up]]))
        places = self.ends - ranks
        if ascending.ndim == 2:
            places += _ROWS * self.total
        found: Span = ascending.take(places, mode="clip")
        np.copyto(found, HUGE, where=ranks < 1)
        found[ranks > self.counts] = past_end
        return found

    def nth(self, values: Floats, rank: Any, changes: Any = 1, past_end: float = 0.0) -> Span:
        return self.at(self.sorted(values), rank, changes, past_end)


def some(values: Any) -> bool:
    """`values.any()`, without the setting up that is most of its cost for a small array."""
    return bool(np.count_nonzero(values))


def every(values: NDArray[Any]) -> bool:
    return bool(np.count_nonzero(values) == values.size)


def total(values: Floats) -> Any:
    """The sum over the last axis, which must not be empty, in the same order as `Segments.sum`."""
    return np.add.reduceat(values, _START, axis=-1)[..., 0]


def with_job(of_groups: Floats, of_job: float) -> Floats:
    """`np.append`, in half the time."""
    return np.array([*of_groups.tolist(), of_job])


def middle_rank(count: Any) -> Any:
    return (count + 1) // 2


def quartile_rank(count: Any) -> Any:
    """The upper quartile. Never the largest, which one report could set."""
    return count // 4 + 1 + (count < 4)
