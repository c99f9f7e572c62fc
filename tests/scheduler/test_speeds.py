"""Workers that are far slower or faster than the rest."""

import pytest

from clippool.model.causes import Cause
from tests.scheduler.fleet import Run
from tests.scheduler.world import World, steady


def standings(world):
    return {
        one.name: one.standing
        for one in world.scheduler.statuses(world.now)
        if one.standing not in ("new", "good")
    }


def varied(held, random):
    return Run(random.lognormvariate(0, 0.5), (random.randrange(2),))


def test_a_slow_workers_draws_are_stopped_with_a_sound_workers_ages_and_it_then_gets_only_trials():
    world = World(varied)
    *_, slow = [world.worker(16, slowness=slowness) for slowness in (1, 1, 1, 1, 20)]
    world.run(0.1)
    job = world.submit(80, 1)
    assert world.finish() < 8
    assert {(row.cause, row.runner) for row in job.lost} == {(Cause.SLOW_WORKER, slow.key)}
    assert all(row.seconds < 0.5 for row in job.lost) and standings(world) == {"w4": "slow"}
    later = world.submit(500, 1)
    world.run(3)
    assert world.scheduler.slow_workers(later.token, world.now) == ["w4"]
    assert slow.running <= 1 and not any(one.worker is slow for one in world.starts_of(later))
    slow.slowness = 1
    world.submit(2000, 1)
    world.until(lambda: slow.running == 16, 40)


def test_under_the_policy_none_a_slow_worker_is_waited_for():
    world = World(steady(1), turn_s=0.1)
    for slowness in 1, 1, 1, 20:
        world.worker(16, slowness=slowness)
    job = world.submit(64, 1, redundancy="none")
    assert world.finish() > 15 and not job.lost and len(world.starts_of(job)) == 64


def test_slow_workers_are_used_once_no_others_are_left():
    world = World(steady(0.5), turn_s=0.05)
    workers = [world.worker(16, slowness=slowness) for slowness in (1, 1, 1, 10)]
    world.submit(1000, 1)
    world.until(lambda: standings(world))
    for worker in workers[:3]:
        worker.leave()
    world.until(lambda: workers[3].running == 16 and not standings(world), 10)


@pytest.mark.parametrize(
    "task",
    [
        lambda held, random: Run(1),
        lambda held, random: Run(30 if random.random() < 0.02 else 0.1),
        lambda held, random: Run(0.3 * random.paretovariate(1.2)),
        lambda held, random: Run(random.uniform(0.9, 1.1) * (8 if held.shard % 2 else 0.5)),
    ],
    ids=["even", "a rare long outcome", "a heavy tail", "unlike tasks"],
)
def test_sound_workers_of_uneven_sizes_and_speeds_are_left_alone(task):
    world, seen = World(task, is_checked=False, turn_s=0.05), set()
    job = world.submit(6, 4000)
    for at, slots in enumerate([1, 4, 16, 16, 64, 128]):
        world.worker(slots, slowness=1 + at % 3 / 2)
        world.run(0.3)
    for _ in range(50):
        world.run(0.5)
        seen |= set(standings(world).values())
    assert "slow" not in seen and not job.lost


def share_of(worker, job):
    return sum(row.runner == worker.key for row in job.counted().values()) / job.size


@pytest.mark.parametrize("others", [1, 7])
@pytest.mark.parametrize("comes_after_s", [0, 3])
def test_an_instant_worker_gets_about_its_slots_share_and_makes_no_other_look_slow(others, comes_after_s):
    world = World(steady(2), is_checked=False, turn_s=0.04)
    world.fleet(others, 8)
    job = world.submit(40 * (others + 1), 4)
    world.run(comes_after_s)
    instant = world.worker(8, "instant", task=lambda held, random: Run(0.001, (0,)))
    world.run(5)
    assert standings(world) == {"instant": "hasty"}
    world.finish()
    assert share_of(instant, job) < 1.4 / (others + 1)
    assert all(row.runner == instant.key for row in job.lost)  # if it was convicted


def test_a_job_of_brief_draws_is_not_held_to_the_pace_of_a_job_of_long_ones():
    world = World(lambda held, random: Run(500 if held.brief.id == "job-0" else 0.02), is_checked=False)
    world.fleet(6, 1)
    world.submit(4, 1)
    world.run(20)
    assert world.finish(world.submit(500, 1)) < 10


def test_the_quicker_of_two_workers_goes_on_unless_it_is_instant():
    world = World(steady(0.5), turn_s=0.05)
    quick, _ = world.worker(), world.worker(slowness=20)
    job = world.submit(100)
    world.finish()
    assert share_of(quick, job) > 0.85


def test_a_slow_worker_runs_a_job_that_no_other_may():
    world = World(steady(0.5), turn_s=0.05)
    world.fleet(3, 16)
    world.worker(16, slowness=10)
    world.submit(1000, 1)
    world.until(lambda: standings(world))
    assert world.finish(world.submit(4, 1, without_workers=["w0", "w1", "w2"]), most_s=30) and standings(
        world
    ) == {"w3": "slow"}


def test_first_scores_that_are_yet_to_be_timed_do_not_vouch_for_an_instant_worker():
    for seed in range(25):  # in some, they are heard in the turn of a review
        world = World(lambda *_, s=0.05 + seed / 100: Run(s), seed, is_checked=False, turn_s=0.05)
        world.fleet(3, 1)
        world.worker(1, "instant", task=lambda held, random: Run(0.001))
        world.run(2)
        world.submit(40, 5)
        for _ in range(30):
            world.step()
            assert not world.scheduler._state.workers.is_vouched_for.any()
