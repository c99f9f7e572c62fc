"""Reports as numpy arrays."""

from functools import cache
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from clippool.model import limits

# The layout of `report.PACKED`.
REPORT = np.dtype(
    [
        ("job", "<u8"),
        ("shard", "<u4"),
        ("attempt", "<u4"),
        ("estimate", "<f8"),
        ("precision", "<f8"),
        ("n", "<f8"),
    ]
)

Rows = NDArray[np.void]


@cache
def report_dtype(metrics: int = 1) -> np.dtype[np.void]:
    """The layout of `report.packed(metrics)`. `values` has (estimate, precision, n) for each metric."""
    counts = [(name, "<u4") for name in ("shard", "attempt", "generation", "unscored")]
    return np.dtype([("job", "<u8"), *counts, ("sample", "<u8"), ("values", "<f8", (metrics, 3))])


def from_version_1(rows: bytes) -> Rows:
    """Reports packed as `report.PACKED`, in the layout of `report_dtype(1)`."""
    old = np.frombuffer(rows, REPORT)
    new = np.zeros(len(old), report_dtype(1))
    for name in ("job", "shard", "attempt"):
        new[name] = old[name]
    for column, name in enumerate(("estimate", "precision", "n")):
        new["values"][:, 0, column] = old[name]
    return new


def are_valid(
    estimate: NDArray[Any], precision: NDArray[Any], n: NDArray[Any], low: ArrayLike, high: ArrayLike
) -> NDArray[np.bool_]:
    """True exactly where `report.why_invalid` finds nothing. With no range, pass -inf and inf."""
    valid: NDArray[np.bool_] = (
        (np.abs(estimate) < limits.MAX_ESTIMATE) & (estimate >= low) & (estimate <= high)
    )
    valid &= (precision > 0) & (n >= 1) & (n < np.inf) & (n == np.floor(n))
    return valid


def rounded_seconds(stored: NDArray[np.float32]) -> NDArray[np.float64]:
    """Rollouts' lengths, to the seven digits that are stored.

    >>> rounded_seconds(np.array([0.1, 0, 310.25], np.float32)).tolist()
    [0.1, 0.0, 310.25]
    """
    seconds = stored.astype(np.float64)
    scale = np.rint(10 ** (6 - np.floor(np.log10(seconds.clip(1e-9, 9e6)))))
    rounded: NDArray[np.float64] = np.rint(seconds * scale) / scale
    return rounded
