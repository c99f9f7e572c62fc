"""Which job gets a free slot."""

import statistics

import pytest

from tests.cell.scripts import Script, saved


def fleet_of(workers, **options):
    world = Script([1] * workers, lambda *_: world.random.uniform(0.8, 1.2), turn_s=0.1, **options)
    return world


@pytest.mark.slow
def test_older_jobs_finish_first_and_slots_stay_busy():
    world = fleet_of(12)
    jobs = [world.submit(30) for _ in range(40)]
    took_s = world.end()
    assert statistics.fmean(job.over_at - world.began_at for job in jobs) < 0.6 * took_s
    assert world.busy_s > 0.95 * 12 * took_s


def test_priority_goes_before_age_and_starves_none():
    world = fleet_of(10)
    low = world.submit(1000)
    high = world.run_to(10).submit(1000, priority=1)
    assert world.run_to(100) and saved(high) > 800 and saved(low) > 130


@pytest.mark.parametrize("workers", [1, 2, 50])
def test_a_small_job_does_not_queue(workers):
    world = fleet_of(workers)
    for _ in range(5):
        world.submit(5000)
    assert world.finish(world.run_to(10).submit(5)) < 3 + 12 / workers


@pytest.mark.slow
def test_a_stream_of_small_jobs_leaves_a_large_one_about_half():
    world = fleet_of(10)
    large = world.submit(5000)
    for turn in range(500):
        world.when(turn / 5, world.submit, 5)
    assert world.run_to(100) and saved(large) > 380


@pytest.mark.parametrize("workers", [1, 10])
@pytest.mark.slow
def test_one_team_cannot_take_all_workers_by_number_age_or_priority(workers):
    world = fleet_of(workers)
    for _ in range(20):
        world.submit(1000, owner="greedy", priority=1000)
    modest = world.run_to(5).submit(1000, owner="modest")
    assert world.run_to(105) and saved(modest) == pytest.approx(50 * workers, rel=0.1)
