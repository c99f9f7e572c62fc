"""Open bugs in how the service takes calls and reports."""

import asyncio

import pytest

from tests.known_issues.test_bounds import known
from tests.reducer.staging import links_of, run

pytestmark = pytest.mark.slow


@known("nodes that are cut off together stay ready while they have a quorum of any partition")
def test_the_small_side_of_a_split_is_not_ready():
    async def split(world):
        small = {"n3", "n4"}
        world.cuts.update(
            link for node in small for link in links_of(world, node) if not small.issuperset(link)
        )
        await asyncio.sleep(3)
        assert world.processes["n4/0"].reducer.status.why_unready()

    run(split, nodes=5)
