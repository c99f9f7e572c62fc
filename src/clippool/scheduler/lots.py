"""Lets a home fill free slots without the matcher, which could not answer a large fleet's every request.

While jobs queue for slots, the matcher picks some ahead of time, in its usual order. Each pick is a *lot*: a
few slots for one job. A home keeps a stock of lots, with one order open at a time. Its workers' requests wait
for that stock, and each job's host answers the home directly. So the matcher's work grows with the number of
homes, and its queue cannot fill with requests.

Some requests still go to the matcher: those of the workers that it calls unusual, and a steady sample of the
rest. The sample gets the replays, and the jobs with a named limit, which are never in a lot. A request that
is repeated may be dealt twice, and the attempts that its worker never hears of are then taken back as any
lost assignment is.
"""

import math
from collections import deque
from collections.abc import Iterator
from itertools import chain

from clippool.scheduler.letters import Lot, Want

LOT_S = 0.75  # after this, a lot's unused slots are the matcher's again
STOCK_S, REFILL_S = 0.4, 0.05  # how much demand a home stocks for, and the least time between its orders
MAX_ORDER = 1_024  # slots
SAMPLE_S = 0.1  # between the ordinary requests that a home passes to the matcher
WAIT_S = 0.3  # the longest that a request with news waits for lots


class Stock:
    """One home's lots for the workers of one task version and team, and the requests that wait for them."""

    def __init__(self) -> None:
        self.opens_at = -math.inf  # until then, the matcher has no lots for such workers
        self._lots = deque[tuple[float, Lot]]()  # each with when it ends
        self._hurried: dict[int, Want] = {}  # by call
        self._patient: dict[int, Want] = {}
        self._rate, self._rate_at = 0.0, 0.0  # of the slots that are wanted, a second
        self._order_at = -math.inf

    def wait(self, want: Want, now: float) -> None:
        (self._patient if want.may_wait else self._hurried)[want.call] = want
        self._rate, self._rate_at = self._rate_by(now) + want.slots, now

    def _rate_by(self, now: float) -> float:
        return self._rate * math.exp(min(self._rate_at - now, 0))

    def forget(self, call: int) -> None:
        if not self._hurried.pop(call, None):
            self._patient.pop(call, None)

    def close(self, until: float) -> list[Want]:
        """Returns the requests that were waiting."""
        waiting = [*self._hurried.values(), *self._patient.values()]
        self.opens_at, self._hurried, self._patient = until, {}, {}
        return waiting

    def order(self, now: float) -> int:
        """How many slots to order from the matcher now, if any. Call `add` once it has answered."""
        if now < self._order_at or now < self.opens_at:
            return 0
        stocked = sum(lot.slots for ends_at, lot in self._lots if ends_at >= now)
        awaited = sum(want.slots for want in self._hurried.values()) + len(self._patient)
        short = int(self._rate_by(now) * STOCK_S) + awaited - stocked
        if short <= 0 or (short < stocked and not awaited):
            return 0
        self._order_at = math.inf
        return min(short, MAX_ORDER)

    def add(self, lots: list[Lot], now: float) -> None:
        self._lots += [(now + LOT_S, lot) for lot in lots]
        self._order_at = now + REFILL_S

    def drop(self, job: str) -> None:
        """Its host has refused some slots."""
        self._lots = deque(each for each in self._lots if each[1].job != job)

    def serve(self, now: float) -> Iterator[tuple[Want, Lot, int]]:
        """Yields slots of a lot for a request, whose `slots` are then those that it still lacks."""
        lots, served = self._lots, []
        for want in chain(self._hurried.values(), self._patient.values()):
            while lots and (lots[0][0] < now or not lots[0][1].slots):
                lots.popleft()
            if not lots:
                break
            for _, lot in lots:
                if lot.slots and lot.crew.admits(want.beat.worker):
                    slots = min(want.slots, lot.slots)
                    lot.slots -= slots
                    want.slots -= slots
                    yield want, lot, slots
                if not want.slots:
                    served.append(want.call)
                    break
        for call in served:
            self.forget(call)
