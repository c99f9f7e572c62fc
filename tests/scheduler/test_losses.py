"""Workers that leave, die, or only seem to."""

from collections import Counter

import pytest

from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.draws import Stage
from clippool.wire.fleet import Happened, Leaving
from tests.scheduler.fleet import Run
from tests.scheduler.test_frames import started
from tests.scheduler.world import World, steady


def kinds_of(job):
    return Counter((Cause(row.cause).name, row.cut_short, SUSPICIONS[row.suspect]) for row in job.lost)


def test_a_worker_that_leaves_loses_only_what_it_began_and_at_once():
    world, job, leaving, _ = started(steady(4), shards=20)
    world.run(1)
    leaving.leave()
    world.run(0.1)
    assert kinds_of(job) == {("PREEMPTED", False, None): 4} and not leaving.running
    assert all(row.seconds > 1 for row in job.lost) and job.at_stage(Stage.DENIED)
    assert [one.name for one in world.scheduler.statuses(world.now)] == ["w1"]
    world.finish()


def test_a_worker_that_is_killed_while_it_drains_was_preempted():
    world = World(steady(8))
    dead, *_ = world.fleet(3, 6)
    job = world.submit(18, 1)
    world.run(2)
    dead.send(is_leaving=Leaving.SOON)
    dead.die()
    world.until(lambda: job.lost)
    assert kinds_of(job) == {("PREEMPTED", False, None): 6}
    world.finish()


def test_one_draw_of_each_job_may_have_killed_a_worker_that_died_alone():
    world = World(steady(8))
    dead, *_ = world.fleet(3, 6)
    jobs = world.submit(9, 1, "a"), world.submit(9, 1, "b")
    world.run(2)
    dead.die()
    assert 4.5 < world.until(lambda: jobs[0].lost) < 5.5
    for job in jobs:
        assert kinds_of(job) == {("CRASHED", True, None): 1, ("PREEMPTED", True, None): len(job.lost) - 1}
        assert sum(0.9 < row.seconds <= 2 for row in job.lost) >= 2
    world.finish()


@pytest.mark.parametrize(("after_s", "suspect"), [(1, "early"), (16, None)])
def test_a_wave_is_preemption_and_is_suspect_only_in_a_new_fleet(after_s, suspect):
    world, job, *workers = started(steady(2), workers=12, slots=2, shards=1000, per_shard=1)
    world.is_checked = False
    world.run(after_s)
    for worker in workers[:4]:
        worker.die()
    world.run(9)
    kinds = kinds_of(job)
    assert {kind[:2] for kind in kinds} == {("PREEMPTED", False)} and kinds.total() >= 8
    assert kinds["PREEMPTED", False, "early"] == 4 * bool(suspect)


def test_one_draw_may_have_taken_down_a_whole_host():
    world = World(steady(8))
    workers = [world.worker(2, zone=f"host{at // 4}", zone_is_host=True) for at in range(12)]
    job = world.submit(12)
    world.run(2)
    for worker in workers[:4]:
        worker.die()
    world.finish()
    assert kinds_of(job) == {("PREEMPTED", False, "host"): 1, ("PREEMPTED", False, None): 7}


def test_a_worker_that_returns_after_it_was_given_up_is_stopped_and_used_again():
    world, job, cut_off, _ = started(steady(10), shards=20)
    cut_off.is_cut_off, old = True, list(cut_off.seats.values())
    world.run(7)
    cut_off.is_cut_off = False
    world.until(lambda: cut_off.running and not any(one in cut_off.seats.values() for one in old), 4)
    world.turn_s = 0.1
    world.finish()
    assert len(job.lost) == len(old)


@pytest.mark.parametrize("keeps_frames", [True, False])
def test_a_leader_that_stands_still_takes_no_worker_for_dead(keeps_frames):
    world, job, *_ = started(steady(4), workers=4, shards=20)
    world.is_stalled = True
    world.run(30)
    world.is_stalled, world.inbox = False, world.inbox * keeps_frames
    world.finish()
    assert not job.lost


def test_a_leader_that_hears_nobody_gives_nobody_up():
    world, job, *_ = started(steady(4), workers=4, shards=20)
    world.loss, world.turn_s = 1, 0.1
    world.run(60)
    world.loss = 0
    world.finish()
    assert not job.lost


def test_workers_whose_gate_is_lost_have_time_to_call_another():
    world, job, *_ = started(steady(4), workers=6, shards=40)
    workers = world.fleet(3, gate=1)
    world.run(1)
    for worker in workers:
        worker.is_cut_off = True
        world.at(world.now + 4.5, setattr, worker, "is_cut_off", False)
    world.finish()
    assert not job.lost


def test_a_leader_that_falls_behind_fills_no_spare_seats_and_loses_no_draw():
    world, job, *workers = started(steady(1), workers=3, slots=8, shards=2000)
    world.run(2)
    send, began = world.send, world.now
    assert sum(len(one.seats) for one in workers) > 24
    world.send = lambda *frame: world.at(world.now + min(world.now - began, 1.5), send, *frame)
    world.run(5)
    assert len(job.at_stage(Stage.GRANTED)) <= 24 and not job.lost


def test_a_rollout_that_kills_its_workers_is_given_up_and_its_neighbours_are_not():
    world = World(lambda held, random: Run(0.3, kills=True) if held.rollout == 5 else Run(1), turn_s=0.1)
    world.worker(16)
    job = world.submit(2, 8)
    world.until(lambda: job.over_at or (not world.workers[-1].is_alive and not world.worker(16)))
    assert job.scores() == dict.fromkeys(range(16), 1) | {5: None} and len(world.workers) == 7


def test_a_rollout_that_crashes_a_shared_process_is_given_up():
    world = World(
        lambda held, random: Run(0.1, (), Happened.LOST, Cause.CRASHED) if held.rollout else Run(0.1)
    )
    world.worker()
    job = world.submit(1)
    world.finish()
    assert job.scores() == {0: 1, 1: None} and len(job.lost) == 6


def test_unrelated_deaths_give_up_nothing_of_a_large_shard():
    world, job, *_ = started(steady(0.5), workers=3, shards=1, per_shard=1000)
    world.turn_s, world.is_checked = 0.1, False
    for worker in range(8):
        world.workers[worker].die()
        world.worker()
        world.run(6)
    world.finish()
    assert job.scores() == dict.fromkeys(range(1000), 1) and kinds_of(job)["CRASHED", True, None] == 8


def test_a_worker_that_died_while_idle_and_alone_is_granted_nothing():
    world = World()
    worker = world.worker()
    world.run(1)
    worker.die()
    world.run(4)
    job = world.submit()
    world.run(1)
    assert not job.rows


def test_a_worker_that_dies_before_its_job_is_read_leaves_its_scores_and_no_rows():
    world, job, gone, _ = started(steady(1), shards=20)
    job.can_save = False
    world.run(2)
    world.new_leader(load_after_s=8)
    world.run(1)
    gone.die()
    job.can_save, scored = True, {one.rollout for one in gone.seats.values() if one.run and one.run.scores}
    world.finish()
    world.run(2)
    assert scored and all(job.counted()[rollout].runner == gone.key for rollout in scored)
    assert not world.scheduler._state.draws.count
