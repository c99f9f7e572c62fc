"""What a large table's short reports lack, kept up as they change, so that its coverage needs no search."""

import numpy as np
from numpy.typing import NDArray

from clippool.model.coverage import are_short, coverage_less, lost_shares, unscored_by_metric, with_plan
from clippool.model.rows import Rows

UNIT = 2**-31  # of a shard. Whole numbers add up alike in any order
MAX_ERROR = 1e-9  # of `coverage`: the units, and the rounding of `metric_coverages`
DROPPED_SHARDS = 2048  # at a time, so that a large redo copies little


def _units(lost: NDArray[np.float64]) -> NDArray[np.int64]:
    """Each metric's sum."""
    units: NDArray[np.int64] = (lost / UNIT).astype(np.uint32).sum(axis=1, dtype=np.int64)
    return units


class Shortfall:
    def __init__(self, shards: int, metrics: int, first: int, planned: int | None) -> None:
        """`first` is the column of the job's first metric, and `planned` its `Spec.planned_rollouts`."""
        self._planned = planned
        self._first, self._is_short = first, np.zeros(shards, bool)
        self._lost = np.zeros((metrics, 0))  # the `lost_shares` by metric and shard, once any is short
        self._total = np.zeros(metrics, np.int64)
        self.count = 0  # of short reports

    def hold(self, rows: Rows) -> None:
        """These reports, of distinct shards, now count."""
        self._drop(rows["shard"])
        n = rows["values"][:, :, 2]
        unscored = with_plan(n, rows["unscored"], self._planned, self._first)
        if not len(short := are_short(n, unscored).nonzero()[0]):
            return
        if not self._lost.size:
            self._lost = np.zeros((len(self._total), len(self._is_short)))
        n, shards = n[short], rows["shard"][short]
        lost = lost_shares(n, unscored_by_metric(n, unscored[short], self._first)).T
        self._lost[:, shards], self._is_short[shards] = lost, True
        self._total += _units(lost)
        self.count += len(shards)

    def keep_only(self, seen: NDArray[np.bool_]) -> None:
        self._drop((self._is_short & ~seen).nonzero()[0])

    def _drop(self, shards: NDArray[np.integer]) -> None:
        shards = shards[self._is_short[shards]]
        for start in range(0, len(shards), DROPPED_SHARDS):
            self._total -= _units(self._lost.take(shards[start : start + DROPPED_SHARDS], axis=1))
        self._is_short[shards] = False
        self.count -= len(shards)

    def coverage(self, reports: int) -> float:
        """That of the metric with the least, within `MAX_ERROR`."""
        return (reports - int(self._total.max()) * UNIT) / len(self._is_short)

    def exact_coverage(self, reports: int) -> float:
        """The least of `metric_coverages`, to the last bit."""
        shards, coverages, last = len(self._is_short), [], None
        for metric in (self._total >= self._total.max() - 2 * MAX_ERROR * shards / UNIT).nonzero()[0]:
            if last is None or not np.array_equal(last, self._lost[metric]):  # metrics mostly lack alike
                last = self._lost[metric]
                shares = last[self._is_short & (last > 0)] if self.count else last[:0]
                coverages.append(coverage_less(shares, reports, shards))
        return min(coverages)
