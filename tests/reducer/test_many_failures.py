"""Only shards that are still missing count toward a job's limit on failures."""

import asyncio

import pytest

from clippool.model.job import Failure
from clippool.protocol.job import failures
from clippool.protocol.reports import values
from tests.reducer.staging import restart, run, until
from tests.reducer.test_generations import Team


async def fail(team, shards):
    """Returns the shards whose failures the job then lists."""
    for shard in shards:
        await asyncio.sleep(0.1)
        await team.call("record_failure", Failure(shard, "rate limit", "w"))
    return [one.shard for one in (await team.read()).progress.failures]


@pytest.mark.slow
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


@pytest.mark.slow
@pytest.mark.parametrize("how", ["as it is", "restarted", "rebuilt"])
def test_a_failure_past_the_limit_is_listed_once_others_have_reported(how, monkeypatch):
    async def scenario(world):
        team = await Team(world).submit()
        assert await fail(team, range(9)) == [0, 1, 2]
        for node in world.machines if how != "as it is" else ():
            restart(world, node, empty=how == "rebuilt")
            await asyncio.sleep(1)
            await until(lambda: not world.waiting())
        listed = await fail(team, [])
        await team.report(listed)
        hidden = sorted(set(range(9)) - set(listed))
        await team.report([hidden[0]])
        await team.call("redo", [hidden[1], hidden[2]], [])
        assert await fail(team, []) == hidden[3:]
        assert [one.shard for one in (await team.call("cancel")).job.result.failures] == hidden[3:]

    monkeypatch.setattr(failures, "MAX_FAILED_SHARDS", 3)
    monkeypatch.setattr(values, "SLICE_BYTES", 300)
    run(scenario)


def test_one_shards_latest_failure_can_be_read_while_it_waits_for_a_place(monkeypatch):
    async def scenario(world):
        await fail(team := await Team(world).submit(), range(5))
        for attempt in 2, 1:
            await team.call("record_failure", Failure(4, f"try {attempt}", "w", attempt))
        await asyncio.sleep(0.1)
        assert [job.failures(4) for job in team.replicas()] == [[Failure(4, "try 2", "w", 2)]] * 3
        assert [len(job.note().failures) for job in team.replicas()] == [3] * 3

    monkeypatch.setattr(failures, "MAX_FAILED_SHARDS", 3)
    run(scenario)


def test_a_result_counts_the_failed_shards_that_it_does_not_list(monkeypatch):
    async def scenario(world):
        await fail(team := await Team(world).submit(), range(4))
        result = (await team.call("cancel")).job.result
        assert (len(result.failures), result.failed_shards) == (3, 4)

    monkeypatch.setattr(failures, "MAX_FAILED_SHARDS", 3)
    run(scenario)
