"""Bets that a worker loses more or fewer of its shards than the others do."""

import numpy as np
from numpy.typing import NDArray

LOSS_ODDS = np.array([0.05, 0.5, 0.75, 1.5, 3, 20])  # of its losing a shard, over the others'
UNEVEN = 20  # what such bets must win


def loss_payoffs(lost: NDArray[np.int64], dealt: NDArray[np.int64]) -> NDArray[np.float64]:
    """What each of `LOSS_ODDS` pays on each worker, by their counts of shards. Chance pays 1."""
    part = dealt[:, None] / dealt.sum()
    logs = lost[:, None] * np.log(LOSS_ODDS) - lost.sum() * np.log1p(part * (LOSS_ODDS - 1))
    payoffs: NDArray[np.float64] = np.exp(np.clip(logs, -100, 100))
    return payoffs
