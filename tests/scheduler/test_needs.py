"""A rollout runs only on a worker that has what it needs. `Loader` checks that of every run."""

from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from clippool.dispatch.record import Record
from clippool.model.causes import Cause
from clippool.model.spec import Spec
from clippool.model.stop import Goal
from clippool.protocol.job.outcome import conclude
from clippool.protocol.reports.values import Reports
from tests.protocol.drawn import sealed_of
from tests.scheduler.agents import FORMS
from tests.scheduler.evaluations import result_of
from tests.scheduler.sweeps import Fleet, scores_in

RATES, LENGTHS_S = {"cpu": 0.9, "gpu": 0.1}, {"cpu": 0.3, "gpu": 9}


def split(shards):
    """Every fourth shard needs a GPU."""
    groups = {"cpu": [[at, shards - 1, 4] for at in (1, 2, 3)], "gpu": [[0, shards - 1, 4]]}
    return {"groups": groups, "group_needs": {"gpu": ("gpu",)}}


def mixed(cpus, gpus, form="rollout", seed=0, slots=4, broken=(), **options):
    """The rollouts that need a GPU are far harder, and 30 times slower."""
    random = Random(seed)

    def draw(worker, shard, *_):
        name = "gpu" if "gpu" in world.running.needs or (world.running.groups and not shard % 4) else "cpu"
        passes = random.random() < (1 - RATES[name] if worker in broken else RATES[name])
        return float(passes), LENGTHS_S[name] * random.lognormvariate(0, 0.3) * (1 if passes else 2)

    world = Fleet([], form, draw, seed, turn_s=0.1, **options)
    for at in range(cpus + gpus):
        world.join(slots, has=("gpu", "disk") if at >= cpus else ("disk",))
    world.run(1)
    return world


def is_whole(job):
    overdue = sum(row.cause == Cause.OVERDUE for row in job.lost)
    return scores_in(job) + overdue == job.spec.shards * job.spec.rollouts_per_shard


@pytest.mark.parametrize("redundancy", ["none", "hedge", "replicate:2"])
@pytest.mark.parametrize("form", FORMS)
def test_needs_are_met_through_lost_workers_and_new_leaders(form, redundancy):
    world = mixed(2, 3, form, slots=2)
    jobs = [
        world.submit(16, 2, redundancy=redundancy, needs=("disk",), **split(16)),
        world.submit(3, 2, redundancy=redundancy, needs=("gpu",)),
        world.submit(10, 2, redundancy=redundancy),
    ]
    world.after(3, world.new_leader)
    world.after(6, world.workers[-1].die)
    world.after(14, world.new_leader)
    world.finish()
    assert all(map(is_whole, jobs))


def test_a_new_leader_deals_a_split_jobs_shards_whole():
    world = mixed(1, 1, "list", slots=2)
    job = world.submit(24, 4, **split(24))
    world.after(2, world.new_leader)
    world.finish()
    assert is_whole(job) and not any(one.virtual.replays for one in world.workers)


def test_a_job_says_what_no_worker_has_and_runs_the_rest_meanwhile():
    world = mixed(2, 0)
    whole, part = world.submit(2, needs=("gpu", "disk")), world.submit(8, **split(8))
    world.run(5)
    assert world.scheduler.waiting_for(whole.token) == (
        "a worker that has disk and gpu, which it needs: "
        "start `clippool worker --task t:run --has disk --has gpu`"
    )
    assert "a worker that has gpu, which its group 'gpu' needs" in world.scheduler.waiting_for(part.token)
    assert (len(world.begun(whole)), len(world.begun(part))) == (0, 12)
    world.join(4, has=("gpu", "disk"))
    world.run(2)
    assert world.scheduler.waiting_for(part.token) is None
    world.finish()


def test_a_goal_is_dealt_look_by_look_though_one_group_lags():
    world = mixed(3, 1, slots=16)
    job = world.submit(800, 1, stop=Goal(half_width=0.001), **split(800))
    world.run(5)
    state = world.scheduler._state
    first_look = 800 - state.jobs.kept_back[state.job_rows[job.token]]
    assert 0.6 * first_look < len(world.begun(job)) <= first_look < 400
    world.finish()
    assert is_whole(job)


@pytest.mark.parametrize("is_split", [True, False])
def test_a_last_try_reaches_a_proven_worker_though_unproven_ones_are_offered_it_first(is_split):
    world = mixed(0, 1)
    world.submit(4, 1, close="hold", **split(4))
    usual = world.draw
    world.draw = lambda worker, shard, index, number: (
        (None, 0.1) if shard == 1 and not number and world.running.max_attempts == 2 else usual(worker, shard)
    )
    job = world.submit(4, 1, max_attempts=2, **split(4) if is_split else {})
    world.run(1)
    world.join(4, has=("disk",))
    world.finish(job, most_s=60)
    assert is_whole(job)


def test_a_sweep_that_is_split_keeps_to_both_rules():
    world = mixed(3, 2, is_checked=False)
    jobs = [world.of_model(f"m{at}", 16, **split(16)) for at in range(8) for _ in range(2)]
    world.finish()
    assert all(map(is_whole, jobs)) and len(world.loads) <= 2.5 * 2 * 8


def watched(world):
    """Runs its jobs, and returns every standing that a worker had."""
    standings = set()
    while not all(job.over_at for job in world.jobs.values()):
        world.run(1)
        standings |= {one.standing for one in world.scheduler.statuses(world.now)}
        assert world.elapsed_s < 2000
    return standings


@pytest.mark.slow
@pytest.mark.parametrize(("cpus", "gpus"), [(5, 1), (3, 3), (2, 5)])
def test_a_far_harder_and_slower_group_makes_no_worker_look_wrong_and_biases_nothing(cpus, gpus):
    results, truth = [], 0.75 * RATES["cpu"] + 0.25 * RATES["gpu"]
    for seed in range(4):
        world = mixed(cpus, gpus, seed=seed, slots=16, is_checked=False)
        jobs = [world.submit(80, 4, seed=at, **split(80)) for at in range(4)]
        assert watched(world) <= {"new", "good", "suspect"} and not world.convictions
        results += map(result_of, jobs)
    assert not any(one.unvouched_workers for one in results)
    assert sum(bool(one.doubts) for one in results) <= (cpus == 2)  # two may differ by chance
    errors = np.array([one.estimate - truth for one in results])
    assert abs(errors.mean()) < 3 * errors.std() / len(errors) ** 0.5
    assert all(one.interval[0] < truth < one.interval[1] for one in results)


def test_a_broken_worker_is_convicted_by_those_that_could_run_its_rollouts():
    world = mixed(4, 4, slots=16, broken={7}, is_checked=False)
    world.submit(240, 4, **split(240))
    world.finish()
    assert [verdict.worker for verdict, _ in world.convictions] == ["w7"]


def test_of_two_that_alone_can_run_a_group_neither_is_convicted_by_it():
    """Nothing says which of them is the broken one."""
    world = mixed(6, 2, slots=16, broken={7}, is_checked=False)
    groups = {"groups": split(240)["groups"], "group_needs": {"gpu": ("gpu",), "cpu": ("cpu",)}}
    for worker in world.workers[:6]:
        worker.die()
        world.join(16, has=("cpu",))
    world.submit(240, 4, **groups)
    world.finish()
    assert not world.convictions


def test_the_record_across_jobs_holds_nothing_against_the_sound_one_of_two():
    world = mixed(0, 0, broken={1}, is_checked=False)
    for has in ["gpu"] * 2 + ["cpu"] * 4:
        world.join(32, has=(has,))
    job = world.submit(240, 4, groups=split(240)["groups"], group_needs={"gpu": ("gpu",), "cpu": ("cpu",)})
    world.finish()
    record, names = SimpleNamespace(_doubts=SimpleNamespace(in_job=lambda fleet: frozenset())), {}
    closed = conclude(sealed_of(job.spec, reports := Reports(draws=job.draws())), 3)
    [(_, tally)] = Record._tallies(record, closed, reports, names)
    assert {names[key] for key in tally["worker"].tolist()} == {"w2", "w3", "w4", "w5"}


def test_needs_are_those_of_the_job_and_of_the_group():
    spec = Spec(4, 60, task="t", needs=("disk",), **split(4))
    assert spec.needs_by_group == [{"disk"}, {"disk", "gpu"}]
