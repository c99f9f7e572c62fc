"""Learns from `RetryLater` how many starts a second a service takes."""

import math

ROUND_S, ROUND_STARTS = 1.0, 4  # a round has at least so many, unless all of them were refused
TOLERATED = 0.1  # of a round's starts. A service may refuse a few whatever the rate
FIRST_GROWTH, UNUSED_TIMES = 0.04, 4
MAX_REST_S = 10.0


class Backoff:
    """After a round with many refusals, `per_s` is what the service took in it.

    After any other it grows, twice as much each time. While the service takes nothing, it *rests*, and only
    tries one now and then.
    """

    def __init__(self) -> None:
        self._per_s, self._growth, self._rest_s = math.inf, FIRST_GROWTH, 0.0
        self._began_at: float | None = None
        self._started = self._refused = 0
        self._retry_s = 0.0
        self._permits, self._made_at = 0.0, math.inf

    @property
    def per_s(self) -> float:
        if self._rest_s:
            return 1 / self._rest_s
        # With no rate yet, a round that goes badly must not use the rest of its time for more of the same.
        is_bad = self._refused > 2 * TOLERATED * self._started + 2  # its first few starts say little
        return 0 if self._per_s == math.inf and is_bad else self._per_s

    @property
    def _is_refusing(self) -> bool:
        return self._refused > max(TOLERATED * self._started, 1)

    def note(self, started: int, refused: int, retry_s: float, now: float) -> None:
        """So many more were heard to start, and to be refused. The latest asked to wait so long."""
        if self._began_at is None or (started and not self._started):
            self._began_at = now - min(1 / self.per_s, ROUND_S) if self.per_s else now
        self._started, self._refused = self._started + started, self._refused + refused
        self._retry_s = retry_s if refused else self._retry_s
        is_empty = not self._started and self.per_s > 0  # at a rate of 0, no start would ever end the round
        if (took_s := now - self._began_at) < ROUND_S + (self._rest_s > 0) * ROUND_S or is_empty:
            return
        taken = self._started - self._refused
        if taken <= 0 and (self._rest_s or self._is_refusing):
            self._rest_s = min(max(self._retry_s, ROUND_S), MAX_REST_S)
        elif self._rest_s:
            self._rest_s = 0
        elif self._is_refusing:
            self._per_s, self._growth = min(max(taken / took_s, 1 / MAX_REST_S), self._per_s), FIRST_GROWTH
        elif self._started < ROUND_STARTS and self._per_s < math.inf:
            return
        elif self._per_s > UNUSED_TIMES * self._started / took_s:
            self._per_s = math.inf
        else:
            self._per_s += self._growth * max(self._per_s, 1)
            self._growth = min(2 * self._growth, 1)
        self._began_at, self._started, self._refused = now, 0, 0

    def permits(self, now: float) -> int:
        """Those that its rate has made since the last call."""
        if (per_s := self.per_s) == math.inf:
            self._made_at = math.inf
            return 0
        made, self._permits = divmod(self._permits + per_s * max(now - self._made_at, 0), 1)
        self._made_at = now
        return int(made)
