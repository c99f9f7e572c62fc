"""A load balancer sends clients to the side of a split that can serve most jobs."""

import asyncio

import pytest

from tests.reducer.staging import links_of, run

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
