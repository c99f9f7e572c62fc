"""Which job gets a free slot."""

import statistics

import pytest

from tests.scheduler.fleet import Fleet, Machine, Plan


def fleet_of(workers, **machine):
    fleet = Fleet(
        [Machine(**machine) for _ in range(workers)], lambda *_: Plan(fleet.random.uniform(0.8, 1.2))
    )
    return fleet


@pytest.mark.slow
def test_older_jobs_finish_first_and_slots_stay_busy():
    fleet = fleet_of(12)
    jobs = [fleet.submit(at=turn / 1000) for turn in range(40)]
    fleet.run()
    assert statistics.fmean(job.closed_at for job in jobs) < 0.6 * fleet.now
    assert fleet.busy_s > 0.95 * 12 * fleet.now


@pytest.mark.slow
def test_no_job_of_a_wave_closes_before_the_fleet_has_a_record():
    fleet = fleet_of(12)
    jobs = [fleet.submit() for _ in range(40)]
    fleet.run()
    assert 45 < min(job.closed_at for job in jobs) < 60


def test_priority_goes_before_age_and_starves_none():
    fleet = fleet_of(10)
    low, high = fleet.submit(shards=1000), fleet.submit(at=10, shards=1000, priority=1)
    fleet.run(until=100)
    assert len(high.reports) > 800 and len(low.reports) > 130


@pytest.mark.parametrize("workers", [1, 2, 50])
@pytest.mark.slow
def test_a_small_job_does_not_queue(workers):
    fleet = fleet_of(workers)
    for _ in range(5):
        fleet.submit(shards=5000)
    small = fleet.submit(at=10, shards=5)
    fleet.run(until=30)
    assert small.closed_at < 10 + 3 + 12 / workers


@pytest.mark.slow
def test_a_stream_of_small_jobs_leaves_a_large_one_about_half():
    fleet = fleet_of(10)
    large = fleet.submit(shards=5000)
    for turn in range(500):
        fleet.submit(at=turn / 5, shards=5)
    fleet.run(until=100)
    assert len(large.reports) > 380


@pytest.mark.parametrize("workers", [1, 10])
@pytest.mark.slow
def test_one_team_cannot_take_all_workers_by_number_age_or_priority(workers):
    fleet = fleet_of(workers)
    for _ in range(20):
        fleet.submit(shards=1000, owner="greedy", priority=1000)
    modest = fleet.submit(at=5, shards=1000, owner="modest")
    fleet.run(until=105)
    assert len(modest.reports) == pytest.approx(50 * workers, rel=0.1)


def test_a_job_with_a_version_runs_only_on_workers_of_that_version():
    fleet = Fleet([Machine(version=version) for version in (None, "1", "2", "2")], lambda *_: Plan(1))
    second, any_version, third = (
        fleet.submit(task_version="2"),
        fleet.submit(),
        fleet.submit(task_version="3"),
    )
    fleet.run(until=200)
    assert (set(second.wins), set(any_version.wins) >= {0, 1}, third.reports) == ({2, 3}, True, {})
    assert second.closed_at and any_version.closed_at
