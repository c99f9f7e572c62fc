"""Single rollouts on a real cluster, through the SDK, HTTP and the command line."""

import asyncio
import csv
import io
import json
import math
import os
import random
import subprocess
import sys
from contextlib import ExitStack
from datetime import timedelta
from itertools import product
from pathlib import Path

import numpy as np
import pandas
import pyarrow.parquet
import pytest
from msgspec.structs import replace

import clippool
from clippool.model.codec import from_json
from clippool.model.rollouts import CountedRollouts
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster
from clippool.wire.rollouts import packed_outcome
from clippool.wire.stream import Rollouts, decode_answer, encode
from tests.commands import as_json, run
from tests.node.harness import eventually
from tests.plain_http import Api, assert_problem

pytestmark = pytest.mark.integration

NAMES = ["swe/a b", "7", 'c,"é"']
SUITE = {
    "shard_names": NAMES,
    "groups": {"swe": [0, 1], "web": [2]},
    "metrics": {"pass": {"value_range": (0, 1)}, "cost": {}},
}


def submit(client, name, **spec):
    return client.submit(name, **{"shards": 3, "rollouts_per_shard": 2, "deadline_s": 600} | spec)


def places(job):
    return [(one.shard, one.rollout) for one in job.rollouts()]


@pytest.fixture
def begun(client, name):
    """A running job with three of its six rollouts."""
    job = submit(client, name, **SUITE)
    with client.reporter("w") as reporter:
        reporter.report_rollout(name, 0, 0, {"pass": True, "cost": 2}, "https://logs/0", timedelta(seconds=3))
        reporter.report_rollout(name, 0, 1, {"pass": np.float32(0)}, attempt=1, lost=[("preempted", 4)])
        reporter.report_rollout(name, 2, 1, None, Path("logs/é,\n.json"))
    return job


def test_a_running_jobs_rollouts_are_a_table(begun):
    frame = begun.rollouts().to_pandas()
    shown = frame[["task", "group", "worker", "pass", "cost", "seconds", "uri", "redrawn"]].astype(object)
    assert shown.where(shown.notna(), None).values.tolist() == [
        [NAMES[0], "swe", "w", 1, 2, 3, "https://logs/0", False],
        [NAMES[0], "swe", "w", 0, None, None, None, True],
        [NAMES[2], "web", "w", None, None, None, "logs/é,\n.json", False],
    ]
    assert begun.rollouts()[1].lost == (clippool.LostDraw(1, "preempted", 4),)


def test_scores_are_read_as_a_shard_functions_are(client, name):
    job = submit(client, name, **SUITE)
    with pytest.raises(clippool.Undelivered, match="and no 'Pass'"), client.reporter() as reporter:
        reporter.report_rollout(name, 0, 0, {"cost": 2, "tokens": 900, "pass": 1})
        reporter.report_rollout(name, 0, 1, 0.5)
        reporter.report_rollout(name, 1, 0, {"Pass": 1})
    assert [one.scores for one in job.rollouts()] == [{"pass": 1, "cost": 2}, {"pass": 0.5, "cost": None}]


def test_a_number_fills_the_column_of_shards_and_seconds_read_as_they_were_given(client, name):
    job, seconds = submit(client, name, rollouts_per_shard=4), [0.1, 0, None, 12345.67]
    with client.reporter() as reporter:
        reporter.report_rollouts(name, 2, range(4), 1, seconds=seconds)
    assert places(job) == [(2, 0), (2, 1), (2, 2), (2, 3)]
    assert job.rollouts().to_dict()["seconds"] == [one.seconds for one in job.rollouts()] == seconds
    assert [one.seconds for one in job.explain(2).rollouts] == seconds


def test_explain_says_that_rollouts_had_no_score_or_were_made_void(begun, client):
    with client.reporter("other") as reporter:
        reporter.report_rollouts(begun.id, [1, 1], [0, 1], [None, None])
    assert "2 came in, and none has a score" in begun.explain(1).text
    begun.redo(workers=["w"])
    assert [begun.explain(shard).state for shard in range(3)] == ["void", "missing", "void"]
    assert "Redo 1 made some of its rollouts void" in begun.explain(2).text


def test_a_metric_named_like_a_column_hides_nothing(client, name):
    job = submit(client, name, metrics={"seconds": {}})
    assert job.rollouts().to_pandas().empty
    with client.reporter() as reporter:
        reporter.report_rollout(name, 0, 0, {"seconds": 5}, seconds=7)
    assert job.rollouts().to_pandas()[["scores.seconds", "seconds"]].values.tolist() == [[5, 7]]


def test_the_command_line_exports_them(begun, cluster, tmp_path):
    columns = begun.rollouts().to_dict()
    printed = list(csv.DictReader(io.StringIO(run("rollouts", begun.id, env=cluster.env())[1])))
    assert [(row["task"], row["uri"] or None) for row in printed] == list(
        zip(columns["task"], columns["uri"], strict=True)
    )
    assert [row["cost"] for row in printed] == ["2.0", "", ""]
    assert run("rollouts", begun.id, "--out", path := tmp_path / "all.parquet", env=cluster.env())[0] == 0
    assert pyarrow.parquet.read_table(path).to_pydict() == columns
    assert run("rollouts", begun.id, "--wanted", env=cluster.env())[1] == "1 0 0\n1 1 0\n2 0 0\n"


def test_explain_takes_a_tasks_name_and_shows_its_rollouts(begun, cluster):
    assert [one.uri for one in begun.explain(NAMES[0]).rollouts] == ["https://logs/0", ""]
    assert (begun.explain("7").shard, begun.explain("7").rollouts) == (1, [])
    partial = begun.explain(NAMES[2])
    assert (partial.state, partial.report) == ("missing", None) and "2 rollouts, 1 came in" in partial.text
    assert "some of their rollouts are in" in run("status", begun.id, env=cluster.env())[1]
    with pytest.raises(clippool.Invalid, match="no task named 'nope'"):
        begun.explain("nope")
    printed = run("explain", begun.id, NAMES[0], env=cluster.env())[1]
    assert "https://logs/0" in printed and "redrawn (preempted)" in printed
    assert as_json("explain", begun.id, "7", "--name", env=cluster.env())[0]["shard"] == 1


GATED = """
import itertools, time, clippool

calls = itertools.count()

@clippool.rollout
def run(rollout):
    rollout.set_uri(f"https://logs/{rollout.index}")
    time.sleep(600 * next(calls))
    return 1
"""


def test_explain_says_where_a_rollout_runs_and_has_the_link_that_a_worker_gave(
    client, cluster, name, tmp_path
):
    (tmp_path / "gated.py").write_text(GATED)
    job = submit(client, name, shards=1, task="gated:run")
    command = [sys.executable, "-m", "clippool", "worker", "--task", "gated:run", "--name", name]
    with subprocess.Popen(command, cwd=tmp_path, env=os.environ | cluster.env()) as worker:
        try:
            eventually(
                lambda: (told := job.explain(0)).rollouts and any(one.seconds > 0.3 for one in told.running)
            )
            told = job.explain(0)
            (ended,) = (one.rollout for one in told.rollouts)
            assert [(one.rollout, one.worker) for one in told.running] == [(1 - ended, name)]
            printed = run("explain", name, 0, env=cluster.env())[1]
            assert f"rollout {1 - ended} on {name} for " in printed and f"https://logs/{ended}" in printed
        finally:
            job.cancel()
            worker.terminate()


def test_a_job_of_several_pages_reads_alike_in_both_forms(client, cluster, name):
    job, numbers = submit(client, name, shards=3000, rollouts_per_shard=11), np.arange(0, 19_000, 7)
    for half, worker in enumerate("ab"):
        with client.reporter(worker) as reporter:
            own = numbers[half::2]
            reporter.report_rollouts(
                name, *divmod(own, 11), own, list(map(str, own)) if half else None, attempts=own % 3
            )
    plain = from_json(Api(cluster)("GET", f"/v1/jobs/{name}/rollouts").body, CountedRollouts).rollouts
    assert list(job.rollouts()) == plain and [one.scores for one in plain] == numbers.tolist()
    assert len(job.wanted_rollouts()) == 33_000 - len(numbers) and job.rollouts()[-1] == plain[-1]
    job.cancel()
    assert list(job.rollouts()) == plain
    with pytest.raises(clippool.Invalid, match="needs a job with rollouts_per_shard"):
        submit(client, f"{name}-2", rollouts_per_shard=None).rollouts()


def test_a_resumed_run_is_told_what_a_redo_made_void(client, name):
    job = submit(client, name)
    for worker, rollout in ("sound", 0), ("broken", 1):
        with client.reporter(worker) as reporter:
            reporter.report_rollouts(name, [0, 1], rollout, 1)
    assert job.wanted_rollouts() == [(2, 0), (2, 1)]
    job.redo(workers=["broken"])
    assert job.wanted_rollouts([2, 0]) == [(2, 0), (2, 1), (0, 1)]
    with client.reporter("sound") as reporter:
        for shard, rollout in (wanted := job.wanted_rollouts()):
            reporter.report_rollout(name, shard, rollout, 0, generation=wanted.generation)
    assert job.result(60).plain_mean == pytest.approx(1 / 3) and job.wanted_rollouts() == []


@pytest.mark.parametrize("way", ["sdk", "http", "cli"])
def test_from_job_adds_rollouts_to_each_task(client, cluster, name, way):
    job, more = submit(client, name), f"{name}-more"
    with client.reporter() as reporter:
        reporter.report_rollouts(name, *zip(*job.wanted_rollouts(), strict=True), 1)
    job.result(60)
    if way == "sdk":
        client.submit(more, from_job=name, rollouts_per_shard=4)
    elif way == "cli":
        as_json("submit", more, "--from", name, "--rollouts-per-shard", 4, env=cluster.env())
    else:
        more = Api(cluster).submit(3, from_job=name, rollouts_per_shard=4)
    wanted = client.job(more).wanted_rollouts()
    assert wanted == list(product(range(3), [2, 3]))
    with client.reporter() as reporter:
        reporter.report_rollouts(more, *zip(*wanted, strict=True), 0)
    result = client.job(more).result(60)
    assert (result.estimate, result.rollouts) == (0.5, 12)


@pytest.mark.parametrize(
    "scores",
    [
        [{"pass": 1, "cost": 2}, None, {"pass": 0}],
        {"pass": [1, None, 0], "cost": np.ma.array([2, 9, 9], mask=[0, 1, 1])},
        pandas.DataFrame({"pass": [True, None, False], "cost": [2, None, None]}).convert_dtypes(),
    ],
    ids=["dicts", "columns", "frame"],
)
def test_the_bulk_form_takes_scores_as_teams_have_them(cluster, name, scores):
    async def scenario():
        async with clippool.AsyncClient(cluster.urls, cluster.token) as client:
            job = await submit(client, name, **SUITE)
            async with client.reporter() as reporter:
                reporter.report_rollouts(
                    name, range(3), 0, scores, ["a", math.nan, "c" * 2048], [1, 2, math.nan]
                )
            return (await job.rollouts()).to_dict()

    found = asyncio.run(scenario())
    assert (found["pass"], found["cost"], found["seconds"]) == ([1, None, 0], [2, None, None], [1, 2, None])
    assert found["uri"] == ["a", None, "c" * 2048]


@pytest.mark.parametrize(
    ("flaw", "why"),
    [
        ({"scores": math.nan}, "must be finite"),
        ({"scores": [1, 0]}, "must be a number"),
        ({"rollout": -1}, "rollout must be an integer"),
        ({"uri": "x" * 2049}, "uri must be text"),
        ({"uri": "\ud800"}, "valid Unicode"),
        ({"seconds": -1}, "how long"),
        ({"lost": ["error"] * 1001}, "1,000 lost draws"),
        ({"lost": ["bored"]}, "cause must be"),
        ({"lost": [clippool.LostDraw(1, "error")]}, "this is rollout 0"),
    ],
)
def test_what_no_job_could_take_is_refused_at_once(client, flaw, why):
    with client.reporter() as reporter, pytest.raises(clippool.Invalid, match=why):
        reporter.report_rollout("j", 0, **{"rollout": 0, "scores": 1} | flaw)


def test_a_bad_rollout_is_refused_alone_and_every_one_gets_a_receipt(client, name):
    job, receipts = submit(client, name, value_range=(0, 1)), []
    reporter = client.reporter(on_rollouts=lambda *receipt: receipts.append(receipt))
    reporter.report_rollouts(name, [0, 0, 1, 1, 3], [0, 2, 0, 1, 0], [True, 1, 5, math.nan, "x"])
    with pytest.raises(
        clippool.Undelivered, match=r"shard 0 rollout 2 \(invalid: .*outside the plan"
    ) as raised:
        reporter.close()
    assert [(one.shard, one.rollout) for one in raised.value.refused] == [(0, 2), (1, 0), (1, 1), (3, 0)]
    [(rollouts, refused)] = receipts
    assert (rollouts[2].job, rollouts[2].scores, [one.index for one in refused]) == (name, 5, [1, 2, 3, 4])
    assert reporter.saved == 1 and places(job) == [(0, 0)]


def test_http_takes_one_rollout_or_many(client, cluster, name):
    job, api = submit(client, name), Api(cluster)
    one = {"job": name, "shard": 0, "rollout": 0, "scores": True, "worker": "own"}
    assert api("POST", "/v1/rollouts", one).json == {"saved": 1, "refused": []}
    assert_problem(api("POST", "/v1/rollouts", one | {"rollout": 2}), 422, "invalid", "outside the plan")
    assert_problem(api("POST", "/v1/rollouts", one | {"job": "nope"}), 422, "unknown_job")
    assert_problem(api("POST", "/v1/rollouts", [one]), 422, "invalid", "must be one rollout")
    assert api("POST", "/v1/rollouts", b"{").status == 400
    large = api.submit(1_000_000, rollouts_per_shard=3)
    flaws = [
        {"scores": math.nan},
        {"url": "x"},
        {"uri": "\ud800"},
        {"job": large},
        {"job": "a b"},
        {"lost": [3]},
    ]
    batch = [*(one | flaw for flaw in flaws), 7, one | {"shard": 1, "worker": ""}, one | {"scores": 0}]
    receipt = api("POST", "/v1/rollouts", {"worker": "all", "rollouts": batch}).json
    assert [refusal["index"] for refusal in receipt["refused"]] == list(range(7))
    assert "2,000,000" in receipt["refused"][3]["detail"] and receipt["conflicting"] == [8]
    assert [(each.worker, each.scores) for each in job.rollouts()] == [("own", 1), ("all", 1)]
    page = api("GET", f"/v1/jobs/{name}/rollouts?start=1&size=2").json
    assert page == {"rollouts": [{"shard": 1, "rollout": 0, "scores": 1, "worker": "all"}], "next": 3}
    client.job(large).cancel()


def test_packed_rollouts_pass_a_proxy_that_has_no_stream(client, cluster, name):
    job, row = submit(client, name), packed_outcome().pack(key_of(name), 2, 0, 0, 1, 0.5, 1)
    answer = Api(cluster)("POST", "/v1/records", encode(Rollouts(1, "w", row)))
    assert decode_answer(answer.body).refused == [] and places(job) == [(2, 1)]
    assert Api(cluster)("POST", "/v1/records", encode(Rollouts(1, "w", row[1:]))).status == 422


def test_a_job_token_reports_its_own_shards_as_its_own_worker(client, cluster, name):
    job, api = submit(client, name), Api(cluster)
    token = job.token(shards=[1], worker="sandbox", ttl_s=600)
    one = {"job": name, "shard": 1, "rollout": 0, "scores": 1, "worker": "another"}
    assert api("POST", "/v1/rollouts", one, token).status == 200
    assert_problem(api("POST", "/v1/rollouts", one | {"shard": 0}, token), 422, "not_assigned")
    assert {
        api("GET", f"/v1/jobs/{name}/{path}", None, token).status for path in ("rollouts", "rollouts/wanted")
    } == {403}
    with pytest.raises(clippool.Undelivered) as raised, clippool.Client(cluster.urls, token) as sandbox:
        for to, shard in (name, 1), (name, 2), ("nope", 1):
            sandbox.reporter("another").report_rollout(to, shard, 1, 1, "log")
    assert [each.code for each in raised.value.refused] == ["not_assigned"] * 2
    assert [(each.shard, each.worker, bool(each.token)) for each in job.rollouts()] == [
        (1, "sandbox", True)
    ] * 2


def test_late_rollouts_go_from_the_spool_to_the_next_job_unless_it_left_them_out(
    client, cluster, name, tmp_path
):
    submit(client, name).cancel()
    heir = client.submit(f"{name}-2", from_job=name, without_shards=[2])
    with client.reporter("w", spool=tmp_path) as reporter:
        reporter.report_rollouts(name, [1, 2], 1, 0.5, ["kept", "left out"], 3)
    assert [one.rollout for one in reporter.late] == [1, 1]
    told = json.loads(run("resend", tmp_path, "--to", heir.id, "--json", env=cluster.env())[1])
    assert (told["saved"], [one["code"] for one in told["refused"]]) == (1, ["void"])
    assert [(one.shard, one.scores, one.uri, one.seconds) for one in heir.rollouts()] == [(1, 0.5, "kept", 3)]


@pytest.mark.parametrize("is_named", [False, True])
def test_a_killed_process_leaves_its_rollouts_in_a_spool(client, cluster, name, tmp_path, spools, is_named):
    code = f"""
import clippool, os
reporter = clippool.Client().reporter("w", spool={str(tmp_path) if is_named else None!r})
reporter.report_rollout({name!r}, 0, 1, 1, "log")
reporter.report_scores({name!r}, 1, [1, 0])
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", code], env=os.environ | cluster.env(), check=True)
    job = submit(client, name)
    assert (
        as_json("resend", tmp_path if is_named else next(spools.iterdir()), env=cluster.env())[0]["saved"]
        == 2
    )
    assert job.rollouts()[0].uri == "log" and job.wanted_rollouts() == [(0, 0), (2, 0), (2, 1)]


def test_a_pools_children_report_with_their_parents_reporter(client, cluster, name):
    code = f"""
import clippool, multiprocessing
reporter = clippool.Client().reporter("w")
def report(number):
    reporter.report_rollout({name!r}, *divmod(number, 2), number % 2, f"log-{{number}}")
with multiprocessing.get_context("fork").Pool(2) as pool:
    pool.map(report, range(7))
reporter.close()
"""
    job = submit(client, name, close="hold")
    done = subprocess.run(
        [sys.executable, "-c", code], env=os.environ | cluster.env(), capture_output=True, text=True
    )
    assert "Undelivered" in done.stderr and "shard 3 rollout 0" in done.stderr
    assert job.rollouts().to_dict()["uri"] == [f"log-{number}" for number in range(6)]


@pytest.mark.slow
def test_40_000_sent_singly_through_a_kill_give_the_figures_of_whole_shards(tmp_path):
    shards, per_shard, rng = 2000, 20, random.Random(1)
    spec = SUITE | {"shards": shards, "rollouts_per_shard": per_shard, "seed": 1, "shard_names": None}
    spec["groups"] = {"swe": range(500), "web": range(500, shards)}
    scores = [
        [{"pass": rng.random() < rate, "cost": rng.lognormvariate(0, 1)} for _ in range(per_shard)]
        for rate in (rng.random() for _ in range(shards))
    ]
    scores[7][3] = None
    order = list(product(range(shards), range(per_shard)))
    order += rng.sample(order, 4000)
    rng.shuffle(order)
    with LocalCluster(tmp_path, reducers=1) as cluster, ExitStack() as stack:
        clients = [
            stack.enter_context(clippool.Client(cluster.urls, cluster.token, timeout=120)) for _ in range(6)
        ]
        reporters = [client.reporter(f"w{at}") for at, client in enumerate(clients)]
        singly, whole = (submit(clients[0], job, **spec) for job in ("singly", "whole"))
        for sent, (shard, rollout) in enumerate(order):
            reporters[shard % 6].report_rollout(
                "singly", shard, rollout, scores[shard][rollout], f"{shard}/{rollout}"
            )
            if sent == 15_000:
                reporters[0].flush()
            elif sent == 20_000:
                cluster.kill("n2")
        for shard in range(shards):
            reporters[shard % 6].report_scores("whole", shard, scores[shard])
        assert replace(singly.result(120), closed_at="") == replace(whole.result(120), closed_at="")
        assert singly.result().rollouts == 39_999 and singly.reports() == whole.reports()
        assert singly.rollouts().to_dict()["uri"] == [
            f"{shard}/{rollout}" for shard, rollout in sorted(set(order))
        ]
