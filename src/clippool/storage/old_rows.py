"""Reports as release 0.3 packed them. A job that had lost its reports by its upgrade keeps their digest."""

import hashlib

import numpy as np

from clippool.protocol.reports.values import Reports

ROW = np.dtype(
    [
        ("shard", "<u4"),
        ("attempt", "<u4"),
        ("estimate", "<f8"),
        ("precision", "<f8"),
        ("n", "<f8"),
        ("worker", "<u8"),
    ]
)

# A report with unscored rollouts had FOLD_BAND + unscored * FOLD_LIMIT + n in place of n.
FOLD_LIMIT = 2**25
FOLD_BAND = 3 * 2**51


def have_digest(reports: Reports, digest: bytes) -> bool:
    """Whether these are the reports that a closed job names, in either packing."""
    return reports.digest() == digest or _old_digest(reports) == digest


def _old_digest(reports: Reports) -> bytes | None:
    rows = reports.array
    if reports.length > len(reports.rows):
        return None
    if reports.metrics != 1 or rows["generation"].any() or rows["sample"].any():
        return None
    old = np.zeros(len(rows), ROW)
    for name in ("shard", "attempt", "worker"):
        old[name] = rows[name]
    old["estimate"], old["precision"], scored = rows["values"][:, 0].T
    unscored = rows["unscored"].astype(np.float64)
    old["n"] = np.where(unscored > 0, FOLD_BAND + unscored * FOLD_LIMIT + scored, scored)
    return hashlib.sha256(old.tobytes()).digest()
