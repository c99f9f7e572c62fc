"""Open bugs of closing and submitting."""

import asyncio

import pytest

from clippool.model.errors import NotFound
from tests.reducer.staging import run
from tests.reducer.test_refused_ids import find, stranded_and_refused


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="with a replica down, a stranded proposal may have been chosen"
)
def test_a_refused_job_does_not_appear_after_a_second_fault():
    found = []

    async def scenario(world):
        job_id = await stranded_and_refused(world, "n0/0")
        world.shut_down(world.machines["n2"])
        world.cuts.clear()
        await asyncio.sleep(20)
        found.append(await find(world, job_id))

    run(scenario)
    assert isinstance(found[0], NotFound)
