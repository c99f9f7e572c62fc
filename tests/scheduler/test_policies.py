"""Slow and lost draws under each `redundancy`, and the copies that stand in for them."""

import math
import random
from collections import defaultdict

import pytest

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from tests.scheduler.fleet import Run, error
from tests.scheduler.scripts import HANG_S, POLICIES, Script, losses, result_of, unscored


def slowed(slow, factor=20):
    return lambda worker, _: 0.1 * (factor if worker in slow else 1)


@pytest.mark.parametrize("shards", [1, 2, 100, 2049])
def test_a_healthy_fleet_runs_each_rollout_once(shards):
    world = Script([1] * 30, slowed(()))
    job = world.submit(shards, 2)
    assert world.end() and world.tries(job) == dict.fromkeys(range(job.size), 1)


def test_workers_in_step_do_not_get_the_same_shards_of_jobs_with_one_seed():
    world = Script([1] * 10, lambda *_: 0.2)
    for _ in range(20):
        world.finish(world.submit(10, seed=1))
    assert len({one.shard for one in world.starts if one.worker is world.workers[0]}) > 5


@pytest.mark.slow
@pytest.mark.parametrize("slow", [[3], [3, 4, 5]])
def test_hedging_finishes_at_the_healthy_pace_and_names_the_slow_workers(slow):
    healthy, world = (Script([1] * 30, slowed(each)) for each in ((), slow))
    _, job = healthy.submit(100, 20), world.submit(100, 20)
    assert world.end() <= 1.15 * healthy.end() and world.extra(job) < 0.01
    assert world.standing("slow") == slow


@pytest.mark.parametrize("slow_from", [17, 18.5, 19.9])
def test_a_worker_that_turns_slow_at_the_end_holds_up_only_its_running_draw(slow_from):
    world = Script([1] * 10, lambda worker, _: 2 if worker == 3 and world.time > slow_from else 0.1)
    world.submit(100, 20)
    assert world.end() < 24 + 2


def test_a_long_shard_is_not_a_slow_worker():
    world = Script([1] * 30, lambda _, held: 0.1 if held.shard % 10 else 1)
    job = world.submit(100, 20)
    assert world.end() and not (world.standing("slow") or job.lost) and world.extra(job) < 0.02


@pytest.mark.slow
@pytest.mark.parametrize("sigma", [0.5, 1.0, 1.5])
def test_uneven_rollouts_cost_few_copies(sigma):
    for seed in range(1, 4):
        draw = random.Random(seed)
        lengths = [0.1 * draw.lognormvariate(0, sigma) for _ in range(4000)]
        world = Script([1] * 60, lambda _, held, lengths=lengths: lengths[held.rollout])
        job = world.submit(200, 20)
        assert world.end() and not world.standing("slow") and world.extra(job) < 0.04


@pytest.mark.parametrize("policy", POLICIES)
def test_a_dead_workers_rollouts_go_to_others(policy):
    world = Script([1] * 5, lambda *_: 0.5, is_checked=True)
    job = world.submit(20, 4, redundancy=policy)
    world.when(1, world.workers[0].die), world.when(7, world.workers[1].die)
    assert world.end() and not unscored(job)


def test_copies_go_to_different_zones():
    world, zones = Script([1] * 12, lambda *_: 2, zones=3), defaultdict(list)
    job = world.submit(redundancy="replicate:3")
    world.end()
    for row in job.at_stage(Stage.LOST) + job.at_stage(Stage.SCORED):
        zones[row.rollout].append(int(job.runners[row.runner].name) % 3)
    assert all(len(set(each)) == len(each) for each in zones.values())
    assert sum(number == 2 for _, number in job.rows) >= 90


def test_copies_go_to_different_workers_when_there_is_one_zone():
    world = Script([1] * 4, lambda *_: 2, zones=1, is_checked=True)
    job = world.submit(10, redundancy="replicate:2")
    world.end()
    rows = job.at_stage(Stage.LOST) + job.at_stage(Stage.SCORED)
    assert len({(row.rollout, row.runner) for row in rows}) == len(rows)
    assert sum(number == 1 for _, number in job.rows) == 10


def test_most_copies_run_beside_their_first_draws():
    world, starts = (
        Script([32] * 12, lambda *_: world.random.uniform(10, 30), zones=3, turn_s=0.2),
        defaultdict(list),
    )
    world.submit(1000, redundancy="replicate:3")
    world.end()
    for one in world.starts:
        starts[one.rollout].append(one)
    firsts = [(min(own, key=lambda one: one.draw), own) for own in starts.values()]
    assert (
        sum(
            len(own) == 3 and own[2].began_at < (first.began_at + first.ended_at) / 2 for first, own in firsts
        )
        > 800
    )


def test_a_lone_worker_runs_no_copies_and_wastes_no_slot():
    world = Script([4], lambda *_: 1)
    world.submit(20, redundancy="replicate:3")
    assert world.end() < 5.5 and len(world.starts) == 20


def test_slow_workers_hold_up_no_replicated_job():
    world = Script([1] * 20, slowed({0, 5, 10, 15}))
    world.submit(100, 20, redundancy="replicate:2")
    assert world.end() < 40


def test_under_replicate_a_copy_is_a_ready_stand_in():
    world = Script([1] * 2, lambda *_: 100, turn_s=0.1)
    job = world.submit(1, redundancy="replicate:2")
    world.run_to(90)
    next(one.worker for one in world.starts if one.draw == 0).die()
    assert world.end() < 101 and losses(job) == {"crashed": 1} and len(world.starts) == 2


@pytest.mark.parametrize("copies", [2, 3])
@pytest.mark.parametrize("moves_at", [3, 6, math.inf])
def test_the_first_draw_counts_however_quick_its_copies_and_whoever_leads(copies, moves_at):
    def coin(*_):
        passes = world.random.random() < 0.5
        return Run((4 if passes else 10) + world.random.random(), (passes,))

    world = Script([8 * copies] * 12, coin, is_checked=True)
    job = world.submit(64, redundancy=f"replicate:{copies}")
    world.when(moves_at, world.new_leader)
    assert world.end() < 12 and {row.draw for row in job.counted().values()} == {0}
    assert len(world.starts) == 64 * copies == result_of(job).rollouts_run and not result_of(job).redrawn


@pytest.mark.parametrize("copies", [2, 3, 4])
def test_copies_that_fail_one_after_another_in_a_fault_of_three_seconds_do_not_use_up_a_rollout(copies):
    world = Script([1] * 4, lambda worker, _: error(worker / 5) if world.time < 3 else 1, is_checked=True)
    job = world.submit(1, redundancy=f"replicate:{copies}")
    assert world.end() < 10 and not unscored(job)


def test_workers_that_die_early_do_not_set_the_pace():
    world = Script([1] * 3, lambda *_: 30, turn_s=0.2)
    world.submit(4)
    world.when(0.5, world.workers[1].die), world.when(0.5, world.workers[2].die)
    assert world.end() < 125


@pytest.mark.slow
@pytest.mark.parametrize("policy", ["none", "hedge"])
@pytest.mark.parametrize("long", [0, 1, 29])
def test_an_uneven_pair_does_not_give_up_a_long_rollout(long, policy):
    world = Script(
        [1] * 2, lambda worker, held: [1, 19][worker] * (50 if held.shard == long else 1), turn_s=1
    )
    job = world.submit(30, redundancy=policy)
    assert world.end() and not unscored(job)


@pytest.mark.slow
def test_a_very_long_rollout_is_not_given_up_as_hung():
    world = Script([1] * 4, lambda _, held: 300 if held.rollout == 140 else 0.01, turn_s=0.25)
    job = world.submit(100, 20)
    assert world.end() and not unscored(job)


@pytest.mark.parametrize("policy", [*POLICIES, "replicate:6"])
@pytest.mark.parametrize("pause_s", [8, 60])
def test_a_pause_of_the_whole_fleet_costs_no_rollout(policy, pause_s):
    world = Script([1] * 6, lambda *_: 1, turn_s=0.2)
    job = world.submit(12, 4, redundancy=policy)
    for worker in range(6):
        world.cut_off(worker, 3, 3 + pause_s)
    assert world.end() and not unscored(job) and not job.lost


def test_a_worker_whose_link_keeps_dropping_does_not_use_up_its_rollout():
    world = Script([1], lambda *_: 50, turn_s=0.2)
    job = world.submit(1, redundancy="none")
    for start in range(2, 60, 10):
        world.cut_off(0, start, start + 8)
    assert world.end() and not unscored(job) and len(world.starts) == 1


def one_rollout(lengths_s, **fields):
    """Each draw scores its number. The first one's worker is returned too."""
    world = Script([1] * 3, lambda _, held: Run(lengths_s[held.draw], (held.draw,)), is_checked=True)
    job = world.submit(1, value_range=(0, 9), **fields)
    return world.run_to(2.5), job, world.starts[0].worker


def test_a_stand_in_starts_before_a_dead_worker_is_given_up():
    world, job, worker = one_rollout([10, 10])
    worker.die()
    assert world.end() < 14.5 and len(world.starts) == 2 and losses(job) == {"crashed": 1}


def test_none_starts_under_the_policy_none():
    world, _, worker = one_rollout([10, 10], redundancy="none")
    worker.die()
    assert len(world.run_to(6.5).starts) == 1


@pytest.mark.parametrize("copy_s", [0.1, 100])
def test_a_worker_that_is_heard_again_keeps_its_draw(copy_s):
    world, job, worker = one_rollout([10, copy_s])
    world.cut_off(world.workers.index(worker), 2.5, 5)
    assert len(world.run_to(8).starts) == 2
    assert [one.running for one in world.workers] == [one is worker for one in world.workers]
    assert world.end() and job.scores() == {0: 0} and not job.lost


@pytest.mark.parametrize("copy_s", [0.1, 100])
def test_after_a_false_alarm_a_quick_copy_stands_in_and_a_slow_one_is_listed_with_its_age(copy_s):
    world, job, worker = one_rollout([100, copy_s, 1])
    world.cut_off(world.workers.index(worker), 2.5, 5)
    world.run_to(8), worker.die(), world.end()
    assert job.scores() == {0: 1 + (copy_s > 1)}
    assert losses(job) == {"crashed": 1} | ({"preempted": 1} if copy_s > 1 else {})
    assert job.rows[0, 1].stage == Stage.SCORED or job.rows[0, 1].seconds > 0.5


@pytest.mark.slow
@pytest.mark.parametrize("policy", ["hedge", "replicate:2"])
def test_the_only_worker_runs_the_stand_in_for_its_own_hung_draw(policy):
    lengths_s = iter([50, HANG_S])
    world = Script([3], lambda *_: next(lengths_s, 50), turn_s=0.25)
    job = world.submit(6, redundancy=policy, deadline_s=360)
    assert "may be hung" in world.run_to(200).scheduler.waiting_for(job.token)
    assert 355 < world.end() < 360 and not unscored(job) and losses(job) == {"overdue": 1}


@pytest.mark.parametrize("deadline_s", [30, 40])
def test_a_finished_copy_stands_in_just_before_the_deadline_even_if_that_is_lengthened(deadline_s):
    """Rollout 7 hangs in every copy, and rollout 3 only in its first draw."""
    hangs = lambda held: held.rollout % 8 == 7 or (held.rollout % 8, held.draw) == (3, 0)  # noqa: E731
    world = Script([8] * 2, lambda _, held: HANG_S if hangs(held) else 1, turn_s=0.1)
    job = world.submit(2, 8, redundancy="replicate:2", deadline_s=30, min_coverage=0.85)
    job.notes.deadline_s = deadline_s
    world.when(10, world.load, job)
    assert len(world.run_to(deadline_s - 3).jobs[job.token].counted()) == 12
    world.run_to(deadline_s - 0.1)
    assert sorted(job.counted()) == [*range(7), *range(8, 15)] and losses(job) == {"overdue": 2}


@pytest.mark.parametrize("policy", POLICIES)
def test_rollouts_run_is_what_the_workers_ran(policy):
    world = Script([1] * 20, lambda worker, _: None if worker == 1 else 1.0 if worker == 0 else 0.1)
    job = world.submit(100, 20, redundancy=policy)
    world.when(4, world.new_leader)
    assert world.end() and sum(one.is_trial for one in world.starts) > 3
    assert result_of(job).rollouts_run == pytest.approx(
        len(world.starts), rel=0.02 if "2" in policy else 0.001
    )


@pytest.mark.slow
def test_copies_that_stand_in_for_a_banned_workers_draws_do_not_favour_quick_outcomes():
    """The copies that ended first count. So those that were stopped must keep their ages."""

    def lean(seed):
        world = Script([200] * 3, coin(2, 10), turn_s=0.25, seed=seed)
        job = world.submit(100, 3, redundancy="replicate:2", close="hold")
        world.end()
        theirs = [key for key, row in job.rows.items() if row.runner == world.workers[0].key]
        job.void, job.over_at, job.without = set(theirs), None, frozenset("0")
        world.load(job), world.end()
        job.rows |= {key: job.rows[key]._replace(stage=Stage.DENIED) for key in theirs}
        return (result_of(job).estimate - 0.5) / (0.5 / 300**0.5)

    assert abs(sum(map(lean, range(16))) / 16) < 0.6  # with the least ages it is 1.4


def coin(pass_s, failure_s):
    def run_of(_, held):
        passes = (chance := held.worker.world.random).random() < 0.5
        return Run((pass_s if passes else failure_s) * chance.uniform(0.5, 1.5), (passes,))

    return run_of


@pytest.mark.parametrize("deadline_s", [100, 103])
def test_a_deadline_finds_all_saved_scores_of_half_run_shards(deadline_s):
    world = Script([80], lambda _, held: HANG_S if held.rollout % 20 == 7 else 80, turn_s=0.5)
    job = world.submit(4, 20, deadline_s=deadline_s, min_coverage=0.9)
    world.run_to(deadline_s - 0.5)
    assert result_of(job).rollout_coverage >= 0.9


@pytest.mark.slow
def test_the_stand_ins_for_a_broken_workers_running_draws_do_not_hide_it_in_a_resumed_job():
    def run_of(worker, _):
        passes = world.random.random() < 0.8
        return Run(world.random.uniform(0.8, 1.2) * (1 if passes else 3), (passes and worker > 0,))

    world = Script([30] * 5, run_of)
    old = world.submit(300, redundancy="none")
    world.run_to(1.5).close(old)
    for worker in world.workers[:]:
        worker.die(), world.join(30)
    job = world.submit(300, redundancy="none")
    resumed = {"stage": Stage.LOST, "cause": Cause.RETRIED, "cut_short": True}
    for key, row in old.rows.items():
        if row.stage != Stage.GRANTED or old.ages.get(key):
            is_open = row.stage == Stage.GRANTED
            job.rows[key] = row._replace(epoch=0, **(resumed | {"seconds": old.ages[key]} if is_open else {}))
    job.runners = old.runners
    world.load(job)
    assert world.end() and result_of(job).suspect_workers == ["0"]
