"""Halves that disagree get a third worker, although a sweep's checkpoints each have only two."""

import pytest

from clippool.scheduler.census import Asked
from tests.scheduler.test_halves import fleet_with, supplied, sweep


def counted(jobs, name):
    return sum(supplied(job)[name] for job in jobs)


def convicts(world):
    return sorted(verdict.worker for verdict, _ in world.convictions)


@pytest.mark.parametrize("broken", range(4))
def test_a_broken_worker_spoils_no_result_of_a_sweep(broken):
    world = fleet_with(4, lambda worker, _: worker != broken, seed=broken)
    assert not counted(sweep(world), f"w{broken}") and convicts(world) == [f"w{broken}"]


def test_one_that_fails_half_of_its_passes_is_found_by_its_second_job():
    world = fleet_with(4, lambda worker, _: 1 if worker else 0.5)
    assert counted(sweep(world, 10, 2, 100), "w0") <= 100 and convicts(world) == ["w0"]


@pytest.mark.parametrize("broken", [{0, 2}, {3, 4}, {1, 5}])
def test_two_broken_workers_of_six_get_no_sound_one_convicted(broken):
    world = fleet_with(6, lambda worker, _: worker not in broken)
    sweep(world, 12, 2, 50)
    assert convicts(world) == [f"w{one}" for one in sorted(broken)]


def test_a_broken_worker_that_joins_late_is_found_by_its_second_small_job():
    world = fleet_with(3, lambda worker, _: worker < 3)
    world.after(25, world.join, 8)
    assert counted(sweep(world, 12, 4, 20), "w3") <= 20 and convicts(world) == ["w3"]


def test_a_worker_that_breaks_in_a_long_sweep_is_found_in_it():
    world = fleet_with(4, lambda worker, seconds: worker > 0 or seconds < 60, slots=4)
    world.load_s = lambda *_: 1
    jobs = sweep(world, 40, 1, 40)
    assert convicts(world) == ["w0"] and not counted(jobs[-24:], "w0")


def test_tiny_checkpoints_add_up_to_a_conviction():
    world = fleet_with(4, lambda worker, _: worker > 0)
    jobs = sweep(world, 24, 1, 5)
    assert convicts(world) == ["w0"] and not counted(jobs[-8:], "w0")


def test_of_two_workers_neither_is_suspected_and_no_job_waits():
    world = fleet_with(2, lambda worker, _: worker > 0)
    began, jobs = world.now, sweep(world, 4)
    assert len(world.loads) == 8 and jobs[0].over_at - began < 15 and world.rollouts == 400
    assert {one.standing for one in world.scheduler.statuses(world.now)} <= {"new", "good"}


def test_a_job_that_awaits_a_check_still_wants_its_fleet():
    """Or an autoscaler would remove the workers, and the job would close with the broken one's scores."""
    world = fleet_with(3, lambda worker, _: worker != 1)
    job = world.of_model("m", 50)
    world.until(lambda: "cross-check" in (world.scheduler.waiting_for(job.token) or ""), 60)
    assert sum(pool.wanted_slots for pool in world.scheduler.queue("t:run", Asked()).pools) == 24


def dispute_beside_a_third_worker(third_s):
    """The third runs a draw of so many seconds, of another checkpoint."""
    world = fleet_with(1, lambda worker, _: worker != 1, slowness=lambda worker: 1 if worker else third_s)
    world.of_model("other", 1, 1)
    world.run(7), world.join(8), world.join(8), world.run(1)
    job = world.of_model("m", 50)
    world.until(lambda: "cross-check" in (world.scheduler.waiting_for(job.token) or ""), 60)
    return world, job


def test_a_third_worker_whose_draw_hangs_is_not_waited_for_long():
    world, job = dispute_beside_a_third_worker(10_000)
    assert world.finish(job) < 60 and not world.convictions


def test_workers_that_await_a_third_run_an_urgent_job_meanwhile():
    world, job = dispute_beside_a_third_worker(40)
    assert world.finish(world.submit(8, 1, priority=1, deadline_s=12)) < 8 and not job.over_at


def test_sound_workers_load_each_checkpoint_twice_and_replay_nothing():
    world = fleet_with(4)
    sweep(world, 16)
    assert len(world.loads) <= 2 * 16 + 2 and world.rollouts == 1600
