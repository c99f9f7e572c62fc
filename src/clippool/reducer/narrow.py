"""Version 2 reports in a table's rows, which have one metric and no field for `unscored`.

The few reports that have unscored rollouts carry that count in the spare digits of n, in a band of whole
numbers far past any real n. So logs, peers and archives need no other format.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.report import Refusal
from clippool.model.rows import REPORT, Rows, report_dtype
from clippool.model.spec import Spec

_LIMIT = 2**25  # of n and of unscored, in a report that has both
_BAND = 3 * 2**51


def unfold(n: NDArray[Any]) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
    """The n and the unscored rollouts of a table's rows."""
    folded = _in_band(n)
    unscored, scored = np.divmod(np.where(folded, n - _BAND, 0).astype(np.int64), _LIMIT)
    return np.where(folded, scored, n), unscored


def unscored_shares(rows: Rows) -> dict[int, float]:
    """By shard, for those that have unscored rollouts."""
    short = rows[_in_band(rows["n"])]
    n, unscored = unfold(short["n"])
    return dict(zip(short["shard"].tolist(), (unscored / (n + unscored)).tolist(), strict=True))


def is_short(rows: Rows, spec: Spec) -> bool:
    return (len(rows) - sum(unscored_shares(rows).values())) / spec.shards < spec.min_coverage


def _in_band(n: NDArray[Any]) -> NDArray[np.bool_]:
    inside: NDArray[np.bool_] = (n >= _BAND) & (n < _BAND + _LIMIT**2)
    return inside


def narrow(records: bytes, may_fold: bool) -> tuple[bytes, NDArray[np.intp], list[Refusal]]:
    """The reports that fit, packed as version 1; their indexes; and the refusals of the rest."""
    wide = np.frombuffer(records, report_dtype(1))
    rows = np.empty(len(wide), REPORT)
    for name in ("job", "shard", "attempt"):
        rows[name] = wide[name]
    rows["estimate"], rows["precision"], rows["n"] = wide["values"][:, 0].T
    refused = []
    odd = (wide["generation"] > 0) | (wide["unscored"] > 0) | _in_band(rows["n"])
    for index in odd.nonzero()[0].tolist():
        n, unscored = float(rows["n"][index]), int(wide["unscored"][index])
        if wide["generation"][index]:
            refused.append(Refusal(index, "invalid", "generation must be 0: the job has had no redo"))
        elif not (n >= 1 and n.is_integer()):
            continue  # it is refused as any such n is
        elif max(n, unscored) >= _LIMIT:
            refused.append(Refusal(index, "invalid", f"n and unscored must be under {_LIMIT} here"))
        elif not may_fold:
            refused.append(Refusal(index, "unavailable", "unscored needs every node to be upgraded"))
        else:
            rows["n"][index] = _BAND + unscored * _LIMIT + n
    if not refused:
        return rows.tobytes(), np.arange(len(rows)), refused
    kept = np.delete(np.arange(len(rows)), [refusal.index for refusal in refused])
    return rows[kept].tobytes(), kept, refused
