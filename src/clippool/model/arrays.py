"""Columns of numbers, as numpy and pandas hand them over. Loads numpy."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.errors import Invalid


def floats(name: str, values: Any, none_is: float = np.nan, kinds: str = "biufO") -> NDArray[np.float64]:
    """A masked value is NaN, whatever lies under the mask. `kinds` has the kinds of dtype that are taken."""
    try:
        array = np.asarray(values)
        if array.dtype.kind not in kinds:
            raise TypeError(f"got {array.dtype.name}")
        if isinstance(values, np.ndarray) and hasattr(values, "mask") and np.any(mask := values.mask):
            array = np.where(mask, np.nan, array.astype(object))
        if array.dtype.kind == "O":
            array = np.where(np.equal(array, np.array(None)), none_is, array)
        return array.astype(np.float64, copy=False)
    except (TypeError, ValueError, OverflowError) as error:
        raise Invalid(f"{name} must be numbers: {error}") from None
