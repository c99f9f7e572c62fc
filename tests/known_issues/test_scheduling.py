"""Open bugs of scheduling. docs/known-issues.md describes each."""

from tests.known_issues.test_bounds import known
from tests.scheduler.agents import Agents
from tests.scheduler.scripts import Script, unscored
from tests.scheduler.test_order import beside


@known("each score is a row, however brief its rollout")
def test_a_shard_of_brief_rollouts_costs_its_replicas_few_rows():
    world = Agents([2] * 3, "generator", lambda *_: (1.0, 0.25), turn_s=0.05)
    job = world.submit(6, 20)
    world.finish()
    assert len(job.rows) < 4 * 6


@known("its grants hold their seats for a second each time, before they are withdrawn")
def test_an_urgent_job_that_takes_seconds_to_save_holds_up_no_other():
    assert beside(3, priority=1) < 1.25 * beside(0, priority=1)


@known("a row does not say whether its failure was excused")
def test_a_new_leader_gives_a_rollout_back_the_tries_that_an_outage_took():
    """The first rollout fails in the outage, and then once by itself."""

    def run_of(_, held):
        is_own = world.time > 10 and held.rollout == world.starts[0].rollout and held.draw == 1
        return None if world.time < 10 or is_own else 0.5

    world = Script([4] * 2, run_of, turn_s=0.1)
    job = world.submit(20, max_attempts=2)
    world.when(10, world.new_leader)
    assert world.end() and not unscored(job)
