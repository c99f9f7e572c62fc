"""State in columns: tables whose rows are reused, and arenas that give each owner a range of rows."""

from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from clippool.model import _spans
from clippool.model.spans import spans

Array = NDArray[Any]
NO_ROWS: Array = np.zeros(0, np.intp)
FIRST_ROWS = 2
PACKED_FROM = 1000  # keys
SPARSE = 8  # an arena is packed once it uses under one row in so many


def column(dtype: DTypeLike, blank: object = 0, width: int = 0) -> Array:
    """Declares a column in the body of a `Table` or an `Arena`. A row that is not in use holds `blank`."""
    return np.full((1, width) if width else 1, blank, dtype)


class _Columns:
    _blanks: dict[str, Array]
    _empty: dict[str, Array]

    def __init_subclass__(cls) -> None:
        cls._blanks = {name: one for name, one in vars(cls).items() if isinstance(one, np.ndarray)}
        cls._empty = {name: one[:0] for name, one in cls._blanks.items()}

    def __init__(self) -> None:
        self.capacity = 0

    def _rebuild(self, capacity: int, kept: list[slice], count: int = 0) -> None:
        """The kept rows come first, and the rest are blank."""
        for name, blank in self._blanks.items():
            old, new = getattr(self, name), np.zeros((capacity, *blank.shape[1:]), blank.dtype)
            if kept:
                np.concatenate(list(map(old.__getitem__, kept)), out=new[:count])
            if blank.item(0) != 0:
                new[count:] = blank
            setattr(self, name, new)
        self.capacity = capacity


class Table(_Columns):
    """Row 0 is never in use, so it can stand for "none". Adding rows may replace the columns' arrays."""

    def __init__(self) -> None:
        super().__init__()
        self.count = 0
        self.shrink()

    def shrink(self) -> None:
        """Give back its memory, if it is empty."""
        if not self.count and self.capacity != FIRST_ROWS:
            self._rebuild(FIRST_ROWS, [])
            self._free = np.arange(FIRST_ROWS)[::-1].copy()

    def add(self, count: int) -> Array:
        if (free := self.capacity - 1 - self.count) < count:
            old = self.capacity
            self._rebuild(max(2 * old, old + count - free), [slice(old)], old)
            self._free = np.concatenate([np.arange(self.capacity - 1, old - 1, -1), self._free])
            free += self.capacity - old
        self.count += count
        return self._free[free - count : free][::-1].copy()

    def free(self, rows: Array) -> None:
        ordered = np.sort(rows)  # so that each column is written in one sweep
        for name, blank in self._blanks.items():
            getattr(self, name)[ordered] = blank[0]
        free, self.count = self.capacity - 1 - self.count, self.count - len(rows)
        self._free[free : free + len(rows)] = rows


class Arena(_Columns):
    """Each owner, by its number, has `size` rows from `first`. Ranges move when any owner reserves one."""

    def __init__(self) -> None:
        super().__init__()
        self.first: Array = np.zeros(FIRST_ROWS, np.intp)
        self.size: Array = np.zeros(FIRST_ROWS, np.intp)
        self._top = 0
        vars(self).update(self._empty)  # which all share, since an idle task's scheduler must be small

    def fit(self, owners: int) -> None:
        """Call it when the owners' table changes its capacity."""
        if (more := owners - len(self.size)) != 0:
            self.first, self.size = (
                np.pad(one[:owners], (0, max(more, 0))) for one in (self.first, self.size)
            )

    def reserve(self, owner: int, size: int) -> slice:
        """Blank rows, in place of those that it had."""
        self.size[owner] = 0
        first = self.first[owner] = self._take(size)
        self.size[owner] = size
        return slice(first, first + size)

    def resize(self, owners: Array, sizes: Array) -> None:
        """Their rows are kept, as far as they fit."""
        firsts = self._take(int(sizes.sum())) + sizes.cumsum() - sizes
        kept = np.minimum(self.size[owners], sizes)
        for name in self._blanks:
            rows = getattr(self, name)
            rows[spans(firsts, kept)] = rows[spans(self.first[owners], kept)]
        self.first[owners], self.size[owners] = firsts, sizes

    def rows_of(self, owners: Array) -> Array:
        return spans(self.first.take(owners), self.size.take(owners))

    def shrink(self) -> None:
        if SPARSE * self.size.sum() < self.capacity:
            self._pack(0)
            if not self.capacity:
                vars(self).update(self._empty)

    def _take(self, size: int) -> int:
        if self._top + size > self.capacity:
            self._pack(size)
        self._top += size
        return self._top - size

    def _pack(self, more: int) -> None:
        owners = self.size.nonzero()[0]
        firsts, sizes = self.first[owners], self.size[owners]
        self._top = int(sizes.sum())
        kept = list(map(slice, firsts.tolist(), (firsts + sizes).tolist()))
        self._rebuild(2 * self._top + more, kept, self._top)
        self.first[owners] = sizes.cumsum() - sizes


class Shortlist:
    """The rows of a table that may need attention, so that no turn has to read a whole column.

    A row may have changed since it was added, so whoever takes it checks.
    """

    def __init__(self) -> None:
        self._parts: list[Array] = []

    def add(self, rows: Array) -> None:
        if len(rows):
            self._parts.append(rows)

    def peek(self) -> Array:
        """Each row once."""
        if len(self._parts) > 1:
            self._parts = [distinct(np.concatenate(self._parts))]
        return self._parts[0] if self._parts else NO_ROWS

    def take(self, *, may_repeat: bool = False) -> Array:
        rows = np.concatenate([NO_ROWS, *self._parts]) if may_repeat else self.peek()
        self._parts = []
        return rows


def where(flags: Array) -> Array:
    return flags.nonzero()[0]


def cut(data: bytes, firsts: Array, sizes: Array) -> list[bytes]:
    """An empty piece may begin anywhere."""
    return _spans.cut(data, np.where(sizes, firsts, 0).astype(np.intp, copy=False), sizes.astype(np.intp))


def fixed(data: bytes, firsts: Array, size: int) -> Array:
    """The pieces of that size at these places, as items of a void type."""
    pieces: Array = np.ndarray(len(data) - size + 1, f"V{size}", data, strides=(1,))[firsts]
    return pieces


def cut_objects(data: bytes, firsts: Array, sizes: Array) -> Array:
    return np.fromiter(cut(data, firsts, sizes), object, len(sizes))


def sizes_of(items: list[bytes]) -> Array:
    return np.frombuffer(_spans.lengths(items), np.intp)


def totals(owners: Array, values: Array, count: int) -> Array:
    """The sum of each owner's whole numbers."""
    return np.bincount(owners, values, count).astype(np.intp)


def are_first(ordered: Array) -> Array:
    """Whether each is the first of its run of equal values."""
    flags = np.ones(len(ordered), bool)
    flags[1:] = ordered[1:] != ordered[:-1]
    return flags


def before(ordered: Array, values: Array) -> Array:
    """For each item, the sum of the earlier values in its run of equal keys.

    >>> before(np.array([4, 4, 4, 9, 9]), np.array([1, 2, 3, 4, 5])).tolist()
    [0, 1, 3, 0, 4]
    """
    sums: Array = values.cumsum() - values
    sums -= np.maximum.accumulate(sums * are_first(ordered))
    return sums


def ranks(ordered: Array) -> Array:
    """Each item's place in its run of equal keys."""
    places = np.arange(len(ordered))
    places -= np.maximum.accumulate(places * are_first(ordered))
    return places


def distinct(values: Array) -> Array:
    ordered = np.sort(values)
    kept: Array = ordered.compress(are_first(ordered))
    return kept


def order_of(keys: Array) -> Array:
    """A stable argsort. numpy sorts values several times as fast, so each key takes its place along."""
    if len(keys) < PACKED_FROM or keys.dtype.kind != "i" or keys.min() < 0 or keys.max() >= 2**31:
        return keys.argsort(kind="stable")
    packed: Array = keys.astype(np.intp, copy=False) << 32 | np.arange(len(keys))
    packed.sort()
    packed &= 2**32 - 1
    return packed


def grouped(rows: Array, keys: Array) -> Array:
    """The rows in the order of their keys."""
    ordered: Array = rows.take(order_of(keys))
    return ordered
