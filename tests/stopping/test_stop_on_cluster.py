"""Jobs with a goal, on real nodes."""

import json
import subprocess
import sys

import numpy as np
import pytest

import clippool
from clippool.analysis.audit import verify
from clippool.node.local import LocalCluster
from clippool.stopping import order_of

pytestmark = pytest.mark.integration

SHARDS = 2000
SPEC = {"shards": SHARDS, "deadline_s": 600, "value_range": (0, 1), "rollouts_per_shard": 20, "seed": 7}
RATES = np.random.default_rng(0).random(SHARDS)
OLD = np.random.default_rng(1).binomial(20, RATES) / 20
NEW = np.random.default_rng(2).binomial(20, RATES + 0.05 * (1 - RATES)) / 20


def send(client, job, shards, scores=NEW):
    shards = np.asarray(shards)
    with client.reporter(worker="w") as reporter:
        reporter.report_many(job.id, shards, scores[shards], None, 20)


def submit(client, name, **spec):
    job = client.submit(name, **SPEC | spec)
    return job, order_of(job.status().spec)


def baseline(client, name):
    send(client, old := client.submit(f"{name}-old", **SPEC), range(SHARDS), OLD)
    old.result(60)
    return {"baseline": old.id, "margin": 0.01}


def test_a_job_stops_at_a_width_and_says_so(cluster, client, name):
    job, order = submit(client, name, stop={"half_width": 0.03})
    send(client, job, order[:338])
    assert job.status(wait=0.5).status == "running"
    send(client, job, order[338:520])
    result = job.result(60)
    assert (result.closed_by, result.stop.outcome, result.stop.shards) == ("stopped", "narrow", 506)
    assert result.estimate == pytest.approx(NEW[order[:506]].mean())
    assert (result.counted, result.unused) == (set(order[:506]), set(order[506:520]))
    assert (result.skipped, len(result.missing), result.coverage) == (set(order[520:]), 0, 0.253)
    assert {one.shard for one in job.reports()} == set(order[:506])
    assert verify(job.status(), job.reports()).matches
    assert [job.explain(int(order[at])).state for at in (0, 510, 600)] == ["counted", "unused", "skipped"]

    command = [sys.executable, "-m", "clippool", "result", name]
    shown = subprocess.run(command, env=cluster.env(), capture_output=True, text=True, check=True).stdout
    assert "at 506 shards, look 5 of 9" in shown and "first metric only" in shown


def test_a_report_for_a_skipped_shard_is_late_and_not_saved(client, name):
    job, order = submit(client, name, stop={"half_width": 0.1})
    send(client, job, order[:100])
    job.result(60)
    report = {"job": name, "shard": int(order[900]), "estimate": 0.5, "precision": 10, "n": 20}
    receipt = json.loads(client.call("POST", "/v1/reports", json.dumps({"reports": [report]}).encode()).body)
    assert (receipt["saved"], receipt["refused"][0]["code"]) == (0, "closed")
    assert job.explain(report["shard"]).state == "late"


def test_the_first_shards_to_arrive_stop_nothing(client, name):
    job, _ = submit(client, name, stop={"half_width": 0.1}, deadline_s=2)
    send(client, job, NEW.argsort()[1000:])
    closed = job.wait(60)
    assert (closed.status, closed.result.stop, len(closed.result.missing)) == ("incomplete", None, 1000)
    assert verify(closed, job.reports()).matches


def test_an_unmet_goal_runs_the_whole_job(client, name):
    job, order = submit(client, name, stop={"half_width": 0.001})
    send(client, job, order)
    result = job.result(60)
    assert (result.closed_by, result.stop.outcome, result.coverage) == ("all_shards", "unmet", 1)
    assert verify(job.status(), job.reports()).matches


def test_a_verdict_is_what_compare_gives(client, name):
    job, order = submit(client, name, stop=(goal := baseline(client, name)))
    send(client, job, order[:1139])
    stop = job.result(60).stop
    assert stop.outcome == "better" and stop.interval[0] < 0.025 < stop.interval[1]
    assert stop.difference == pytest.approx((NEW - OLD)[order[: stop.shards]].mean())
    assert verify(job.status(), job.reports()).matches
    compared, backwards = client.compare(goal["baseline"], name), client.compare(name, goal["baseline"])
    assert compared.interval == stop.interval == (-backwards.interval[1], -backwards.interval[0])
    assert f"stopped at {stop.shards:,} of 2,000" in str(compared)
    assert client.submit(name, **SPEC, stop=goal, exist_ok=True).id == name


def test_carrying_on_counts_the_earlier_result(client, name):
    job, order = submit(client, name, stop={"half_width": 0.1})
    send(client, job, order[:120])
    assert job.result(60).earlier_results == 0
    for _ in range(2):
        heir = client.submit(f"{name}-on", from_job=name)
    assert heir.status().progress.counted == set(order[:120])
    send(client, heir, order[120:])
    result = heir.result(60)
    assert (result.earlier_results, result.stop, result.coverage) == (1, None, 1)
    assert verify(heir.status(), heir.reports()).matches


@pytest.mark.parametrize(
    ("fields", "why"),
    [
        ({"value_range": None}, "needs a value_range"),
        ({"rollouts_per_shard": None}, "needs rollouts_per_shard"),
        ({"weighting": "precision"}, "precision"),
        ({"task": "a:b", "redundancy": "parity:2+1"}, "parity"),
        ({"stop": {}}, "one goal"),
        ({"stop": {"half_width": 0.1, "baseline": "x"}}, "one goal"),
        ({"stop": {"baseline": "no-such-job"}}, "does not exist"),
    ],
)
def test_a_job_that_cannot_stop_safely_is_refused(client, name, fields, why):
    with pytest.raises(clippool.Invalid, match=why):
        client.submit(name, **SPEC | {"stop": {"half_width": 0.03}} | fields)


def test_an_unfit_baseline_or_heir_is_refused(client, name):
    job, order = submit(client, name, stop={"half_width": 0.1})
    with pytest.raises(clippool.Invalid, match="still running"):
        submit(client, f"{name}-2", stop={"baseline": name})
    send(client, job, order[:100])
    job.result(60)
    with pytest.raises(clippool.Invalid, match="stopped early"):
        submit(client, f"{name}-2", stop={"baseline": name})
    with pytest.raises(clippool.Invalid, match="has 2,000 shards"):
        submit(client, f"{name}-2", shards=500, stop=baseline(client, name))
    strict, lenient = ({"documents_per_shard": 1, "filter_name": one} for one in ("strict", "lenient"))
    send(client, old := submit(client, f"{name}-strict", params=strict)[0], range(SHARDS))
    old.result(60)
    with pytest.raises(clippool.Invalid, match="filter 'strict'"):
        submit(client, f"{name}-2", params=lenient, stop={"baseline": old.id})
    with pytest.raises(clippool.Invalid, match="needs a value_range"):
        client.submit(f"{name}-2", from_job=name, value_range=None, stop={"half_width": 0.1})
    client.submit(f"{name}-unsized", shards=2000, deadline_s=600, value_range=(0, 1)).cancel()
    with pytest.raises(clippool.Invalid, match="needs rollouts_per_shard"):
        client.submit(f"{name}-2", from_job=f"{name}-unsized", stop={"half_width": 0.1})


def test_a_nodes_death_during_a_look_changes_no_verdict(tmp_path):
    with (
        LocalCluster(tmp_path, reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        job, order = submit(client, "calm", stop=(goal := baseline(client, "x")))
        send(client, job, order)
        calm = job.result(60)
        for node in cluster.names:
            jobs = [submit(client, f"{node}-{at}", stop=goal)[0] for at in range(12)]
            for job in jobs:
                send(client, job, order[: calm.stop.shards - 20])
            with client.reporter(worker="w") as reporter:
                for job in jobs:
                    last = order[calm.stop.shards - 20 : calm.stop.shards]
                    reporter.report_many(job.id, last, NEW[last], None, 20)
                reporter.flush()  # each look is whole now, and is being read, sealed or pooled
                cluster.kill(node)
            results = [job.result(120) for job in jobs]
            assert {(one.stop, one.interval) for one in results} == {(calm.stop, calm.interval)}
            cluster.start(node)
            cluster.wait_healthy()
            with clippool.Client([cluster.url(node)], cluster.token) as returned:
                assert [returned.job(job.id).result(60) for job in jobs] == results


def test_a_goal_takes_no_verdict_from_a_baseline_that_a_banned_worker_ran(tmp_path):
    with (
        LocalCluster(tmp_path, reducers=1) as cluster,
        clippool.Client(cluster.urls[:1], cluster.token) as client,
    ):
        goal = baseline(client, "x")
        client.ban("w")
        job, _ = submit(client, "new", stop=goal)
        with client.reporter(worker="sound") as reporter:
            reporter.report_many(job.id, np.arange(SHARDS), NEW, None, 20)
        assert job.result(60).stop.outcome == "unmet"
