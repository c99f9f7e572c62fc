"""A fixed order of shards that follows no pattern in their ids.

Stored results depend on it, so it uses SplitMix64 and not numpy's generators, which may change.
"""

import numpy as np
from numpy.typing import NDArray


def scrambled(shard: NDArray[np.int64], seed: int = 0) -> NDArray[np.uint64]:
    """A key to sort each shard by. No two are equal."""
    start = _mixed(np.array([seed], np.uint64))
    return _mixed((shard + 1).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + start)


def _mixed(key: NDArray[np.uint64]) -> NDArray[np.uint64]:
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        key = (key ^ key >> np.uint64(shift)) * np.uint64(factor)
    return key ^ key >> np.uint64(31)
