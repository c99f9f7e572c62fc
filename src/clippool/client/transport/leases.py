"""Over plain HTTP a node cannot ask whether its caller still waits, and a proxy can hold back a hang-up.

So each try of a change says until when a node may act on it. That time is on the cluster's clock, which each
answer gives, so no wall clock matters. It is never past the call's deadline, and a refusal is believed only
once no other try of the call can act. So a lease is short, unless its call proves slow.
"""

import asyncio
import math
import time
from collections.abc import Callable, Container

DRIFT = 1e-3  # the most by which this machine's clock runs faster than the cluster's


class Leases:
    """Times are on `time.monotonic`. `deadline_of` takes a call's id, and gives 0 once that call is over."""

    def __init__(self, deadline_of: Callable[[int], float] = lambda call_id: math.inf) -> None:
        self._deadline_of = deadline_of
        self._heard: tuple[float, int] | None = None  # when, and the cluster's time shortly before that
        self._unanswered: dict[object, tuple[int, float]] = {}  # by try: its call, and its lease's end
        self._clear_at = 0.0  # when no try of a cancelled call can act any more
        self._needed_s: dict[int, float] = {}  # by call, once a try has outlasted its lease

    def hear(self, clock_ms: bytes) -> None:
        """A node before 0.14 gives none, and heeds no lease."""
        if clock_ms.isdigit():
            self._heard = time.monotonic(), int(clock_ms)

    def begin(self, attempt: object, call_id: int, least_s: float) -> int | None:
        """When the try's lease ends, on the cluster's clock."""
        now = time.monotonic()
        ends_at = min(now + max(least_s, self._needed_s.get(call_id, 0)), self._deadline_of(call_id))
        self._unanswered = {one: lease for one, lease in self._unanswered.items() if lease[1] > now}
        self._unanswered[attempt] = call_id, ends_at
        if not self._heard:
            return None
        heard_at, clock_ms = self._heard
        return max(clock_ms + int(1000 * (ends_at - heard_at) * (1 - DRIFT)), 0)

    def end(self, attempt: object) -> None:
        """A node has answered it."""
        self._unanswered.pop(attempt, None)

    def give_up(self, call_id: int) -> None:
        """Its caller has cancelled it, and may go on to the opposite call."""
        self._clear_at = max(self._clear_at, time.monotonic() + self.left_s(call_id))

    async def wait_for_given_up(self) -> None:
        if (left_s := self._clear_at - time.monotonic()) > 0:
            await asyncio.sleep(left_s)

    def allow_for(self, call_id: int, took_s: float) -> None:
        """A try has taken so long, and has not acted. The next ones get twice as long."""
        self._needed_s = {one: s for one, s in self._needed_s.items() if self._deadline_of(one)}
        self._needed_s[call_id] = max(2 * took_s, self._needed_s.get(call_id, 0))

    def has_open(self, call_id: int, but: Container[object] = ()) -> bool:
        return self.left_s(call_id, but) > 0

    def left_s(self, call_id: int, but: Container[object] = ()) -> float:
        """For how long a node may still act on an unanswered try of that call."""
        ends = (
            at for attempt, (own, at) in self._unanswered.items() if own == call_id and attempt not in but
        )
        return max(max(ends, default=0) - time.monotonic(), 0)
