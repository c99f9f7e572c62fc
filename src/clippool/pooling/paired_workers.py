"""Whether the paired differences of two jobs cast doubt on one job's workers.

The differences face the tests that a job's scores do, as reports of one rollout each. Most pass, and then no
figure is worked out. A ranking asks this of each job many times, so the reports' layout is kept.
"""

import math
from copy import copy
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from clippool.pooling.counted import by_group_order
from clippool.pooling.doubts import interval_of
from clippool.pooling.estimator import Weighed, fit, verdict_of
from clippool.pooling.reports import Floats, Groups, Ints, Reports, Settings, Workers
from clippool.pooling.survey import Survey, layouts
from clippool.pooling.trust import Judge

REMEMBERED_JOBS, REMEMBERED_PAIRS = 64, 8192
OF_WORKERS = frozenset({"workers_cut", "workers_counted", "workers_differ", "outvoted"})

_BY_SHARD = Settings(weighting="shards")


class PairedWorkers:
    """The workers that ran some paired tasks in one job. Both arrays have a value for each pair."""

    def __init__(self, keys: NDArray[np.uint64], group: Ints) -> None:
        self.workers, planned, k = Workers(keys), np.bincount(group), len(group)
        order, zeros = by_group_order(group, len(planned)), np.zeros(k)
        groups, blank = Groups(group[order], planned, k), (zeros, zeros + math.inf, zeros + 1)
        self._reports = Reports(order, np.arange(k), blank, zeros, groups, self.workers, None)
        self._layout = next(layouts(self._reports, _BY_SHARD, True))

    @staticmethod
    def of(keys: NDArray[np.uint64], group: Ints) -> "PairedWorkers":
        """Most of a job's comparisons have the same pairs, so they share one."""
        if len(keys) > REMEMBERED_PAIRS:
            return PairedWorkers(keys, group)
        return _recent(keys.tobytes(), np.asarray(group, np.int64).tobytes())

    def are_in_doubt(self, differences: Floats) -> bool:
        """Whether pooling these would give one of the doubts `OF_WORKERS`."""
        reports = copy(self._reports)
        reports.x, reports.pass_rates = differences[reports.rows] + 0.0, {}
        with np.errstate(over="ignore", under="ignore"):
            weighed = Weighed(Judge(Survey(reports, _BY_SHARD, True, self._layout)))
            fitted = fit(weighed, verdict_of([weighed], reports.count))
            return bool(fitted and OF_WORKERS.intersection(interval_of(fitted, with_groups=False).doubts))


@lru_cache(REMEMBERED_JOBS)
def _recent(keys: bytes, group: bytes) -> PairedWorkers:
    return PairedWorkers(np.frombuffer(keys, np.uint64), np.frombuffer(group, np.int64))
