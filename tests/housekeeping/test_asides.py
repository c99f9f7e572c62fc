"""Deletion and expiry reach a folder that was moved aside, and leave the rest of it whole."""

import shutil
import subprocess
import sys
from datetime import datetime

import msgspec
import pytest

import clippool
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster
from clippool.server.aside import Erase
from tests.backup.site import PLAN, finish, report
from tests.housekeeping.test_deletion import IN_COUNTED, IN_LABEL, IN_LATE, IN_PARAMS, traces
from tests.node.harness import cli, eventually

pytestmark = pytest.mark.integration


def secrets_in(folders):
    return {secret for _, secret in traces(*folders)}


def submit_leak(client, job_id):
    job = client.submit(job_id, shards=3, params={"key": IN_PARAMS}, **PLAN)
    report(client, job_id, [0], worker=IN_COUNTED)
    return job


def test_a_job_that_is_restored_and_deleted_leaves_the_disk_of_the_earlier_life(tmp_path):
    with LocalCluster(tmp_path / "cluster", reducers=1) as cluster:
        with clippool.Client(cluster.urls, cluster.token) as client:
            submit_leak(client, "leak").cancel()
            cli("cluster", "backup", cluster.dir, tmp_path / "backup.db")
            client.submit("only-here", shards=3, labels={"key": IN_LABEL}, **PLAN).cancel()
        cluster.power_off(*cluster.names)
        cluster.data_dir("n3").rename(tmp_path / "old")
        for name in cluster.names:
            shutil.rmtree(cluster.data_dir(name), ignore_errors=True)
        cluster.start(*cluster.names)
        cluster.wait_healthy()
        cli("cluster", "restore", cluster.dir, tmp_path / "backup.db")
        cluster.wipe("n3")
        (tmp_path / "old").rename(cluster.data_dir("n3"))
        cluster.start("n3")
        cluster.wait_healthy()
        asides = list(cluster.data_dir("n3").glob("aside-*"))
        assert secrets_in(asides) >= {IN_PARAMS, IN_COUNTED, IN_LABEL}
        with clippool.Client(cluster.urls, cluster.token) as client:
            client.job("leak").delete()
        eventually(lambda: secrets_in(asides) == {IN_LABEL}, "the erasure")


def test_a_cluster_goes_on_from_folders_that_were_erased_in(tmp_path):
    def erase(deleted, expired_before_ms):
        for folder in folders:
            request = msgspec.json.encode(Erase(str(folder), deleted, expired_before_ms))
            subprocess.run([sys.executable, "-m", "clippool.server.aside"], input=request, check=True)

    def ms(at):
        return round(1000 * (at if isinstance(at, datetime) else datetime.fromisoformat(at)).timestamp())

    with (
        LocalCluster(tmp_path, reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        folders = [cluster.data_dir(name) / "reducer-0" for name in cluster.names]
        leaks = [submit_leak(client, job_id) for job_id in ("closed-leak", "open-leak")]
        leaks[0].cancel()
        deleted = [(ms(job.status().accepted_at), key_of(job.id)) for job in leaks]
        client.submit("open", shards=3, **PLAN)
        report(client, "open", [0, 1])
        client.submit("expires", shards=3, **PLAN)
        report(client, "expires", [0], worker=IN_LATE)
        client.job("expires").cancel()
        finish(client, "closed")
        result = client.job("closed").result()
        cluster.power_off(*cluster.names)

        erase([*deleted, (1, key_of("closed")), (1, key_of("open"))], 0)  # other jobs once had those ids
        assert not secrets_in(folders) & {IN_PARAMS, IN_COUNTED}
        cluster.start(*cluster.names)
        cluster.wait_healthy()
        assert client.job("closed").result() == result and len(client.job("closed").reports()) == 3
        report(client, "open", [2])
        assert client.job("open").result(timeout=60).coverage == 1

        cluster.power_off(*cluster.names)
        assert IN_LATE in secrets_in(folder / "archive" / "counted" for folder in folders)
        erase([], 2**60)
        assert not secrets_in(folder / kind for folder in folders for kind in ("archive/counted", "wal"))
