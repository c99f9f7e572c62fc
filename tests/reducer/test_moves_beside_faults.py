"""Slots move although one disk is low, or two of five replicas are dead."""

import asyncio
import itertools

import pytest

from clippool.model.spec import key_of
from clippool.protocol.placement.partitions import node_of
from tests.reducer.staging import finish, run
from tests.seeded.world import Machine

pytestmark = pytest.mark.slow


def add(world, name):
    machine = world.machines[name] = Machine(name, 1)
    world.change_nodes([*world.membership.nodes, machine.node])
    world.boot(machine)


async def work_for(world, seconds, done):
    for number in itertools.islice(itertools.count(len(done)), 4 * seconds):
        await finish(world, f"job-{number}")
        done.append(f"job-{number}")
        await asyncio.sleep(0.25)


def lacking(world, jobs):
    return [
        (job_id, name)
        for job_id in jobs
        for name in world.map.placement_of(key_of(job_id)).reducers
        if not world.processes[name].reducer.ports.archive.can_read_counted(key_of(job_id))
    ]


def test_a_neighbour_and_then_the_low_disk_itself_are_drained(monkeypatch):
    async def scenario(world):
        await work_for(world, 5, before := [])
        done = before[:]
        with monkeypatch.context() as patch:
            patch.setattr(world.processes["n0/0"].reducer.ports.log, "free_bytes", lambda: 1)
            await work_for(world, 10, done)
            add(world, "n4")
            await work_for(world, 15, done)
            for leaver, waiting in ("n2", {"n0/0": "room on its disk"}), ("n0", {}):
                world.change_node(leaver, draining=True)
                await work_for(world, 20, done)
                assert not world.map.holds(leaver) and not lacking(world, before)
                assert world.waiting() == waiting
        await asyncio.sleep(15)
        assert not world.waiting() and not lacking(world, done)

    run(scenario, nodes=4)


@pytest.mark.parametrize("remedy", ["spares", "three replicas"])
def test_the_slots_of_two_dead_replicas_of_five_move_with_no_operator(remedy):
    async def scenario(world):
        for node in "n3", "n4":
            world.change_node(node, ledger=True)
        await asyncio.sleep(20)
        assert {len(one.slots) for one in world.map.placements} == {5}
        await work_for(world, 5, done := [])
        for dead, spare in ("n3", "n5"), ("n4", "n6"):
            world.shut_down(world.machines[dead])
            if remedy == "spares":
                add(world, spare)
            else:
                world.change_node(dead, ledger=False)
        await asyncio.sleep(40)
        holders = {node_of(name) for one in world.map.placements for name in one.reducers}
        assert holders.isdisjoint({"n3", "n4"}) and not lacking(world, done)
        assert (await finish(world, "later")).job.status == "final"

    run(scenario, nodes=5, replace_after_s=5)
