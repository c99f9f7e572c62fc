"""The usual schedules, in which an operator also gives up a machine, as `recover` and `accept-loss` do."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.seeded import schedule
from tests.seeded.faults import WATCH_S, Faults

SEEDS = 100


class GivingUp(Faults):
    recovers_first = True

    def __init__(self, world, oracle):
        super().__init__(world, oracle)
        self._kinds += ["given_up_and_removed", "given_up_too_soon"]

    def _slots_on(self, machine, vacant):
        return [
            story
            for story in self._oracle.open_stories()
            if any(slot.reducer in machine.disks and slot.is_vacant == vacant for slot in story.entry.slots)
        ]

    async def _vacate(self, machine, stories):
        for story in stories:
            await self._world.call(lambda one, key=story.key: one.directory.ledger.vacate(key, machine.disks))

    async def _accept_loss_if_needed(self, machine):
        """Only for slots that are not vacant, so that the others must move by themselves."""
        while not self._slots_on(machine, vacant=False):
            await asyncio.sleep(1)
        self._world.change_membership(given_up=[machine.name])

    async def given_up_and_removed(self, machine):
        """Another machine restarts meanwhile, and would wait for it for good."""
        world = self._world
        if self._can_spare(machine):
            self._begin("given up and removed", machine.name)
            self._is_recovering = True
            self._destroy(machine)
            await self.power_loss(self._random.choice(list(world.machines.values())))
            nodes = [
                replace(n, draining=True) if n.name == machine.name else n for n in world.membership.nodes
            ]
            world.change_membership(nodes=nodes)
            await asyncio.sleep(2.5)  # for every reducer to place no more jobs there
            while self.recovers_first and (stories := self._slots_on(machine, vacant=False)):
                await self._vacate(machine, stories)
                await asyncio.sleep(WATCH_S)
            world.spawn(self._accept_loss_if_needed(machine))
            await self._until_unused(machine)
            self._drop(machine)
            await self._recover()

    async def given_up_too_soon(self, machine):
        """It is only cut off, and goes on in its old epoch for as long as it can."""
        if not self._is_recovering:
            self._begin("given up too soon", machine.name)
            self._is_recovering = True
            stories = self._slots_on(machine, vacant=False)
            for story in stories:
                story.losses += 1
            await asyncio.gather(self.isolate(machine), self._vacate(machine, stories))
            await asyncio.sleep(2.5)  # for a write that got no answer to land
            while self._slots_on(machine, vacant=True):
                await asyncio.sleep(WATCH_S)
            await self._recover()


@pytest.mark.parametrize("recovers_first", [False, True])
def test_every_promise_holds(monkeypatch, recovers_first):
    monkeypatch.setattr(GivingUp, "recovers_first", recovers_first)
    monkeypatch.setattr(schedule, "Faults", GivingUp)
    totals = sum(map(schedule.run_schedule, range(SEEDS)), Counter())
    assert totals["fault: given up and removed"] and totals["fault: given up too soon"]
