"""A redo, a ban or a death takes no more than the draws that it touches."""

import pytest

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from tests.scheduler.agents import FORMS, except_first, having_run
from tests.scheduler.scripts import result_of
from tests.scheduler.test_first_draws import fleet, run_to, steady
from tests.scheduler.test_redos import MOVES, Redoing
from tests.scheduler.test_summaries import reports_of

pytestmark = pytest.mark.slow


def runner_of(job, rollout):
    return int(job.runners[job.counted()[rollout].runner].name[1:])


def standing_losses(job):
    return [Cause(row.cause) for row in having_run(job) if (row.rollout, row.draw) not in job.void]


@MOVES
def test_a_copy_of_a_redone_workers_shard_keeps_its_slow_first_draw(moves):
    draws = {(0, 0): (1.0, 1), (0, 1): (1.0, 100), (1, 0): (1.0, 20), (1, 1): (0.0, 30)}
    world = Redoing(
        [1, 1],
        lambda _, __, index, number: draws.get((number, index), (1.0, 1)),
        1,
        2,
        "generator",
        redundancy="replicate:2",
    )
    run_to(world, 5).redo(workers=[runner_of(world.job, 0)], moves=moves)
    assert world.finish() and world.rollouts == 4 and world.job.scores() == {0: 1, 1: 0}


@MOVES
@pytest.mark.parametrize("is_banned", [False, True])
def test_a_sound_workers_slow_draw_outlasts_the_redo_of_a_worker_that_helped_with_its_shard(is_banned, moves):
    usual = except_first([(0, 0)], (0.0, 8), steady(1))
    world = Redoing([1] * 4, except_first([(1, 0)], (1.0, 50), usual), 4, 4)
    job = run_to(world, 20).job
    sound = {runner_of(job, 0)} | {int(job.runners[job.rows[4, 0].runner].name[1:])}
    bad = min({runner_of(job, rollout) for rollout in (1, 2, 3)} - sound)
    wasted = len(world.workers[bad].virtual.begun)
    world.ban(bad) if is_banned else world.redo(workers=[bad], moves=moves)
    assert world.finish() and world.rollouts == 16 + wasted
    assert job.scores()[0] == 0 and not standing_losses(job)
    assert bad not in {runner_of(job, rollout) for rollout in range(16)}


@MOVES
def test_a_sound_workers_lost_draw_outlasts_the_redo_of_its_stand_in(moves):
    usual = except_first([(1, 0)], (1.0, 50), steady(1))
    world = Redoing([1] * 4, except_first([(0, 0)], (None, 1), usual), 2)
    run_to(world, 20).redo(workers=[runner_of(world.job, 0)], moves=moves)
    assert world.finish() and world.rollouts == 4 and standing_losses(world.job) == [Cause.ERROR]


@pytest.mark.parametrize("form", FORMS)
def test_a_worker_that_was_redone_counts_for_nothing_that_it_was_running(form):
    world = Redoing([4] * 3, steady(1.5), 36, 2, form)
    run_to(world, 4).redo(workers=[0])
    assert world.finish() and {runner_of(world.job, rollout) for rollout in range(72)} == {1, 2}


def test_none_reruns_a_banned_workers_rollout_only_once_it_has_had_time_to_stop():
    world = Redoing([1, 2], steady(20), 3)
    run_to(world, 5).workers[0].is_cut_off = True
    world.ban(0)
    world.finish()
    assert world.workers[1].virtual.begun[-1].started_at - world.began_at >= 20


def test_draws_that_go_with_their_leader_are_listed_in_their_own_group():
    world = fleet([8], "rollout", lambda _, shard, *__: (1.0, 100 if shard < 4 else 1))
    job = world.submit(200, 1, groups={"slow": [[0, 3]], "quick": [[4, 199]]})
    run_to(world, 20.5)
    started = sorted(rollout for rollout, _ in world.begun(job) if rollout < 4)
    world.kill(0)
    world.new_leader()
    assert world.finish() and sorted(row.rollout for row in job.lost if row.rollout < 4) == started != []


def test_a_draw_that_the_deadline_cuts_off_is_lost_if_its_shards_other_scores_count():
    world = fleet([8], "rollout", lambda _, shard, index, __: (1.0, 1000 if shard == index == 1 else 40))
    job = world.submit(4, 2, deadline_s=100, min_coverage=0.5, redundancy="none")
    run_to(world, 99.9)
    job.rows[3, 0] = job.rows[3, 0]._replace(seconds=job.ages[3, 0])  # as its seal does
    lost = [one.cause for source in reports_of(job).names.values() for one in source.lost]
    assert (result_of(job).rollouts, lost) == (7, ["overdue"])


def test_a_lone_death_is_not_blamed_on_a_rollout_that_is_unknown_already():
    world = fleet([1], "rollout", steady(100))
    job = world.submit(2, 1, redundancy="none")
    world.after(1, world.join, 2)
    world.after(40, lambda: world.kill(0, is_replaced=False))
    world.after(60, world.kill, 1)
    world.finish()
    causes = [[Cause(row.cause) for row in job.at_stage(Stage.LOST) if row.rollout == at] for at in (0, 1)]
    assert sorted(causes, key=len) == [[Cause.CRASHED], [Cause.CRASHED, Cause.PREEMPTED]]
