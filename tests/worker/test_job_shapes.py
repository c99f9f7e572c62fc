"""Every form of function on every shape of job, with real workers on a real cluster."""

import os
import subprocess
import sys
import uuid

import numpy as np
import pytest

from clippool.worker.seeds import rollout_seeds
from tests.worker.crew import wait_for

pytestmark = pytest.mark.integration

SOURCE = """
import clippool

def score(seed, params):
    return None if seed % 100 < params.get("unscored", 0) else seed % 7 / 6

def seeds_of(shard):
    return shard.rollout_seeds[: shard.index + 1] if shard.params.get("is_uneven") else shard.rollout_seeds

def as_list(shard):
    if shard.index == shard.params.get("fails") and not shard.attempt:
        raise ValueError("once")
    more = range(shard.params.get("more", 0))
    return [score(seed, shard.params) for seed in (*seeds_of(shard), *more)]

def as_generator(shard):
    for index, seed in enumerate(shard.rollout_seeds):
        if shard.params.get("is_uneven") and index > shard.index:
            return
        if shard.index == shard.params.get("fails") and not shard.attempt:
            raise ValueError("once")
        yield score(seed, shard.params)
    for seed in range(shard.params.get("more", 0)):
        yield score(seed, shard.params)

@clippool.rollout
async def as_rollouts(one):
    if (one.shard, one.index) == (one.params.get("fails"), 0) and not one.attempt:
        raise ValueError("once")
    if one.seed % 100 < one.params.get("raises", 0):
        raise ValueError("always")
    return score(one.seed, one.params)
"""
SHARD_FUNCTIONS = pytest.mark.parametrize("function", ["as_list", "as_generator"])
FUNCTIONS = pytest.mark.parametrize("function", ["as_list", "as_generator", "as_rollouts"])


@pytest.fixture(scope="module")
def module(cluster, tmp_path_factory):
    folder, name = tmp_path_factory.mktemp("shapes"), f"shapes_{uuid.uuid4().hex[:8]}"
    (folder / f"{name}.py").write_text(SOURCE)
    command = [sys.executable, "-m", "clippool", "worker"]
    options = [
        ["--task", f"{name}:as_list", "--processes", "2"],
        ["--task", f"{name}:as_generator", "--processes", "2"],
        ["--task", f"{name}:as_rollouts", "--concurrency", "64"],
    ]
    env, quiet = os.environ | cluster.env(), subprocess.DEVNULL
    workers = [subprocess.Popen([*command, *one], cwd=folder, env=env, stderr=quiet) for one in options]
    yield name
    for worker in workers:
        worker.kill()
        worker.wait()


@pytest.fixture
def submit(client, module, function):
    def submit(shards, params=(), **spec):
        spec = {"deadline_s": 600, "min_coverage": 1, "seed": 5, "value_range": (0, 1)} | spec
        return client.submit(
            uuid.uuid4().hex, shards=shards, task=f"{module}:{function}", params=dict(params), **spec
        )

    return submit


def scores_of(shard, size, params=()):
    params = dict(params)
    seeds = [
        *rollout_seeds(5, shard, size)[: shard + 1 if params.get("is_uneven") else None],
        *range(params.get("more", 0)),
    ]
    return [seed % 7 / 6 if seed % 100 >= params.get("unscored", 0) else np.nan for seed in seeds]


def check_reports(job, size, params=(), shards=None):
    reports = job.reports()
    assert len(reports) == job.status().spec.shards
    for report in reports[:shards]:
        scores = np.array(scores_of(report.shard, size, params))
        n, variance = np.count_nonzero(~np.isnan(scores)), np.nanvar(scores)
        assert (report.n, report.unscored) == (n, len(scores) - n)
        assert report.estimate == pytest.approx(np.nanmean(scores))
        assert report.precision == pytest.approx((n - 1) / variance if variance > 1e-12 else None)


@SHARD_FUNCTIONS
def test_an_uneven_shard_has_the_rollouts_that_its_function_gave(submit):
    job = submit(8, params := {"is_uneven": True, "fails": 1}, max_rollouts_per_shard=6)
    result = job.result(60)
    assert (result.coverage, result.unscored, result.rollouts) == (1, 0, 33) and set(result.redrawn) == {
        "error"
    }
    check_reports(job, 6, params)
    listed = [(one.shard, one.scores) for one in job.rollouts()]
    assert listed == [(shard, score) for shard in range(8) for score in scores_of(shard, 6, params)]


@SHARD_FUNCTIONS
def test_an_uneven_job_pays_for_no_rollout_that_its_shards_lack(submit):
    assert submit(4, {"is_uneven": True}, max_rollouts_per_shard=5000).result(60).rollouts_run == 10


@SHARD_FUNCTIONS
def test_a_planned_shard_that_ends_early_leaves_the_rest_unscored(submit):
    result = submit(4, {"is_uneven": True}, rollouts_per_shard=4, min_coverage=0.6).result(60)
    assert (result.rollouts, result.unscored, result.rollout_coverage) == (10, 6, 10 / 16)


@SHARD_FUNCTIONS
@pytest.mark.parametrize("size", [None, 3])
def test_a_shard_may_give_more_scores_than_it_has_seeds(submit, size):
    job = submit(6, params := {"more": 9, "fails": 2}, rollouts_per_shard=size)
    result = job.result(60)
    check_reports(job, size or 1, params)
    assert size or result.redrawn == {"error": 10}


@SHARD_FUNCTIONS
def test_unscored_rollouts_of_unsized_shards_keep_a_job_open(submit):
    job = submit(5, {"more": 99, "unscored": 30, "fails": 1}, min_coverage=0.9)
    wait_for(lambda: job.status().progress.map_ended)
    progress = job.status().progress
    assert 0.69 < progress.rollout_coverage < 0.72 and len(progress.short) == 5
    job.cancel()


@pytest.mark.parametrize("function", ["as_rollouts"])
@pytest.mark.parametrize(("sizes", "rollouts"), [({}, 1), ({"max_rollouts_per_shard": 3}, 3)])
def test_a_rollout_function_runs_all_that_a_shard_may_have(submit, sizes, rollouts):
    job = submit(10, {"fails": 4}, **sizes)
    assert (job.result(60).rollouts, job.result().redrawn) == (10 * rollouts, {"error": 1})
    check_reports(job, rollouts)


@SHARD_FUNCTIONS
@pytest.mark.parametrize("first", [{}, {"max_rollouts_per_shard": 2}])
def test_a_later_job_takes_over_such_shards(submit, first):
    old = submit(3, {"more": 2}, **first)
    old.result(60)
    job = submit(6, {"more": 2}, from_job=old.id, **first)
    assert job.result(60).rollouts_run == old.result().rollouts_run
    check_reports(job, first.get("max_rollouts_per_shard", 1), {"more": 2})


@SHARD_FUNCTIONS
def test_rollouts_can_be_added_to_shards_that_were_saved_whole(submit):
    old = submit(4, {"fails": 1})
    old.result(60)
    result = submit(4, {"fails": 1}, from_job=old.id, rollouts_per_shard=3).result(60)
    assert result.rollouts == 12 and result.redrawn["error"] >= 1


@pytest.mark.slow
@pytest.mark.parametrize("function", ["as_list"])
def test_a_job_of_over_two_million_rollouts_runs_in_blocks(submit):
    job = submit(3, params := {"unscored": 1, "fails": 1}, rollouts_per_shard=700_000, min_coverage=0.98)
    assert job.result(200).rollout_coverage == pytest.approx(0.99, abs=0.001)
    check_reports(job, 700_000, params, 2)
