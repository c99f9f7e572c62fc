"""Redo, peek, explain, search and metrics, through Python and the command line, on real nodes."""

import json
import os
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

import clippool


@pytest.fixture
def run(cluster):
    def run(*arguments, code=0):
        command = [sys.executable, "-m", "clippool", *map(str, arguments)]
        done = subprocess.run(
            command, env=os.environ | cluster.env(), capture_output=True, text=True, timeout=120
        )
        assert done.returncode == code and "Traceback (most" not in done.stderr, done.stderr
        return json.loads(done.stdout) if "--json" in arguments else done.stdout + done.stderr

    return run


def report(client, worker, job, shards, estimate, **fields):
    with client.reporter(worker) as reporter:
        reporter.report_many(job, shards, estimate, 80, 20, **fields)


def test_a_redo_replaces_a_broken_workers_reports_and_keeps_the_old_ones_void(client, name, tmp_path):
    job = client.submit(name, shards=10, deadline_s=600)
    report(client, "good", name, range(6), 0.5)
    report(client, "broken", name, [6, 7], 0)
    generation = job.redo(shards=np.array([0]), workers={"broken"})
    progress = job.status().progress
    assert (list(progress.missing), progress.generation) == ([0, 6, 7, 8, 9], generation)
    assert job.explain(6).state == "void"
    with (
        pytest.raises(clippool.Undelivered, match="void"),
        client.reporter("broken", spool=tmp_path) as reporter,
    ):
        reporter.report(name, 6, 0, 80, 20)
    assert ["+void" in path.name for path in tmp_path.iterdir()] == [True]
    report(client, "good", name, [8, 9], 0.5)
    report(client, "new", name, [0, 6, 7], 0.5, generation=generation)
    result = job.result(60)
    assert (result.estimate, [list(one.shards) for one in result.redone]) == (0.5, [[0, 6, 7]])
    assert job.reports().to_pandas().query("worker == 'new'").generation.tolist() == [generation] * 3
    with pytest.raises(clippool.Conflict):
        job.redo(shards=[1])


def test_the_redo_verb(run, client, name):
    client.submit(name, shards=10, deadline_s=600)
    report(client, "w88", name, range(3), 0)
    report(client, "w1", name, range(3, 8), 0.5)
    assert "say what to redo" in run("redo", name, code=2)
    assert "3 shards: 0-2" in run("redo", name, "--worker", "w88")
    redone = run("redo", name, "--shards", "4-5", "--json")
    assert (redone["generation"], redone["shards"]) == (2, [[4, 5]])
    assert "shards" in run("redo", name, "--shards", "10", code=1)


def test_a_peek_is_never_a_result(run, client, name):
    job = client.submit(name, shards=100, deadline_s=600, groups={"a": range(50), "b": range(50, 100)})
    assert job.peek().provisional_estimate is None and "nothing yet" in run("peek", name)
    report(client, "w", name, range(40), np.linspace(0.2, 0.4, 40))
    seen = job.peek()
    assert not isinstance(seen, clippool.Result) and not hasattr(seen, "estimate")
    assert (seen.coverage, seen.by_group["b"].provisional_estimate) == (0.4, None)
    assert seen.by_group["a"].provisional_estimate == pytest.approx(0.3)
    assert "PROVISIONAL" in run("peek", name) and "group a" in run("peek", name)
    assert run("peek", name, "--json")["provisional"] is True


def test_explain_tells_each_shards_story(run, client, name):
    job = client.submit(name, shards=400, deadline_s=600, min_coverage=0.2, close="manual")
    report(client, "w1", name, range(99), np.random.default_rng(0).normal(0.3, 0.1, 99))
    report(client, "liar", name, [99], 1e6)
    with client.reporter("w2") as reporter:
        for shard in range(100, 399):
            reporter.fail(name, shard, "Traceback\n" + "  a frame\n" * 500 + f"KeyError: {shard}")
    job.close(expect=100)
    job.result(60)
    report(client, "slow", name, [399], 0.3)
    assert [job.explain(shard).state for shard in (0, 99, 398, 399)] == ["counted"] * 2 + ["missing", "late"]
    assert "downweighted" in job.explain(99).flags
    assert job.explain(398).failures[0].error.endswith("KeyError: 398")
    assert "attempt 0 from liar" in run("explain", name, 99)
    assert run("explain", name, 398).rstrip().endswith("KeyError: 398")
    assert run("explain", name, 399, "--json")["report"]["worker"] == "slow"
    assert "400" in run("explain", name, 400, code=1)


def test_jobs_are_found_by_label_status_time_and_name(run, client, name):
    def found(**filters):
        return [job.id.removeprefix(name) for job in client.jobs(**filters).jobs]

    labels = {"run": name, "note": "a=b & c"}
    client.submit(f"{name}-old", shards=1, deadline_s=600, labels=labels).cancel()
    time.sleep(0.05)
    between = datetime.now(UTC)
    time.sleep(0.05)
    client.submit(f"{name}-refusals", shards=1, deadline_s=600, labels={"run": name})
    report(client, "w", f"{name}-refusals", [0], 0.5)
    client.job(f"{name}-refusals").result(60)
    client.submit(f"{name}-open", shards=1, deadline_s=600, labels=labels)
    assert found(labels=labels) == ["-open", "-old"]
    assert found(labels={"run": name}, status="final") == found(search=f"{name[9:]}-refus") == ["-refusals"]
    assert found(search=name, since=between) == ["-open", "-refusals"]
    assert found(search=name, until=between.timestamp(), since=timedelta(hours=1)) == ["-old"]
    first = client.jobs(2, search=name)
    assert found(cursor=first.next, search=name) == ["-old"]
    page = run("jobs", "--label", f"run={name}", "--status", "running", "--since", "1h", "--json")
    assert [job["id"] for job in page["jobs"]] == [f"{name}-open"]
    assert "No jobs" in run("jobs", "--search", name, "--until", "2020-01-01")
    assert "since must be" in run("jobs", "--since", "yesterday", code=1)
    assert "status" in run("jobs", "--status", "done", code=1)


def test_several_metrics_from_submit_to_a_table(run, client, name):
    spec = ["--shards", 30, "--deadline", 600, "--min-coverage", 0.7, "--close", "manual"]
    run("submit", name, *spec, "--metric", "pass=0:1", "--metric", "cost", "--metric", "tokens")
    job, rng = client.job(name), np.random.default_rng(0)
    passes, costs = rng.random((30, 9)) < 0.4, rng.gamma(9, 1, (30, 9))
    with client.reporter("w") as reporter:
        for shard in range(29):
            rollouts = [
                {"pass": p, "cost": c, "tokens": 900}
                for p, c in zip(passes[shard], costs[shard], strict=True)
            ]
            reporter.report_scores(name, shard, [*rollouts, None])
        reporter.report(name, 29, metrics={"pass": (0.5, 30, 9), "speed": (1, 1, 1)})
        with pytest.raises(clippool.Undelivered, match="speed"):
            reporter.flush()
        assert "metric cost" in run("peek", name)
        values = {"pass": (passes[29].mean(), 30, 9), "tokens": (900, None, 1)}
        reporter.report(name, 29, metrics=values, unscored=1)
    result = job.result(60)
    assert result.estimate == result.metrics["pass"].estimate == pytest.approx(passes.mean())
    assert result.metrics["cost"].estimate == pytest.approx(costs[:29].mean())
    assert result.rollout_coverage == pytest.approx(0.9)
    table = job.reports().to_pandas()
    assert table["cost.estimate"][:29].tolist() == pytest.approx(costs[:29].mean(axis=1))
    assert table.loc[29, ["cost.n", "tokens.estimate", "tokens.precision"]].tolist() == [0, 900, np.inf]
    assert "cost" in run("result", name) and "tokens" in run("explain", name, 29)
    run("verify", name)
