"""Open bugs of jobs that wait beside idle workers, close too soon, or pass their limits."""

import math

import pytest

from clippool.model.causes import Cause
from clippool.model.note import Note
from clippool.model.stop import Goal
from clippool.protocol.job.closing import Arrivals
from clippool.wire.fleet import Happened
from tests.known_issues.test_bounds import known
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import Script, result_of
from tests.scheduler.test_evidence import fleet_of, zeros_from
from tests.scheduler.test_goals import coin
from tests.scheduler.world import World

pytestmark = pytest.mark.slow


@known("the scheduler never hears of a held job's close, so it stays at a look that only seems met")
def test_a_held_job_whose_close_did_not_end_it_runs_on():
    world = World(coin, turn_s=0.05)
    world.fleet(4, 200)
    job = world.submit(1000, 2, stop=Goal(0.052), close="hold")
    world.run(5)
    before = len(world.starts)
    job.notes.add(Note(map_ended=True))
    world.load(job)
    world.run(10)
    assert len(world.starts) > before


@known("a group with no finished draw has one restarted, to learn a length")
def test_rollouts_that_fit_the_deadline_are_not_stopped_as_hung():
    world = Script([10, 10], lambda *_: 68, turn_s=0.5)
    job = world.submit(10, deadline_s=105)
    assert world.run_to(80) and not job.lost


@known("a reloaded job estimates its unscored rollouts from a sample of its scores")
def test_a_new_leader_gives_up_no_draw_that_the_coverage_needs():
    def run_of(_, held):
        return Run(25 if held.shard < 7 else 0.5, (math.nan if held.shard % 1400 == 700 else held.shard % 2,))

    world = Script([5000, 5000], run_of, turn_s=0.1)
    job = world.submit(10_000, min_coverage=0.999)
    world.when(6, world.new_leader)
    assert world.end() and len(job.lost) <= 3


@known("each batch of replays is a job of its own, with a cap of its own")
def test_a_probation_shares_its_jobs_max_running():
    world, most = fleet_of([4] * 4, zeros_from(0)), 0
    world.submit(5000, 1, max_running=6)
    for _ in range(1500):
        world.step()
        most = max(most, sum(one.running for one in world.workers))
    assert most <= 6


@known("with no task to learn from, the correction for age follows the order of nearly equal ages")
def test_a_tiny_job_whose_draws_were_all_preempted_keeps_its_mean():
    def run_of(_, held):
        seconds = world.random.uniform(0.999, 1.001)
        if not held.draw:
            return Run(seconds, (), Happened.LOST, Cause.PREEMPTED)
        return Run(5 * seconds, (float(held.shard % 2),))

    estimates = []
    for seed in range(5):
        world = Script([4], run_of, seed=seed)
        job = world.submit(4)
        estimates.append(world.end() and result_of(job).estimate)
    assert estimates == pytest.approx([0.5] * 5, abs=0.2)


@known("the time-out grows by a share of the job's size for each shard, so a trickle passes for silence")
def test_a_large_job_does_not_infer_its_end_while_ten_shards_come_each_second():
    arrivals = Arrivals(20_000, 0, 19_000)
    arrivals.add(1, 19_600)
    for step in range(1, 400):
        assert arrivals.inferred_end_at() > 1 + step / 10
        arrivals.add(1 + step / 10, 1)
