"""A script that is run twice under one id never gets the first run's number unawares."""

import asyncio
import json
import os
import subprocess
import sys
import time
from contextlib import closing

import pytest

import clippool
from clippool.client.transport.address import Access
from clippool.client.transport.channel import Channel
from clippool.client.transport.plain import PlainHttp
from clippool.wire.stream import Call
from tests.worker.crew import Wire

SPEC = {"shards": 2, "deadline_s": 600}


def finish(client, name):
    job = client.submit(name, **SPEC)
    with client.reporter() as reporter:
        reporter.report_many(name, [0, 1], 0.5, 10, 20)
    return job.result(60)


def test_an_id_that_has_closed_is_a_conflict_unless_exist_ok(client, name):
    client.submit(name, **SPEC)
    first = finish(client, name)
    with pytest.raises(clippool.Conflict, match=r"closed at .* as final.* exist_ok=True"):
        client.submit(name, **SPEC)
    assert client.submit(name, exist_ok=True, **SPEC).result() == first
    with pytest.raises(clippool.Conflict, match="another spec"):
        client.submit(name, exist_ok=True, **SPEC | {"shards": 3})
    assert client.submit(f"{name}-2", from_job=name).result(60).estimate == first.estimate


def lose_the_answer(_channel, link, _answer):
    link.drop("was cut")


@pytest.mark.parametrize("clock_ahead_s", [0, 120, -120])
def test_an_unanswered_submit_can_be_repeated_until_its_job_closes(
    cluster, client, name, monkeypatch, clock_ahead_s
):
    wall_s = time.time
    monkeypatch.setattr(time, "time", lambda: wall_s() + clock_ahead_s)
    with clippool.Client(cluster.urls, cluster.token) as other:
        with monkeypatch.context() as patch, pytest.raises(clippool.Unavailable):
            patch.setattr(Channel, "link_answered", lose_the_answer)
            other.submit(name, timeout=0.5, **SPEC)
        first = finish(client, name)
        with pytest.raises(clippool.Conflict, match="closed at"):
            other.submit(name, **SPEC)
        assert other.submit(name, exist_ok=True, **SPEC).result() == first
        with monkeypatch.context() as patch, pytest.raises(clippool.Unavailable):
            patch.setattr(Channel, "link_answered", lose_the_answer)
            other.submit(f"{name}-open", timeout=0.5, **SPEC)
        assert other.submit(f"{name}-open", **SPEC).status().status == "running"


def test_a_repeat_with_another_spec_is_a_conflict(cluster, name, monkeypatch):
    with clippool.Client(cluster.urls, cluster.token) as other:
        with monkeypatch.context() as patch, pytest.raises(clippool.Unavailable):
            patch.setattr(Channel, "link_answered", lose_the_answer)
            other.submit(name, timeout=0.5, **SPEC)
        with pytest.raises(clippool.Conflict, match="another spec"):
            other.submit(name, **SPEC | {"shards": 3})


def test_over_plain_http_only_the_nonce_that_made_the_job_gets_201(cluster, client, name):
    async def statuses(*nonces):
        answers = asyncio.Queue()
        plain = PlainHttp(Access.of(cluster.urls, cluster.token, None).addresses()[0], answers.put_nowait)
        with closing(plain):
            for nonce in nonces:
                plain.send(Call(1, "PUT", f"/v1/jobs/{name}", json.dumps(SPEC).encode(), nonce))
                yield (await answers.get()).status

    async def put(*nonces):
        return [status async for status in statuses(*nonces)]

    assert asyncio.run(put("a", "a", "b", "")) == [201, 201, 200, 200]
    finish(client, name)
    assert asyncio.run(put("a", "b", "")) == [201, 200, 200]


def test_an_unanswered_submit_does_not_hide_an_earlier_run(cluster, client, name):
    """Even one that has only just closed, and was shorter than the outage."""
    finish(client, name)
    with closing(Wire(cluster.urls[0])) as wire, clippool.Client(wire.url, cluster.token) as other:
        other.connect()
        wire.is_cut = True
        with pytest.raises(clippool.Unavailable):
            other.submit(name, timeout=0.5, **SPEC)
        wire.is_cut = False
        with pytest.raises(clippool.Conflict):
            other.submit(name, **SPEC)


def test_a_report_that_differs_is_saved_and_counted_as_conflicting(client, name):
    client.submit(name, shards=9, deadline_s=600, metrics={"pass": {}, "cost": {}})
    with client.reporter() as reporter:
        for scores in ([0.1, 0.2, 0.3], [0.1, 0.7, 0.8]):
            for shard, score in enumerate(scores):
                cost = {"cost": (5, 1, 20)} if shard == 2 else {}
                reporter.report(name, shard, metrics={"pass": (score, 10, 20)} | cost)
            reporter.flush()
    assert (reporter.saved, reporter.conflicting) == (6, 2)


def command(cluster, *arguments, before=""):
    program = f"import sys\n{before}\nfrom clippool.cli import main\nmain()"
    return subprocess.run(
        [sys.executable, "-c", program, *arguments],
        env=os.environ | cluster.env(),
        capture_output=True,
        text=True,
    )


def test_the_command_line_has_exist_ok(cluster, client, name):
    finish(client, name)
    submit = ["submit", name, "--shards", "2", "--deadline", "600"]
    refused, shown = command(cluster, *submit), command(cluster, *submit, "--exist-ok")
    assert (refused.returncode, shown.returncode) == (1, 0)
    assert "--exist-ok" in refused.stderr and "final" in shown.stdout


def test_the_command_line_counts_conflicting_reports(cluster, client, name, tmp_path):
    client.submit(name, shards=3, deadline_s=600)
    for estimate, is_conflicting in [(0.4, False), (0.4, False), (0.9, True)]:
        (tmp_path / "a.csv").write_text(f"shard,estimate,precision,n\n0,0.3,80,20\n1,{estimate},80,20\n")
        done = command(cluster, "report", tmp_path / "a.csv", "--job", name)
        assert (done.returncode, "conflicting: 1 shard" in done.stderr) == (0, is_conflicting)


def test_with_no_fcntl_only_the_spool_and_the_worker_are_refused(cluster, name, tmp_path):
    (tmp_path / "a.csv").write_text("shard,estimate,precision,n\n0,0.3,80,20\n1,0.4,80,20\n")
    for arguments, error in [
        (["submit", name, "--shards", "2", "--deadline", "600"], ""),
        (["report", tmp_path / "a.csv", "--job", name], ""),
        (["result", name], ""),
        (["resend", tmp_path], "Linux or macOS"),
        (["worker", "--task", "a:b"], "Linux or macOS"),
    ]:
        done = command(cluster, *arguments, before="sys.modules['fcntl'] = None")
        assert done.returncode == bool(error) and error in done.stderr and "Traceback" not in done.stderr
