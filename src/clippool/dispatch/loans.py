"""Shares a named limit between tasks. It does no I/O: `lending` drives it.

Each limit has a *keeper*, which lends each task's leader an allowance for a short time. It lends a slot again
only once that leader has said that it gave the slot back. `pacing` shares out its starts.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

import msgspec

from clippool.dispatch.pacing import Pacer
from clippool.scheduler.limits import Starts

LOAN_S = 2.0  # how long an allowance lasts, from when it was asked for
GATHER_S = 4.0  # how long a new keeper listens. By then all loans have ended, and all leaders have spoken
FORGET_S = 15.0  # how long a silent leader's draws are taken to go on running
UNUSED_S = 2.0  # a task that starts nothing for so long has no worker for its jobs just now
UNLIMITED = 2**40


class Demand(msgspec.Struct, array_like=True, tag=10, gc=False):
    limit: str
    task: str
    leader: int
    sent_at: float  # on the leader's clock
    running: int | None  # None while that is not known
    allowed: int  # what it is keeping to
    heard: int  # the `number` of that allowance
    wanted: int
    routed_s: float = math.inf  # for how long this leader has asked no other keeper
    starts: Starts = Starts()


class Allowance(msgspec.Struct, array_like=True, tag=11, gc=False):
    """The answer to a `Demand`: how many draws the task's jobs may run under the limit."""

    limit: str
    task: str
    leader: int
    sent_at: float
    number: int
    allowed: int
    per_s: float = math.inf  # the limit's rate, over all tasks
    permits: int = 0  # further starts
    size: int | None = None  # the limit's, over all tasks, if that is known


@dataclass(slots=True)
class Loan:
    """One limit, as one task's leader sees it."""

    allowed: int = 0
    number: int = 0
    lapses_at: float = -math.inf

    def hear(self, allowance: Allowance) -> None:
        if (lapses_at := allowance.sent_at + LOAN_S) >= self.lapses_at:
            self.allowed, self.number, self.lapses_at = allowance.allowed, allowance.number, lapses_at

    def demand(
        self, limit: str, task: str, leader: int, running: int | None, wanted: int, now: float
    ) -> Demand:
        allowed = self.allowed if now <= self.lapses_at else 0
        return Demand(limit, task, leader, now, running, allowed, self.number, wanted)


@dataclass(slots=True)
class _Borrower:
    heard_at: float
    leader: int = 0
    sent_at: float = -math.inf
    is_known: bool = False
    holds: int = 0  # what it runs or may run, by its own latest word
    wanted: int = 0
    unused_from: float = math.inf  # since when it has been free to start something, and has run nothing
    is_stalled: bool = False  # so it is lent only one slot, until it uses that
    unconfirmed: list[tuple[int, int, float]] = field(default_factory=list)  # number, allowed and end

    @property
    def usable(self) -> int:
        return min(self.wanted, 1) if self.is_stalled else self.wanted

    @property
    def most(self) -> int:
        return max([self.holds, *(allowed for _, allowed, _ in self.unconfirmed)])


def fair_shares(total: int, wanted: Mapping[str, int]) -> dict[str, int]:
    """Equal shares, except that nobody gets more than it wants. The first in order get what is left over."""
    shares = dict.fromkeys(wanted, 0)
    while total and (short := [name for name in wanted if shares[name] < wanted[name]]):
        step = max(total // len(short), 1)
        for name in short:
            shares[name] += (more := min(step, wanted[name] - shares[name], total))
            total -= more
    return shares


class Keeper:
    """Of one limit."""

    def __init__(self, opens_at: float, first_number: int = 0) -> None:
        self._opens_at, self._number = opens_at, first_number
        self._borrowers: dict[str, _Borrower] = {}  # by task, the one that has had nothing for longest first
        self._pacer = Pacer()

    def is_idle(self, now: float) -> bool:
        return now - max((one.heard_at for one in self._borrowers.values()), default=now) > FORGET_S

    def answer(
        self, demand: Demand, size: int | None, now: float, per_s: float | None = math.inf
    ) -> Allowance:
        """`size` is the limit's, or None if that is not known yet. `per_s` is None once it is removed."""
        self._borrowers = {
            name: one for name, one in self._borrowers.items() if now - one.heard_at < FORGET_S
        }
        self._opens_at = max(self._opens_at, now - demand.routed_s + GATHER_S)
        if (holders := [one.heard_at for one in self._borrowers.values() if one.holds]) and (
            now > max(holders) + LOAN_S
        ):  # this process may have stood still, while another kept the limit
            self._opens_at = now + GATHER_S
        own = self._borrowers.setdefault(task := demand.task, _Borrower(now))
        if own.leader != demand.leader:  # the task's last leader may be using its loan still
            own.unconfirmed = [(UNLIMITED**2, own.most, own.heard_at + LOAN_S)]
            own.leader, own.sent_at = demand.leader, -math.inf
        permits, rate = 0, math.inf if per_s is None else per_s
        if demand.sent_at > own.sent_at and rate < math.inf and now >= self._opens_at:
            permits = self._pacer.take(task, demand.starts.wanted, demand.starts.permits, rate, now)
        if demand.sent_at >= own.sent_at:
            own.sent_at, own.wanted, own.is_known = demand.sent_at, demand.wanted, demand.running is not None
            own.holds = max(own.holds if demand.running is None else demand.running, demand.allowed)
        own.heard_at = now
        heard = demand.heard if demand.heard <= self._number else 0  # or else it was another keeper's
        own.unconfirmed = [each for each in own.unconfirmed if each[0] > heard and each[2] > now]
        own.unused_from = min(own.unused_from, now) if demand.allowed and not demand.running else math.inf
        if demand.running or now - own.unused_from > UNUSED_S:
            self._borrowers[task] = self._borrowers.pop(task)
            own.is_stalled = not demand.running
        allowed = self._allowed(task, size, now)
        self._number += 1
        own.unconfirmed.append((self._number, allowed, now + LOAN_S))
        return Allowance(
            demand.limit, task, demand.leader, demand.sent_at, self._number, allowed, rate, permits, size
        )

    def _allowed(self, task: str, size: int | None, now: float) -> int:
        if size == UNLIMITED:
            return size
        if size is None or now < self._opens_at or not self._borrowers[task].is_known:
            return 0
        others: Iterable[_Borrower] = [one for name, one in self._borrowers.items() if name != task]
        share = fair_shares(size, {name: one.usable for name, one in self._borrowers.items()})[task]
        if not all(one.is_known for one in others):
            share = min(share, self._borrowers[task].holds) if now > self._opens_at + FORGET_S else 0
        return max(min(share, size - sum(one.most for one in others)), 0)
