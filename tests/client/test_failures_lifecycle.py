"""A failure goes the way of a report: past its job's close, through a spool, and among processes."""

import asyncio
import json
import os
import subprocess
import sys
from contextlib import suppress

import numpy as np
import pytest

import clippool
from clippool.model.codec import to_json
from clippool.wire.stream import Answer, Call
from tests.client.fake_node import TOKEN, on_fakes

pytestmark = pytest.mark.integration

NOWHERE = "http://127.0.0.1:9"


def leave_failure(job, shard, spool=None):
    with suppress(clippool.Undelivered), clippool.Client(NOWHERE, "token", timeout=0.1) as cut_off:
        cut_off.reporter("w", spool=spool).fail(job, shard, "boom")


def send_scores(client, job, shards, scores=(1, 0)):
    """From a client that has failed no shard, so that each has attempt 0."""
    with clippool.Client(*client._access[:2]) as other, other.reporter("w") as reporter:
        for shard in shards:
            reporter.report_scores(job, shard, scores)


@pytest.mark.parametrize(
    ("fields", "scores"),
    [
        ({}, (1, 0)),
        ({"rollouts_per_shard": 2}, (1, 0)),
        ({"metrics": {"pass": {}, "cost": {}}}, ({"pass": 1, "cost": 2}, {"pass": 0, "cost": 3})),
    ],
)
def test_the_reruns_of_late_failures_are_redrawn_in_the_next_job(client, name, fields, scores):
    (old := client.submit(name, shards=200, deadline_s=600, **fields)).cancel()
    send_scores(client, name, range(50), scores)
    with client.reporter("w") as reporter:
        for shard in range(100, 200):
            reporter.fail(name, shard, "boom")
    assert len(reporter.late) == 100
    assert [old.explain(shard).state for shard in (0, 50, 100)] == ["late", "missing", "missing"]
    new = client.submit(f"{name}.next", from_job=name, shards=201)
    send_scores(client, new.id, range(50, 201), scores)
    result = new.result(60)
    assert (result.redrawn, list(result.flags["redrawn"])) == ({"retried": 200}, list(range(100, 200)))


def test_a_job_with_only_late_failures_is_carried_on_and_a_dry_run_leaves_none(client, name):
    client.submit(name, shards=2, deadline_s=600).cancel()
    for shard, dry_run in (0, True), (1, False), (1, False):
        body = to_json({"shard": shard, "error": "boom", "dry_run": dry_run})
        answer = client.call("POST", f"/v1/jobs/{name}/failures", body)
        assert answer.body == (b"{}" if dry_run else b'{"late":true}')
    new = client.submit(f"{name}.next", from_job=name)
    assert list(new.status().progress.ever_failed) == [1]


def test_no_report_can_pass_for_a_late_failure(client, name):
    client.submit(name, shards=2, deadline_s=600).cancel()
    with pytest.raises(clippool.Undelivered, match="out of range"):
        send_scores(client, name, [2])
    assert not client.submit(f"{name}.next", from_job=name).status().progress.ever_failed


def test_a_failure_that_its_rerun_overtook_is_late_and_counts_in_the_next_job(client, name, tmp_path):
    job = client.submit(name, shards=2, deadline_s=600, value_range=(0, 1))
    leave_failure(name, 1, tmp_path)
    send_scores(client, name, range(2))
    assert not job.result(60).redrawn
    (overtaken := client.reporter("w", spool=tmp_path)).close()
    assert [one.shard for one in overtaken.late] == [1]
    assert client.submit(f"{name}.next", from_job=name).result(60).redrawn == {"retried": 2}


def test_a_failure_whose_rerun_was_counted_as_one_is_not_late(client, name):
    job = client.submit(name, shards=1, deadline_s=600, value_range=(0, 1))
    with client.reporter("w") as reporter:
        reporter.report_scores(name, 0, [1, 0], attempt=1)
        job.result(60)
        reporter.fail(name, 0, "boom")
    assert not reporter.late


def test_a_spools_reports_that_a_closed_job_saves_as_rivals_are_not_lost(client, name, tmp_path):
    """`reporter.resend` has nothing to move, since none was refused."""
    old = client.submit(name, shards=4, deadline_s=600)
    with suppress(clippool.Undelivered), clippool.Client(NOWHERE, "token", timeout=0.1) as cut_off:
        cut_off.reporter("sound", spool=tmp_path).report_many(name, range(4), [0, 0, 1, 1], None, 1)
    with client.reporter("broken") as reporter:
        reporter.report_many(name, range(4), 0, None, 1)
    old.result(60)
    with client.reporter(spool=tmp_path) as reporter:
        reporter.flush()
        assert (reporter.saved, reporter.resend(name, to="any")) == (4, 0)
    new = client.submit(f"{name}.next", from_job=name, without_workers=["broken"])
    assert new.result(60).plain_mean == 0.5


def test_a_spooled_failure_stands_only_if_it_came_after_its_shards_redo(client, name, tmp_path):
    job = client.submit(name, shards=3, deadline_s=600)
    leave_failure(name, 0, tmp_path)
    job.redo(shards=[0, 1])
    leave_failure(name, 1, tmp_path)
    job.redo(shards=[2])
    client.reporter(spool=tmp_path).close()
    progress = job.status().progress
    assert ([one.shard for one in progress.failures], list(progress.ever_failed)) == ([1], [0, 1])


@pytest.mark.parametrize("spool", [None, "named"])
@pytest.mark.parametrize("shards", [4, 3000])
def test_a_rerun_is_marked_while_any_client_of_the_program_holds_its_failure(
    client, name, tmp_path, spool, shards
):
    job = client.submit(name, shards=shards, deadline_s=600, value_range=(0, 1))
    cut_off, elsewhere = clippool.Client(NOWHERE, client._access.token), clippool.Client(NOWHERE, "other")
    cut_off.reporter(spool=spool and tmp_path).fail(name, 1, "boom")
    elsewhere.reporter().fail(name, 2, "in another cluster's job")
    with client.reporter("w") as reporter:
        reporter.report_many(name, np.arange(shards), 0.5, 4, 2)
    for one in cut_off, elsewhere:
        with pytest.raises(clippool.Undelivered):
            one.close(0)
    assert list(job.result(60).flags["redrawn"]) == [1]
    assert not os.path.exists(f"{clippool.program.folder}/failing")


POOL = f"""
import multiprocessing, sys, clippool
def fail(job):
    clippool.Client("{NOWHERE}", timeout=0.1).reporter().fail(job, 1, "boom")
def rerun(job):
    with clippool.Client().reporter() as reporter:
        reporter.report_many(job, [0, 1], 0.5, 4, 2)
if __name__ == "__main__":
    context = multiprocessing.get_context(sys.argv[2])
    with context.Pool(1) as failing, context.Pool(1) as rerunning:
        failing.map(fail, sys.argv[1:2])
        rerunning.map(rerun, sys.argv[1:2])
"""


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_rerun_is_marked_while_a_living_child_holds_its_failure(cluster, client, name, tmp_path, method):
    job = client.submit(name, shards=2, deadline_s=600, value_range=(0, 1))
    (program := tmp_path / "program.py").write_text(POOL)
    settings = {"CLIPPOOL_URL": cluster.urls[0], "CLIPPOOL_TOKEN": cluster.token}
    subprocess.run(
        [sys.executable, program, name, method], env=os.environ | settings, check=True, timeout=120
    )
    assert job.result(60).redrawn == {"retried": 2}


@on_fakes(1)
async def test_a_node_that_ignores_a_spooled_failures_time_gets_it_as_from_before_any_redo(nodes, tmp_path):
    def answer(request):
        if not isinstance(request, Call):
            return usual(request)
        sent.append(json.loads(request.body))
        return Answer(request.id, 202, b'{"later_generation":1}')

    sent, usual, nodes[0].answer = [], nodes[0].answer, answer
    await asyncio.to_thread(leave_failure, "j", 0, tmp_path)
    async with clippool.AsyncClient(nodes[0].url, TOKEN) as client:
        client.reporter(spool=tmp_path)
    assert [one["generation"] for one in sent if not one.get("dry_run")] == [0]
