"""A worker stays with one affinity, and loading it is held against nobody."""

from collections import Counter
from dataclasses import replace

import pytest

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from tests.scheduler.agents import FORMS
from tests.scheduler.sweeps import Fleet, Sweep, scores_in

SMALL = Sweep(checkpoints=12, benchmarks=3, workers=3, load_s=5, turn_s=0.1)


def steady(seconds):
    return lambda *_: (1.0, seconds)


def fleet_of(workers, draw, form="rollout", slots=2, **options):
    world = Fleet([slots] * workers, form, draw, turn_s=0.1, **options)
    world.run(3)
    return world


def holders(world, affinity):
    """The workers whose latest load is of that one."""
    return [worker for worker, last in dict(world.loads).items() if last == affinity]


@pytest.mark.parametrize(
    "sweep",
    [
        replace(SMALL, is_by_benchmark=True),
        replace(SMALL, loads_first=False, spread=10),
        replace(SMALL, form="list", slots=1, draw_s=0.1, takeovers=3),
        replace(SMALL, form="generator", slots=2, draw_s=0.25, takeovers=3),
    ],
)
def test_a_sweep_loads_most_checkpoints_twice_and_keeps_to_its_ideal(sweep):
    figures = sweep.run(1, is_checked=True)
    processes = 1 if sweep.form == "rollout" else sweep.slots
    assert figures.loads / processes <= 2 * sweep.checkpoints + sweep.workers
    assert figures.time < 1.25
    assert not figures.accused


def test_one_large_job_gets_every_worker_and_a_brief_one_only_two():
    world = fleet_of(4, steady(1))
    world.finish(world.of_model("large", 100))
    assert len(world.loads) == 4
    world.finish(world.of_model("brief", 1))
    assert len(world.loads) == 6


def test_copies_bring_as_many_workers_to_each_affinity():
    world = fleet_of(3, steady(1))
    jobs = [world.of_model(model, 20, redundancy="replicate:3") for model in "abc"]
    world.finish()
    for job in jobs:
        assert (
            len({row.runner for row in job.rows.values() if row.stage == Stage.SCORED and not row.draw}) == 3
        )


def test_a_new_leader_hears_what_each_worker_holds():
    world = fleet_of(6, steady(1))
    jobs = [world.of_model(model, 40) for model in "abc"]
    world.run(15)
    world.new_leader(load_after_s=1)
    world.finish(*jobs)
    assert sorted(model for _, model in world.loads) == list("aabbcc")


def test_another_team_gets_its_share_of_the_workers():
    world = fleet_of(4, steady(1))
    world.of_model("a", 1000, owner="first")
    world.run(10)
    world.of_model("b", 1000, owner="second")
    world.run(120)
    assert (len(holders(world, "a")), len(holders(world, "b")), len(world.loads)) == (2, 2, 6)


def test_two_teams_take_turns_on_one_worker_and_lose_little_to_loads():
    world = fleet_of(1, steady(1))
    jobs = [world.of_model(owner, 1000, owner=owner) for owner in ("first", "second")]
    world.run(270)
    assert 3 <= len(world.loads) <= 5 and all(len(world.begun(job)) > 150 for job in jobs)


def test_a_higher_priority_takes_workers_and_an_equal_one_takes_one():
    world = fleet_of(3, steady(1))
    world.of_model("a", 2000)
    world.run(70)
    world.of_model("equal", 1000)
    world.run(20)
    assert len(holders(world, "equal")) == 1
    world.of_model("urgent", 1000, priority=1)
    world.run(20)
    assert len(holders(world, "urgent")) == 3


def test_jobs_with_no_affinity_neither_starve_nor_are_starved():
    world = fleet_of(2, steady(1))
    world.finish(world.of_model("old", 20))
    plain = world.submit(2000, owner="other")
    world.run(5)
    world.finish(world.of_model("new", 20), most_s=60)
    assert len(world.begun(plain)) > 40


def test_a_worker_leaves_an_affinity_whose_jobs_cannot_run():
    world = fleet_of(1, steady(1))
    world.of_model("paused", 100, limits=("api",))
    world.scheduler.allow("api", 2, world.now + 12, world.now)
    world.run(2)
    later = world.of_model("later", 100)
    world.run(6)
    assert "free to load" in world.scheduler.waiting_for(later.token)
    world.finish(later, most_s=150)


@pytest.mark.parametrize("loads_first", [True, False])
@pytest.mark.parametrize("form", FORMS)
def test_a_long_load_makes_no_worker_slow_and_no_draw_hung(form, loads_first):
    """The others have shown that draws take a tenth of a second."""
    options = {"load_s": lambda worker, _: 100 if worker == 3 else 20, "loads_first": loads_first}
    world = fleet_of(
        4, lambda _, shard, *__: (1.0, 0.1 + shard % 3 / 30), form, 1, is_checked=False, **options
    )
    job = world.of_model("a", 1200)
    for _ in range(110):
        world.run(1)
        assert {one.standing for one in world.scheduler.statuses(world.now)} <= {"new", "good"}
    state = world.scheduler._state
    assert state.groups.p99_s[state.groups.first[state.job_rows[job.token]]] < 1
    assert not state.groups.finished[:, 48:].any(), "a length of over 16 s was learnt"
    world.finish(job)
    assert not job.lost


def test_a_load_that_hangs_holds_up_neither_its_job_nor_its_worker():
    world = fleet_of(2, steady(1), load_s=lambda worker, model: 1e9 if (worker, model) == (0, "a") else 5)
    world.finish(world.of_model("a", 20), most_s=60)
    world.finish(world.of_model("b", 50), most_s=60)
    assert len(holders(world, "b")) == 2


def test_a_load_that_always_hangs_is_given_up_for_other_work():
    world = fleet_of(1, steady(1), load_s=lambda _, model: 1e9 if model == "hangs" else 5, is_checked=False)
    world.finish(world.of_model("a"))
    hung = world.of_model("hangs")
    world.finish(world.of_model("b"), most_s=100)
    assert not hung.lost


def test_a_worker_that_fails_a_job_leaves_it_to_another():
    world = fleet_of(2, lambda worker, *_: (None if worker == 0 else 1.0, 0.5))
    jobs = [world.of_model(model, 10) for model in "abc"]
    world.finish(*jobs, most_s=200)
    for job in jobs:
        assert Counter(Cause(row.cause) for row in job.lost).keys() <= {Cause.ERROR}
        assert scores_in(job) == 20


def test_an_instant_worker_cannot_take_a_sweep_for_itself():
    world = fleet_of(4, lambda worker, *_: (0.0, 0.001) if worker == 0 else (1.0, 2), load_s=lambda *_: 1)
    jobs = [world.of_model(f"m{at}", 10) for at in range(16)]
    world.finish(*jobs)
    assert len(world.workers[0].virtual.begun) < 0.4 * 16 * 20


def test_a_worker_that_once_had_an_affinity_runs_other_jobs_at_full_speed_under_a_new_leader():
    def time_of_a_plain_job(models):
        world = fleet_of(2, steady(0.02))
        for model in models:
            world.finish(world.of_model(model, 100))
        job = world.submit(500, 2)
        world.run(1)
        world.new_leader()
        return world.finish(job)

    assert time_of_a_plain_job("a") < 1.3 * time_of_a_plain_job("")
