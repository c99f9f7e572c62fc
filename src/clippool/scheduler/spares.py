"""Slots that are held on the chance that a silent attempt is sound, or that it has hung.

Running both the attempt and a rerun needs no guess, but only a slot that no shard waits for is free.
"""

import math

from clippool.scheduler.attempts import Attempt
from clippool.scheduler.fleet import LEASE_S

TAKE_S = 2.0  # by then a free slot has taken a shard that waits
BUSY_SHARE = 0.1  # of a task's slots: what spares may hold while other jobs' shards wait


class Shortage:
    """Of slots."""

    def __init__(self) -> None:
        self._since, self.is_shown = math.inf, False

    def review(self, now: float, *, do_shards_wait: bool) -> None:
        self._since = min(self._since, now) if do_shards_wait else math.inf
        self.is_shown = now - self._since >= TAKE_S


class Spares:
    def __init__(self) -> None:
        self._heard_at: dict[Attempt, float] = {}
        self._shortage, self._room = Shortage(), math.inf

    @property
    def have_room(self) -> bool:
        return len(self._heard_at) < self._room

    def review(self, slots: int, now: float, *, do_shards_wait: bool) -> None:
        self._heard_at = {each: at for each, at in self._heard_at.items() if now - at <= LEASE_S}
        self._shortage.review(now, do_shards_wait=do_shards_wait)
        self._room = int(BUSY_SHARE * slots) if self._shortage.is_shown else math.inf

    def keep(self, attempt: Attempt, now: float) -> bool:
        """Ask at each of its heartbeats whether it may go on."""
        self._heard_at.pop(attempt, None)
        if may_go_on := self.have_room:
            self._heard_at[attempt] = now
        return may_go_on
