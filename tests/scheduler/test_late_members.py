"""A rollout that is wanted while a list runs its shard gets a call of its own."""

from tests.scheduler.test_first_draws import fleet


def test_a_rollout_takes_no_score_from_a_list_that_began_before_it_was_wanted():
    """Only a long call would still be running, so that score would lean to slow outcomes."""
    world = fleet([4], "rollout", lambda _, __, index, ___: (1.0, 1 if index > 1 else 10))
    job = world.submit(1, 4)
    world.until(lambda: len(job.counted()) == 2)
    world.kill(0, is_replaced=False)
    agent = world.join(1, "list")
    world.until(lambda: agent.virtual.begun)
    world.run(3)
    job.void, job.generation = {(2, 0), (3, 0)}, 1
    world.load(job)
    world.finish()
    starts = {one.rollout: one.started_at for one in agent.virtual.begun}
    assert starts.keys() == {0, 1, 2, 3} and starts[2] == starts[3] > starts[0] + 3
