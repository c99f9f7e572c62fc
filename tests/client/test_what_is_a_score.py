"""What numpy and pandas hand over works as its user expects, or is refused at the call."""

import enum
import math
import os
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest

import clippool
from clippool import AsyncClient, Invalid, Undelivered
from clippool.client.api.arguments import as_expected, as_ranges
from clippool.model.rows import REPORT
from clippool.model.scores import summarize_rollouts
from tests.client.fake_node import TOKEN, on_fakes, rows_in

pytestmark = pytest.mark.integration

MASK = np.isin(np.arange(20), [3, 17])


@on_fakes(1)
async def test_a_masked_estimate_is_not_a_score(nodes):
    estimates = np.ma.array([0.5, 0.0, 0.7], mask=[0, 1, 0])
    assert list(clippool.pool(estimates, 100, 20).flags["invalid"]) == [1]
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
        reporter.report_many("j", range(3), estimates, 100, 20)
    assert [math.isnan(row[6]) for row in rows_in(nodes[0].batches[0])] == [False, True, False]


@pytest.mark.parametrize(
    "scores",
    [
        np.ma.array([1, 0, 5], mask=[0, 0, 1]),
        pd.Series([1, 0, None], dtype="Int64"),
        [{"a": 1}, {"a": 0}, {"a": pd.NA}],
    ],
)
def test_a_masked_rollout_is_unscored(scores):
    assert summarize_rollouts(scores)[1:3] == ((0.5, 4.0, 2), 1)


@pytest.mark.parametrize(
    ("method", "arguments"),
    [
        ("report_scores", ("j", 0, pd.DataFrame([1, 1, 1]))),
        ("report_scores", ("j", 0, "101")),
        ("report_scores", ("j", 0, b"101")),
        ("report_many", ("j", MASK, 0.5, 1, 1)),
        ("report_many", ("j", np.ma.array([0, 1], mask=[1, 0]), 0.5, 1, 1)),
        ("report_many", ("j", [0], np.array(["NaT"], "m8[s]"), 1, 1)),
        ("report_rows", (np.ma.array(np.zeros(2, REPORT), mask=[1, 0]),)),
    ],
)
@on_fakes(1)
async def test_what_is_not_a_score_is_refused_at_the_call(nodes, method, arguments):
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
        with pytest.raises(Invalid):
            getattr(reporter, method)(*arguments)


def test_arrays_of_ids_are_not_taken_for_ranges():
    for shards in np.where(MASK), np.argwhere(MASK), np.flatnonzero(MASK), [np.array(3), np.array(17)]:
        assert as_ranges("shards", shards) == as_ranges("shards", [3, 17])
    assert as_ranges("shards", np.array([[3, 17]])) == [[3, 17]]
    assert as_expected(np.array(7)) == 7
    for shards in [np.array([3, 17])], np.where(MASK.reshape(4, 5)), pd.DataFrame([3, 17]), np.array(3), MASK:
        with pytest.raises(Invalid):
            as_ranges("shards", shards)


@pytest.mark.parametrize("name", [np.str_("a"), enum.Enum("Name", {"A": "a"}, type=str).A])
@on_fakes(1)
async def test_any_kind_of_string_is_a_name(nodes, name):
    async with AsyncClient(nodes[0].url, TOKEN, timeout=5) as client, client.reporter(name) as reporter:
        reporter.report_scores(name, 0, [{name: 1}])
    (batch,) = nodes[0].batches
    assert (batch.worker, batch.metrics, batch.unscored_of) == ("a", ("a",), "a")


@on_fakes(1)
async def test_closing_a_client_tells_of_every_reporters_reports(nodes):
    nodes[0].refuse = {0: "invalid", 1: "invalid", 2: "unavailable", 3: "unavailable"}
    client = AsyncClient(nodes[0].url, TOKEN)
    for shard in range(4):
        client.reporter(f"w{shard}").report("j", shard, 0.5, 10, 20)
    with pytest.raises(Undelivered) as caught:
        await client.close(2)
    assert sorted(one.shard for one in caught.value.refused + caught.value.unsent) == [0, 1, 2, 3]


def test_the_report_verb_counts_unscored_for_the_jobs_first_metric(cluster, client, name):
    job = client.submit(name, shards=1, deadline_s=600, min_coverage=0.1, metrics={"pass": {}, "cost": {}})
    rows = "".join(f"{name},0,{values}\n" for values in ("1,1", "1,0", "1,", ","))
    command = [sys.executable, "-m", "clippool", "report", "--metric", "cost", "--metric", "pass"]
    text = "job,shard,cost,pass\n" + rows
    subprocess.run(
        [*command, "--whole-shards"], input=text, text=True, env=os.environ | cluster.env(), check=True
    )
    job.close()
    assert job.wait(60).result.unscored == 2


@pytest.mark.parametrize(("reused", "key"), [({}, "pass"), (np.zeros(()), ())])
def test_each_score_is_read_as_it_is_yielded(reused, key):
    def rollouts():
        for score in 1, 1, 1, 0:
            reused[key] = score
            yield reused

    assert summarize_rollouts(rollouts()).values[0] == 0.75
