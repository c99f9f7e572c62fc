"""Planned scores that a report lacks are missing, whatever the report says of them."""

import pytest

import clippool
from clippool.analysis.audit import verify
from tests.plain_http import assert_problem, new_id, report

pytestmark = pytest.mark.integration


def test_a_job_with_a_twentieth_of_its_planned_scores_is_not_final(api, client):
    job = api.submit(rollouts_per_shard=20, value_range=[0, 1])
    api.post([report(job, shard, n=1) for shard in range(10)])
    api("POST", f"/v1/jobs/{job}/close")
    progress = api.read(job)["progress"]
    assert (progress["rollout_coverage"], progress["short"]) == (pytest.approx(0.05), [[0, 9]])
    assert "max_rollouts_per_shard" in progress["waiting_for"]
    result = (closed := client.job(job).cancel()).result
    assert (closed.status, result.rollout_coverage, result.unscored) == ("cancelled", 0.05, 190)
    assert verify(closed, client.job(job).reports()).matches

    silent = api.read(api.submit(from_job=job))  # leaving the plan out does not drop it
    assert (silent["spec"]["rollouts_per_shard"], silent["progress"]["short"]) == (20, [[0, 9]])
    uneven = client.submit(new_id(), from_job=job, max_rollouts_per_shard=25).result()
    assert (uneven.rollout_coverage, uneven.unscored, len(uneven.short)) == (1, 0, 0)


def test_a_short_report_gives_the_result_of_one_that_says_what_it_lacks(api, client):
    results = []
    for says_so in False, True:
        job = api.submit(
            rollouts_per_shard=20, min_coverage=0.8, metrics={"b": {"value_range": [0, 1]}, "a": {}}
        )
        for shard in range(10):
            n = 10 if shard < 3 else 20
            metrics = {name: {"estimate": shard / 10, "precision": 90, "n": n} for name in "ab"}
            api.post([{"job": job, "shard": shard, "metrics": metrics, "unscored": says_so * (20 - n)}])
        result = client.job(job).result()
        assert verify(client.job(job).status(), client.job(job).reports()).matches
        results.append((result.interval, result.unscored, result.short, result.metrics))
    assert results[0] == results[1]
    assert (result.unscored, result.metrics["a"].rollout_coverage) == (30, 0.85)


def test_a_large_job_counts_its_short_reports_too(client):
    job = client.submit(new_id(), shards=40_000, deadline_s=600, rollouts_per_shard=4, min_coverage=0.9)
    with client.reporter() as reporter:
        reporter.report_many(job.id, range(40_000), 0.5, 12, [4, 2] * 20_000)
    assert job.status().progress.rollout_coverage == 0.75
    generation = job.redo(shards=range(1, 30_000, 2))
    with client.reporter() as reporter:
        reporter.report_many(job.id, range(1, 30_000, 2), 0.5, 12, 4, generation=generation)
    assert job.result().rollout_coverage == 0.9375


def test_short_reports_do_not_meet_a_goal(client):
    def status_with(**size):
        spec = {"shards": 2000, "deadline_s": 600, "value_range": (0, 1), "stop": {"half_width": 0.45}}
        job = client.submit(new_id(), **spec, **size)
        with client.reporter() as reporter:
            reporter.report_many(job.id, range(2000), 0.5, 40, 10)
        return job

    assert status_with(max_rollouts_per_shard=12).result().closed_by == "stopped"
    assert status_with(rollouts_per_shard=12).cancel().status == "cancelled"


def test_the_two_sizes_cannot_disagree(api):
    spec = {"shards": 1, "deadline_s": 9, "rollouts_per_shard": 5, "max_rollouts_per_shard": 6}
    assert_problem(api("PUT", f"/v1/jobs/{new_id()}", spec), clippool.Invalid.status, "invalid", "5 and 6")
