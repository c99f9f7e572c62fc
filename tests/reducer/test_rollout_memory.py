"""Single rollouts stay within a hard limit on memory, and the oldest jobs get the last of it."""

import asyncio

import pytest

from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs


def limit(world, most_cells):
    for state in (states := [one.reducer.state for one in world.processes.values()]):
        state.most_cells = most_cells
    return states


async def send_bulky(team, place):
    return await team.send([place], uri=f"{place}" * 300)


@scenario
@pytest.mark.slow
async def test_open_jobs_rollouts_stay_within_the_memory_for_them(world):
    team = await Team(world).submit(close="hold")
    states = limit(world, 100)
    answers = [await send_bulky(team, place) for place in pairs()]
    await asyncio.sleep(3)
    assert all(state.open_cells <= 2 * state.most_cells for state in states)
    assert (answers[0], answers[-1]) == ([], ["unavailable"])
    assert await team.send(pairs()[-1:]) == []  # with no uri, it takes only the cell that it has


@scenario
async def test_the_older_job_closes_on_the_last_of_the_memory_and_the_younger_then_goes_on(world):
    older = await Team(world, "older").submit()
    await asyncio.sleep(1)
    younger = await Team(world, "younger").submit()
    for place in pairs()[12:]:
        assert [await send_bulky(team, place) for team in (older, younger)] == [[], []]
    await asyncio.sleep(3)
    limit(world, 0.99 * world.processes["n0/0"].reducer.state.open_cells)
    assert await send_bulky(younger, (0, 0)) == ["unavailable"]
    for team in older, younger:
        assert [await send_bulky(team, place) for place in pairs()[:12]] == [[]] * 12
        await team.result()


@scenario
async def test_many_jobs_that_grow_alike_all_close_though_only_a_few_fit_at_once(world):
    teams = [await Team(world, f"job{number}").submit() for number in range(12)]
    limit(world, 4000)  # each job takes about 1,100

    async def run(team):
        for place in pairs():
            give_up_at = world.now + 60
            while await team.send([place], uri=f"{team.job}{place}" * 50):
                assert world.now < give_up_at, "every job waits for the others"
        await team.result()

    await asyncio.gather(*map(run, teams))


@scenario
async def test_a_large_job_that_passes_the_limit_leaves_room_for_small_ones(world):
    large = await Team(world, "large").submit(shards=200, rollouts_per_shard=1000)
    limit(world, 150_000)
    assert await large.send([(0, 0)]) == []
    assert await send_bulky(await Team(world, "small").submit(), (0, 0)) == []


@scenario
async def test_the_oldest_job_may_use_the_memory_that_any_reducer_has(world):
    team = await Team(world).submit()
    for state in limit(world, 100):
        state.oldest_job_share = 100
    assert [await send_bulky(team, place) for place in pairs()] == [[]] * len(pairs())
