"""No worker supplies over half of a job while another could, so that its interval holds if one is wrong."""

from collections import Counter
from random import Random

import pytest

from clippool.model.stop import Goal
from clippool.wire.fleet import Happened
from tests.scheduler.agents import FORMS
from tests.scheduler.evaluations import result_of
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import Script
from tests.scheduler.sweeps import Fleet


def fleet_with(workers, passes=lambda *_: 1, seed=0, slots=8, form="rollout", slowness=lambda _: 1):
    """`passes(worker, seconds)` is the share of its passes that it keeps. A load takes 5 s."""
    random = Random(seed)

    def draw(worker, *_):
        score = float(random.random() < 0.7 * passes(worker, world.elapsed_s))
        return score, random.uniform(0.5, 1.5) * slowness(worker)

    slots = [slots] * workers if isinstance(slots, int) else slots
    world = Fleet(slots, form, draw, seed, is_checked=False, turn_s=0.1)
    world.run(3)
    return world


def closed(world, jobs):
    """Each job closes as soon as it is said to be over, as on a cluster."""
    while left := [job for job in jobs if not job.is_closed]:
        world.until(lambda: any(job.over_at for job in left))
        for job in (one for one in left if one.over_at):
            world.close(job)
    return jobs


def sweep(world, checkpoints=8, benchmarks=1, shards=50, teams=1, **fields):
    models = [at for at in range(checkpoints) for _ in range(benchmarks)]
    return closed(
        world, [world.of_model(f"m{at}", shards, owner=f"t{at % teams}", **fields) for at in models]
    )


def supplied(job, rollouts=None):
    """By worker: the rollouts that count."""
    rows = (row for rollout, row in job.counted().items() if rollouts is None or rollout in rollouts)
    return Counter(job.runners[row.runner].name for row in rows)


def largest_share(job, rollouts=None):
    return max((counts := supplied(job, rollouts)).values()) / counts.total()


@pytest.mark.parametrize(
    ("workers", "fields"),
    [
        (2, {}),
        (4, {"teams": 2}),
        (4, {"teams": 4}),
        (4, {"shards": 24, "max_running": 2}),
        (4, {"shards": 5}),
        (4, {"redundancy": "replicate:3"}),
        (2, {"affinity": None, "params": None}),
    ],
    ids=str,
)
def test_a_worker_that_fails_every_draw_gets_past_no_interval(workers, fields):
    world = fleet_with(workers, lambda worker, _: worker > 0)
    for job in sweep(world, **fields):
        low, high = (result := result_of(job)).interval
        assert largest_share(job) <= 0.5 and not result.unchecked_workers
        assert low < 0.7 < high or not supplied(job)["w0"]


@pytest.mark.parametrize("form", FORMS)
def test_a_larger_and_quicker_worker_is_held_to_half(form):
    world = fleet_with(2, slots=[4, 2], form=form, slowness=lambda worker: 1 + worker)
    world.finish(job := world.submit(20, 4))
    assert supplied(job) == {"w0": 40, "w1": 40} and world.rollouts == 80


def test_a_team_whose_share_is_one_worker_finishes_its_jobs_in_turn():
    world = fleet_with(3, slowness=lambda worker: 1 + worker / 3)
    began, jobs = world.now, sweep(world, 18, teams=3)
    took_s = max(job.over_at for job in jobs) - began
    assert all(job.over_at - began < 0.4 * took_s for job in jobs[:3]) and len(world.loads) <= 2 * 18 + 3


@pytest.mark.parametrize("seconds", [4, 8, 11, 14, 20])
@pytest.mark.parametrize("form", ["rollout", "generator"])
def test_a_new_leader_knows_who_has_supplied_what(form, seconds):
    """The second worker's load is so long that the first has its half before that ends."""
    world = fleet_with(2, form=form, slots=8 if form == "rollout" else 4)
    world.load_s = lambda worker, _: 12 if worker else 3
    world.at(world.now + seconds, world.new_leader)
    assert all(largest_share(job) <= 0.52 for job in sweep(world, 2))


def test_under_a_low_max_running_the_halves_are_run_in_turn():
    """A pair would share the limit, and the sweep would take twice as long."""
    world = fleet_with(4)
    world.load_s, began = lambda *_: 1, world.now
    jobs = sweep(world, 8, shards=20, max_running=2)
    assert max(job.over_at for job in jobs) - began < 1.5 * 8 * 40 / 2 / 4 and len(world.loads) <= 18


@pytest.mark.parametrize("zones", ["aabb", "abba", "aabc", "aaaa"])
def test_the_halves_of_a_checkpoint_are_run_in_two_zones_if_there_are_two(zones):
    """A machine's workers share a zone, and break together."""
    world = fleet_with(4)
    workers = world.scheduler._state.workers
    for row in workers.key.nonzero()[0]:
        workers.zone[row] = ord(zones[int(workers.info[row].name[1:])])
    for job in sweep(world):
        assert largest_share(job) <= 0.5
        assert len({zones[int(name[1:])] for name in supplied(job)}) >= min(len({*zones}), 2)


def test_a_worker_that_refuses_every_draw_holds_up_no_job():
    later = Run(0.01, (), Happened.HANDED_BACK, retry_s=1)
    world = Script([4] * 2, lambda worker, _: later if worker else 0.2, turn_s=0.05)
    assert world.finish(world.submit(80)) < 30


def test_each_set_of_needs_is_split():
    """The one that loads first could run all of the small group, and still be under half of the job."""
    world = fleet_with(1)
    world.load_s = lambda worker, _: 9 if worker == 2 else 2
    world.join(8, has=("docker",)), world.join(8, has=("docker",)), world.run(3)
    groups = {"plain": [(0, 79)], "shell": [(80, 99)]}
    world.finish(job := world.of_model("m", 100, 1, groups=groups, group_needs={"shell": ["docker"]}))
    assert supplied(job, range(80, 100)) == {"w1": 10, "w2": 10} and largest_share(job, range(80)) <= 0.5


def test_each_look_of_a_goal_is_split():
    world = fleet_with(2)
    world.load_s = lambda worker, _: 14 if worker else 1
    job = world.of_model("m", 2000, 1, stop=Goal(0.2))
    world.until(lambda: len(job.counted()) >= 98)
    assert max(supplied(job).values()) <= 50


def test_the_rollouts_of_a_worker_that_dies_go_to_a_third():
    world = fleet_with(3)
    job = world.of_model("m", 8)
    world.until(lambda: len(world.begun(job)) == 16)
    world.kill(world.loads[0][0], is_replaced=False)
    world.finish(job)
    assert sorted(supplied(job).values()) == [8, 8]


@pytest.mark.parametrize(
    "fleet",
    [{"workers": 1}, {"workers": 2, "slots": [16, 1]}, {"workers": 2, "slowness": lambda at: 1 + 11 * at}],
    ids=["alone", "beside a far smaller one", "beside a far slower one"],
)
def test_a_worker_that_no_other_can_check_goes_on_and_is_named(fleet):
    world = fleet_with(**fleet)
    took_s = world.finish(job := world.submit(200, 2))
    assert took_s < 1.1 * 400 / world.workers[0].slots + 15 and result_of(job).unchecked_workers == ["w0"]


def test_a_job_does_not_wait_long_for_a_worker_whose_slots_are_all_taken():
    world = fleet_with(1, slowness=lambda worker: 1 if worker else 10_000)
    world.submit(4, 2)
    world.run(3), world.join(8), world.run(3)
    job = world.submit(20, 2)
    world.run(20)
    assert supplied(job) == {"w1": 20} and "second worker" in world.scheduler.waiting_for(job.token)
    world.finish(job, most_s=70)


def test_a_job_waits_for_only_half_of_its_remaining_time():
    world = fleet_with(1, slowness=lambda worker: 1 if worker else 10_000)
    world.of_model("long", 4)
    world.run(8), world.join(8), world.run(3)
    assert 30 < world.finish(world.of_model("m", 20, deadline_s=60)) < 45


def test_a_job_keeps_the_time_that_its_first_worker_needs_for_the_rest():
    world = fleet_with(1, slowness=lambda worker: 1 if worker else 10_000)
    world.of_model("long", 4)
    world.run(8), world.join(8), world.run(3)
    assert world.finish(world.of_model("m", 120, deadline_s=46)) < 46


def test_an_urgent_job_that_only_a_new_worker_may_run_is_not_kept_waiting():
    world = fleet_with(3)
    world.load_s = lambda *_: 10
    for model in "abc":
        world.of_model(model, 5000)
    world.run(13), world.join(8, has=("gpu",)), world.of_model("late", 50), world.run(15)
    assert world.finish(world.submit(10, needs=("gpu",), priority=9, deadline_s=30)) < 10
