"""A job's shards that are yet to be dealt, in an order shuffled by the job's seed."""

from array import array
from collections.abc import Iterable
from random import Random

import numpy as np
from numpy.typing import NDArray


class Deck:
    def __init__(self, seed: int, undealt: NDArray[np.bool_], is_taken_over: bool) -> None:
        order = np.random.default_rng(seed).permutation(len(undealt))
        order = order[undealt[order]]
        if is_taken_over:  # a shard that runs on a worker not yet heard from is among the first
            order = np.roll(order, len(order) // 2)
        self._order = array("I", order[::-1].astype(np.uint32).tobytes())
        self._holds = bytearray(undealt.tobytes())
        self.size = len(order)

    def __contains__(self, shard: int) -> bool:
        return bool(self._holds[shard])

    def draw(self, window: int, random: Random) -> int:
        """One of the next `window` shards, at random.

        Jobs often share a seed, and workers ask in the same order. Each would then get the same shards in
        every job, and be judged for their difficulty.
        """
        order = self._order
        while True:
            at = -1 - int(random.random() * min(window, len(order)))
            order[at], order[-1] = order[-1], order[at]
            if self._holds[shard := order.pop()]:
                self.remove(shard)
                return shard

    def remove(self, shard: int) -> None:
        self.size -= self._holds[shard]
        self._holds[shard] = False

    def put_back(self, shards: Iterable[int]) -> None:
        for shard in shards:
            if not self._holds[shard]:
                self._holds[shard] = True
                self._order.append(shard)
                self.size += 1
