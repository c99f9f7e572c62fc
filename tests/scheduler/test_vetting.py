"""Workers that hold affinities are compared, although each would rather run its checkpoint alone."""

from random import Random

import pytest

from clippool.model.draws import Stage
from tests.scheduler.sweeps import Fleet


def fleet_with(workers, passes, seed=0, slots=8):
    """`passes(worker, seconds)` is the share of its passes that it keeps."""
    random = Random(seed)

    def draw(worker, *_):
        return float(random.random() < 0.7 * passes(worker, world.elapsed_s)), random.uniform(0.5, 1.5)

    world = Fleet([slots] * workers, "rollout", draw, seed, is_checked=False, turn_s=0.1)
    world.run(3)
    return world


def sweep(world, checkpoints=8, benchmarks=1, shards=50):
    jobs = [world.of_model(f"step-{at}", shards) for at in range(checkpoints) for _ in range(benchmarks)]
    return closed(world, jobs)


def closed(world, jobs):
    """Each job closes as soon as it is said to be over, as on a cluster."""
    while left := [job for job in jobs if not job.is_closed]:
        world.until(lambda: any(job.over_at for job in left), 200)
        for job in (one for one in left if one.over_at):
            world.close(job)
    return jobs


def counted(jobs, name):
    rows = ((job, row) for job in jobs for key, row in job.rows.items() if key not in job.void)
    return sum(row.stage == Stage.SCORED and job.runners[row.runner].name == name for job, row in rows)


def convicts(world):
    return [verdict.worker for verdict, _ in world.convictions]


@pytest.mark.parametrize("broken", range(4))
def test_a_broken_worker_spoils_no_result_of_a_sweep(broken):
    world = fleet_with(4, lambda worker, _: worker != broken, seed=broken)
    assert not counted(sweep(world), f"w{broken}") and convicts(world) == [f"w{broken}"]


def test_nor_does_one_that_fails_half_of_its_passes():
    world = fleet_with(4, lambda worker, _: 1 if worker else 0.5)
    assert not counted(sweep(world, 10, 2, 100), "w0") and convicts(world) == ["w0"]


@pytest.mark.parametrize("broken", [{0, 1}, {3, 4}, {4, 5}])
def test_two_broken_workers_of_six_outvote_no_sound_one(broken):
    world, names = (
        fleet_with(6, lambda worker, _: worker not in broken),
        [f"w{one}" for one in sorted(broken)],
    )
    jobs = sweep(world, 8, 2, 50)
    assert sorted(convicts(world)) == names and not any(counted(jobs, name) for name in names)


def test_a_broken_worker_that_joins_late_spoils_no_result():
    world = fleet_with(3, lambda worker, _: worker < 3)
    world.after(25, world.join, 8)
    assert not counted(sweep(world, 12, 4, 20), "w3") and convicts(world) == ["w3"]


def test_a_worker_that_breaks_in_a_long_sweep_is_found_in_it():
    world = fleet_with(4, lambda worker, seconds: worker > 0 or seconds < 60, slots=4)
    world.load_s = lambda *_: 1
    jobs = sweep(world, 40, 1, 40)
    assert convicts(world) == ["w0"] and not counted(jobs[-8:], "w0")


def test_a_new_leader_knows_who_was_compared():
    world = fleet_with(3, lambda *_: 1)
    world.prove()
    world.new_leader()
    world.run(5)
    sweep(world, 6, 1, 20)
    assert len(world.loads) == 6


def test_a_job_whose_deadline_is_near_waits_for_no_peers():
    world = fleet_with(3, lambda *_: 1)
    world.prove()
    for model in "abc":
        world.of_model(model, 5000)
    world.run(8)
    world.join(8)
    world.finish(world.of_model("late", 20, deadline_s=40), most_s=30)


def test_workers_that_can_have_no_peers_wait_for_none():
    world = fleet_with(2, lambda *_: 1)
    began = world.now
    jobs = sweep(world, 4)
    assert len(world.loads) == 4 and jobs[0].over_at - began < 22
