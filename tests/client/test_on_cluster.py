"""The SDK against real nodes."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import clippool
from clippool.analysis.audit import verify
from clippool.node import config
from clippool.node.local import LocalCluster

pytestmark = pytest.mark.integration

SPEC = {"deadline_s": 600, "close": "manual"}


def test_the_main_path(client, name):
    scores = np.random.default_rng(0).random((200, 20)) < 0.3
    job = client.submit(name, shards=np.int64(200), rollouts_per_shard=20, value_range=(0, 1), **SPEC)
    with client.reporter(worker="w17") as reporter:
        for shard in range(199):
            reporter.report_scores(job.id, shard=shard, scores=scores[shard])
    job.close()
    result = job.result(timeout=60)
    assert result.estimate == pytest.approx(scores[:199].mean())
    assert (list(result.missing), result.closed_by) == ([199], "map_ended")
    assert {one.worker for one in job.reports()} == {"w17"}
    assert verify(job.status(), job.reports()).matches
    assert client.jobs(limit=1).jobs[0].id == name
    assert len(client.cluster().nodes) == 3


def test_many_jobs_share_one_async_connection(cluster, name):
    async def evaluate(client, reporter, number):
        job = await client.submit(f"{name}-{number}", shards=50, **SPEC)
        reporter.report_many(job.id, range(50), number, None, 1)
        return (await job.result(60)).estimate

    async def run():
        async with clippool.AsyncClient(cluster.urls, cluster.token) as client, client.reporter() as reporter:
            return await asyncio.gather(*(evaluate(client, reporter, number) for number in range(40)))

    assert asyncio.run(run()) == list(range(40))


def test_the_blocking_client_works_inside_an_event_loop(client, name):
    async def notebook_cell():
        return client.submit(name, shards=1, **SPEC).status().status

    assert asyncio.run(notebook_cell()) == "running"


def test_a_job_larger_than_a_batch_and_a_frame(client, name):
    job = client.submit(name, shards=220_000, **SPEC)
    estimates = np.random.default_rng(0).normal(size=220_000)
    with client.reporter() as reporter:
        reporter.report_many(name, np.arange(220_000), estimates, 1, 20)
    assert job.result(120).estimate == pytest.approx(estimates.mean())
    assert [one.estimate for one in job.reports()] == estimates.tolist()


def test_a_result_is_never_partial(client, name):
    job = client.submit(name, shards=10, deadline_s=3, labels={"model": "a"})
    with client.reporter() as reporter:
        reporter.report_many(name, range(5), 0.5, 10, 20)
        reporter.fail(name, 5, MemoryError("no room"))
    with pytest.raises(TimeoutError) as running:
        job.result(timeout=0)
    assert running.value.job.progress.coverage == 0.5
    with pytest.raises(clippool.Incomplete, match="5 of 10 shards counted, 10 needed") as caught:
        job.result()
    assert [(one.shard, one.error) for one in caught.value.job.result.failures] == [
        (5, "MemoryError: no room")
    ]
    assert verify(job.status(), job.reports()).matches

    again = client.submit(f"{name}-2", from_job=name, deadline_s=600)
    assert (list(again.status().progress.missing), again.status().spec.labels) == (
        [5, 6, 7, 8, 9],
        {"model": "a"},
    )
    assert again.cancel().status == "cancelled"
    with pytest.raises(clippool.Cancelled):
        again.result()


def test_the_services_errors_are_typed(cluster, client, name):
    client.submit(name, shards=1, **SPEC)
    with pytest.raises(clippool.Conflict):
        client.submit(name, shards=2, **SPEC)
    with pytest.raises(clippool.Invalid, match="shard_count"):
        client.submit(name, shard_count=2, **SPEC)
    with pytest.raises(clippool.NotFound):
        client.job("absent").result()
    with pytest.raises(clippool.Unauthorized, match="refused the token"):
        clippool.Client(cluster.urls, "wrong").jobs()
    with (
        pytest.raises(clippool.Undelivered, match="role report"),
        clippool.Client(cluster.urls, cluster.tokens["read"]) as reader,
    ):
        reader.reporter().report(name, 0, 0.5, 10, 20)


def test_refusals_name_the_report_and_a_straggler_is_no_error(client, name):
    job = client.submit(name, shards=3, value_range=(0, 1), **SPEC)
    with client.reporter(wait_for_job_s=0) as reporter:
        reporter.report_many(name, [0, 1, 2, 3], [0.5, 7, np.nan, 0.5], 10, 20)
        reporter.report("absent", 0, 0.5, 10, 20)
        with pytest.raises(clippool.Undelivered) as caught:
            reporter.flush()
        job.cancel()
        reporter.report(name, 1, 0.5, 10, 20)
    refused = [(one.job, one.shard, one.code) for one in caught.value.refused]
    assert refused == [*((name, shard, "invalid") for shard in (1, 2, 3)), ("absent", 0, "unknown_job")]
    assert (reporter.saved, [one.shard for one in reporter.late]) == (1, [1])


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_reporters_and_waits_ride_out_the_loss_of_their_node(tmp_path, fault):
    async def run(cluster):
        clients = [clippool.AsyncClient(cluster.urls, cluster.token) for _ in range(3)]  # one on each node
        await clients[0].submit("job", shards=600, **SPEC)
        waits = [asyncio.create_task(client.job("job").result(60)) for client in clients]
        reporters = [client.reporter() for client in clients]
        for shard in range(600):
            reporters[shard % 3].report("job", shard, shard % 7, 10, 20)
            await asyncio.sleep(0.001)
            if shard == 300:
                getattr(cluster, fault)(cluster.names[0])
        results = await asyncio.gather(*waits)
        for client in clients:
            await client.close()
        return results, sum(reporter.saved for reporter in reporters)

    with LocalCluster(tmp_path, reducers=1) as cluster:
        results, saved = asyncio.run(run(cluster))
    assert results[0] == results[1] == results[2]
    assert (saved, results[0].coverage, results[0].flags["conflicting"]) == (600, 1, [])


KILLED_WORKER = """
import os, sys, clippool
reporter = clippool.Client(sys.argv[1], sys.argv[2]).reporter("killed", spool=sys.argv[3])
reporter.report_many("job", range(50), 0.5, 10, 20)
os.kill(os.getpid(), 9)
"""


def test_reports_outlive_both_their_worker_and_every_node(tmp_path):
    spool = tmp_path / "spool"
    with (
        LocalCluster(tmp_path / "cluster", reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token, timeout=120) as client,
    ):
        job = client.submit("job", shards=100, **SPEC)
        cluster.kill(*cluster.names)
        worker = subprocess.run(
            [sys.executable, "-c", KILLED_WORKER, ",".join(cluster.urls), cluster.token, spool]
        )
        assert worker.returncode == -signal.SIGKILL
        with client.reporter("next", spool=spool) as reporter:
            reporter.report_many("job", range(50, 100), 0.5, 10, 20)
            time.sleep(0.5)
            cluster.start(*cluster.names)
        assert job.result(60).coverage == 1
        assert [one.worker for one in job.reports()] == ["killed"] * 50 + ["next"] * 50
    assert not list(spool.iterdir())


def test_the_example_scheduler_backs_up_stalled_shards_and_resumes(cluster):
    example = Path(__file__).parents[2] / "examples" / "own_scheduler.py"
    output = subprocess.check_output(
        [sys.executable, example], env=os.environ | cluster.env(), text=True, timeout=120
    )
    assert "388 of 400 shards counted" in output
    assert "why: the sandbox image is missing" in output and "preempted" in output and "retried" not in output
    assert output.endswith("coverage 100%\n")


def test_https_trusts_the_clusters_ca_and_no_other(tmp_path, monkeypatch):
    monkeypatch.setattr(config, "is_loopback", lambda host: False)  # so that it is set up with TLS
    cluster = LocalCluster(tmp_path, reducers=1)
    monkeypatch.undo()
    with cluster:
        with pytest.raises(clippool.Unavailable, match=r"not trusted.*CLIPPOOL_CA"):
            clippool.Client(cluster.urls, cluster.token).jobs()
        with pytest.raises(clippool.Unavailable, match="does it need https"):
            clippool.Client(cluster.urls[0].replace("https", "http"), cluster.token).jobs()
        for variable, value in cluster.env().items():
            monkeypatch.setenv(variable, value)
        with clippool.Client() as client, client.reporter() as reporter:
            job = client.submit("job", shards=5000, **SPEC)
            reporter.report_many("job", range(5000), 0.5, 10, 20)
            assert job.result(60).estimate == 0.5
