"""Columns whose rows differ in length, held as one flat array and the size of each row."""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Ints = NDArray[np.intp]
Item = TypeVar("Item", bound=np.generic)


def spans(firsts: Ints, sizes: Ints) -> Ints:
    """The numbers of all those ranges, in one array.

    >>> spans(np.array([7, 2]), np.array([2, 3])).tolist()
    [7, 8, 2, 3, 4]
    """
    ends = sizes.cumsum()
    numbers: Ints = np.arange(ends[-1] if len(ends) else 0) + (firsts - ends + sizes).repeat(sizes)
    return numbers


def gather_spans(flat: NDArray[Item], firsts: Ints, sizes: Ints) -> NDArray[Item]:
    """Those ranges of `flat`, one after another."""
    return flat.take(spans(firsts, sizes))


def take_spans(flat: NDArray[Item], sizes: Ints, places: Ints) -> NDArray[Item]:
    """The rows at these places, flat.

    >>> take_spans(np.frombuffer(b"onethree", np.uint8), np.array([3, 0, 5]), np.array([2, 0])).tobytes()
    b'threeone'
    """
    return gather_spans(flat, (sizes.cumsum() - sizes).take(places), sizes.take(places))
