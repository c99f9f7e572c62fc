"""Each question through the SDK and the command line, against real nodes."""

import uuid

import numpy as np
import pytest

import clippool
from tests.commands import as_json, run

pytestmark = [pytest.mark.integration, pytest.mark.slow]

TASKS, ROLLOUTS = 100, 20


@pytest.fixture(scope="module")
def sweep(cluster):
    """Two equal jobs and a better one, which breaks its first two tasks. Their label is the first's id."""
    rng, ids = np.random.default_rng(0), [uuid.uuid4().hex for _ in range(3)]
    rates, (shard, rollout) = rng.uniform(0.2, 0.6, TASKS), np.divmod(np.arange(TASKS * ROLLOUTS), ROLLOUTS)
    rates[:2] = 1
    with clippool.Client(cluster.urls, cluster.token) as client:
        for name, own in zip(ids, [rates, rates, np.where(rates < 1, rates + 0.2, 0)], strict=True):
            job = client.submit(
                name,
                shards=TASKS,
                rollouts_per_shard=ROLLOUTS,
                deadline_s=600,
                labels={"sweep": ids[0]},
                groups={"math": range(50), "swe": range(50, TASKS)},
                shard_names=[f"t{at}" for at in range(TASKS)],
                metrics={"pass": {"value_range": (0, 1)}, "cost": {}},
            )
            scores = {"pass": 1.0 * (rng.random(len(shard)) < own[shard]), "cost": 1 + rng.random(len(shard))}
            links = [f"https://logs.example/{at}" for at in range(len(shard))]
            with client.reporter() as reporter:
                reporter.report_rollouts(name, shard, rollout, scores, uris=links, seconds=rollout + 1.0)
            job.result(60)
    return ids


def test_rank_takes_jobs_or_labels(client, cluster, sweep):
    found = client.rank(labels={"sweep": sweep[0]})
    assert found == client.rank(sweep) == client.rank(sweep[:1], labels={"sweep": sweep[0]})
    assert [one.ranks for one in found.by_group["swe"]] == ["1", "2-3", "2-3"]
    assert {one.ranks for one in client.rank(sweep, metric="cost").overall} == {"1-3"}
    assert as_json("rank", *sweep, env=cluster.env())[0]["overall"][0]["beats"] == found.overall[0].beats
    assert f"overall: {sweep[2]} is best" in run("rank", "--label", f"sweep={sweep[0]}", env=cluster.env())[1]
    with pytest.raises(clippool.NotFound):
        client.rank([*sweep, "no-such-job"])
    with pytest.raises(clippool.Invalid, match="and has 0"):
        client.rank(labels={"sweep": "none"})


def test_the_command_that_regressed_offers_reruns_only_the_listed_tasks(client, cluster, sweep):
    listed = client.regressed(sweep[0], sweep[2]).listed
    assert [(one.task, one.uri_b) for one in listed] == [
        (f"t{at}", f"https://logs.example/{at * ROLLOUTS}") for at in (0, 1)
    ]
    _, *command = run("regressed", sweep[0], sweep[2], env=cluster.env())[1].splitlines()[-1].split()
    assert run(*command, env=cluster.env())[0] == 0
    assert client.job(command[1]).status().progress.missing == {0, 1}
    client.job(command[1]).cancel()


def test_figures_of_a_job_and_their_differences(client, cluster, sweep, name):
    frame = client.job(sweep[0]).rollouts().to_pandas()
    found = client.figures(
        sweep[0], "pass@20", "cost/pass", "p95(cost)", "p90(seconds)", tags={"few": ["t5", 6, 7]}
    )
    assert [one.estimate for one in found.values()] == pytest.approx(
        [1, frame.cost.sum() / frame["pass"].sum(), np.quantile(frame.cost, 0.95, method="inverted_cdf"), 18]
    )
    assert found["cost/pass"].by_tag["few"].tasks == 3
    change = client.compare_figures(sweep[0], sweep[2], "cost/pass")["cost/pass"]
    printed = as_json("compare", sweep[0], sweep[2], "--figure", "cost/pass", env=cluster.env())[0]
    assert change.interval[1] < 0 and printed["figures"]["cost/pass"]["interval"] == list(change.interval)

    job = client.submit(name, shards=10, deadline_s=60)
    with client.reporter() as reporter:
        for shard in range(10):
            reporter.report_scores(name, shard, [1, 0, shard % 2, 0])
    job.result(60)
    assert client.figures(name, "pass@3")["pass@3"].estimate == pytest.approx(0.875)
    with pytest.raises(clippool.Invalid, match="needs the scores of single rollouts"):
        client.figures(name, "median")


def test_a_plan_from_two_jobs(client, cluster, sweep):
    few, many = client.plan(*sweep[:2], difference=0.02, rollouts=[8, 1]).designs
    out = run("plan", *sweep[:2], "--difference", 0.02, "--rollouts", 1, env=cluster.env())[1]
    assert few.tasks > 4 * many.tasks and out.splitlines()[2].split()[:2] == ["1", f"{few.tasks:,}"]


def test_a_job_that_carries_another_on_takes_its_place_in_a_ranking(client, name, caplog):
    def finish(suffix, score, **spec):
        job = client.submit(name + suffix, deadline_s=600, **spec)
        with client.reporter() as reporter:
            for shard in job.status().progress.missing:
                reporter.report_scores(job.id, shard, [score, score + shard / 100])
        return job.result(60)

    sweep = {"labels": {"sweep": name}, "shards": 20}
    finish("-low", 0.1, **sweep), finish("-high", 0.5, **sweep)
    finish("-redo", 0.5, from_job=f"{name}-high", without_shards=[3])
    finish("-again", 0.5, from_job=f"{name}-redo", without_shards=[4])
    running = client.submit(f"{name}-slow", deadline_s=600, **sweep)
    found = client.rank(labels={"sweep": name}).overall
    running.cancel()
    assert [(one.job, one.ranks) for one in found] == [(f"{name}-again", "1"), (f"{name}-low", "2")]
    assert f"{name}-slow (running)" in caplog.text
    assert len(client.rank([f"{name}-high"], labels={"sweep": name}).overall) == 3


@pytest.mark.parametrize("has_goal", [False, True])
def test_a_gate_does_not_pass_on_the_word_of_a_worker_who_was_banned_later(client, cluster, name, has_goal):
    """It ran a third of the candidate's tasks, and the whole gain is there."""
    rng = np.random.default_rng(0)
    rates, shards = rng.uniform(0.1, 0.8, 90), np.arange(90)
    goal = {"stop": {"baseline": f"{name}-a", "margin": 0.001}} if has_goal else {}
    for job_id, gain, spec in (f"{name}-a", 0, {}), (f"{name}-b", 0.03, goal):
        job = client.submit(job_id, shards=90, deadline_s=600, value_range=(0, 1), weighting="shards", **spec)
        for worker in range(3):
            own = shards[worker::3]
            scores = rng.normal(rates[own] + gain * (worker == 0), 0.03)
            with client.reporter(f"{job_id}-{worker}") as reporter:
                reporter.report_many(job_id, own, scores, 1e3, 20)
        job.result(60)
    before = client.compare(f"{name}-a", f"{name}-b")
    with clippool.Client(cluster.urls, cluster.tokens["admin"]) as admin:
        admin.ban(f"{name}-b-0")
        after = client.compare(f"{name}-a", f"{name}-b")
        admin.clear(f"{name}-b-0")
    assert after.doubted_workers == [f"{name}-b-0"] and after.difference == pytest.approx(before.difference)
    margin = max(-before.interval[0], 0) + 1e-4
    assert clippool.gate(before, margin) and not clippool.gate(after, margin), (before, after)
