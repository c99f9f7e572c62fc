"""How fast the rollouts under a named limit may start. It does no I/O: a `loans.Keeper` drives it.

A `Pacer` makes *permits* at the limit's rate, and shares them between the tasks that want some. Each permit
starts one rollout. A permit that is lost on its way is not made up for, so a fault can only slow the limit.
"""

import math
from dataclasses import dataclass

from clippool.model.named_limits import BURST_S

SAVED_S = 0.15  # for so long, permits that nobody has asked for are kept. Leaders ask more often
WANTED_S = 0.5  # after which a silent task gets no more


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
