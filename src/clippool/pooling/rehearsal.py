"""Pools a few made-up jobs, so that a reducer's first real ones find the usual paths recorded."""

from itertools import product

import numpy as np

from clippool.pooling.counted import pool_counted
from clippool.pooling.fused import is_rehearsal
from clippool.pooling.scramble import scrambled

SHARDS, ROLLOUTS, WORKERS = 1500, 16, 400


def rehearse() -> None:
    """Passes, ratings and costs: from a sound fleet, and from one with a worker that claims too much."""
    shard = np.arange(SHARDS)
    draws = scrambled(np.arange(SHARDS * ROLLOUTS)).reshape(SHARDS, ROLLOUTS) / 2.0**64
    kinds = (1.0 * (draws < 0.3), (0.0, 1.0)), (draws, (0.0, 1.0)), (1 / (draws + 0.02), None)
    worker, token = scrambled(shard % WORKERS), is_rehearsal.set(True)
    try:
        for (scores, ends), has_liar in product(kinds, (False, True)):
            precision = ROLLOUTS / (scores.var(axis=1, ddof=1) + 1e-300)
            values = np.column_stack([scores.mean(axis=1), precision, np.full(SHARDS, ROLLOUTS)])
            if has_liar:
                values[worker == worker[0], :2] = 1, 1e12
            pool_counted(
                shard,
                values[:, None],
                worker,
                str,
                total_shards=SHARDS,
                rollouts_per_shard=ROLLOUTS,
                value_range=ends,
            )
    finally:
        is_rehearsal.reset(token)
