"""Known issues of rollouts that a job with a task got from release 0.15, or from a backup."""

from clippool.model.censoring import ageless
from clippool.model.provenance import LostDraw
from clippool.model.rollouts import ReportedRollout
from tests.known_issues.test_bounds import known
from tests.reducer.test_generations import scenario
from tests.reducer.test_held_draws import Leader, no_other_leader  # noqa: F401


@known("such a rollout lists its lost draws in its own row, which a redo of their worker does not change")
@scenario
async def test_a_redo_takes_the_age_of_a_draw_that_its_worker_lost_before_the_upgrade(world):
    leader, loss = await Leader(world).submit(shards=2), LostDraw(0, "preempted", 3, ("lost", ""))
    saved = ReportedRollout("job", 0, 0, 1, worker="stand-in", team="", lost=(loss,))
    await leader.ask(lambda reducer: reducer.rollouts.save([saved], assigned=True))
    await leader.call("redo", [], ["lost"])
    assert (await leader.rollouts())[0, 0].lost == (ageless(loss),)
