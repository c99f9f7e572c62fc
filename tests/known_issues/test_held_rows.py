"""Open bugs in what a job's table of draws keeps."""

import asyncio

import pytest

from tests.known_issues.test_bounds import known
from tests.protocol.written import GRANTED, V
from tests.reducer.test_generations import scenario
from tests.reducer.test_held_draws import ROLLOUTS, Leader, no_other_leader, scores

pytestmark = pytest.mark.slow
__all__ = ["no_other_leader"]


@known("they are counted among the rows that a close keeps, which leaves out void ones")
@scenario
async def test_the_draws_that_a_redo_of_their_worker_stops_are_unmetered(world):
    leader = await Leader(world).submit(budget={"dollars": 50})
    await leader.write(scores(range(3), stage=GRANTED, runner=V))
    await leader.call("redo", [], ["v"])
    await asyncio.sleep(1)
    await leader.write(
        scores(range(ROLLOUTS), draw=0)[3:] + scores(range(3), draw=1), generation=1, is_over=True
    )
    assert (await leader.result()).unmetered_draws == 3
