"""The estimator's commonest passes over a job's reports. They are arithmetic, and decide nothing.

For a few thousand reports, a call of numpy costs more than its loop. So the server runs these in
`_passes.c`, which gives the same bits. The client lacks that module. See journal/3162.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any, Protocol, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

try:
    from clippool.pooling import _passes
except ImportError:
    _passes = None  # type: ignore[assignment]

Floats = Any  # an array of float64, or one number that stands for every element
Ints = NDArray[np.int64]
Keys = NDArray[np.uint64]
F = TypeVar("F", bound=Callable[..., Any])


class _Groups(Protocol):
    several: bool

    def each(self, by_group: Floats) -> Floats: ...
    def sum(self, values: Floats) -> Floats: ...
    def max(self, values: Floats) -> Floats: ...


def _native(in_numpy: F) -> F:
    return cast(F, partial(getattr(_passes, in_numpy.__name__), in_numpy)) if _passes else in_numpy


@_native
def count(values: Any) -> int:
    return int(np.count_nonzero(values))


@_native
def most(values: Floats) -> float:
    return float(values[values.argmax()] if isinstance(values, np.ndarray) else values)


@_native
def total(values: Any, axis: int = 0) -> Floats:
    """`np.sum` costs microseconds more to set up."""
    return np.add.reduce(values, axis)


@_native
def dot(one: Floats, other: Floats) -> Floats:
    """`@` would add in another order on another processor."""
    return np.add.reduce(one * other)


@_native
def sum_by(owner: Ints, values: Floats | None, owners: int) -> Floats:
    """With no values, it counts."""
    return np.bincount(owner, values, owners)


@_native
def product_by(owner: Ints, values: Floats, owners: int) -> Floats:
    np.multiply.at(found := np.ones(owners), owner, values)
    return found


@_native
def max_by(owner: Ints, values: Floats, owners: int, if_none: float) -> Floats:
    np.maximum.at(found := np.full(owners, if_none, float), owner, values)
    return found


@_native
def picked(table: Any, places: Ints) -> Any:
    return table.take(places)


def picked_flags(table: Any, places: Ints) -> Any:
    """Most flags are the same for all."""
    found = count(table)
    return np.full(len(places), found > 0) if found in (0, len(table)) else picked(table, places)


@_native
def marked(places: Ints, size: int) -> NDArray[np.bool_]:
    found = np.zeros(size, bool)
    found[places] = True
    return found


@_native
def sum_picked(owner: Ints, table: Floats, places: Ints, owners: int) -> Floats:
    return np.bincount(owner, table.take(places), owners)


@_native
def run_sums(values: Floats, starts: Ints) -> Floats:
    return np.add.reduceat(values, starts)


@_native
def fade(value: Floats, start: Floats, end: float) -> Floats:
    """1 up to `start`, 0 from `end` times `start`, and linear between."""
    return np.maximum(1 - np.maximum(value - start, 0.0) / ((end - 1) * start), 0.0)


@_native
def ranked(keys: Keys) -> tuple[Keys, Ints]:
    """The distinct keys in order, and each key's place among them. Each 0 has a place of its own."""
    (order, ascending), zeros = _in_order(keys), len(keys) - count(keys)
    is_first, places = np.empty(len(keys), bool), np.empty(len(keys), np.int64)
    is_first[: zeros + 1] = True
    np.not_equal(ascending[zeros + 1 :], ascending[zeros:-1], out=is_first[zeros + 1 :])
    places[order] = is_first.cumsum() - 1
    return ascending.compress(is_first), places


def _in_order(keys: NDArray[np.uint64]) -> tuple[Ints, NDArray[np.uint64]]:
    """The keys' stable order, and the keys in it.

    Hashes differ in their high bits. So the low bits can carry their places through a sort, which is
    quicker than `argsort`.
    """
    low = 2 ** len(keys).bit_length() - 1
    packed = keys & np.uint64(2**64 - 1 - low) | np.arange(len(keys), dtype=np.uint64)
    packed.sort()
    ascending = keys[order := packed.view(np.int64) & low]
    if count(ascending[1:] < ascending[:-1]):
        ascending = keys[order := keys.argsort(kind="stable")]
    return order, ascending


@_native
def weighed(groups: _Groups, full: Floats, kept: Floats, values: Floats) -> tuple[Floats, Floats, Floats]:
    """The weights `full` times `kept`, and each group's sums of them and of the weighted values."""
    weights = full * kept
    return weights, groups.sum(weights), groups.sum(weights * values)


@_native
def moments(groups: _Groups, parts: Floats, terms: Floats, errors: Floats) -> tuple[Floats, ...]:
    """Each group's sums of p ** 2, (p * e) ** 2, t ** 2 and t ** 3, and its largest t ** 2."""
    squares = terms * terms
    sums = map(groups.sum, (parts * parts, np.square(parts * errors), squares, squares * terms))
    return *sums, groups.max(squares)


@_native
def order_within(report: Ints, keys: Ints) -> Ints:
    """The stable order by report, and then by these keys of 32 bits."""
    return (report << 32 | keys).argsort(kind="stable")


@_native
def parts_of(report: Ints, runner: Ints) -> tuple[Ints, Ints, Ints, Ints]:
    """Numbers the distinct pairs in order. Gives each one's number, and each number's pair and count."""
    ascending, is_new = (
        (keys := report << 32 | runner)[order := keys.argsort(kind="stable")],
        np.ones(len(keys), bool),
    )
    np.not_equal(ascending[1:], ascending[:-1], out=is_new[1:])
    sizes, places = np.diff(starts := is_new.nonzero()[0], append=len(keys)), np.empty(len(keys), np.int64)
    places[order] = np.arange(len(starts)).repeat(sizes)
    return places, ascending[starts] >> 32, ascending[starts] & (2**32 - 1), sizes


@_native
def ranks(report: Ints, values: Floats) -> Floats:
    """For each value, the share of its report's values that are below it, less the share above."""
    with np.errstate(over="ignore"):
        short = values.astype(np.float32) + np.float32(0)
    if ((short == values) & (values >= 0)).all():  # as lengths and passes are
        level, *_, ties = parts_of(report, short.view(np.int32).astype(np.int64))
    else:
        level, *_, ties = parts_of(report, np.unique(values, return_inverse=True)[1])
    sizes = np.bincount(report)
    return ((2 * ties.cumsum() - ties)[level] - (2 * sizes.cumsum() - sizes)[report]) / sizes[report]


@_native
def searched(ascending: Ints, keys: Ints) -> Ints:
    return ascending.searchsorted(keys)


@_native
def row_moments(values: Floats, size: int) -> tuple[Floats, Floats, Floats]:
    """The mean, the sum of squared deviations and the count of each row of this size. NaN is no value.

    Each sum is rounded only once.
    """
    values = np.ascontiguousarray(values.reshape(-1, size).T)  # numpy is slow along short rows
    n = (has := values == values).sum(axis=0, dtype=np.float64)
    with np.errstate(all="ignore"):
        mean = _exact_sums(np.where(has, values, 0.0)) / n
        mean = np.where(n > 0, mean.clip(np.fmin.reduce(values), np.fmax.reduce(values)), 0.0) + 0.0
        deviations = np.where(has, values - mean, 0.0)
        return mean, _exact_sums(deviations * deviations), n


def _exact_sums(matrix: Floats) -> Floats:
    """`math.fsum` of each column.

    Adding a large power of two and taking it away again cuts off leading bits, which add up with no rounding.
    Two such cuts leave nothing of most numbers, and the sum of the two sums is then rounded only once.
    """
    room = len(matrix).bit_length() + 1
    large, sums, rest = np.ldexp(1.0, np.frexp(np.abs(matrix).max(axis=0))[1] + room), 0.0, matrix
    for power in large, np.ldexp(large, room - 53):
        leading = (rest + power) - power
        sums, rest = sums + leading.sum(axis=0), rest - leading
    found: Floats = np.asarray(sums)
    is_left = rest.any(axis=0)
    found[is_left] = list(map(math.fsum, matrix.T[is_left].tolist()))
    return found
