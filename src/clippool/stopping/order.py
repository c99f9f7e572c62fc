"""The order in which a job's shards are wanted, and the prefixes of it at which the job may stop."""

import numpy as np
from numpy.typing import NDArray

from clippool.model.spec import Spec
from clippool.pooling.scramble import scrambled

FIRST_LOOK, GROWTH = 100, 1.5
MAX_LOOK = 20_000  # replicas read a look between their other work
MIN_LOOK_COVERAGE = 0.9  # no look is read from less, whatever `min_coverage` allows
Z_95 = 1.96
# Pocock's z for 1, 2, ... looks: with no true difference, some look passes it in 5% of jobs. From 400,000
# random walks each. The last look comes 1.11 to 1.67 times after the one before.
_POCOCK = (Z_95, 2.15, 2.27, 2.36, 2.43, 2.48, 2.53, 2.58, 2.62, 2.65, 2.68, 2.71, 2.74, 2.76, 2.80)


def order_of(spec: Spec) -> NDArray[np.int64]:
    """Every shard, shuffled by the seed. Each prefix has one shard of every group, and then its share."""
    order = scrambled(np.arange(spec.shards), spec.seed or 0).argsort()
    if not spec.groups:
        return order
    group = spec.group_index()[order]
    sizes, rank = np.bincount(group), np.empty(spec.shards)
    rank[group.argsort(kind="stable")] = np.arange(spec.shards) - (sizes.cumsum() - sizes).repeat(sizes)
    return order[np.where(rank, (rank + 0.5) / sizes[group], 0).argsort(kind="stable")]


def looks_of(spec: Spec) -> tuple[int, ...]:
    """The sizes of the prefixes. The last is the whole job, and with no `stop` it is the only one.

    >>> from clippool.model.stop import Goal
    >>> looks_of(Spec(2000, 60, stop=Goal(0.03)))
    (100, 150, 225, 338, 506, 759, 1139, 1709, 2000)
    """
    looks, size = [], float(FIRST_LOOK)
    while spec.stop and size < min(0.9 * spec.shards, MAX_LOOK):
        if size >= 2 * len(spec.groups or ()):  # a group needs two shards to show a spread
            looks.append(round(size))
        size *= GROWTH
    return (*looks, spec.shards)


def z_of(spec: Spec) -> float:
    """The standard errors that a look allows. Only a verdict needs more than 1.96, for its repeated tests.

    A width depends on the spread and hardly on the mean, so stopping at one does not bias the interval.
    """
    return _POCOCK[len(looks_of(spec)) - 1] if spec.stop and spec.stop.baseline else Z_95
