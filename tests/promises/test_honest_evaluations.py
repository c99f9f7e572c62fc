"""Evaluations as teams run them, through a cluster with default settings. None may be confidently wrong."""

import numpy as np
import pytest

from benchmarks.calibration.setups import SETUPS, Job, draw, pass_rates

pytestmark = pytest.mark.integration

SHARDS = 2000


def drawn(name):
    return SETUPS[name](np.random.default_rng(0), SHARDS)


def send(api, job, **spec):
    """Returns the job's id, with its reports saved and the map phase ended."""
    name, reports, counted = api.submit(SHARDS, **spec), job.reports, np.arange(SHARDS)[job.counted]
    for worker in set(job.workers[counted].tolist()):
        batch = [
            {
                **{"job": name, "shard": shard, "estimate": reports.estimates.item(shard)},
                "precision": None if np.isinf(reports.precisions[shard]) else reports.precisions.item(shard),
                "n": reports.ns.item(shard),
                "unscored": 0 if job.unscored is None else job.unscored.item(shard),
            }
            for shard in counted[job.workers[counted] == worker].tolist()
        ]
        # Other tests share the cluster, and its record of each name.
        assert api.post(batch, f"{name}-w{worker}")["saved"] == len(batch)
    api("POST", f"/v1/jobs/{name}/close")
    return name


def holds(result, value):
    return result["interval"][0] <= value <= result["interval"][1]


@pytest.mark.parametrize(
    "name",
    [
        "ten interleaved suites, one hard, shard % 100",
        "two easy blocks, ranges, 100 workers",
        "hard block 10% (0.6, 0.45), 4 of 32 workers",
    ],
)
def test_a_suite_on_workers_of_its_own_is_counted_and_declaring_it_narrows_the_interval(api, name):
    job = drawn(name)
    groups = {str(one): np.flatnonzero(job.suites == one).tolist() for one in set(job.suites.tolist())}
    guessed, declared = (api.closed(send(api, job, **spec))["result"] for spec in ({}, {"groups": groups}))
    for result in (guessed, declared):
        assert result["estimate"] == pytest.approx(job.reports.estimates.mean(), abs=result["stderr"] / 4)
        assert not result["suspect_workers"]
    assert holds(guessed, job.reports.truth) and guessed["other_reading"] is not None
    by_chance = 4.1 * declared["stderr"] + 3.7 / len(job.suites)  # unseen tasks add at most that
    assert np.ptp(declared["interval"]) < by_chance < np.ptp(guessed["interval"])


def test_the_interval_allows_for_the_slowest_shards_that_fail_and_are_missing(api):
    job = drawn("slowest 2.0% missing, 2% of tasks hang")
    result = api.closed(send(api, job))["result"]
    assert result["estimate"] > job.reports.truth + 4 * result["stderr"] and holds(result, job.reports.truth)
    assert (result["coverage"], result["missing_range_basis"]) == (0.98, "evident")


def test_rollouts_with_no_score_count_against_coverage_and_widen_the_interval(api):
    job = drawn("90% of failed rollouts unscored")
    job.workers %= 20
    result = api.closed(send(api, job, min_coverage=0.3))["result"]
    assert result["rollout_coverage"] == pytest.approx(job.reports.ns.mean() / 20)
    assert result["coverage"] == 1 and holds(result, job.reports.truth)
    assert api.read(send(api, job), wait=1)["status"] == "running"


def test_a_worker_that_fails_fast_on_most_of_the_job_is_cut_and_named(api):
    job = drawn("one of 16 workers fails 60% of the shards, pass 50%")
    result = api.closed(send(api, job))["result"]
    assert [name[-3:] for name in result["suspect_workers"]] == ["-w0"] and holds(result, job.reports.truth)
    assert result["estimate"] == pytest.approx(job.reports.truth, abs=3 * result["stderr"])


def test_compare_sees_a_suite_fall_though_it_ran_on_workers_of_its_own(api, client):
    rng, fell, workers = np.random.default_rng(0), np.arange(SHARDS) % 20 == 7, np.arange(SHARDS) % 100
    old, new = (
        send(api, Job(pass_rates(0.85, rate)(draw(rng, SHARDS), fell * 1), workers)) for rate in (0.85, 0.1)
    )
    api.closed(old), api.closed(new)
    assert abs(client.compare(old, new).difference) == pytest.approx(0.0375, abs=0.008)
