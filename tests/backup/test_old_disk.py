"""Two disks are lost, and the cluster goes on from a third that lacks some of what the series has."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from types import SimpleNamespace

import pytest

from tests.backup.site import PLAN, Site, report
from tests.node.harness import cli, command, eventually

pytestmark = pytest.mark.integration

TASK = """
import asyncio, os, clippool

@clippool.rollout
async def run(rollout):
    if (rollout.shard >= 4 or rollout.index == 2) and os.environ["IS_FIRST"]:
        await asyncio.sleep(3600)
    return float(rollout.shard < 4)
"""
SCHEDULED = {"task": "slow_ones:run", "shards": 10, "rollouts_per_shard": 1, "redundancy": "none", **PLAN}


@contextmanager
def worker(site, *, is_first=False, modules=("slow_ones", "early_ones"), task=TASK):
    for module in modules:
        (site.dir / f"{module}.py").write_text(task)
    env = os.environ | site.env() | {"IS_FIRST": "1" * is_first}
    arguments = command("worker", *(f"--task={module}:run" for module in modules), "--concurrency", 40)
    arguments.append("--task-version=one")
    with subprocess.Popen(arguments, env=env, cwd=site.dir) as process:
        try:
            yield
        finally:
            process.kill()


def counted(client, job):
    return list(client.job(job).status().progress.counted)


@pytest.fixture(scope="module")
def recovered(tmp_path_factory):
    """The third disk has shards 0 and 1 of the teams' jobs, and none of the scheduled ones."""
    with Site(tmp_path_factory.mktemp("site") / "cluster", tmp_path_factory.mktemp("store")) as site:
        *lost, old = site.names
        with site.client() as client:
            for name in "redone", "closed", "closed-after-a-redo":
                client.submit(name, shards=10, **PLAN)
                report(client, name, range(2), worker="first")
            client.submit("failed", shards=2, **PLAN)
            client.submit("one-each", **SCHEDULED | {"shards": 2, "task": "early_ones:run"})
            with worker(site, modules=["early_ones"]):  # just after its death, it may still be dealt a draw
                client.job("one-each").result(timeout=90)
            for name in "scheduled", "scheduled-closed":
                client.submit(name, **SCHEDULED)
            client.submit("partial", from_job="one-each", rollouts_per_shard=3)
            site.stop(old)
            with client.reporter("first") as reporter:
                reporter.fail("failed", 0, "timed out")
            report(client, "failed", [0])
            for name in "redone", "closed", "closed-after-a-redo":
                report(client, name, range(2, 4), worker="first")
                report(client, name, [4], worker="second")
            with worker(site, is_first=True):
                eventually(
                    lambda: (
                        counted(client, "scheduled") == counted(client, "scheduled-closed") == [0, 1, 2, 3]
                    )
                )
                eventually(lambda: len(list(client.job("partial").rollouts())) == 4)
                series = site.wait_for_backup().location
        site.power_off(*lost)
        for name in lost:
            shutil.rmtree(site.data_dir(name) / "reducer-0")
        site.start(*site.names)
        eventually(lambda: any("accept-loss" in (site.trouble(name) or "") for name in lost))
        cli("cluster", "accept-loss", site.dir)
        site.wait_healthy()
        with site.client() as client:
            for name in "redone", "closed-after-a-redo":
                client.job(name).redo(workers=["first"])
            for name in "closed", "closed-after-a-redo", "scheduled-closed", "failed", "partial":
                client.job(name).cancel()
            for _ in range(4):  # so that the writer has had rounds in which to drop their pieces
                site.wait_for_backup()
            yield SimpleNamespace(
                site=site, series=series, client=client, summary=site.verb("restore", series)
            )


def taken_over(client, job):
    client.submit(copy := f"{job}-copy", from_job=job)
    return counted(client, copy)


def copy_of(recovered, job):
    """One that has its draws, which a closed job cannot take."""
    [found] = (one for one in recovered.summary["beside"] if recovered.summary["renamed"][one] == job)
    return found


def test_a_redo_on_the_old_disk_voids_the_reports_that_it_lacked(recovered):
    assert counted(recovered.client, "redone") == [4]


def test_a_job_that_closed_there_gets_the_others_as_late_reports(recovered):
    assert recovered.summary["closed_early"] == ["closed", "closed-after-a-redo", "failed"]
    assert taken_over(recovered.client, "closed") == [0, 1, 2, 3, 4]
    assert taken_over(recovered.client, "closed-after-a-redo") == [4]


def test_the_draws_that_may_have_been_running_are_unknown(recovered):
    client = recovered.client
    closed = copy_of(recovered, "scheduled-closed")
    assert counted(client, "scheduled") == taken_over(client, closed) == [0, 1, 2, 3]
    with worker(recovered.site):
        for name in "scheduled", f"{closed}-copy":
            assert client.job(name).result(timeout=90).unknown_draws == 6


def test_late_reports_come_with_the_failures_and_the_running_draws_that_bear_on_them(recovered):
    client = recovered.client
    assert taken_over(client, "failed") == [0]
    report(client, "failed-copy", [1])
    assert client.job("failed-copy").result(timeout=90).unknown_draws == 20
    taken_over(client, partial := copy_of(recovered, "partial"))
    with worker(recovered.site):
        assert client.job(f"{partial}-copy").result(timeout=90).unknown_draws >= 2


def test_no_job_that_has_gone_on_is_resumed_from_its_copy(recovered):
    assert recovered.site.verb("resume", recovered.series)["jobs"] == {}


def test_a_restore_that_adds_no_score_makes_no_draw_unknown(recovered):
    site, client = recovered.site, recovered.client
    job = client.submit("sound", **SCHEDULED)
    with worker(site, is_first=True):
        eventually(lambda: counted(client, "sound") == [0, 1, 2, 3])
        site.wait_for_backup()
        assert "sound" in site.verb("restore", recovered.series)["topped_up"]
        assert not job.status().progress.ever_failed
    job.cancel()


def test_a_new_cluster_gets_the_same_from_the_series(recovered):
    (site := recovered.site).wait_for_backup()
    site.lose_every_disk()
    site.verb("restore", recovered.series)
    with site.client() as client:
        assert [one.shard for one in client.job("redone").reports()] == [4]
        client.submit("again", from_job="closed")
        assert counted(client, "again") == [0, 1, 2, 3, 4]
