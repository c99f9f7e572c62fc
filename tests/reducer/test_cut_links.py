"""A link that is down moves nothing. `tests/seeded/tasks/histories.py` has its effect on scheduling."""

import asyncio

import pytest

from tests.reducer.staging import run, until

pytestmark = pytest.mark.slow


def test_a_cut_between_the_first_two_nodes_moves_nothing_and_a_death_still_does():
    async def scenario(world):
        version = world.map.version
        world.cuts.update([("n0", "n1"), ("n1", "n0")])
        await asyncio.sleep(15)
        assert world.map.version == version
        world.shut_down(world.machines["n4"])
        await until(lambda: world.map.planned_for == ["n0/0", "n1/0", "n2/0", "n3/0"])

    run(scenario, nodes=5, replace_after_s=3)
