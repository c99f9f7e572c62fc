"""Carries the `loans` of named limits between leaders and keepers. A keeper is where its name hashes."""

import math
from contextlib import suppress
from dataclasses import dataclass
from random import Random

from clippool.dispatch import relayed
from clippool.dispatch.loans import GATHER_S, LOAN_S, UNLIMITED, Allowance, Demand, Keeper, Loan
from clippool.dispatch.port import SchedulingPort
from clippool.model.errors import Unavailable
from clippool.model.named_limits import Limit
from clippool.reducer import contained
from clippool.scheduler.limits import Use
from clippool.scheduler.scheduler import Scheduler

ASK_EVERY_S, READ_EVERY_S = 0.09, 0.5


@dataclass(slots=True)
class _Route:
    loan: Loan
    keeper: str | None
    since: float  # when it became the keeper, at the latest
    used_at: float


class Borrower:
    """One leader's loans."""

    def __init__(self, task: str, scheduler: Scheduler, port: SchedulingPort) -> None:
        self._task, self._scheduler, self._port, self._ask_at = task, scheduler, port, -math.inf
        self._routes: dict[str, _Route] = {}  # by limit

    def ask(self, now: float) -> None:
        """Call it every turn. A limit that no job names any more is given back, and then forgotten."""
        if now < self._ask_at:
            return
        uses, places, self._ask_at = self._scheduler.limit_uses(now), self._port.places, now + ASK_EVERY_S
        for name in sorted(uses.keys() | self._routes.keys()):
            keeper = places.keeper_of(name)
            route = self._routes.setdefault(name, _Route(Loan(), keeper, places.moved_at, now))
            if keeper != route.keeper:
                route.keeper, route.since = keeper, now
            running, wanted, starts = uses.get(name, Use(0, 0))
            demand = route.loan.demand(name, self._task, self._scheduler.leader_id, running, wanted, now)
            demand.routed_s, demand.starts = now - route.since, starts
            if keeper:
                self._port.send(keeper, relayed.encode(demand))
            if name in uses:
                route.used_at = now
            elif now > route.used_at + 2 * LOAN_S:
                del self._routes[name]

    def hear(self, allowance: Allowance, now: float) -> None:
        if allowance.leader == self._scheduler.leader_id and (route := self._routes.get(allowance.limit)):
            lapsed_at = (loan := route.loan).lapses_at
            loan.hear(allowance)
            if loan.number == allowance.number:
                permits = allowance.permits * (loan.lapses_at > lapsed_at)  # a copy brings none
                size = max(loan.allowed, 1) if allowance.size is None else allowance.size
                self._scheduler.allow(
                    allowance.limit, loan.allowed, loan.lapses_at, now, allowance.per_s, permits, size
                )


class Keepers:
    """Those of this reducer. They follow the limits' sizes in the ledger."""

    def __init__(self, port: SchedulingPort, random: Random) -> None:
        self._port, self._random = port, random
        self._keepers: dict[str, Keeper] = {}
        self._sizes: dict[str, Limit | None] | None = None
        self._last_sizes: dict[str, Limit | None] | None = None
        self._read_at = self._failed_at = -math.inf

    def hear(self, sender: str, demand: Demand) -> None:
        """After a bug, new keepers learn what is running before they lend any, as after a move."""
        try:
            self._hear(sender, demand)
        except Exception as error:
            contained.note("the keeper of a limit", error)
            self._keepers, self._failed_at = {}, self._port.now()

    def _hear(self, sender: str, demand: Demand) -> None:
        port, name, now = self._port, demand.limit, self._port.now()
        if port.places.keeper_of(name) != port.name:
            return
        if now >= self._read_at:
            self._keepers = {name: one for name, one in self._keepers.items() if not one.is_idle(now)}
            self._sizes = self._sizes if now < self._read_at + LOAN_S else None
            self._read_at = math.inf
            port.spawn(self._read())
        if not (keeper := self._keepers.get(name)):
            keeper = self._keepers[name] = Keeper(
                max(port.places.moved_at, self._failed_at) + GATHER_S, self._random.getrandbits(62)
            )
        if self._sizes is None:
            answer = keeper.answer(demand, None, now)
        # One that was never set lets nothing run, since its name is likely a typo.
        elif limit := self._sizes.get(name, Limit(name, 0)):
            size = UNLIMITED if limit.max_running is None else limit.max_running
            answer = keeper.answer(demand, size, now, limit.per_s or math.inf)
        else:
            answer = keeper.answer(demand, UNLIMITED, now, None)
        port.send(sender, relayed.encode(answer))

    async def _read(self) -> None:
        try:
            self._sizes = self._last_sizes = await self._port.limits(is_fresh=self._sizes is None)
        except Unavailable:  # jobs go on without the ledger
            with suppress(Unavailable):
                self._last_sizes = await self._port.limits(is_fresh=False)
            self._sizes = self._last_sizes
        finally:
            self._read_at = self._port.now() + READ_EVERY_S
