"""Ranges of bytes, copied in C. The light client has no C, so nothing in it may import this."""

import numpy as np
from numpy.typing import NDArray

from clippool.model._spans import gather
from clippool.model.spans import Ints


def gather_text(text: bytes | bytearray | NDArray[np.generic], firsts: Ints, sizes: Ints) -> bytes:
    """Those ranges of bytes, one after another. Raises `ValueError` for one that is outside the text."""
    return gather(text, np.ascontiguousarray(firsts, np.intp), np.ascontiguousarray(sizes, np.intp))
