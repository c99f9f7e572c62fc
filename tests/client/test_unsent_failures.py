"""A rerun counts as one, even if the program that saw the failure ended before it could say so."""

import json
import os
import socket
import subprocess
import sys

import pytest

import clippool
from tests.commands import run

pytestmark = pytest.mark.integration

# Nothing listens at its URL, as in an outage.
PROGRAM = """
import os, socket, sys, clippool
(closed := socket.socket()).bind(("127.0.0.1", 0))
client = clippool.Client(f"http://127.0.0.1:{closed.getsockname()[1]}", timeout=0.2)
client.reporter().fail(sys.argv[1], 0, "boom")
"""
CLOSE = "try: client.close()\nexcept clippool.Undelivered: sys.exit()\nsys.exit(1)"


@pytest.mark.parametrize("end", ["os._exit(0)", CLOSE, ""])
@pytest.mark.parametrize("is_redone", [False, True])
def test_resend_records_the_failures_that_a_program_left(cluster, client, name, spools, end, is_redone):
    job, env = client.submit(name, shards=1, deadline_s=600, value_range=(0, 1)), os.environ | cluster.env()
    generation = job.redo(shards=[0]) if is_redone else 0
    subprocess.run([sys.executable, "-c", PROGRAM + end, name], env=env, check=True)
    [left] = json.loads(run("resend", "--json", env=env)[1])["leftovers"]
    code, _, error = run("resend", left["folder"], env=env)
    assert (code, error, list(spools.iterdir())) == (0, "", [])
    with client.reporter() as reporter:
        reporter.report_scores(name, 0, [1, 0], generation=generation)
    assert job.result(timeout=60).redrawn == {"retried": 2}


def leave_failure(job, folder, end="os._exit(0)"):
    program = PROGRAM.replace("reporter()", "reporter(spool=sys.argv[2])") + end
    env = os.environ | {"CLIPPOOL_TOKEN": "token"}
    subprocess.run([sys.executable, "-c", program, job, folder], env=env, check=True)
    assert len(list(folder.glob("*.failed"))) == 1


@pytest.fixture
def dead_url():
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{closed.getsockname()[1]}"


@pytest.mark.parametrize("end", ["os._exit(0)", CLOSE, ""])
def test_the_next_reporter_on_a_named_spool_knows_of_a_failure_at_once(client, name, tmp_path, end):
    job = client.submit(name, shards=1, deadline_s=600, value_range=(0, 1))
    leave_failure(name, folder := tmp_path / "named", end)
    with client.reporter(spool=folder) as reporter:
        reporter.report_scores(name, 0, [1, 0])
    assert (job.result(timeout=60).redrawn, list(folder.iterdir())) == ({"retried": 2}, [])


@pytest.mark.parametrize("is_redone", [False, True])
def test_resend_records_the_failures_in_a_named_spool(cluster, client, name, tmp_path, is_redone):
    job = client.submit(name, shards=1, deadline_s=600, value_range=(0, 1))
    leave_failure(name, folder := tmp_path / "named")
    generation = job.redo(shards=[0]) if is_redone else 0
    code, _, error = run("resend", str(folder), env=os.environ | cluster.env())
    assert (code, error, list(folder.iterdir())) == (0, "", [])
    with client.reporter() as reporter:
        reporter.report_scores(name, 0, [1, 0], generation=generation)
    assert job.result(timeout=60).redrawn == {"retried": 2}


def test_spooled_reruns_wait_for_another_reporters_failures(client, name, tmp_path, dead_url, monkeypatch):
    monkeypatch.setattr("clippool.client.reporting.failures.MAX_IN_FLIGHT", 1)
    job, folder = client.submit(name, shards=30, deadline_s=600, value_range=(0, 1)), tmp_path / "named"
    with pytest.raises(clippool.Undelivered), clippool.Client(dead_url, "token", timeout=0.1) as cut_off:
        first, second = (cut_off.reporter(worker, spool=folder) for worker in "ab")
        for shard in range(30):
            first.fail(name, shard, "boom")
            second.report_scores(name, shard, [1, 0])
    with client.reporter(spool=folder) as reporter:
        assert job.result(timeout=60).redrawn == {"retried": 60}
    assert (reporter.saved, list(folder.iterdir())) == (30, [])


def test_a_failure_of_an_unknown_job_holds_up_no_other(client, name, tmp_path, dead_url):
    job = client.submit(name, shards=1, deadline_s=600)
    leave_failure(f"{name}-later", folder := tmp_path / "named")
    with pytest.raises(clippool.Undelivered), clippool.Client(dead_url, "token", timeout=0.1) as cut_off:
        cut_off.reporter(spool=folder).report_scores(name, 0, [1, 0])
    with client.reporter(spool=folder, wait_for_job_s=600):
        assert job.result(timeout=60).redrawn == {}
        client.submit(f"{name}-later", shards=1, deadline_s=600)
    assert list(folder.iterdir()) == []


def test_a_recorded_failure_leaves_no_file(client, name, tmp_path):
    client.submit(name, shards=1, deadline_s=600)
    with client.reporter(spool=tmp_path / "named") as reporter:
        reporter.fail(name, 0, "boom")
    assert list((tmp_path / "named").iterdir()) == []


@pytest.mark.parametrize("is_damaged", [False, True])
def test_resend_names_and_keeps_a_failure_that_it_cannot_send(cluster, name, tmp_path, is_damaged):
    leave_failure(name, folder := tmp_path / "named")
    [path], env = folder.glob("*.failed"), os.environ | cluster.env()
    if is_damaged:
        path.write_bytes(path.read_bytes()[:-3])
    else:
        env["CLIPPOOL_TOKEN"] = "expired"
    code, _, error = run("resend", str(folder), env=env)
    assert (code, path.name in error, path.exists()) == (1, True, True)
