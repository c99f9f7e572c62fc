"""A load balancer sends clients to the side of a split that can serve most jobs."""

import asyncio

import pytest

from tests.reducer.staging import links_of, run, until
from tests.reducer.test_slow_node import slow_down

pytestmark = pytest.mark.slow


def ready_nodes(world):
    return {name[:2] for name, one in world.processes.items() if not one.reducer.status.why_unready()}


@pytest.mark.parametrize("small", [{"n3", "n4"}, {"n0", "n2"}])
def test_only_the_large_side_of_a_split_is_ready_until_it_heals(small):
    async def split(world):
        links = (link for node in sorted(small) for link in links_of(world, node))
        world.cuts.update(link for link in links if not small.issuperset(link))
        await asyncio.sleep(3)
        assert ready_nodes(world) == world.machines.keys() - small
        world.cuts.clear()
        await asyncio.sleep(10)
        assert ready_nodes(world) == world.machines.keys()

    run(split, nodes=5)


def test_nodes_that_were_each_paused_again_and_again_are_not_all_unready():
    async def pauses(world):
        for name, process in sorted(world.processes.items()):
            slowing = slow_down(world, name, 1.5)
            await until(lambda own=process.reducer: own.peers.heartbeats[own.name].stays_slow)
            slowing.cancel()
            await asyncio.sleep(1)
        await asyncio.sleep(1)
        assert all(one.stays_slow for one in world.processes["n0/0"].reducer.peers.heartbeats.values())
        assert ready_nodes(world) == world.machines.keys()

    run(pauses)
