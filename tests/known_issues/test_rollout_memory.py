"""Admission cannot tell from a spec whether its job will get single rollouts."""

import asyncio

from tests.known_issues.test_bounds import known
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs


@known("only a job's first rollout is checked against the memory, since a job that waits midway frees none")
@scenario
async def test_open_jobs_rollouts_stay_within_the_memory_for_them(world):
    team = await Team(world).submit(close="hold")
    for state in (states := [one.reducer.state for one in world.processes.values()]):
        state.most_cells = 100
    for place in pairs():
        await team.send([place], uri=f"{place}" * 300)
    await asyncio.sleep(3)
    assert all(state.open_cells <= 2 * state.most_cells for state in states)
