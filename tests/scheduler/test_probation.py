"""A convicted worker returns only if the shards that convicted it no longer show its fault."""

import math
from itertools import cycle
from random import Random

import pytest
from msgspec.structs import replace

from clippool.model.fleet import Verdict
from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.waves import RECORDS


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
    assert is_out_after(fleet, shards=1000, params="swe", groups=groups) == (then is zeros)


@pytest.mark.parametrize("plan", [Plan(1, None), Plan(math.inf)])
def test_a_job_that_now_fails_or_hangs_does_not_keep_a_worker_out(plan):
    assert not is_out_after(convicted_on_swe(lambda: plan, deadline_s=50), params="next checkpoint")


def test_one_failed_replay_does_not_free_a_broken_worker():
    plans = [Plan(1, None)]
    assert is_out_after(convicted_on_swe(lambda: plans.pop() if plans else zeros()), params="math")


@pytest.mark.parametrize("crashes", [3, 2])
def test_replays_that_only_the_broken_worker_fails_do_not_free_it(crashes):
    plans = cycle([zeros(), *[Plan(1, None)] * crashes])
    assert is_out_after(convicted_on_swe(lambda: next(plans), shards=160), params="math")


def test_a_job_that_fails_frees_no_worker_whose_group_is_not_run():
    fleet = convicted_on_swe(lambda: Plan(1, None), groups={"swe": [(0, 399)]})
    assert is_out_after(fleet, params="math")


def test_a_lost_job_does_not_keep_a_worker_out():
    fleet = convicted_on_swe(zeros)
    verdict = fleet.verdicts["0"]
    fleet.verdicts["0"] = replace(verdict, exhibit=replace(verdict.exhibit, job="lost"))
    fleet.move_scheduler()
    assert not is_out_after(fleet, params="math")


def test_a_worker_replays_no_job_of_another_version():
    def plan(worker, job, shard):
        assert job.spec.task_version == fleet.infos[worker].task_version
        return zeros() if (worker, job.spec.params) == (0, 1) else Plan(1, RECORDS[5 + shard % 11])

    fleet = Fleet([Machine(4, version="1") for _ in range(5)], plan)
    fleet.submit(shards=400, params=1, task_version="1")
    assert "0" in fleet.run().verdicts
    fleet.infos = [replace(each, task_version="2") for each in fleet.infos]
    assert not is_out_after(fleet, params=2, task_version="2")


def test_no_closed_job_is_replayed_while_open_ones_have_its_params():
    replays = []
    assert not is_out_after(convicted_on_swe(lambda: replays.append(1), shards=160), params="swe")
    assert not replays


@pytest.mark.parametrize("of_unknown_team", [["0"], []])
def test_a_teams_worker_serves_the_probation_of_its_name_unless_a_shared_worker_was_convicted(
    of_unknown_team,
):
    fleet = Fleet([Machine(4) for _ in range(5)], lambda _, __, shard: Plan(1, RECORDS[5 + shard % 11]))
    fleet.infos[0] = replace(fleet.infos[0], team="red")
    fleet.verdicts["0"] = Verdict(worker="0", kind="convicted", reason="", task="t", bet=8)
    fleet.scheduler.set_verdicts(fleet.verdicts.values(), fleet.now, of_unknown_team)
    assert is_out_after(fleet) == (not of_unknown_team)


def test_an_exhibit_that_begins_with_its_lowest_scores_does_not_keep_a_mended_worker_out():
    fleet = convicted_on_swe(mended)
    verdict = fleet.verdicts["0"]
    scores, shards = zip(
        *sorted(zip(verdict.exhibit.scores, verdict.exhibit.shards, strict=True)), strict=True
    )
    exhibit = replace(verdict.exhibit, shards=shards, scores=scores)
    fleet.verdicts["0"] = replace(verdict, exhibit=exhibit, bet=6)
    fleet.move_scheduler()
    assert not is_out_after(fleet, shards=8000, params="math")


def after_the_model_changes(rate, factor, **spec):
    """Worker 0 is convicted on `swe`. Then that job passes `rate`, and `factor` times that on worker 0."""

    def plan(worker, job, shard):
        own = 0.5
        if job is swe:
            own = (rate if fleet.convictions else 0.5) * (
                1 if worker else factor if fleet.convictions else 0.6
            )
        return Plan(1, RECORDS[sum(fleet.random.random() < own for _ in range(20))])

    fleet = Fleet([Machine(4) for _ in range(5)], plan)
    swe = fleet.submit(shards=600, params="swe", **spec)
    assert list(fleet.run().verdicts) == ["0"]
    return fleet


def test_a_broken_worker_is_not_freed_by_a_model_that_has_improved_since():
    assert is_out_after(after_the_model_changes(0.95, 0.65, groups={"swe": [(0, 599)]}), params="math")


@pytest.mark.parametrize("rate", [0, 0.2, 0.5])
def test_a_mended_worker_is_not_kept_out_by_a_model_that_is_worse_or_gone(rate):
    assert not is_out_after(after_the_model_changes(rate, 1), shards=8000, params="math")


@pytest.mark.parametrize("is_mended", [False, True])
def test_a_worker_that_small_jobs_convicted_replays_the_last_of_them(is_mended):
    def plan(worker, job, shard):
        is_broken = (worker, job.spec.params) == (0, "swe") and not (is_mended and fleet.convictions)
        return zeros() if is_broken else Plan(1, RECORDS[fleet.random.randint(5, 15)])

    fleet = Fleet([Machine() for _ in range(4)], plan)
    while not fleet.verdicts:
        fleet.submit(at=max(fleet.now, 0), shards=6, params="swe")
        fleet.run()
    assert is_out_after(fleet, shards=2000, params="math") != is_mended


def test_no_worker_of_another_team_reruns_the_job_that_convicted():
    def plan(worker, job, shard):
        assert worker < 4 or job.owner == "blue"
        return zeros() if (worker, job.owner) == (0, "red") else Plan(1, RECORDS[5 + shard % 11])

    fleet = Fleet([Machine(4) for _ in range(8)], plan)
    fleet.infos[4:] = [replace(each, team="blue") for each in fleet.infos[4:]]
    fleet.submit(owner="red", shards=400, params="swe")
    assert "0" in fleet.run().verdicts
    fleet.move_scheduler()
    assert is_out_after(fleet, owner="blue", params="math")


def test_a_replay_alone_frees_no_worker_whose_scores_differ_from_those_that_counted():
    """A few lucky controls would pass it."""
    fleet = after_the_model_changes(0.5, 1.1, groups={"swe": [(0, 599)]})
    assert is_out_after(fleet, params="math")


def test_a_worker_returns_though_its_groups_last_job_ended_in_the_midst_of_its_trials():
    fleet = convicted_on_swe(mended, shards=400, groups={"swe": [(0, 399)]})
    job = fleet.submit(at=fleet.now, shards=4000, params="swe", groups={"swe": [(0, 3999)]})
    while not fleet.standing("probation"):
        fleet.run(until=fleet.now + 1)
    fleet.scheduler.close(job.id)
    fleet.submit(at=fleet.now, shards=4000, params="math")
    assert "0" not in fleet.run(until=fleet.now + 150).verdicts
