"""Open bugs of a list that has more rollouts than its worker has seats. See `proofs/leaders.pml`."""

import pytest

from clippool.scheduler import runs
from tests.known_issues.test_bounds import known
from tests.scheduler.agents import except_first
from tests.scheduler.test_first_draws import fleet, steady
from tests.scheduler.test_resumed import resume


@pytest.fixture(autouse=True)
def few_seats(monkeypatch):
    monkeypatch.setattr(runs, "MAX_MEMBERS", 8)


def lists_of(draw):
    world = fleet([1], "list", draw)
    world.audit = lambda: None  # it knows of no rollout that ran without a seat
    return world


@known("a list's unseated rollouts have no rows until its call ends")
def test_a_job_that_resumes_a_running_list_lists_all_of_its_rollouts_as_lost():
    world = lists_of(steady(1))
    old = world.submit(1, 20)
    world.run(10)
    world.finish(job := resume(world, old))
    assert {row.rollout for row in job.lost} == set(range(20))


@known("only their ages say that a lost list's unseated rollouts began")
def test_a_lost_lists_rollouts_are_all_listed_if_their_replicas_restart_in_the_next_turn():
    world = lists_of(except_first([(0, 15)], (None, 1), steady(1)))
    job = world.submit(1, 20)
    world.save_s = 0.07  # over a turn, so the next changes are not saved yet
    world.until(lambda: job.lost)
    job.ages = {}
    world.new_leader()
    world.finish()
    assert {row.rollout for row in job.lost} == set(range(20))
