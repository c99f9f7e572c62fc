"""A file with a row for each draw, and Inspect's retries, give a job its lost draws."""

import numpy as np
import pytest
from inspect_ai import Task
from inspect_ai.dataset import Sample
from inspect_ai.model import ModelOutput
from inspect_ai.scorer import match
from inspect_ai.solver import solver

import clippool.inspect
from tests.commands import as_csv, as_json, run

pytestmark = pytest.mark.integration

COLUMNS = "--column", "seconds=took", "--column", "lost=ended"


def draws(tasks, epochs):
    """Failures take four times as long as passes, and machines go at random."""
    rng, rows = np.random.default_rng(2), []
    for task, epoch in np.ndindex(tasks, epochs):
        for attempt in range(100):
            score = int(rng.random() < 0.5)
            length, notice = rng.lognormal(0, 0.4) * (1 if score else 4), rng.exponential(12)
            ending = ("", "", notice, "Preempted") if notice < length else (score, 1 - score, length, "ok")
            rows.append((task, epoch, attempt, *ending))
            if notice >= length:
                break
    return as_csv("task_id,epoch,attempt,pass,fail,took,ended", rows)


@pytest.mark.parametrize(("epochs", "metrics"), [(1, ["pass"]), (6, ["pass", "fail"])])
def test_pool_and_report_correct_for_preempted_draws_alike(cluster, client, name, epochs, metrics):
    text, options = draws(6000 // epochs, epochs), [*COLUMNS, *(f"--metric={one}" for one in metrics)]
    pooled = as_json("pool", *options, stdin=text)[0]
    assert list(pooled["redrawn"]) == ["preempted"] and pooled["plain_mean"] > 0.53
    assert 0.45 < pooled["interval"][0] < 0.5 < pooled["interval"][1] < 0.55
    job = client.submit(name, deadline_s=600, **as_json("pool", *options, "--print-spec", stdin=text)[0])
    assert run("report", "--job", name, stdin=text, env=cluster.env())[0] == 0
    result = job.result(timeout=60)
    assert (result.estimate, list(result.interval)) == (pooled["estimate"], pooled["interval"])


@pytest.mark.parametrize("epochs", [1, 3])
def test_a_job_shows_a_files_rollouts_with_their_addresses(cluster, client, name, epochs):
    rows = [
        (f"t{task}", epoch, int(task == 2), (task + epoch) % 2, task / 2, f"s3://logs/{task}/{epoch}")
        for task, epoch in np.ndindex(9, epochs)
    ]
    text, options = as_csv("task_id,epoch,attempt,pass,cost,uri", rows), ["--metric=pass", "--metric=cost"]
    job = client.submit(name, deadline_s=600, **as_json("pool", *options, "--print-spec", stdin=text)[0])
    assert run("report", "--job", name, stdin=text, env=cluster.env())[0] == 0
    result, pooled = job.result(timeout=60), as_json("pool", *options, stdin=text)[0]
    assert (result.estimate, list(result.interval)) == (pooled["estimate"], pooled["interval"])
    listed = [(len(one.lost), *one.scores.values(), one.uri) for one in job.rollouts()]
    assert listed == [row[2:] for row in rows]
    assert "s3://logs/4/0" in run("explain", name, "t4", env=cluster.env())[1]


def test_an_unknown_cause_or_an_unlisted_attempt_keeps_the_full_allowance():
    rows = [(task, 0, 0, 1, 5, "") for task in range(3, 9)]
    rows += [(0, 0, 0, "", 2, "OOM"), (0, 0, 0, "", 2, "OOM"), (0, 0, 1, 1, 5, "")]
    rows += [(1, 0, 1, "", 2, "preempted"), (1, 0, 2, 1, 5, "")]
    rows += [(2, 0, 0, 0, 5, ""), (2, 0, 1, "", 2, "preempted")]  # a backup of a draw that counted
    result = as_json("pool", *COLUMNS, stdin=as_csv("task_id,epoch,attempt,score,took,ended", rows))[0]
    assert (result["redrawn"], result["unknown_draws"]) == ({"error": 1, "retried": 1}, 2)


def test_bad_lengths_and_files_of_whole_reports_are_refused():
    assert "how long" in run("pool", *COLUMNS, stdin=as_csv("task_id,score,took,ended", [(0, 1, -1, "")]))[2]
    text = as_csv("shard,estimate,precision,n,took,ended", [(0, 0.5, 12, 4, 1, "")])
    assert "for each draw" in run("pool", *COLUMNS, stdin=text)[2]


def flaky(errors):
    """Two epochs of ten samples. Each item of `errors` makes one run of that sample and epoch raise."""

    @solver
    def answers():
        async def solve(state, generate):
            if (state.sample_id, state.epoch) in errors:
                errors.remove((state.sample_id, state.epoch))
                raise RuntimeError("the sandbox died")
            state.output = ModelOutput.from_content("mock", "yes")
            return state

        return solve

    return Task(
        [Sample("q", target="yes", id=at) for at in range(1, 11)], solver=answers(), scorer=match(), epochs=2
    )


def test_an_epoch_that_inspect_retried_is_a_stand_in_live_and_in_its_log(options, client, name):
    job = clippool.inspect.run(flaky([(3, 2)]), name, client=client, retry_on_error=1, **options)
    assert job.result(timeout=60).redrawn == {"retried": 1}
    assert as_json("pool", options["log_dir"])[0]["redrawn"] == {"retried": 1}


def test_a_failed_shard_is_a_stand_in_only_if_a_later_run_draws_it_again(options, client, name):
    def run_with(job, task, min_coverage):
        spec = {"min_coverage": min_coverage}
        return clippool.inspect.run(task, job, client=client, spec=spec, fail_on_error=False, **options)

    kept = run_with(name, flaky([(3, 2)]), 0.9).result(timeout=60)
    assert (kept.redrawn, kept.unscored) == ({}, 1)
    task = flaky([(3, 2)])
    assert run_with(f"{name}-2", task, 1).status().status == "running"
    assert run_with(f"{name}-2", task, 1).result(timeout=60).redrawn == {"retried": 1}
