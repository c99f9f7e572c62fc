"""A worker that holds an affinity alone has nobody to be compared with, until it next has peers."""

import pytest

from tests.scheduler.test_vetting import closed, counted, fleet_with, sweep

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


def test_a_worker_that_breaks_between_two_comparisons_spoils_no_result():
    """Its frames are those of a sound worker whose checkpoints fail every task."""
    world = fleet_with(4, lambda worker, _: worker > 0 or not world.loads)
    world.prove()
    assert not counted(sweep(world), "w0")


@pytest.mark.parametrize(
    "teams, shards, fields",
    [(2, 50, {}), (2, 50, {"redundancy": "replicate:3"}), (1, 25, {"max_running": 4}), (1, 5, {})],
    ids=["two workers a team", "with copies", "one worker has all of max_running", "small checkpoints"],
)
def test_a_worker_that_is_broken_from_its_start_spoils_no_result(teams, shards, fields):
    """Three workers never get draws that count of one checkpoint."""
    world = fleet_with(4, lambda worker, _: worker > 0)
    jobs = [world.of_model(f"step-{at}", shards, owner=f"t{at % teams}", **fields) for at in range(12)]
    assert not counted(closed(world, jobs), "w0")


def test_a_new_leader_lets_no_job_close_before_its_worker_is_proven():
    """It has timed no load, so it asks for the fewest compared draws."""
    for seed, seconds in (0, 12), (3, 13), (4, 12), (4, 13):
        world = fleet_with(4, lambda worker, _: 1 if worker else 0.5, seed)
        world.at(world.now + seconds, world.new_leader)
        jobs = [world.of_model(f"step-{at // 4}", 50) for at in range(40)]
        assert not counted(closed(world, jobs[:4]), "w0")


def test_a_worker_that_waits_for_peers_runs_a_job_that_no_other_may():
    world = fleet_with(3, lambda *_: 1)
    world.load_s = lambda *_: 10
    world.prove()
    for model in "abc":
        world.of_model(model, 5000)
    world.run(13)
    world.join(8, has=("gpu",))
    world.of_model("late", 50)
    world.run(15)
    urgent = world.submit(10, needs=("gpu",), priority=9, deadline_s=30)
    world.run(30)
    assert urgent.over_at


def test_a_worker_that_fails_half_of_its_passes_spoils_no_result_of_a_hard_benchmark():
    """Sound workers pass 35%, so the draws that would show it at 70% are too few."""
    for seed in range(5, 10):
        world = fleet_with(4, lambda worker, _: 0.5 if worker else 0.25, seed)
        assert not counted(sweep(world, 10, 2, 100), "w0")
