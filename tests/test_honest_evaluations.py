"""Evaluations as teams run them, with default settings, through a cluster or the command line."""

import numpy as np
import pandas
import pytest

import clippool
from tests.commands import as_csv, as_json, run
from tests.own_cluster import own_cluster

pytestmark = pytest.mark.integration
cluster = pytest.fixture(own_cluster, name="cluster")

SHARDS, ROLLOUTS = 2000, 20
IDS = np.arange(SHARDS)


def reports(rates, seed, n=ROLLOUTS):
    """The (estimate, precision, n) columns of pass/fail shards."""
    estimates = np.random.default_rng(seed).binomial(n, rates) / n
    with np.errstate(divide="ignore"):
        return estimates, (n - 1) / (estimates * (1 - estimates)), np.full(len(rates), n)


def true_stderr(rates):
    return np.sqrt((rates * (1 - rates)).sum() / ROLLOUTS) / len(rates)


def finish(client, name, columns, workers, sent=IDS, **spec):
    job = client.submit(name, shards=SHARDS, deadline_s=600, **spec)
    for worker in np.unique(workers[sent]):
        own = sent[workers[sent] == worker]
        with client.reporter(f"w{worker}") as reporter:
            reporter.report_many(name, own, *(column[own] for column in columns))
    job.close()
    return job.result(timeout=60)


def as_file(columns, workers):
    return as_csv("estimate,precision,n,worker", zip(*columns, workers, strict=True))


def holds(interval, truth):
    return interval[0] <= truth <= interval[1]


@pytest.mark.parametrize("declared", [False, True])
def test_one_hard_suite_of_ten_interleaved_on_its_own_workers(client, name, declared):
    rates = np.where(IDS % 10 == 3, 0.1, 0.8)
    spec = {"groups": {f"suite{at}": range(at, SHARDS, 10) for at in range(10)}} if declared else {}
    workers = IDS % 100 + 10_000 * (1 + declared)  # names that no other job has given a record
    result = finish(client, name, reports(rates, 1), workers, **spec)
    assert result.estimate == pytest.approx(0.73, abs=3 * true_stderr(rates))
    assert holds(result.interval, 0.73) and not result.suspect_workers
    if declared:
        assert result.interval[1] - result.interval[0] < 1.2 * 3.92 * true_stderr(rates)
        assert result.by_group["suite3"].estimate == pytest.approx(0.1, abs=0.015)


@pytest.mark.parametrize("dealing", ["ranges", "own queue"])
def test_suites_in_order_whose_workers_differ(client, name, dealing):
    rates = np.where(IDS >= 1750, 0.7, 0.05)
    queue = np.random.default_rng(2).integers(np.where(IDS >= 1750, 0, 16), np.where(IDS >= 1750, 16, 200))
    result = finish(client, name, reports(rates, 2), IDS * 200 // SHARDS if dealing == "ranges" else queue)
    assert result.estimate == pytest.approx(rates.mean(), abs=3 * true_stderr(rates))
    assert holds(result.interval, rates.mean()) and not result.suspect_workers


@pytest.mark.parametrize("layout", ["block", "scattered", "declared"])
def test_compare_sees_a_twentieth_of_the_tasks_fall(cluster, client, name, layout):
    rng = np.random.default_rng(3)
    fallen = np.isin(
        IDS, rng.choice(SHARDS, 100, replace=False) if layout == "scattered" else range(700, 800)
    )
    spec = {"groups": {"rest": IDS[~fallen], "tools": IDS[fallen]}} if layout == "declared" else {}
    for job, rates in (("a", np.full(SHARDS, 0.85)), ("b", np.where(fallen, 0.1, 0.85))):
        finish(client, name + job, reports(rates, ord(job)), rng.integers(0, 100, SHARDS), **spec)
    found, _ = as_json("compare", name + "a", name + "b", env=cluster.env())
    assert holds(found["interval"], -0.0375) and found["difference"] == pytest.approx(-0.0375, abs=0.008)
    out = run("compare", name + "a", name + "b", env=cluster.env())[1]
    assert out.splitlines()[0].endswith(f"{name}b is lower")
    if layout == "declared":
        assert holds(found["by_group"]["tools"]["interval"], -0.75)
        findings = {words[0]: words[-1] for words in map(str.split, out.splitlines()) if words}
        assert (findings["rest"], findings["tools"]) == ("difference", "lower")


@pytest.mark.parametrize("solved", [1, 3, 12, 60])
def test_a_hard_split_gives_the_benchmarks_own_mean_and_error(solved):
    rates = np.zeros(350)
    rates[np.random.default_rng(4).choice(350, solved, replace=False)] = np.resize([1, 0.3, 1, 0.8], solved)
    columns = reports(rates, 4, n=10)
    result, _ = as_json("pool", stdin=as_csv("estimate,precision,n", zip(*columns, strict=True)))
    stderr = columns[0].std(ddof=1) / 350**0.5
    assert result["estimate"] == pytest.approx(columns[0].mean(), abs=0.25 * stderr)
    assert solved < 5 or stderr / 1.15 < result["stderr"] < 1.15 * stderr


def test_the_slowest_shards_fail_and_are_missing(cluster, client, name):
    rates = np.where(IDS % 50 == 7, 0, 0.9)
    result = finish(client, name, reports(rates, 5), IDS % 99, sent=IDS[rates > 0])
    assert holds(result.interval, 0.882) and result.coverage == 0.98
    assert "the missing scores may be anything from 0 to 1" in run("result", name, env=cluster.env())[1]


def test_a_job_that_lost_most_rollouts_is_incomplete(cluster, client, name):
    job = client.submit(name, shards=4, deadline_s=8, min_coverage=0.9)
    rows = [(shard, None if rollout > 1 else shard % 2) for shard in range(4) for rollout in range(5)]
    code, _, notes = run(
        "report", "--job", name, "--whole-shards", stdin=as_csv("shard,score", rows), env=cluster.env()
    )
    assert code == 0 and "12 of the 20 rollouts have no score" in notes
    closed = job.wait(120)
    assert (closed.status, closed.result.estimate) == ("incomplete", None)
    assert (closed.result.coverage, closed.result.rollout_coverage) == (1, pytest.approx(0.4))
    assert as_json("verify", name, env=cluster.env())[0]["matches"]


def test_no_spread_that_pandas_made_nan_still_counts(client, name):
    columns = reports(np.full(SHARDS, 0.05), 6)
    result = finish(client, name, columns, IDS % 50)
    frame = pandas.DataFrame(
        [(one.estimate, one.precision, one.n) for one in client.job(name).reports()],
        columns=["estimate", "precision", "n"],
    )
    assert frame.precision.isna().sum() > 500
    again = [
        clippool.pool(frame.estimate, frame.precision, frame.n).estimate,
        as_json("pool", stdin=frame.to_csv(na_rep="NaN"))[0]["estimate"],
    ]
    assert [result.estimate, *again] == pytest.approx([columns[0].mean()] * 3, abs=0.0003)


def test_a_worker_that_fails_fast_and_takes_most_shards_is_named(cluster, client, name):
    rng = np.random.default_rng(7)
    workers = np.where(rng.random(SHARDS) < 0.6, 0, rng.integers(1, 100, SHARDS))
    result = finish(client, name, reports(np.where(workers, 0.7, 0), 7), workers)
    assert result.suspect_workers == ["w0"] and holds(result.interval, 0.7)
    out = run("result", name, env=cluster.env())[1]
    [sentence] = [line for line in out.splitlines() if line.startswith("The interval")]
    assert "wide because" in sentence and "the other reading is" in sentence


def test_doubt_about_workers_is_explained_and_its_remedy_settles_it():
    workers = np.random.default_rng(8).integers(0, 100, SHARDS)
    file = as_file(reports(np.where(workers < 5, 0.1, 0.8), 8), workers)
    doubtful, _ = as_json("pool", stdin=file)
    assert holds(doubtful["interval"], 0.8) and holds(doubtful["interval"], doubtful["plain_mean"])
    sentence = run("pool", stdin=file)[1].splitlines()[-1]
    assert f"the other reading is {doubtful['other_reading']:.2f}"[:-1] in sentence
    assert "groups" in sentence and "--assignment random" in sentence
    settled = run("pool", "--assignment", "random", stdin=file)[1]
    assert "wide" not in settled and settled.splitlines()[-1].endswith("  0, 1, 2, 3, 4")
