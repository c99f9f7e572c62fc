"""A load is no draw, and one that fails, hangs or takes long holds up nothing else."""

import math

import pytest

from clippool.model.draws import Stage
from tests.scheduler.sweeps import scores_in
from tests.scheduler.test_affinity import fleet_of, holders, steady

pytestmark = pytest.mark.slow

HANGS = 1e9


@pytest.mark.parametrize("form", ["rollout", "generator", "list"])
@pytest.mark.parametrize("workers, shards", [(1, 1), (3, 20)])
def test_a_load_that_fails_for_a_while_loses_no_draw_and_uses_no_attempt(form, workers, shards):
    world = fleet_of(workers, steady(1), form=form, load_s=lambda *_: None if world.now < mended_at else 1)
    mended_at = world.now + 60
    world.finish(job := world.of_model("a", shards, max_attempts=1), most_s=200)
    assert not job.lost and scores_in(job) == 2 * shards and len(world.loads) < 40
    assert any(row.stage == Stage.DENIED and row.cause for row in job.rows.values())


@pytest.mark.parametrize("has_crashed", [False, True])
def test_a_load_that_hangs_once_is_tried_again(has_crashed):
    times_s = iter([1, 1, HANGS, 1] if has_crashed else [1, HANGS, 1])
    world = fleet_of(1, steady(1), load_s=lambda *_: next(times_s))
    world.finish(world.of_model("a"))
    job = world.of_model("b", 40)
    if has_crashed:
        world.run(8)
        world.workers[0].virtual.crash(world.now, world.random)
    world.until(lambda: job.over_at, most_s=150)


@pytest.mark.parametrize("workers", [1, 2, 6])
def test_a_checkpoint_that_always_hangs_takes_two_workers_at_most_and_then_gives_way(workers):
    world = fleet_of(workers, steady(1), load_s=lambda _, model: HANGS if model == "hangs" else 1)
    world.finish(world.of_model("first"))
    world.of_model("hangs", 200)
    world.run(30)
    assert len(holders(world, "hangs")) <= 2
    for at in range(4):
        world.finish(*(world.of_model(f"{at}{one}") for one in "ab"), most_s=90)
        world.run(100)


def test_a_load_that_is_only_slow_gets_its_turn_among_endless_others():
    world = fleet_of(1, steady(5), load_s=lambda _, model: 100 if model == "slow" else 1, is_checked=False)
    world.finish(world.of_model("first"))
    slow = world.of_model("slow", deadline_s=86_400)
    for at in range(60):
        world.of_model(f"m{at}", deadline_s=86_400)
    world.finish(slow, most_s=900)


def test_workers_that_wait_to_switch_leave_slots_for_a_job_with_no_affinity():
    world = fleet_of(4, lambda *_: (1.0, 1000 if world.running.params == "long" else 1), loads_first=True)
    world.finish(world.of_model("first", 200))
    world.load_s = lambda *_: 0
    world.submit(2, 2, params="long", owner="agents")
    world.run(5)
    for at in range(4):
        world.of_model(f"m{at}", owner="research")
    world.run(5)
    world.finish(world.submit(10, 2, owner="product"), most_s=30)


@pytest.mark.parametrize("form", ["rollout", "generator"])
@pytest.mark.parametrize("size, per_s", [(1000, 4), (4, math.inf)])
def test_a_load_holds_no_named_limit_and_its_job_then_keeps_to_it(form, size, per_s):
    starts = []

    def draw(*_):
        starts.append(world.now - began)
        return 1.0, 1

    world = fleet_of(3, draw, form=form, slots=8, load_s=lambda *_: 40 * (world.now < began + 20))
    began = world.now
    world.submit(2000, 1, limits=("x",), owner="product")
    job = world.of_model("a", 30, 1, limits=("x",), owner="research")
    for _ in range(1000):
        world.scheduler.allow("x", size, world.now + 5, world.now, per_s, int(_ % 5 in (0, 2)))
        world.run(0.1)
    assert sum(10 < at < 40 for at in starts) > 60 and scores_in(job) == 30
    assert all(later - at > 0.9 for at, later in zip(starts, starts[8:], strict=False))


def test_a_first_load_is_not_given_up_for_a_near_deadline_while_nothing_else_waits():
    world = fleet_of(1, steady(0.1), load_s=lambda *_: 80)
    world.finish(job := world.of_model("a", deadline_s=125))
    assert scores_in(job) == 20 and len(world.loads) == 1
