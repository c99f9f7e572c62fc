"""What a job's result waits for last is not left to the next review, or the next turn."""

import math

import pytest

from clippool.scheduler import reviews
from clippool.scheduler.silence import LEASE_S
from tests.scheduler.fleet import Run
from tests.scheduler.world import World


def world_with_a_long_draw():
    world = World(lambda held, _: Run(20 if (held.rollout, held.draw) == (0, 0) else 1))
    world.fleet(2, 4)
    job = world.submit(8, 1)
    world.run(2)
    return world, job, next(one.worker for one in world.starts_of(job) if one.rollout == 0)


def test_only_the_seat_of_a_jobs_very_last_draw_is_awaited():
    world = World(lambda held, _: Run(1 + held.rollout))
    worker, job = world.worker(4), world.submit(3, 1)
    world.run(1.8)
    assert not world.scheduler.take_awaited()
    world.run(0.8)
    assert [link for link, _ in world.scheduler.take_awaited()] == [worker.link]
    assert not world.scheduler.take_awaited() and not job.over_at


@pytest.mark.parametrize("review_s", [3.0, 4.0])
def test_the_worker_of_a_jobs_last_draw_is_given_up_as_its_lease_ends(monkeypatch, review_s):
    monkeypatch.setattr(reviews, "MIN_PAUSE_S", review_s)
    world, job, worker = world_with_a_long_draw()
    worker.die()
    assert LEASE_S - 1 < world.until(lambda: job.lost) < LEASE_S + 0.2


@pytest.mark.parametrize("is_heard", [True, False])
def test_a_draw_that_nears_overdue_asks_for_an_extra_turn_only_if_it_will_get_there(is_heard):
    world = World(lambda held, _: Run(60 if held.rollout == 0 else 1, (held.rollout % 2,)), is_checked=False)
    world.fleet(8, 100)
    job, asked = world.submit(800, 1), set()
    world.until(lambda: world.starts)
    world.run(1.6)
    if not is_heard:
        next(one.worker for one in world.starts_of(job) if one.rollout == 0).die()
    for _ in range(100):
        world.step()
        asked.add(world.scheduler.closes_at)
    assert bool(job.over_at) == is_heard and (asked == {math.inf}) != is_heard
