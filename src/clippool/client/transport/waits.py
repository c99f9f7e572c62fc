"""Calls that a node holds until their job closes."""

import heapq
import time

from clippool.client.transport.channel import Request
from clippool.client.transport.link import Transport
from clippool.model import limits
from clippool.wire.stream import Call

MAX_CANCELLED = 1000  # that a node still holds, of the 50,000 calls that it allows a token
MIN_HOLD_S = 0.05
UNSEEN_S = 10  # an answer that is due so long before the wait's end is followed by another


class HeldRequest(Request):
    """A `?wait=` call. Sent again, it asks only for the time that is left.

    A job's progress costs a read of all its rollouts, so it is left out of the answers that nobody will see.
    """

    __slots__ = ("held_until", "path")

    def __init__(self, path: str, held_until: float, deadline: float) -> None:
        super().__init__(Call(0, "GET", path), deadline)
        self.path, self.held_until = path, held_until

    def write_to(self, transport: Transport) -> None:
        wait_s = min(left_s := max(self.held_until - time.monotonic(), 0), transport.max_hold_s)
        rest = "&progress=0" if left_s - wait_s > UNSEEN_S else ""
        self.message = Call(self.message.id, "GET", f"{self.path}?wait={wait_s:.3f}{rest}")
        super().write_to(transport)


class Waits:
    """A node goes on holding a cancelled wait, so a client that cancels many asks for shorter holds.

    Each is then as long as its caller has waited so far, which keeps the cancelled ones as few as the others.
    """

    def __init__(self) -> None:
        self._ends: list[float] = []  # a heap

    def note_cancelled(self, request: HeldRequest) -> None:
        heapq.heappush(self._ends, min(request.held_until, time.monotonic() + limits.MAX_WAIT_S))

    def hold_until(self, began: float, wanted: float) -> float:
        now = time.monotonic()
        while self._ends and self._ends[0] <= now:
            heapq.heappop(self._ends)
        return wanted if len(self._ends) < MAX_CANCELLED else min(wanted, now + max(now - began, MIN_HOLD_S))
