"""Sets the cells of many ranges of shards at once."""

from collections.abc import Sequence
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

SHARDS_PER_RANGE = 50  # a pass over so many shards takes as long as one range does in a loop


def paint(cells: NDArray[Any], ranges: Sequence[Sequence[int]], value: int) -> None:
    """The ranges are inclusive, and within `cells`.

    >>> paint(cells := np.zeros(6, int), [(0, 1), (1, 2), (5, 5)], 7)
    >>> cells.tolist()
    [7, 7, 7, 0, 0, 7]
    """
    if len(ranges) * SHARDS_PER_RANGE <= len(cells):
        for first, last in ranges:
            cells[first : last + 1] = value
        return
    edges, size = np.fromiter(chain.from_iterable(ranges), np.int64, 2 * len(ranges)), len(cells) + 1
    depth = np.bincount(edges[::2], minlength=size) - np.bincount(edges[1::2] + 1, minlength=size)
    cells[depth.cumsum()[:-1] > 0] = value
