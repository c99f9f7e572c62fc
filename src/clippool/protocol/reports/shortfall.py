"""What a large table's short reports lack, kept up as they change, so that its coverage needs no search."""

import numpy as np
from numpy.typing import NDArray

from clippool.model.coverage import are_short, unscored_by_metric, with_plan
from clippool.model.rows import Rows

UNIT = 2**-31  # of a shard. Whole numbers add up alike in any order
MAX_ERROR = 1e-9  # of `coverage`: the units, and the rounding of `metric_coverages`


class Shortfall:
    def __init__(self, shards: int, metrics: int, first: int, planned: int | None) -> None:
        """`first` is the column of the job's first metric, and `planned` its `Spec.planned_rollouts`."""
        self._planned = planned
        self._first, self._is_short = first, np.zeros(shards, bool)
        self._lost = np.zeros((0, metrics), np.uint32)  # by shard, once any is short
        self._total = np.zeros(metrics, np.int64)
        self.count = 0  # of short reports

    def hold(self, rows: Rows) -> None:
        """These reports, of distinct shards, now count."""
        self._drop(rows["shard"])
        n = rows["values"][:, :, 2]
        unscored = with_plan(n, rows["unscored"], self._planned, self._first)
        if not len(short := are_short(n, unscored).nonzero()[0]):
            return
        if not len(self._lost):
            self._lost = np.zeros((len(self._is_short), len(self._total)), np.uint32)
        n, shards = n[short], rows["shard"][short]
        lacking = unscored_by_metric(n, unscored[short], self._first)
        lost = (lacking / np.where(lacking > 0, n + lacking, 1) / UNIT).astype(np.uint32)
        self._lost[shards], self._is_short[shards] = lost, True
        self._total += lost.sum(axis=0, dtype=np.int64)
        self.count += len(shards)

    def keep_only(self, seen: NDArray[np.bool_]) -> None:
        self._drop((self._is_short & ~seen).nonzero()[0])

    def _drop(self, shards: NDArray[np.integer]) -> None:
        shards = shards[self._is_short[shards]]
        self._total -= self._lost[shards].sum(axis=0, dtype=np.int64)
        self._is_short[shards] = False
        self.count -= len(shards)

    def coverage(self, reports: int) -> float:
        """That of the metric with the least, within `MAX_ERROR`."""
        return (reports - int(self._total.max()) * UNIT) / len(self._is_short)
