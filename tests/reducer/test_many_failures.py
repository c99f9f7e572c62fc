"""Only shards that are still missing count toward a job's limit on failures."""

import asyncio

import pytest

from clippool.model.job import Failure
from clippool.protocol import failures
from tests.reducer.staging import restart, run, until
from tests.reducer.test_generations import Team


async def fail(team, shards):
    """Returns the shards whose failures the job then lists."""
    for shard in shards:
        await asyncio.sleep(0.1)
        await team.call("record_failure", Failure(shard, "rate limit", "w"))
    return [one.shard for one in (await team.read()).progress.failures]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_shard_that_has_reported_gives_up_its_place(restarts, monkeypatch):
    async def scenario(world):
        team = await Team(world).submit()
        assert await fail(team, [0, 1, 2]) == [0, 1, 2]
        await team.report([0, 1])
        assert await fail(team, [3, 0, 4]) == [2, 3, 4]
        await team.report([4])
        assert await fail(team, [5]) == [2, 3, 5]
        for node in world.machines if restarts else ():
            restart(world, node)
        await until(lambda: not world.waiting())
        assert await fail(team, []) == [2, 3, 5]
        await team.call("redo", [0, 2], [])
        await team.report([2, 3], generation=1)
        assert await fail(team, [0, 6]) == [0, 5, 6]

    monkeypatch.setattr(failures, "MAX_FAILED_SHARDS", 3)
    run(scenario)
