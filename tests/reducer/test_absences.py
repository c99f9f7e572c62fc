"""A node restarts while another is down: on its witness's word, or because the other is fenced."""

import asyncio

import pytest

from clippool.model.spec import key_of
from tests.reducer.staging import links_of, report, restart, run, submit, until
from tests.seeded.fakes import Disk

pytestmark = pytest.mark.slow

FENCE_AFTER_S = 2


def votes(world, node):
    replica = world.processes[f"{node}/0"].reducer.replica
    return replica.has_claimed and not replica.behind


def copy_of(world, node):
    return {name: disk.snapshot() for name, disk in world.machines[node].disks.items()}


def come_back_on(world, node, disks, *, reboots):
    machine = world.machines[node]
    (world.shut_down if reboots else world.stop)(machine)
    machine.disks = disks
    world.boot(machine)


async def fenced(world, node):
    await until(lambda: world.map.run_of(f"{node}/0").is_fenced)
    await asyncio.sleep(1)


async def save_without_n1_and_lose_n2(world, shard=0):
    world.cuts.update(links_of(world, "n1"))
    assert await report(world, "open", shard, "n0/0") == []
    world.shut_down(world.machines["n2"])


async def finishes_with_both_shards(world):
    await until(lambda: votes(world, "n0"))
    assert await report(world, "open", 1) == []
    await asyncio.sleep(2)
    assert world.processes["n1/0"].reducer.ports.archive.lookup(key_of("open"))


def test_a_witness_vouches_for_a_restart_at_once():
    async def scenario(world):
        await submit(world, "open")
        await save_without_n1_and_lose_n2(world)
        come_back_on(world, "n0", world.machines["n0"].disks, reboots=False)
        world.cuts.clear()
        await asyncio.sleep(2)
        assert votes(world, "n0")
        await finishes_with_both_shards(world)

    run(scenario)


@pytest.mark.parametrize("rebooted", [["n0"], ["n0", "n1"]])
def test_a_reboot_does_not_wait_for_a_fenced_node(rebooted):
    async def scenario(world):
        await submit(world, "open")
        await save_without_n1_and_lose_n2(world)
        world.cuts.clear()
        await fenced(world, "n2")
        for _ in range(2):
            for node in rebooted:
                restart(world, node)
            await asyncio.sleep(2)
            assert votes(world, "n0") and votes(world, "n1")
        await finishes_with_both_shards(world)

    run(scenario, replace_after_s=FENCE_AFTER_S)


@pytest.mark.parametrize("reboots", [False, True])
@pytest.mark.parametrize("is_empty", [False, True])
def test_a_disk_that_lacks_what_only_the_absent_node_has_waits_in_spite_of_a_fence(reboots, is_empty):
    async def scenario(world):
        await submit(world, "open")
        old = {"n0/0": Disk()} if is_empty else copy_of(world, "n0")
        await save_without_n1_and_lose_n2(world)
        come_back_on(world, "n0", old, reboots=reboots)
        world.cuts.clear()
        await fenced(world, "n2")
        await asyncio.sleep(5)
        assert not votes(world, "n0")
        world.boot(world.machines["n2"])
        await finishes_with_both_shards(world)

    run(scenario, replace_after_s=FENCE_AFTER_S)


def test_a_copy_from_after_the_fence_gets_the_rest_from_the_other_survivor():
    async def scenario(world):
        await submit(world, "open")
        world.shut_down(world.machines["n2"])
        await fenced(world, "n2")
        old = copy_of(world, "n0")
        assert await report(world, "open", 0) == []
        come_back_on(world, "n0", old, reboots=True)
        await asyncio.sleep(2)
        await finishes_with_both_shards(world)

    run(scenario, replace_after_s=FENCE_AFTER_S)


def test_a_node_that_was_only_cut_off_lifts_its_fence_and_is_needed_again():
    async def scenario(world):
        await submit(world, "open")
        world.cuts.update(links_of(world, "n2"))
        await fenced(world, "n2")
        old, version = copy_of(world, "n0"), world.map.version
        await asyncio.sleep(4 * FENCE_AFTER_S)
        assert world.map.version == version
        world.cuts.clear()
        await until(lambda: not world.map.run_of("n2/0").is_fenced and not world.waiting())
        await save_without_n1_and_lose_n2(world)
        come_back_on(world, "n0", old, reboots=True)
        world.cuts.clear()
        await fenced(world, "n2")
        assert not votes(world, "n0")

    run(scenario, replace_after_s=FENCE_AFTER_S)
