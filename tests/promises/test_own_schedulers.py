"""A rerun stands in for draws that nobody saw, and a team can say what it knows of them."""

import math
from datetime import timedelta

import numpy as np
import pytest

import clippool
from clippool import EVERY_ROLLOUT, LostDraw
from clippool.analysis.audit import verify
from clippool.node.local import LocalCluster
from tests.node.harness import cli
from tests.plain_http import new_id, report
from tests.promises.test_teams import make_token

pytestmark = pytest.mark.integration

SCORES = [1, 0, 0, 1]


def submit(client, **spec):
    usual = {"shards": 40, "deadline_s": 600, "rollouts_per_shard": 4, "value_range": (0, 1)}
    return client.submit(new_id(), **usual | spec)


def checked_result(job):
    """Its result, which `verify` and `pool` must give from its counted reports."""
    result, reports = job.result(), job.reports()
    state = job.status()
    assert verify(state, reports).mismatches == []
    if not state.spec.metrics and not state.spec.stop:
        pooled = clippool.pool(
            *zip(*((one.estimate, one.precision, one.n) for one in reports), strict=True),
            workers=[one.worker for one in reports],
            provenance=[one.provenance for one in reports],
            rollouts_per_shard=state.spec.rollouts_per_shard,
            value_range=(0, 1),
        )
        assert (pooled.estimate, pooled.interval) == (result.estimate, result.interval)
    return result


def with_a_quarter_rerun(client, spec=None, **fields):
    job = submit(client, **spec or {})
    with client.reporter("w") as reporter:
        for shard in range(40):
            reporter.report_scores(job.id, shard, SCORES, **fields if shard < 10 else {})
    return checked_result(job)


def test_a_later_attempt_stands_in_for_unknown_scores_unless_the_team_says_otherwise(client):
    plain, retried = with_a_quarter_rerun(client), with_a_quarter_rerun(client, attempt=1)
    assert (retried.redrawn, list(retried.flags["redrawn"])) == ({"retried": 40}, list(range(10)))
    assert retried.interval[0] < 0.375 < plain.interval[0] and plain.interval[1] < 0.625 < retried.interval[1]
    assert (retried.estimate, retried.rollout_coverage) == (plain.estimate, 1)
    never_started = with_a_quarter_rerun(client, attempt=1, lost=[])
    seeded = with_a_quarter_rerun(client, {"seeded": True}, attempt=1, lost=[LostDraw(0, "error")])
    for result in never_started, seeded:
        assert (result.redrawn, result.interval) == ({}, plain.interval)
    assert with_a_quarter_rerun(client, attempt=1, lost=[LostDraw(2, "error")]).redrawn == {"error": 10}


@pytest.mark.parametrize("way", ["at once", "redo", "from_job", "from_job twice"])
def test_a_failed_shard_is_a_stand_in_however_it_is_run_again(client, way):
    job, generation = submit(client), 0
    with client.reporter("w") as reporter:
        reporter.report_many(job.id, range(3, 39), 0.5, 12, 4)
        for shard in range(3):
            reporter.fail(job.id, shard, "out of memory")
        reporter.flush()
        if way == "redo":
            generation = job.redo(shards=[0, 1, 2])
        for _ in range(way.count("from_job") + way.count("twice")):
            job.cancel()
            job = client.submit(new_id(), from_job=job.id)
            reporter.report_scores(job.id, 0, SCORES)
            reporter.flush()
        assert list(job.status().progress.ever_failed) == [0, 1, 2]
        for shard in range(3):
            reporter.report_scores(
                job.id, shard, SCORES, generation=generation, lost=[] if shard == 2 else None
            )
        reporter.flush()
        assert "stand in" in job.explain(1).text and "stand in" not in job.explain(2).text
        reporter.report_scores(job.id, 39, SCORES)
    result = checked_result(job)
    assert (result.redrawn, list(result.flags["redrawn"])) == ({"retried": 8}, [0, 1])
    assert job.explain(0).report.lost == (LostDraw(EVERY_ROLLOUT, "retried"),)


def test_reruns_keep_a_job_from_stopping_at_its_goal(client):
    def shards_used(attempts):
        job = submit(client, shards=2000, seed=1, stop={"half_width": 0.08})
        with client.reporter("w") as reporter:
            reporter.report_many(job.id, range(2000), [0.25, 0.75] * 1000, 16, 4, attempts)
        return len(checked_result(job).counted)

    assert shards_used(0) < 2000 == shards_used([0, 0, 0, 1, 1] * 400)


@pytest.mark.parametrize("rollouts", [1, 10])
def test_preemption_reported_with_ages_is_corrected(client, rollouts):
    """Failures take four times as long as passes, and machines go at random."""
    rng, shards, first_draws = np.random.default_rng(1), 6000 // rollouts, []
    job = submit(client, shards=shards, rollouts_per_shard=rollouts)
    with client.reporter("w") as reporter:
        for shard in range(shards):
            scores, seconds, lost = [], [], []
            while len(scores) < rollouts:
                score = rng.random() < 0.5
                length, notice = rng.lognormal(0, 0.4) * (1 if score else 4), rng.exponential(12)
                first_draws += [] if lost and lost[-1].rollout == len(scores) else [score]
                if notice < length:
                    lost.append(LostDraw(len(scores), "preempted", notice))
                else:
                    scores.append(score)
                    seconds.append(length)
            reporter.report_scores(job.id, shard, scores, len(lost), lost=lost, seconds=seconds)
    result, truth = checked_result(job), np.mean(first_draws)
    assert result.plain_mean - truth > 0.04 and abs(result.estimate - truth) < 0.015
    assert result.interval[0] < truth < result.interval[1] < result.interval[0] + 0.06
    assert list(result.redrawn) == ["preempted"]


def test_provenance_comes_back_as_it_was_sent_by_the_sdk_or_over_http(api, client):
    job = submit(
        client, shards=2, rollouts_per_shard=2, value_range=None, metrics={"c": {}, "a": {}, "b": {}}
    )
    lost = [{"rollout": 1, "cause": "timeout", "age_s": 9.0}]
    with client.reporter("w") as reporter:
        scores, seconds = [{"c": 1, "a": 5}, {"c": 0}], [timedelta(seconds=2), np.float32(0.5)]
        reporter.report_scores(job.id, 0, scores, lost=lost, seconds=seconds, others=["x", "w"])
    metrics = {
        "c": {"estimate": 0.5, "precision": 4, "n": 2},
        "a": {"estimate": 5, "precision": None, "n": 1},
    }
    told = {"lost": lost, "seconds": [2, 0.5], "scores": {"c": [1, 0], "a": [5, None]}, "others": ["x"]}
    assert api.post([{"job": job.id, "shard": 1, "metrics": metrics, "token": "forged"} | told])["saved"] == 1
    job.cancel()
    told["scores"]["b"] = [None, None]
    for one in api("GET", f"/v1/jobs/{job.id}/reports").json["reports"]:
        assert {name: one[name] for name in told} == told and "token" not in one


def test_a_lost_draw_over_http_needs_no_age(api, client):
    job = submit(client, shards=1, rollouts_per_shard=20)
    api.post([report(job.id, 0, lost=[{"rollout": 3, "cause": "error"}])])
    assert checked_result(job).redrawn == {"error": 1}


def test_a_spool_keeps_provenance_and_a_moved_report_is_left_out_by_any_of_its_workers(client, tmp_path):
    old = submit(client, shards=3)
    with client.reporter("bad") as reporter:
        reporter.report_scores(old.id, 2, SCORES)
    old.cancel()
    new = client.submit(new_id(), from_job=old.id, without_workers=["bad"])
    with client.reporter("w", spool=tmp_path) as reporter:
        reporter.report_scores(old.id, 0, SCORES, lost=[(3, "error")], seconds=7)
        reporter.report_scores(old.id, 1, SCORES, others=["bad"])
    with pytest.raises(clippool.Undelivered) as raised, client.reporter("v", spool=tmp_path) as reporter:
        assert reporter.resend(to=new.id) == 2
    assert [(one.shard, one.code) for one in raised.value.refused] == [(1, "void")]
    new.cancel()
    [kept] = new.reports()
    assert (kept.worker, kept.lost, kept.seconds, kept.scores) == ("w", (LostDraw(3, "error"),), [7], SCORES)


def test_a_backup_keeps_provenance_the_token_and_which_shards_had_failed(own, tmp_path):
    with clippool.Client(own.urls, make_token(own, "red")) as client, client.reporter("w") as reporter:
        job = submit(client, shards=3)
        reporter.report_scores(
            job.id, 0, SCORES, lost=[(1, "timeout", 9)], seconds=[1, 2, 3, 4], others=["x"]
        )
        reporter.fail(job.id, 2, "out of memory")
        reporter.flush()
        job.cancel()
        reporter.report_scores(job.id, 1, SCORES, lost=[(0, "crashed")])
        [counted] = job.reports()
    cli("cluster", "backup", own.dir, tmp_path / "backup.db")
    with LocalCluster(tmp_path / "new", reducers=1) as new, clippool.Client(new.urls, new.token) as client:
        cli("cluster", "restore", new.dir, tmp_path / "backup.db")
        assert client.job(job.id).reports() == [counted] and counted.token == "red"
        heir = client.submit("heir", from_job=job.id)
        with client.reporter("w") as reporter:
            reporter.report_scores("heir", 2, SCORES)
        assert checked_result(heir).redrawn == {"timeout": 1, "crashed": 1, "retried": 4}


BAD = [
    {"lost": [{"rollout": 0, "cause": "bored"}]},
    {"lost": [{"rollout": -2, "cause": "error"}]},
    {"lost": [{"rollout": 0, "cause": "preempted", "age": 3}]},
    {"lost": [{"rollout": 0, "cause": "preempted", "age_s": math.nan}]},
    {"lost": "preempted"},
    {"seconds": [1, 2]},
    {"seconds": -1},
    {"seconds": 1e300},
    {"others": "w2"},
    {"others": ["w" * 129]},
]


def test_a_bad_provenance_is_refused_alone(api, client):
    job = api.submit(shards=20)
    receipt = api.post([report(job, 0), *(report(job, 1, **bad) for bad in BAD), report(job, 2, lost=[])])
    assert receipt["saved"] == 2
    assert [(one["index"], one["code"]) for one in receipt["refused"]] == [
        (at + 1, "invalid") for at in range(10)
    ]
    with client.reporter() as reporter:
        for bad in [*BAD, {"lost": [LostDraw(4, "error")]}]:
            with pytest.raises(clippool.Invalid):
                reporter.report_scores(job, 1, SCORES, **bad)


def test_reports_that_overtake_their_shards_failures_are_still_reruns(client):
    job = submit(client, shards=4)
    with client.reporter("w") as reporter:
        for shard in range(3):
            reporter.fail(job.id, shard, "the agent raised", attempt=shard)
        reporter.report_scores(job.id, 0, SCORES)
        reporter.report(job.id, 1, 0.5, 12, 4)
        reporter.report_many(job.id, [2, 3], 0.5, 12, 4)
    assert checked_result(job).redrawn == {"retried": 12}
    assert [one.attempt for one in job.reports()] == [1, 2, 3, 0]
