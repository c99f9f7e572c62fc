"""The worst case of a paired difference over the tasks that lack a score in either job.

If the pairs have the mean m and the weight W, and a missing task has a weight w and a difference of at most
y,

    highest = max((W * m + sum(w * y)) / (W + sum(w)))    over the weights that those tasks may have.
"""

from typing import NamedTuple

import numpy as np

from clippool.pooling.reports import TINY, Floats, Ints, Mask
from clippool.pooling.sides import Side

MAX_STEPS = 30  # each is exact on one straight piece, and a few reach the last


class Gaps(NamedTuple):
    """Tasks that both jobs planned, and that are no pair.

    Without names, a job's missing shards may be any of the other's unpaired tasks. So a gap is in a `pool`,
    of which only `quota` are real.
    """

    at: tuple[Ints, Ints]  # the shard in each job, or -1 if it has no report or is not known
    group: Ints
    pool: Ints
    quota: Ints  # by pool

    @classmethod
    def none(cls) -> "Gaps":
        empty = np.zeros(0, np.int64)
        return cls((empty, empty), empty, empty, empty)

    def adding(self, at: tuple[Ints, Ints], group: Ints, quota: int | None = None) -> "Gaps":
        """With one more pool. By default all of it is real."""
        if not len(group):
            return self
        return Gaps(
            (np.append(self.at[0], at[0]), np.append(self.at[1], at[1])),
            np.append(self.group, group),
            np.append(self.pool, np.full(len(group), len(self.quota))),
            np.append(self.quota, len(group) if quota is None else min(quota, len(group))),
        )

    def counts(self, groups: int) -> Floats:
        """How many are real in each group, on average."""
        return np.bincount(self.group, self.quota[self.pool] / np.bincount(self.pool)[self.pool], groups)

    def worst(self, gain: Floats, within: Ints) -> Mask:
        """The real ones, if those are the ones that gain most in each part of each pool."""
        if self.quota.sum() == len(gain):
            return np.ones(len(gain), bool)
        part = within * len(self.quota) + self.pool
        order, rank = np.lexsort((-gain, part)), np.empty(len(gain), np.int64)
        rank[order] = np.arange(len(gain)) - part[order].searchsorted(part[order])
        return rank < self.quota[self.pool]


def limits_of(side: Side, at: Ints, believed: Mask, size: Floats) -> tuple[Floats, Floats, Floats]:
    """One job's least and most score for each gap, and its most rollouts, under one reading."""
    is_known = (at >= 0) & believed[at]
    is_sized = is_known | (at >= 0) & np.isnan(side.estimate[at]) & (size[at] > 0)
    return (
        np.where(is_known, side.low[at], side.extremes[0]),
        np.where(is_known, side.high[at], side.extremes[1]),
        np.where(is_sized, size[at], side.limit),
    )


def highest(
    mean: Floats, weight: Floats, gaps: Gaps, part: Ints, top: Floats, weights: tuple[Floats, Floats]
) -> Floats:
    """The most that each of some weighted means can be, once its `part` of the gaps is filled in.

    A gap scores up to `top`, and weighs from the first of `weights` to the second. The mean is highest when
    the gaps above it are heaviest and the others lightest, so this repeats that choice until it settles.
    """
    if not len(part):
        return mean + 0.0
    found: Floats = mean
    for step in range(MAX_STEPS):
        above = top - found[part]
        own: Floats = np.where(above > 0, weights[1], weights[0])
        own = own * gaps.worst(own * above, part)
        added, pull = (
            np.bincount(part, own, len(mean)),
            np.bincount(part, own * (top - mean[part]), len(mean)),
        )
        found, last = mean + pull / (weight + added + TINY), found
        if step and (found <= last).all():
            break
    return found
