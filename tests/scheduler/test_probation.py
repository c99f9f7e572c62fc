"""A convicted worker returns only if the shards that convicted it no longer show its fault."""

import math
from random import Random

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.waves import RECORDS

pytestmark = pytest.mark.slow


def convicted_on_swe(then, **spec):
    """Worker 0 scores the first job zero. Later it runs that job by the plan `then()`, or else soundly."""

    def plan(worker, job, shard):
        sound = Plan(1, RECORDS[Random(f"{job.id} {shard}").randint(5, 15)])
        if worker or job is not swe:
            return sound
        return (then() or sound) if fleet.convictions else zeros()

    fleet = Fleet([Machine(4) for _ in range(5)], plan)
    swe = fleet.submit(**{"shards": 400, "params": "swe"} | spec)
    assert list(fleet.run().verdicts) == ["0"]
    return fleet


def zeros():
    return Plan(1, RECORDS[0])


def mended():
    return None


def is_out_after(fleet, **spec):
    job = fleet.submit(at=max(fleet.now, 0), **{"shards": 4000} | spec)
    assert fleet.run() and job.closed_at
    return "0" in fleet.verdicts


@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize("then", [zeros, mended])
def test_a_suite_that_only_params_tell_apart_frees_only_a_mended_worker(then, moves):
    fleet = convicted_on_swe(then)
    if moves:
        fleet.move_scheduler()
    assert is_out_after(fleet, params="math") == (then is zeros)


@pytest.mark.parametrize("then", [zeros, mended])
@pytest.mark.parametrize(
    "groups",
    [
        None,
        {"swe-2": [(0, 999)]},
        {"swe": [(0, 4)], "math": [(5, 999)]},
        {f"part-{at}": [(10 * at, 10 * at + 9)] for at in range(100)},
    ],
)
def test_a_worker_returns_once_mended_though_its_group_is_renamed_dropped_or_small(groups, then):
    fleet = convicted_on_swe(then, groups={"swe": [(0, 399)]})
    fleet.move_scheduler()
    fleet.submit(at=fleet.now, shards=1000, params="swe", groups=groups)
    assert is_out_after(fleet, shards=1000, params="swe", groups=groups) == (then is zeros)


@pytest.mark.parametrize("plan", [Plan(1, None), Plan(math.inf)])
def test_a_worker_that_cannot_replay_its_job_does_not_pass_on_another(plan):
    assert is_out_after(convicted_on_swe(lambda: plan, deadline_s=50), params="next checkpoint")


@pytest.mark.parametrize("then", [zeros, mended])
def test_one_failed_replay_decides_nothing(then):
    plans = [Plan(1, None)]
    assert is_out_after(convicted_on_swe(lambda: plans.pop() if plans else then())) == (then is zeros)


@pytest.mark.parametrize("change", [{"task": "other"}, {"metric": "cost"}, {"exhibit": UNSET}])
def test_only_the_task_metric_and_job_that_convicted_can_free_it(change):
    fleet = convicted_on_swe(mended)
    fleet.verdicts["0"] = replace(fleet.verdicts["0"], **change)
    fleet.move_scheduler()
    assert is_out_after(fleet)


@pytest.mark.parametrize(("sound_rate", "own_rate"), [(0.5, 0.5), (0.2, 0.2), (0.9, 0.5)])
def test_fresh_controls_judge_it_though_the_model_changes_and_seeds_are_ignored(sound_rate, own_rate):
    def plan(worker, *_):
        rate = (sound_rate if worker else own_rate) if fleet.convictions else 0.5 * bool(worker)
        return Plan(1, RECORDS[sum(fleet.random.random() < rate for _ in range(20))])

    fleet = Fleet([Machine(4) for _ in range(5)], plan)
    fleet.submit(shards=400, groups={"swe": [(0, 399)]})
    assert list(fleet.run().verdicts) == ["0"]
    assert is_out_after(fleet, params="math") == (own_rate != sound_rate)


def test_no_worker_of_another_team_reruns_the_job_that_convicted():
    ran = set()

    def plan(worker, job, shard):
        ran.add((worker, job.owner))
        return Plan(1, RECORDS[Random(shard).randint(5, 15)]) if worker else zeros()

    fleet = Fleet([Machine(4) for _ in range(7)], plan)
    fleet.infos[5:] = [replace(info, team="blue") for info in fleet.infos[5:]]
    fleet.submit(owner="red", shards=400)
    assert is_out_after(fleet.run()) and fleet.trials
    assert {worker for worker, owner in ran if owner == "red"} == set(range(5))
