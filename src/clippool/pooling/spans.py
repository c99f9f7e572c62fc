"""Spans: a quantity's value on these reports, with the least and the most it can be on any neighbour.

A neighbour is the same reports with one removed, or replaced by any valid report from any worker.
Each step of the estimator maps spans to spans, so the estimate's own span proves `clip_bound`.
To learn what the estimator does, read only `mid`. A span of arrays covers the reports, or the workers,
that the change leaves alone.
"""

import math
from collections.abc import Callable, Iterator
from typing import Generic, TypeVar

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]
Indexes = NDArray[np.intp]
Hashes = NDArray[np.uint64]
ReportSet = int  # bit i stands for report i: on an int, `&`, `|` and `~` cost far less than on a mask
T = TypeVar("T")
U = TypeVar("U")

LO, MID, HI = SIDES = range(3)
ROUNDING = 1e-12


class Span(Struct, Generic[T], frozen=True, gc=False):
    """A fit makes about a hundred, and a `Struct` is quicker to make than a named tuple."""

    lo: T
    mid: T
    hi: T

    def __len__(self) -> int:
        return len(SIDES)

    def __iter__(self) -> Iterator[T]:
        return iter((self.lo, self.mid, self.hi))

    def __getitem__(self, side: int) -> T:
        return (self.lo, self.mid, self.hi)[side]

    @property
    def flipped(self) -> "Span[T]":
        """For the argument of a function that falls as that argument rises."""
        return Span(self.hi, self.mid, self.lo)


def exactly(value: T) -> Span[T]:
    return Span(value, value, value)


def each(function: Callable[[T], U], span: Span[T]) -> Span[U]:
    """Apply a function that never falls as its argument rises."""
    lo, mid, hi = span.lo, span.mid, span.hi
    value = function(mid)
    return Span(value if lo is mid else function(lo), value, value if hi is mid else function(hi))


def loosened(limit: Span[float], slack: float) -> Span[float]:
    """The limit that a value must be within surely, here and possibly, if the value can move by `slack`."""
    return Span(limit.lo - slack, limit.mid, limit.hi + slack)


def times(factor: float, span: Span[float]) -> Span[float]:
    return Span(factor * span.lo, factor * span.mid, factor * span.hi)


def product(left: Span[Floats], right: Span[Floats]) -> Span[Floats]:
    """Of arrays that are never negative."""
    mid = left.mid * right.mid
    lo = mid if left.lo is left.mid and right.lo is right.mid else left.lo * right.lo
    hi = mid if left.hi is left.mid and right.hi is right.mid else left.hi * right.hi
    return Span(lo, mid, hi)


def ratio(above: Span[float], below: Span[float]) -> Span[float]:
    """Of numbers that are never negative."""
    return Span(*(a / b if b > 0 else math.inf for a, b in zip(above, below.flipped, strict=True)))


def widened(span: Span[float], slack: float) -> Span[float]:
    """Allow a number that is never negative to move `slack` further."""
    return Span(max(span.lo - slack, 0.0), span.mid, span.hi + slack)


def magnitude(span: Span[float]) -> Span[float]:
    return Span(max(span.lo, -span.hi, 0.0), abs(span.mid), max(-span.lo, span.hi))


def greatest(one: Span[float], other: Span[float]) -> Span[float]:
    a, b, c, x, y, z = one.lo, one.mid, one.hi, other.lo, other.mid, other.hi
    return Span(x if x > a else a, y if y > b else b, z if z > c else c)


def least(one: Span[float], other: Span[float]) -> Span[float]:
    a, b, c, x, y, z = one.lo, one.mid, one.hi, other.lo, other.mid, other.hi
    return Span(x if x < a else a, y if y < b else b, z if z < c else c)


def ordered(values: Floats) -> Floats:
    """Largest first."""
    values = values.copy()
    values.sort()
    return values[::-1]


def nth(descending: Floats, rank: int, past_end: float = 0.0) -> float:
    """The value at a rank, where the largest has rank 1."""
    return math.inf if rank < 1 else descending.item(rank - 1) if rank <= len(descending) else past_end


def at_rank(descending: Floats, rank: int, past_end: float = 0.0) -> Span[float]:
    """Adding, removing or changing one value moves the value at a rank by at most one place.

    That holds too if the rank depends on the count, so long as it gains at most 1 per value added.
    """
    if 1 < rank < len(descending):
        return Span(descending.item(rank), descending.item(rank - 1), descending.item(rank - 2))
    return Span(
        nth(descending, rank + 1, past_end),
        nth(descending, rank, past_end),
        nth(descending, rank - 1, past_end),
    )


def at_rank_of(descending: Span[Floats], rank: int, changes: int, past_end: float = 0.0) -> Span[float]:
    """`at_rank` for several changes, where the unchanged values have spans of their own."""
    lo, mid, hi = descending.lo, descending.mid, descending.hi
    return Span(
        nth(lo, rank + changes, past_end), nth(mid, rank, past_end), nth(hi, rank - changes, past_end)
    )


def upper_quartile_rank(count: int) -> int:
    """Never the largest, which one report could set."""
    return max(count // 4 + 1, 2)


def sum_of_two_largest(values: Floats) -> float:
    return sum(ordered(values)[:2].tolist(), 0.0)
