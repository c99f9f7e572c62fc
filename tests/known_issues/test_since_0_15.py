"""Limits that the scheduler of release 0.15 met. docs/known-issues.md describes each."""

from random import Random

import pytest

from tests.known_issues.test_bounds import known
from tests.scheduler.evaluations import Evaluation
from tests.scheduler.scripts import Script, result_of
from tests.scheduler.test_first_draws import fleet
from tests.scheduler.test_own_scores import weak_worker_beside
from tests.scheduler.test_truth import runs_of
from tests.scheduler.test_waves import job_after

pytestmark = pytest.mark.slow


@known("a quick worker is held to its share of all jobs together, and not of each")
def test_several_quick_workers_keep_to_their_shares_of_each_job():
    world = Script([1] * 20, lambda worker, _: 60 if worker > 2 else 2, turn_s=0.5)
    jobs = [world.submit(deadline_s=10_000) for _ in range(5)]
    world.end(10_000)
    assert max(world.wins(job)[worker] for job in jobs for worker in range(3)) <= 5


@known("waves cost more than the draws that they interrupt, probably the scores that await a frame")
def test_waves_cost_no_more_extra_rollouts_than_they_did():
    """They cost 1.32 to 1.36% on this fleet, of which the slow worker's first draws are 1.28%."""
    slots = (128, 64, 32, 48, 96, 32, 64, 40, 72, 32, 56, 32)
    one = Evaluation(shards=2500, rollouts=1, slots=slots, draw_s=5, slow=1, preempted=0.1, crashes=0.002)
    assert runs_of(one, 2).extra.mean() < 0.014


@known("a pause of a second is excused before a worker counts as slow")
def test_a_new_fleets_slow_worker_gets_copies_soon_after_the_shortest_draw():
    def draw(worker, *_):
        passes = random.random() < 0.5
        return float(passes), (5 if passes else 15) * random.uniform(0.9, 1.1) * (1 if worker else 20)

    random, world = Random(0), fleet([20] * 100, "rollout", draw)
    world.submit(100, 20)
    world.until(lambda: world.rollouts >= 2020)
    assert world.elapsed_s < 6.5


@known("the one test of scores needs more shards here than ranks did")
def test_a_weak_worker_is_convicted_within_48_shards_though_another_fails_some():
    world = weak_worker_beside(lambda worker, shard, _: worker == 1 and shard % 4 == 0)
    world.submit(2000, min_coverage=0.9)
    world.until(lambda: world.convictions)
    assert sum(one.worker is world.workers[0] and not one.is_trial for one in world.starts) <= 48


@known("the correction for age weighs that draw a little over 1, and the count is rounded up")
def test_the_workers_of_one_host_leave_one_unknown_draw():
    job = job_after([5] * 4, draw_s=(10, 20), zones="aaaabbbb", are_hosts=True)
    assert result_of(job).unknown_draws == 1
