"""Small cases whose answers are known, through Python, the command line and HTTP."""

import json
import math
import subprocess
import sys
from pathlib import Path

import pytest

import clippool
from clippool.model.codec import to_json
from tests.plain_http import Api

pytestmark = pytest.mark.integration

FIELDS = ("estimate", "precision", "n")


def through_python(request, reports, shards, value_range):
    result = clippool.pool(*zip(*reports, strict=True), total_shards=shards, value_range=value_range)
    return json.loads(to_json(result))


def through_cli(request, reports, shards, value_range):
    path = request.getfixturevalue("tmp_path") / "reports.jsonl"
    path.write_text("\n".join(map(json.dumps, as_json(reports))))
    options = ["--shards", shards, *(["--value-range", *value_range] if value_range else [])]
    command = [Path(sys.executable).with_name("clippool"), "pool", path, "--json", *map(str, options)]
    return json.loads(subprocess.run(command, capture_output=True, check=True, timeout=120).stdout)


def through_http(request, reports, shards, value_range):
    api = Api(request.getfixturevalue("cluster"))
    job = api.submit(shards, value_range=value_range, min_coverage=0.9)
    assert api.post(as_json(reports, job=job))["saved"] == len(reports)
    api("POST", f"/v1/jobs/{job}/close")
    return api.closed(job)["result"]


def as_json(reports, **fields):
    return [
        {"shard": i, **dict(zip(FIELDS, report, strict=True)), **fields} for i, report in enumerate(reports)
    ]


@pytest.fixture(params=[through_python, through_cli, through_http])
def pooled(request):
    return lambda reports, missing=0, value_range=None: request.param(
        request, reports, len(reports) + missing, value_range
    )


def flagged(result):
    return {name: shards for name, shards in result["flags"].items() if shards}


def test_equal_reports_keep_the_error_that_they_claim(pooled):
    result = pooled([(0.5, 400, 100)] * 4)
    assert result["estimate"] == 0.5
    assert result["stderr"] == pytest.approx(0.025)


def test_rare_passes_are_neither_cut_nor_flagged(pooled):
    result = pooled([(0.0, None, 20)] * 70 + [(0.05, 400, 20)] * 30)
    assert result["estimate"] == pytest.approx(0.015, abs=1e-15)
    assert result["stderr"] == pytest.approx(math.sqrt(0.015 * 0.985 / 2000), rel=0.1)
    assert (result["coverage"], flagged(result)) == (1, {})


def test_one_wild_report_is_cut_alike_on_either_side(pooled):
    above, below = (pooled([(0.5, 100, 20)] * 99 + [(wild, 100, 20)]) for wild in (1000, -1000))
    for result in (above, below):
        assert flagged(result) == {name: [[99, 99]] for name in ("downweighted", "outlying", "undecided")}
        assert abs(result["estimate"] - 0.5) <= result["clip_bound"] < 2 * result["stderr"] < 0.025
    assert above["estimate"] == below["estimate"] == 0.5


def test_a_huge_precision_buys_no_weight_whenever_it_arrives(pooled):
    honest, liar = [(0.5, 100, 20)] * 1999, [(0.9, 1e9, 20)]
    first, last = pooled(liar + honest), pooled(honest + liar)
    assert flagged(first) == {"precision_clipped": [[0, 0]], "downweighted": [[0, 0]]}
    assert flagged(last) == {"precision_clipped": [[1999, 1999]], "downweighted": [[1999, 1999]]}
    assert first["estimate"] == last["estimate"]
    assert abs(first["estimate"] - 0.5) <= first["clip_bound"] < first["stderr"]


@pytest.mark.parametrize("precision", [119, None])
def test_missing_shards_may_have_scored_anything(pooled, precision):
    result = pooled([(0.8, precision, 20)] * 90, missing=10, value_range=(0, 1))
    low, high = result["interval_with_missing"]
    assert (result["estimate"], result["coverage"], result["missing"]) == (0.8, 0.9, [[90, 99]])
    unseen = 1 - 0.025 ** (1 / 90)  # 90 tasks that agree do not rule out that this share lies at either end
    share = math.hypot(0.9 * unseen, 1.96 * math.sqrt(0.1 * 0.9 / 100))  # the missing tenth is a sample too
    expected = 0.72 - 0.8 * share, 0.82 + 0.2 * share
    assert (low, high) == pytest.approx(expected, abs=0.015 if precision else 0.001)
    low, high = result["interval_these_tasks"]
    assert low < 0.72 and 0.82 < high < 0.85
    if precision:
        stderr = math.hypot(0.9 / math.sqrt(90 * precision), 0.8 * math.sqrt(0.1 * 0.9 / 100))
        assert low == pytest.approx(0.72 - 1.96 * stderr, abs=0.001)
    else:
        assert low > 0.69


def test_too_few_shards_give_no_estimate(cluster):
    api = Api(cluster)
    job = api.submit(100, value_range=(0, 1), min_coverage=0.95, deadline_s=5)
    api.post(as_json([(0.8, 119, 20)] * 90, job=job))
    closed = api.closed(job)
    assert (closed["status"], closed["result"]["estimate"]) == ("incomplete", None)
    assert closed["result"]["missing"] == [[90, 99]]

    with clippool.Client(cluster.urls[0], cluster.token) as client, pytest.raises(clippool.Incomplete):
        client.job(job).result()
    command = [Path(sys.executable).with_name("clippool"), "result", job, "--json"]
    environment = {"CLIPPOOL_URL": cluster.urls[0], "CLIPPOOL_TOKEN": cluster.token}
    assert subprocess.run(command, env=environment, capture_output=True, timeout=120).returncode == 3
