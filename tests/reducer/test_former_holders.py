"""After a loss, a disk whose partitions have moved away may have their last copies."""

import asyncio

import pytest
from msgspec.structs import replace

from clippool.model.spec import key_of
from tests.reducer.staging import finish, restart, run, until
from tests.seeded.fakes import Disk

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("restarts", [False, True])
def test_a_disk_that_is_brought_back_keeps_its_closed_jobs_and_gives_them_to_their_new_holders(restarts):
    async def scenario(world):
        def archive_of(name):
            return world.processes[name].reducer.ports.archive

        for number in range(60):
            await finish(world, f"job{number}")
        await asyncio.sleep(5)
        held = {key: archive_of("n4/0").lookup(key) for key in (key_of(f"job{at}") for at in range(60))}
        world.shut_down(world.machines["n4"])
        await until(lambda: not world.processes["n3/0"].reducer.replica.map.holds("n4"))
        for node in "n0", "n1", "n2":
            restart(world, node, empty=True)
        world.boot(world.machines["n4"])
        await asyncio.sleep(10)
        if restarts:
            world.shut_down(world.machines["n4"])
            await asyncio.sleep(2)
            world.change_map(lambda latest: latest.accept_loss())
            await asyncio.sleep(20)
            world.boot(world.machines["n4"])
        for _ in range(6):
            world.change_map(lambda latest: latest.accept_loss())
            await asyncio.sleep(5)
        assert not world.waiting()

        latest = world.processes["n3/0"].reducer.replica.map
        assert any(held.values())
        for key in filter(held.get, held):
            for archive in map(archive_of, latest.placement_of(key).reducers):
                assert archive.lookup(key) == held[key] and not archive.needs("counted", key)

    run(scenario, nodes=5, replace_after_s=4)


def test_empty_disks_ask_for_an_operator_though_a_lost_ledgers_map_is_from_before_their_first_runs():
    async def scenario(world):
        await finish(world, "job")
        for machine in world.machines.values():
            world.shut_down(machine)
        world.change_map(lambda latest: replace(latest, runs={}).renewed(latest.version + 10**6))
        for node, machine in world.machines.items():
            if node != "n2":
                machine.disks = {name: Disk() for name in machine.disks}
            world.boot(machine)
        await asyncio.sleep(10)
        assert "accept-loss" in (world.processes["n0/0"].reducer.status.waiting_for() or "")

    run(scenario)
