"""Which job gets a free slot."""

import statistics
from itertools import product

import pytest

from tests.scheduler.fleet import Run
from tests.scheduler.scripts import HANG_S, Script, saved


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
    assert world.finish(world.run_to(10).submit(5)) < 3 + 12 / workers + (workers == 2)  # it needs both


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


@pytest.mark.slow
def test_no_job_of_a_wave_closes_before_the_fleet_has_a_record():
    world = fleet_of(12)
    jobs = [world.submit() for _ in range(40)]
    assert 45 < world.until(lambda: any(job.over_at for job in jobs)) < 60
    assert sum(saved(job) == job.size for job in jobs) > 3  # a close or a cancel would count all of those


class Lagging(Script):
    """The replicas of its second job are slow."""

    lag_s = 0

    def save(self, scheduler, jobs, number):
        super().save(scheduler, [job for job in jobs if job.id == "job-0"], number)
        self.at(
            self.now + self.lag_s, super().save, scheduler, [job for job in jobs if job.id != "job-0"], number
        )


def beside(lag_s, **fields):
    world = Lagging([8], lambda *_: world.random.uniform(0.8, 1.2))
    world.lag_s, job = lag_s, world.submit(160, redundancy="none")
    world.submit(160, redundancy="none", **fields)
    took_s = world.finish(job)
    world.end()
    assert len(world.starts) == 320
    return took_s


@pytest.mark.parametrize(
    ("lag_s", "fields"),
    [
        *product([0.4, 0.9, 1.3, 1.8], [{}, {"owner": "another"}, {"priority": 1}]),
        (3, {}),
        (3, {"owner": "another"}),
    ],
)
def test_a_job_that_saves_slowly_holds_up_no_other(lag_s, fields):
    assert beside(lag_s, **fields) < 1.25 * beside(0, **fields)


@pytest.mark.parametrize(("turn_s", "least"), [(0.25, 0.85), (2, 0.25)])
def test_a_leader_that_is_too_slow_for_its_fleet_costs_some_speed_and_not_all(turn_s, least):
    world = Script([16] * 24, lambda *_: 4 * world.random.uniform(0.5, 1.5), turn_s=turn_s)
    for owner in "abcdefgh":
        world.submit(5000, owner=owner)
    before = len(world.run_to(10).starts)
    assert (len(world.run_to(30).starts) - before) * 4 / 20 > least * 24 * 16


def test_an_overdue_draw_is_given_up_in_time_beside_many_other_jobs():
    def run_of(_, held):
        if held.brief.id != "job-0":
            return HANG_S
        if held.rollout == 1:
            hung_at.append(world.time)
            return HANG_S
        lengths.append(world.random.uniform(1, 5))
        return Run(lengths[-1], (world.random.randrange(2),))

    hung_at, lengths, world = [], [], Script([100] * 4, run_of, turn_s=0.025)
    job = world.submit(100, 2, min_coverage=0.9, deadline_s=86400)
    for _ in range(16):
        world.submit(1, deadline_s=86400)
    assert world.finish(job) == pytest.approx(hung_at[0] + 2 * sorted(lengths)[-2], abs=0.1)
