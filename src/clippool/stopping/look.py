"""One look: a prefix of the seed's order, pooled as if it were the whole job."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.result import Result
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.model.stop import Outcome
from clippool.pooling import arguments_of, pool_counted
from clippool.stopping.order import Z_95

Ints = NDArray[np.int64]
Ends = tuple[float, float]

UNSEEN_SHARDS = 4.0  # n shards cannot rule out that about 4 in n tasks lie at the far end of the range


class Scores(NamedTuple):
    """A job's reports as columns, with at most one for each shard, in shard order."""

    shard: NDArray[Any]
    values: NDArray[np.float64]  # (reports, metrics, 3): estimate, precision and n, in the declared order
    worker: NDArray[np.uint64]  # keys, and 0 for none
    unscored: NDArray[Any]

    @classmethod
    def of_rows(cls, spec: Spec, rows: Rows) -> "Scores":
        """From rows as replicas hold them, whose metrics are in the order of their names."""
        columns = [spec.metric_names.index(name) for name in spec.metrics or ()] or [0]
        values = rows["values"][:, columns] if len(rows) else np.zeros((0, len(columns), 3))
        return cls(rows["shard"], values, rows["worker"], rows["unscored"])

    def where(self, kept: NDArray[np.bool_]) -> "Scores":
        return Scores(*(column[kept] for column in self))


class Look:
    """`pooled` numbers the look's shards from 0, and `shards` has the job's id for each."""

    def __init__(self, spec: Spec, shards: Ints, scores: Scores, z: float, name_of: Any = str) -> None:
        assert spec.stop and spec.first_range
        self.shards, self.z, self._goal, self._range = shards, z, spec.stop, spec.first_range
        self.scores = scores = scores._replace(shard=shards.searchsorted(scores.shard))
        arguments = arguments_of(spec) | {"total_shards": len(shards)}
        if spec.groups:
            arguments["group"] = arguments["group"][shards]
        self.pooled: Result = pool_counted(*scores[:3], name_of, unscored=scores.unscored, **arguments)
        self.interval = self.pooled.interval
        if self.interval and self.pooled.estimate is not None and len(shards) < spec.shards:
            self.interval = self.widened(
                self.pooled.estimate, self.pooled.stderr or 0.0, self.interval, self._range
            )

    def widened(self, mean: float, stderr: float, interval: Ends, ends: Ends) -> Ends:
        """From 1.96 errors to `z`, and with room for a kind of task that the look has not met."""
        below, above = (
            math.hypot(self.z * stderr, room * UNSEEN_SHARDS / len(self.scores.shard)) - Z_95 * stderr
            for room in (mean - ends[0], ends[1] - mean)
        )
        return max(interval[0] - below, ends[0]), min(interval[1] + above, ends[1])

    @property
    def outcome(self) -> Outcome:
        half_width = self._goal.half_width
        if self.interval and half_width and self.interval[1] - self.interval[0] <= 2 * half_width:
            return "narrow"
        return "unmet"
