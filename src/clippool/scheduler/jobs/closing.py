"""Whether a job can close without its last draws: together they must be unable to move it by much."""

import math
from collections import Counter
from collections.abc import Collection, Sequence

import numpy as np

from clippool.model.limits import MAX_SINGLE_ROLLOUTS
from clippool.model.rows import Rows
from clippool.model.spec import Spec

PASS_FAIL = frozenset({0, 1, None})
OVERDUE = 2  # times the 99th percentile of the group's finished draws
MIN_OVERDUE_S = 1.0
MAX_SHIFT = 0.25  # standard errors
RANK_S_PER_DRAW = 2e-7  # the least pause between two rankings of a group's draws


class CountedLengths:
    """The lengths of the draws that count. Unlike the recent ones, they are the same for any scheduler."""

    def __init__(self, spec: Spec) -> None:
        width = spec.most_rollouts or 0
        width *= spec.shards * width <= MAX_SINGLE_ROLLOUTS
        self._seconds, self._groups = np.zeros((spec.shards, width), np.float32), spec.group_index()
        self._changes = 0
        self._ranked: dict[int, tuple[float, int, float]] = {}  # by group: its p99, `_changes`, and a time

    def note(self, shard: int, rollout: int, seconds: float | None) -> None:
        if rollout < self._seconds.shape[1]:
            self._seconds[shard, rollout] = seconds or 0
            self._changes += 1

    def note_shard(self, shard: int, packed: bytes) -> None:
        """From a provenance's `seconds`. A single length is that of all the shard's rollouts together."""
        if width := self._seconds.shape[1]:
            seconds = np.frombuffer(packed, np.float32)[:width]
            self._seconds[shard, : len(seconds)] = seconds / width if len(seconds) == 1 else seconds
            self._changes += 1

    def p99_s(self, group: int, now: float) -> float:
        """0 if no length is known."""
        p99_s, changes, at = self._ranked.get(group, (0.0, 0, -math.inf))
        if changes != self._changes and now >= at + RANK_S_PER_DRAW * self._seconds.size:
            own = self._seconds[self._groups == group]
            p99_s = float(np.quantile(known, 0.99, method="higher")) if len(known := own[own > 0]) else 0
            self._ranked[group] = p99_s, self._changes, now
        return p99_s


class Closing:
    def __init__(self, spec: Spec) -> None:
        self.is_pass_fail = True  # every score so far is 0 or 1, so the range is evident
        self._spec, self.lengths = spec, CountedLengths(spec)
        self._estimates = np.zeros((spec.shards, len(spec.metric_names) or 1))
        self._counts = np.zeros_like(self._estimates, np.float32)
        self._unscored = np.zeros(spec.shards, np.float32)

    def add(self, shard: int, values: Sequence[float], unscored: int) -> None:
        self._estimates[shard], self._counts[shard], self._unscored[shard] = (
            values[::3],
            values[2::3],
            unscored,
        )

    def add_saved(self, rows: Rows) -> None:
        if len(rows):
            shards, values = rows["shard"], rows["values"]
            self._estimates[shards], self._counts[shards] = values[:, :, 0], values[:, :, 2]
            self._unscored[shards] = rows["unscored"]

    def can_spare(self, done: Collection[int], unknown: Counter[int], open_coverage: float) -> bool:
        """Whether so many `unknown` draws, by group, are few enough for each metric, group and the whole job.

        `open_coverage` is what the open shards would add to the coverage, in shards.
        """
        spec, shards = self._spec, np.fromiter(done, np.int64, len(done))
        ranges = [(spec.metric_ranges or {})[name] for name in spec.metric_names] or [spec.value_range]
        groups = spec.group_index()[shards]
        parts = [(groups == group, count) for group, count in unknown.items()]
        sizes = np.maximum(self._counts[shards].max(1) + self._unscored[shards], spec.planned_rollouts or 1)
        for column, declared in enumerate(ranges):
            estimates, counts = self._estimates[shards, column], self._counts[shards, column].astype(float)
            if not (bounds := declared or ((0, 1) if self.is_pass_fail else None)):
                return False
            if (counts / sizes).sum() + open_coverage < spec.min_coverage * spec.shards:
                return False
            for is_in, count in (*parts, (groups >= 0, unknown.total())):
                own = estimates[is_in & (counts > 0)]
                error = own.std(ddof=1) / len(own) ** 0.5 if len(own) > 1 else 0
                if count * (bounds[1] - bounds[0]) >= MAX_SHIFT * error * counts[is_in].sum():
                    return False
        return True
