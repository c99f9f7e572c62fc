"""The limit on a draw, and the scores that a team declares for draws that pass it."""

import pytest

from clippool.model.spec import Metric
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import HANG_S, Script, losses, unscored

pytestmark = pytest.mark.slow


def slowly(slots, run_of):
    return Script(slots, run_of, turn_s=0.5)


def coin(pass_s, failure_s):
    def run_of(_, held):
        passes = held.worker.world.random.random() < 0.5
        return Run(pass_s if passes else failure_s, (passes,))

    return run_of


def except_first(rollouts, usual):
    return lambda worker, held: HANG_S if held.rollout in rollouts and not held.draw else usual(worker, held)


@pytest.mark.parametrize("failure_s", [15, 300])
def test_a_common_outcome_is_not_stopped_however_slow_it_is(failure_s):
    world = slowly([10] * 8, coin(0.2, failure_s))
    job = world.submit(80)
    assert world.end() and not job.lost and len(world.starts) == 80


def test_a_quick_group_sets_no_limit_for_a_slow_one():
    world = slowly([4] * 4, lambda _, held: 0.2 if held.shard < 99 else 500)
    job = world.submit(groups={"quiz": [(0, 98)], "agent": [(99, 99)]})
    assert world.end() and len(world.starts) == 100 and not job.lost


@pytest.mark.parametrize("policy", ["none", "hedge"])
def test_a_rare_hang_is_stopped_at_the_learnt_limit_and_reported(policy):
    world = slowly([2] * 3, except_first([22], coin(0.2, 0.3)))
    job = world.submit(8, 3, redundancy=policy)
    assert 60 < world.end() < 140 and losses(job) == {"timeout": 1}


@pytest.mark.parametrize("length_s", [60.2, 60.7, 61.2, 61.7, 62.7])
def test_a_draw_that_ends_just_past_its_limit_counts_or_is_listed_and_no_rerun_runs_beside_it(length_s):
    world = slowly([2] * 3, lambda _, held: length_s if (held.rollout, held.draw) == (36, 0) else 0.2)
    job = world.submit(8, 5, redundancy="none")
    world.end()
    first, *reruns = (one for one in world.starts if one.rollout == 36)
    assert losses(job).total() == len(reruns) < 2 and all(one.began_at >= first.ended_at for one in reruns)


@pytest.mark.parametrize("limit", [300, {"all": 300}])
def test_a_job_whose_shards_mostly_hang_finishes_given_a_time_out(limit):
    world = slowly([1] * 8, except_first(range(6), coin(250, 250)))
    job = world.submit(8, rollout_timeout_s=limit, groups={"all": [(0, 7)]})
    assert world.end() < 1200 and losses(job) == {"timeout": 6} and not unscored(job)


def test_a_job_recovers_though_every_draw_that_starts_in_its_first_sixth_hangs():
    world = slowly([1] * 4, lambda *_: HANG_S if world.time < 100 else 1)
    job = world.submit(deadline_s=600)
    assert world.end() < 600 and not unscored(job)


def test_a_sound_draw_that_is_silent_until_the_jobs_last_minutes_is_not_restarted():
    world = slowly([8], lambda _, held: 42 if held.shard else 583)
    job = world.submit(8, deadline_s=600)
    assert world.end() < 600 and not job.lost


def test_a_sound_job_with_no_score_for_long_restarts_one_draw_at_most():
    world = slowly([1] * 6, lambda *_: 167)
    job = world.submit(6, deadline_s=600)
    assert world.end() < 600 and not unscored(job) and len(world.starts) <= 7


@pytest.mark.parametrize(("lengthened_s", "restarts"), [(0, 1), (2000, 0)])
def test_a_lengthened_deadline_lengthens_the_jobs_patience(lengthened_s, restarts):
    world = slowly([2], lambda *_: 100)
    job = world.submit(2, deadline_s=300)
    job.notes.deadline_s = lengthened_s
    world.when(10, world.load, job)
    assert world.end() and len(job.lost) == restarts


def test_a_worker_that_has_finished_no_draw_of_a_job_holds_one_for_a_quarter_of_its_deadline_at_most():
    world = slowly([1, 4], lambda worker, _: 10 if worker else HANG_S)
    job = world.submit(8, deadline_s=600, value_range=None, redundancy="none")
    assert world.end() < 150 + 60 + 20 and losses(job) == {"timeout": 1}


def test_a_job_whose_draws_all_time_out_gets_the_declared_score():
    world = Script([2] * 3, lambda *_: 99)
    job = world.submit(12, 2, rollout_timeout_s=1, score_on_timeout=0)
    assert world.end() < 20 and set(job.scores().values()) == {0} and len(world.starts) == 24


def with_declared(run_of, shards, slots=(4, 4), **fields):
    world = slowly(slots, lambda _, held: run_of(world, held.shard))
    return world, world.submit(shards, score_on_timeout=0, **fields)


def zeros(job):
    return list(job.scores().values()).count(0)


def test_every_hung_draw_gets_the_declared_score():
    world, job = with_declared(lambda _, shard: 1 if shard % 20 else HANG_S, 500)
    assert world.end() < 600 and zeros(job) == 25 and not job.lost


@pytest.mark.parametrize("fields", [{}, {"metrics": {"pass": Metric(value_range=(0, 1))}}])
def test_a_later_leader_learns_no_limit_from_the_saved_ones(fields):
    world, job = with_declared(lambda _, shard: 1 if shard % 20 else HANG_S, 800, **fields)
    assert 8 <= zeros(world.run_to(170) and job) <= 24
    world.new_leader()
    assert world.end() < 900 and zeros(job) == 40


def test_a_later_leader_still_learns_from_long_failures():
    world, job = with_declared(lambda _, shard: 20 if shard % 2 else Run(200, (0,)), 30, deadline_s=600)
    world.run_to(250).new_leader()
    assert world.end() and not any(row.cause for row in job.rows.values())


def test_two_hangs_in_a_row_on_one_slot_are_no_slowing():
    world, job = with_declared(lambda world, _: HANG_S if len(world.starts) in (40, 41, 50) else 1, 60, [1])
    assert world.end() < 300 and zeros(job) == 3


@pytest.mark.parametrize(("slots", "quick", "shards"), [(2, 0, 24), (32, 400, 592)])
def test_a_common_slow_outcome_gets_the_declared_score_only_in_its_first_wave(slots, quick, shards):
    def run_of(world, _):
        return 68 if len(world.starts) > quick and len(world.starts) % 3 == 2 else 0.2

    world, job = with_declared(run_of, shards, [slots])
    assert world.end() and not unscored(job) and zeros(job) <= slots


def test_common_hangs_are_waited_for_only_once():
    world, job = with_declared(lambda world, _: HANG_S if len(world.starts) % 4 == 3 else 0.2, 80, [2])
    assert world.end() < 0.5 * job.spec.deadline_s and zeros(job) == 20


@pytest.mark.parametrize("quick_s", [30, 300])
def test_the_limit_still_grows_once_all_draws_have_slowed(quick_s):
    world, job = with_declared(lambda world, _: 1 if world.time < quick_s else 100, 8 * quick_s + 16)
    assert world.end(4000) and not unscored(job) and zeros(job) <= 2 * 8


def test_a_draw_whose_worker_fell_silent_may_have_been_paused_and_gets_no_declared_score():
    world, job = with_declared(lambda world, _: 100 if len(world.starts) == 20 else 1, 30, [1])
    world.cut_off(0, 40, 100)
    assert world.end() and not unscored(job) and not zeros(job) and losses(job) == {"timeout": 1}


def test_a_set_up_and_a_rollout_may_each_take_nearly_all_of_their_time():
    """Its worker does not count the set-up toward the declared limit."""
    world = slowly([4], lambda _, held: setattr(held, "timeout_s", 0) or 85 + 25)
    job = world.submit(4, rollout_timeout_s=30, score_on_timeout=0)
    assert world.end() and not zeros(job) and not job.lost


def test_a_learnt_limit_gives_no_declared_score_on_a_worker_that_has_ended_no_draw_of_the_job():
    world = slowly([2, 2], lambda worker, held: 1000 if worker and held.brief.id == "job-1" else 1)
    world.finish(world.submit(8))
    job = world.submit(400, score_on_timeout=0)
    assert world.end() and not zeros(job) and losses(job)["timeout"]
