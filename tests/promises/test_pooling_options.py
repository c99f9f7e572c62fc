"""A spec's options reach the estimator: each result is `clippool.pool` of the same reports."""

import numpy as np
import pytest

import clippool
from tests.plain_http import report

pytestmark = pytest.mark.integration

SHARDS = 200


def claims(seed, rate):
    """(estimate, precision, n) by shard, of pass/fail rollouts."""
    draw = np.random.default_rng(seed)
    n = draw.integers(10, 21, SHARDS)
    estimate = (draw.binomial(n - 2, rate) + 1) / n
    return estimate.tolist(), ((n - 1) / (estimate * (1 - estimate))).tolist(), n.tolist()


@pytest.mark.parametrize(
    "options",
    [
        {"weighting": "shards"},
        {"assignment": "random"},
        {"groups": {"hard": [[0, 198, 2]], "easy": [[1, 199, 2]]}},
    ],
    ids=lambda options: next(iter(options)),
)
def test_an_option_changes_the_result_as_it_does_in_pool(api, options):
    estimates, precisions, ns = claims(1, np.where(np.arange(SHARDS) % 2, 0.8, 0.7))
    job = api.submit(SHARDS, **options)
    # Other tests share the cluster, and its record of each name.
    workers = [f"{job}-w{shard * 7 % 25}" for shard in range(SHARDS)]
    estimates = [x / 3 if worker == f"{job}-w3" else x for worker, x in zip(workers, estimates, strict=True)]
    for worker in set(workers):
        mine = [shard for shard in range(SHARDS) if workers[shard] == worker]
        api.post(
            [report(job, s, estimate=estimates[s], precision=precisions[s], n=ns[s]) for s in mine], worker
        )
    if "groups" in options:
        options = {"groups": ["hard", "easy"] * (SHARDS // 2)}
    result = api.closed(job)["result"]
    wanted, plain = (
        clippool.pool(estimates, precisions, ns, workers=workers, **one) for one in (options, {})
    )
    assert [result["estimate"], *result["interval"]] == pytest.approx([wanted.estimate, *wanted.interval])
    assert wanted.interval != plain.interval
    assert {name: one["estimate"] for name, one in result["by_group"].items()} == pytest.approx(
        {name: one.estimate for name, one in wanted.by_group.items()}
    )


def test_several_metrics_share_a_report_and_the_first_is_the_headline(api):
    job = api.submit(4, min_coverage=0.75, metrics={"pass": {"value_range": [0, 1]}, "cost": {}})
    passed, cost = ({"estimate": value, "precision": 50, "n": 20} for value in (0.5, 7.0))
    sent = [
        {"pass": passed, "cost": cost},
        {"cost": cost, "pass": passed},
        {"pass": passed},
        {"cost": cost | {"n": 0}},
        {"pass": passed, "colour": cost},
        {"pass": cost},
    ]
    reports = [{"job": job, "shard": min(at, 3), "metrics": metrics} for at, metrics in enumerate(sent)]
    refused = api.post([*reports, report(job, 3), report(job, 3, metrics=sent[0])])["refused"]
    assert [(one["index"], one["code"]) for one in refused] == [(at, "invalid") for at in range(3, 8)]
    assert not api.post([{"job": job, "shard": 3, "metrics": sent[0], "sample": "task-3"}])["refused"]
    result = api.closed(job)["result"]
    assert (result["estimate"], result["coverage"]) == (0.5, 1)
    assert (result["metrics"]["cost"]["estimate"], result["metrics"]["cost"]["coverage"]) == (7, 0.75)
    counted = api("GET", f"/v1/jobs/{job}/reports").json["reports"]
    assert [one["metrics"] for one in counted] == [*sent[:3], sent[0]]
    assert [bool(one.get("sample")) for one in counted] == [False, False, False, True]


def test_a_hundred_thousand_interleaved_shards_go_through(api):
    suite = np.random.default_rng(2).integers(0, 10, 100_000)
    groups = {
        f"s{one}": [[shard, shard] for shard in np.flatnonzero(suite == one).tolist()] for one in range(10)
    }
    job = api.submit(100_000, groups=groups)
    for first in (0, 50_000):
        api.post([report(job, s, estimate=int(suite[s]) / 10) for s in range(first, first + 50_000)])
    by_group = api.closed(job)["result"]["by_group"]
    assert {name: one["estimate"] for name, one in by_group.items()} == pytest.approx(
        {f"s{one}": one / 10 for one in range(10)}
    )
