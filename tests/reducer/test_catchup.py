"""Claiming and moving slots, on the seeded simulation's reducers."""

import asyncio

from clippool.reducer.catchup import CatchUp
from clippool.reducer.placement import node_of
from msgspec.structs import replace

from clippool.model.cluster import Tuning
from clippool.model.spec import Spec, key_of
from tests.seeded.fakes import Disk
from tests.seeded.world import World


def with_an_open_job(world, scenario):
    async def main():
        for machine in world.machines.values():
            world.boot(machine)
        await asyncio.sleep(3)
        await world.call(lambda one: one.desk.submit("open", Spec(shards=1, deadline_s=600)))
        await scenario()

    world.scheduler.run(world.loop.create_task(main()), max_steps=1_000_000)


def test_a_draining_replica_keeps_its_slot_while_it_has_a_jobs_last_disk():
    world = next(one for one in map(World, range(300)) if len(one.machines) == 5)
    world.tuning, key = Tuning(replace_after_s=600), key_of("open")

    async def scenario():
        last, *gone = (await world.call(lambda one: one.directory.look_up(key))).reducers
        for name in gone:
            world.shut_down(world.machines[node_of(name)])
        await world.call(lambda one: one.directory.ledger.vacate(key, gone))
        nodes = [replace(node, draining=node.name == node_of(last)) for node in world.membership.nodes]
        world.change_membership(nodes=nodes)
        await asyncio.sleep(10)
        entry = await world.call(lambda one: one.directory.look_up(key))
        assert [slot.is_vacant for slot in entry.slots] == [False, True, True]
        assert entry.reducers[0] == last

    with_an_open_job(world, scenario)


def test_an_earlier_acceptance_of_loss_does_not_let_a_spare_vote():
    world = next(one for one in map(World, range(300)) if len(one.machines) == 5)
    world.tuning, key = Tuning(replace_after_s=1), key_of("open")

    async def scenario():
        world.change_membership(accept_loss_before=world.ledger.revision + 1)
        _, *gone = (await world.call(lambda one: one.directory.look_up(key))).reducers
        for name in gone:
            world.shut_down(world.machines[node_of(name)])
        await world.call(lambda one: one.directory.ledger.vacate(key, gone))
        await asyncio.sleep(10)
        assert any("an operator" in reason for reason in world.waiting().values())

    with_an_open_job(world, scenario)


def test_accepting_loss_does_not_cover_disks_that_are_lost_later():
    world = next(one for one in map(World, range(100)) if len(one.machines) == 3)

    async def accept_loss():
        world.change_membership(accept_loss_before=world.ledger.revision + 1)
        await asyncio.sleep(5)

    async def scenario():
        await accept_loss()
        for machine in list(world.machines.values())[:2]:
            world.shut_down(machine)
            machine.disks = {name: Disk() for name in machine.disks}
            world.boot(machine)
        await asyncio.sleep(10)
        assert sum("an operator" in reason for reason in world.waiting().values()) == 2
        await accept_loss()
        assert not world.waiting()

    with_an_open_job(world, scenario)


def test_a_replica_that_already_waits_does_not_take_a_later_loss_for_accepted(monkeypatch):
    world = next(one for one in map(World, range(100)) if len(one.machines) == len(one.waiting()) == 3)
    _, waiting, late = world.machines.values()
    change_slot = CatchUp._change_slot

    async def claim_slowly(*args):
        await asyncio.sleep(2)
        await change_slot(*args)

    async def empty(machine):
        world.shut_down(machine)
        machine.disks = {name: Disk() for name in machine.disks}
        world.boot(machine)
        await asyncio.sleep(10)

    async def scenario():
        world.shut_down(late)
        await empty(waiting)
        world.change_membership(accept_loss_before=world.ledger.revision + 1)
        monkeypatch.setattr(CatchUp, "_change_slot", claim_slowly)
        await empty(late)
        assert "an operator" in world.waiting().get("n1/0", "")

    with_an_open_job(world, scenario)
