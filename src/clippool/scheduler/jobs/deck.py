"""A job's shards that are yet to be dealt, in the seed's order. A job with no `stop` has just one look."""

from array import array
from bisect import bisect_right
from collections.abc import Iterable
from random import Random

import numpy as np
from numpy.typing import NDArray

from clippool.model.spec import Spec
from clippool.stopping import looks_of, order_of


class Deck:
    def __init__(self, spec: Spec, undealt: NDArray[np.bool_]) -> None:
        self.deal_to = spec.shards  # the size of a look. Shards past it are kept back
        self._looks = looks_of(spec)
        self._holds = bytearray(undealt.tobytes())
        self._piles: list[array[int]] = []  # the shards that each look adds, with the next one last
        look_of = np.empty(spec.shards, np.uint8)
        for look, shards in enumerate(np.split(order_of(spec), self._looks[:-1])):
            look_of[shards] = look
            pile = shards[undealt[shards]]
            self._piles.append(array("I", pile[::-1].astype(np.uint32).tobytes()))
        self._look_of = look_of.tobytes()
        self._sizes = [len(pile) for pile in self._piles]

    @property
    def size(self) -> int:
        """How many may be dealt now."""
        return sum(self._sizes[: bisect_right(self._looks, self.deal_to)])

    def draw(self, window: int, random: Random) -> int:
        """One of the next `window` shards of the earliest look that has any, at random.

        Jobs often share a seed, and workers ask in the same order. Each would then get the same shards in
        every job, and be judged for their difficulty.
        """
        pile = next(pile for pile, size in zip(self._piles, self._sizes, strict=True) if size)
        while True:
            at = -1 - int(random.random() * min(window, len(pile)))
            pile[at], pile[-1] = pile[-1], pile[at]
            if self._holds[shard := pile.pop()]:
                self.remove(shard)
                return shard

    @property
    def total(self) -> int:
        """How many it holds, in this look or past it."""
        return sum(self._sizes)

    def remove(self, shard: int) -> None:
        self._sizes[self._look_of[shard]] -= self._holds[shard]
        self._holds[shard] = False

    def put_back(self, shards: Iterable[int]) -> None:
        for shard in shards:
            if not self._holds[shard]:
                self._holds[shard] = True
                self._piles[self._look_of[shard]].append(shard)
                self._sizes[self._look_of[shard]] += 1
