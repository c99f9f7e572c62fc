"""What a scheduler says of a job's wait, and of its running draws."""

import pytest

from tests.scheduler.fleet import Run
from tests.scheduler.world import World, steady


def test_the_queue_and_the_pace_foretell_when_a_job_ends():
    world = World(steady(2))
    for _ in range(4):
        world.worker(8)
    world.submit(100, 8)
    later = world.submit(100, 8)
    world.run(10)
    asked_at, backlog = world.now, world.scheduler.backlog(later.token, world.now)
    assert 500 < backlog.ahead < 700 < backlog.undealt
    world.finish()
    foretold_s = (backlog.ahead + backlog.undealt) / backlog.per_s + backlog.draw_s
    assert foretold_s == pytest.approx(world.now - asked_at, rel=0.2)


def test_a_job_whose_draws_all_hang_is_quiet_and_its_shards_show_them():
    world = World(lambda held, random: Run(0.1 if held.shard else 1000))
    world.worker(8, name="only")
    job = world.submit(3, 2)
    world.run(5)
    assert world.scheduler.backlog(job.token, world.now).quiet_s == pytest.approx(4.5, abs=0.5)
    running = world.scheduler.running(job.token, 0)
    assert [(one.rollout, one.worker, one.attempt) for one in running] == [(0, "only", 0), (1, "only", 0)]
    assert all(3.5 < one.seconds < 5 for one in running) and not world.scheduler.running(job.token, 1)


VISION = {"groups": {"text": ((0, 0),), "vision": ((1, 99),)}, "group_needs": {"vision": ("gpu",)}}


@pytest.mark.parametrize(
    "stuck", [{"needs": ("gpu",)}, {"task_version": "other"}, {"limits": ("unset",)}, VISION]
)
def test_rollouts_that_cannot_take_a_jobs_slots_are_not_ahead_of_it(stuck):
    world = World(steady(2))
    world.worker(8)
    world.submit(100, 4, **stuck)
    later = world.submit(100, 4)
    world.run(10)
    backlog = world.scheduler.backlog(later.token, world.now)
    assert backlog.running >= 8 and not backlog.ahead
    assert backlog.undealt / backlog.per_s + backlog.tail_s == pytest.approx(world.finish(later), rel=0.2)
