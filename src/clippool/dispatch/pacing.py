"""How fast the rollouts under a named limit may start. It does no I/O: a `loans.Keeper` drives it.

A `Pacer` makes *permits* at the limit's rate, and shares them between the tasks that want some. Each permit
starts one rollout. A permit that is lost on its way is not made up for, so a fault can only slow the limit.

That rate is the declared one, unless a `Backoff` has found that the service takes less.
"""

import math
from dataclasses import dataclass

from clippool.model.named_limits import BURST_S

SAVED_S = 0.15  # for so long, permits that nobody has asked for are kept. Leaders ask more often
WANTED_S = 0.5  # after which a silent task gets no more
ROUND_S, ROUND_STARTS = 1.0, 4  # a round has at least so many, unless all of them were refused
TOLERATED = 0.1  # of a round's starts. A service may refuse a few whatever the rate
FIRST_GROWTH, UNUSED_TIMES = 0.04, 4
MAX_REST_S = 10.0


class Backoff:
    """Learns from `RetryLater` how many starts a second the service takes.

    After a round with many refusals, `per_s` is what the service took in it. After any other it grows, twice
    as much each time. While the service takes nothing, the limit *rests*, and only tries one now and then.
    """

    def __init__(self) -> None:
        self._per_s, self._growth, self._rest_s = math.inf, FIRST_GROWTH, 0.0
        self._began_at: float | None = None
        self._started = self._refused = 0
        self._retry_s = 0.0

    @property
    def per_s(self) -> float:
        if self._rest_s:
            return 1 / self._rest_s
        # With no rate yet, a round that goes badly must not use the rest of its time for more of the same.
        return 0 if self._per_s == math.inf and self._is_refusing else self._per_s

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


@dataclass(slots=True)
class _Asker:
    asked_at: float = -math.inf
    wanted: int = 0
    due: int = 0  # permits that await its next call


class Pacer:
    """Of one limit."""

    def __init__(self) -> None:
        self._askers: dict[str, _Asker] = {}  # by task, the one that has had nothing for longest first
        self._permits, self._at = 0.0, math.inf

    def take(self, task: str, wanted: int, held: int, per_s: float, now: float) -> int:
        """The task's new permits. It could use `wanted`, and has `held`, or owes if that is negative."""
        self._askers = {name: one for name, one in self._askers.items() if now < one.asked_at + WANTED_S}
        own = self._askers.setdefault(task, _Asker())
        tasks = 1 + sum(one.wanted > 0 for one in self._askers.values() if one is not own)
        own.asked_at, own.wanted = now, min(wanted, math.ceil(BURST_S * per_s / tasks)) - held
        made = per_s * max(now - self._at, 0)
        self._permits, self._at = min(self._permits + made, 1 + SAVED_S * per_s), now
        while self._permits >= 1 and (
            short := [name for name, one in self._askers.items() if one.due < one.wanted]
        ):
            step = max(int(self._permits) // len(short), 1)
            for name in short[: int(self._permits)]:
                one = self._askers[name] = self._askers.pop(name)
                one.due += (more := min(step, one.wanted - one.due))
                self._permits -= more
        given, own.due = own.due, 0
        own.wanted -= given
        return given
