"""Shards that are late on workers that are not slow. If many are, lateness may go with the outcome."""

import math

from clippool.scheduler.attempts import Attempt
from clippool.scheduler.fleet import SLOW
from clippool.scheduler.pace import Paces

MIN_WORKERS = 3
LONGER = 2  # times the longest finished shard: the wait once a slow outcome has been seen


class Laggards:
    def __init__(self, shards: int, paces: Paces) -> None:
        # Fewer cannot move the mean by more than the standard error of as many tosses of a coin.
        self._many, self._paces = math.sqrt(shards) / 2, paces
        self._shards: set[int] = set()
        self._workers: set[str] = set()

    def is_ordinary(self, attempt: Attempt) -> bool:
        """Its worker has run another shard of the job in ordinary time."""
        return attempt.member.quickest_s <= SLOW * self._paces.shard_s

    def note(self, shard: int, attempt: Attempt) -> None:
        if self.is_ordinary(attempt):
            self._shards.add(shard)
            self._workers.add(attempt.worker.name)

    @property
    def are_many(self) -> bool:
        enough_workers = min(MIN_WORKERS, len(self._paces.members))
        return len(self._shards) >= self._many and len(self._workers) >= enough_workers
