"""Rollouts with no score count against coverage."""

from tests.plain_http import report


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


def test_a_small_n_alone_is_no_loss(api):
    job = api.submit(rollouts_per_shard=20)
    api.post([report(job, shard, n=8) for shard in range(10)])
    assert api.closed(job)["status"] == "final"
