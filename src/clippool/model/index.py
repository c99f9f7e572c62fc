"""Finds many rows at once by their keys."""

from collections.abc import Mapping
from itertools import repeat

import numpy as np
from numpy.typing import NDArray

from clippool.model.spans import Ints

Keys = NDArray[np.uint64]


class Index(dict[int, int]):
    """A table's rows by their random 64-bit keys. `rows_of` finds most of them by the keys' last bits."""

    _guesses = np.zeros(0, np.int32)

    def rows_of(self, keys: Keys, column: Keys) -> Ints:
        """Or 0. `column` has each row's key."""
        if not 2 * len(column) < len(self._guesses) <= 32 * len(column):
            self._guesses = np.zeros(8 << len(column).bit_length(), np.int32)
        places = (keys & np.uint64(len(self._guesses) - 1)).astype(np.intp)
        rows = self._guesses.take(places).astype(np.intp)
        rows *= rows < len(column)
        if len(missed := ((column.take(rows) != keys) | (keys == 0)).nonzero()[0]):  # a free row has key 0
            rows[missed] = self._guesses[places[missed]] = rows_for(self, keys[missed])
        return rows


def rows_for(index: Mapping[int, int], keys: Keys) -> Ints:
    """The row of each key, or 0."""
    return np.fromiter(map(index.get, keys.tolist(), repeat(0)), np.intp, len(keys))
