"""Rollouts with no score count against coverage."""

import pytest

from tests.commands import run
from tests.plain_http import report

pytestmark = pytest.mark.integration


def test_a_job_with_every_shard_but_too_few_scores_is_never_final(api):
    job = api.submit(deadline_s=6, rollouts_per_shard=20)
    api.post([report(job, shard, n=8, unscored=12) for shard in range(5)])
    api.save(job, range(5, 10))
    api("POST", f"/v1/jobs/{job}/close")
    if progress := api.read(job, wait=1).get("progress"):
        assert (progress["coverage"], progress["rollout_coverage"], progress["short"]) == (1, 0.7, [[0, 4]])
        assert "short" in progress["waiting_for"]
    closed = api.closed(job)
    result = closed["result"]
    assert (closed["status"], result["closed_by"], result["estimate"]) == ("incomplete", "deadline", None)
    assert (result["coverage"], result["rollout_coverage"]) == (1, 0.7)
    first = api("GET", f"/v1/jobs/{job}/reports").json["reports"][0]
    assert (first["n"], first["unscored"]) == (8, 12)

    mended = api.submit(from_job=job, without_shards=[[1, 4]], min_coverage=0.9)
    assert api.read(mended)["progress"]["short"] == [[0, 0]]
    api.save(mended, range(1, 5))
    assert api.closed(mended)["status"] == "final"


def test_a_small_n_is_no_loss_where_shards_may_differ_in_size(api):
    job = api.submit(max_rollouts_per_shard=20)
    api.post([report(job, shard, n=8) for shard in range(10)])
    assert api.closed(job)["status"] == "final"


def scored(job, shard, unscored=0, **ns):
    metrics = {name: {"estimate": shard % 2, "precision": None, "n": n} for name, n in ns.items()}
    return {"job": job, "shard": shard, "unscored": unscored, "metrics": metrics}


def test_min_coverage_applies_to_each_metric(api):
    job = api.submit(4, deadline_s=6, metrics={"cost": {}, "reward": {}})
    api.post([scored(job, shard, cost=4, reward=4 if shard else 2) for shard in range(4)])
    if progress := api.read(job, wait=1).get("progress"):
        assert progress["short"] == [[0, 0]] and "score for 'reward'" in progress["waiting_for"]
    closed = api.closed(job)
    assert (closed["status"], closed["result"]["short"]) == ("incomplete", [[0, 0]])
    assert [metric["rollout_coverage"] for metric in closed["result"]["metrics"].values()] == [1, 0.875]


def test_a_report_may_lack_the_first_metric_but_not_every_one(api, client, cluster):
    job = api.submit(8, min_coverage=0.5, metrics={"valid": {}, "reward": {}})
    [refusal] = api.post([scored(job, 0, unscored=2, valid=0, reward=0)])["refused"]
    assert refusal["code"] == "invalid"
    reports = [scored(job, shard, valid=2, reward=2) for shard in (1, 3, 5, 7)]
    assert not api.post(reports + [scored(job, shard, unscored=2, reward=2) for shard in (0, 2)])["refused"]
    with client.reporter() as reporter:
        for shard in 4, 6:
            reporter.report_scores(job, shard, [{"valid": None, "reward": 0}] * 2)
    valid, reward = api.closed(job)["result"]["metrics"].values()
    assert (valid["estimate"], valid["rollout_coverage"]) == (1, 0.5)
    assert (reward["estimate"], reward["rollout_coverage"]) == (0.5, 1)
    assert run("verify", job, env=cluster.env())[0] == 0
