"""The keepers of the named limits that hash to this process. They follow the limits' sizes in the ledger."""

import math
from random import Random

from clippool.dispatch.port import SchedulingPort
from clippool.dispatch.post import PostOffice
from clippool.reducer import contained
from clippool.scheduler.letters import Demand
from clippool.scheduler.limits import GATHER_S, LOAN_S, UNLIMITED, Keeper

READ_EVERY_S = 0.5


class Keepers:
    def __init__(self, port: SchedulingPort, office: PostOffice, random: Random) -> None:
        self._port, self._office, self._random = port, office, random
        self._keepers: dict[str, Keeper] = {}
        self._sizes: dict[str, int | None] | None = None
        self._moved_at = self._kept_up_at = port.now()
        self._read_at = -math.inf

    def deliver(self, sender: str, task: str, demand: Demand, now: float) -> None:
        if self._port.places.keeper_of(name := demand.limit) != self._port.name:
            return
        if not (keeper := self._keepers.get(name)):
            keeper = self._keepers[name] = Keeper(self._moved_at + GATHER_S, self._random.getrandbits(62))
        self.keep_up(now)
        # A limit that was never set lets nothing run, since its name is most likely a typo.
        size = None if self._sizes is None else self._sizes.get(name, 0)
        size = UNLIMITED if self._sizes is not None and size is None else size
        try:
            if self._keepers.get(name) is keeper:
                self._office.send(sender, task, keeper.answer(task, demand, size, now))
        except Exception as error:
            self._fail(error, now)

    def _fail(self, error: Exception, now: float) -> None:
        """New keepers learn what is running before they lend any, as after a move."""
        contained.note("the keeper of a limit", error)
        self._moved_at, self._keepers = now, {}

    def reroute(self, now: float) -> None:
        self._moved_at, keeper_of = now, self._port.places.keeper_of
        self._keepers = {
            name: one for name, one in self._keepers.items() if keeper_of(name) == self._port.name
        }

    def keep_up(self, now: float) -> None:
        if now - self._kept_up_at > LOAN_S:  # this process stalled, so another may have kept its limits
            self._moved_at, self._keepers = now, {}
        self._kept_up_at = now
        if now < self._read_at:
            return
        try:
            self._keepers = {name: one for name, one in self._keepers.items() if not one.is_idle(now)}
        except Exception as error:
            self._fail(error, now)
        if self._keepers:
            self._read_at = math.inf
            self._port.spawn(self._read())
        else:
            self._sizes = None

    async def _read(self) -> None:
        try:
            self._sizes = await self._port.limits(is_fresh=self._sizes is None)
        finally:
            self._read_at = self._port.now() + READ_EVERY_S
