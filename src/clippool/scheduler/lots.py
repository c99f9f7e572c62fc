"""Lets a home fill free slots without the matcher, which could not answer a large fleet's every request.

While jobs queue for slots, the matcher picks some ahead of time, in its usual order. Each pick is a *lot*: a
few slots for one job. The matcher answers a request with lots, for that worker and for the home's stock. The home
grants them, and each job's host answers the home directly.

A worker gets lots only for `PASS_S` after the matcher last found nothing unusual in it. Jobs with a named
limit are never in a lot, so limits stay exact. A request that is repeated may be dealt twice, and the
attempts that its worker never hears of are then taken back as any lost assignment is.
"""

import math
from collections import deque
from collections.abc import Iterable

from clippool.scheduler.letters import Lot
from clippool.wire.work import WorkerInfo

PASS_S = 8.0
LOT_S = 0.75  # after this, a lot's unused slots are the matcher's again
STOCK_S, REFILL_S = 0.4, 0.1  # how much demand a home stocks for, and the least time between its orders
MIN_ORDER, MAX_ORDER = 8, 1_024  # slots


def use(lots: Iterable[Lot], wanted: int) -> list[tuple[Lot, int]]:
    """Takes up to so many slots out of the first lots. Returns each lot with the slots taken from it."""
    taken = []
    for lot in lots:
        if wanted <= 0:
            break
        taken.append((lot, slots := min(wanted, lot.slots)))
        lot.slots -= slots
        wanted -= slots
    return taken


class Stock:
    """One home's lots, for the workers of one task version and team."""

    def __init__(self) -> None:
        self._lots = deque[tuple[float, Lot]]()  # each with when it ends
        self._slots = 0
        self._rate, self._wanted_at = 0.0, 0.0  # in slots a second
        self._ordered_at = -math.inf

    def add(self, lots: list[Lot]) -> None:
        self._lots += [(self._wanted_at + LOT_S, lot) for lot in lots if lot.slots]
        self._slots += sum(lot.slots for lot in lots)

    def order(self, wanted: int, now: float) -> int:
        """A worker wants so many slots. Returns how many to order from the matcher now, if any."""
        self._rate, self._wanted_at = self._rate * math.exp(min(self._wanted_at - now, 0)) + wanted, now
        while self._lots and self._lots[0][0] < now:
            self._slots -= self._lots.popleft()[1].slots
        short = min(int(self._rate * STOCK_S) - self._slots, MAX_ORDER)
        if short < max(self._slots, MIN_ORDER) or now - self._ordered_at < REFILL_S:
            return 0
        self._ordered_at = now
        return short

    def take(self, wanted: int, info: WorkerInfo) -> list[tuple[Lot, int]]:
        """Lots for all of these slots, each with its part of them, or else none."""
        usable, slots = [], 0
        for _, lot in self._lots:
            if slots >= wanted or not lot.crew.admits(info):
                break
            usable.append(lot)
            slots += lot.slots
        if slots < wanted:
            return []
        self._slots, taken = self._slots - wanted, use(usable, wanted)
        while self._lots and not self._lots[0][1].slots:
            self._lots.popleft()
        return taken
