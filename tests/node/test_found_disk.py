"""More disks are bad than the promises assume, and one that was lost may then turn up."""

import asyncio
import hashlib
import shutil
from contextlib import suppress

import pytest

import clippool
from clippool.ledger.etcd import EtcdStore
from clippool.node.local import LocalCluster
from tests.backup.site import PLAN, finish, report
from tests.node.harness import Writer, cli, copy_disk, eventually, waiting
from tests.node.test_operations import connect

pytestmark = pytest.mark.integration


def status_on(cluster, name, job):
    def ask():
        with suppress(clippool.Unavailable), connect(cluster, name) as client:
            return client.job(job).status()

    return eventually(ask, f"{name} to answer")


def ids_in(cluster):
    with connect(cluster) as client:
        return sorted(job.id for job in client.jobs().jobs)


@pytest.fixture(scope="module")
def found(tmp_path_factory):
    """Only n1's disk has "lost", "lost-open", some reports, the first result of "twice" and some keys."""
    with LocalCluster(tmp_path_factory.mktemp("found") / "cluster", reducers=1) as cluster:
        with connect(cluster) as client:
            for name in "twice", "open":
                client.submit(name, shards=3, **PLAN)
            eventually(lambda: cluster.trouble("n3") is None)
        cluster.stop("n3")
        with connect(cluster, "n1") as client, Writer(cluster) as writer:
            client.submit("lost-open", shards=3, **PLAN)
            for name in "twice", "open", "lost-open":
                report(client, name, [0])
            client.job("twice").cancel()
            finish(client, "lost")
            writer.advance(200)
            cluster.before = {name: client.job(name).status() for name in ("twice", "lost")}
        cluster.power_off("n1", "n2")
        shutil.move(cluster.data_dir("n1"), cluster.dir / "found")
        cluster.wipe("n2")
        cluster.start(*cluster.names)
        eventually(lambda: "cluster recover" in waiting(cluster, "n3"))
        cli("cluster", "recover", cluster.dir)
        eventually(lambda: all("accept-loss" in (cluster.trouble(name) or "") for name in ("n1", "n2")))
        cli("cluster", "accept-loss", cluster.dir)
        cluster.wait_healthy()
        with connect(cluster) as client:
            report(client, "twice", [1])
            client.job("twice").cancel()
        cluster.wipe("n1")
        shutil.move(cluster.dir / "found", cluster.data_dir("n1"))
        cluster.start("n1")
        yield cluster


def test_every_node_serves_the_result_that_the_cluster_went_on_with(found):
    def is_healthy_and_agrees():
        is_healthy = not found.trouble("n1")
        for name in found.names:
            assert list(status_on(found, name, "twice").result.counted) == [1]
        return is_healthy

    eventually(is_healthy_and_agrees)


def test_the_ledger_member_catches_up_and_has_only_the_recovered_ledgers_keys(found):
    async def keys_on(name):
        store = EtcdStore([found.config.node(name)], found.config.tls(), name)
        try:
            return await store.scan(b"test/", b"test0")
        finally:
            await store.close()

    found.wait_healthy()
    assert asyncio.run(keys_on("n1")) == asyncio.run(keys_on("n3")) == []


def test_the_cluster_gets_all_that_only_that_disk_had(found):
    eventually(lambda: list(found.data_dir("n1").glob("aside-*-reducer-0")), "the disk to be given back")
    *ids, renamed = ids_in(found)
    assert ids == ["lost", "lost-open", "open", "twice"] and renamed.startswith("twice-restored-")
    for name in found.names:
        assert status_on(found, name, "lost") == found.before["lost"]
        assert status_on(found, name, renamed).result == found.before["twice"].result
    interrupted = status_on(found, "n2", "lost-open").result
    assert interrupted.interrupted and list(interrupted.counted) == [0]
    assert list(status_on(found, "n2", "open").progress.counted) == [0]


def digest_of(folder):
    files = sorted(path for path in folder.rglob("*") if path.is_file())
    return [(path.relative_to(folder), hashlib.sha256(path.read_bytes()).digest()) for path in files]


def test_two_bad_disks_can_leave_the_same_bytes_as_one_and_a_result_then_changes(tmp_path):
    """A limit. If all had lost power when n2 was copied, only n1 would be bad, and no operator be needed."""
    with LocalCluster(tmp_path / "cluster", reducers=1) as cluster:
        with connect(cluster) as client:
            client.submit("job", shards=3, **PLAN)
            report(client, "job", [0])
        cluster.power_off("n3")
        roll_back = copy_disk(cluster, "n2")
        with_one_bad_disk = digest_of(cluster.dir / "copy-of-n2"), digest_of(cluster.data_dir("n3"))
        with connect(cluster, "n1") as client:
            report(client, "job", [1])
            client.job("job").cancel()
            assert list(client.job("job").status().result.counted) == [0, 1]
        cluster.power_off("n1", "n2")
        cluster.wipe("n1")
        roll_back()
        assert (digest_of(cluster.data_dir("n2")), digest_of(cluster.data_dir("n3"))) == with_one_bad_disk
        cluster.start(*cluster.names)
        cluster.wait_healthy()
        with connect(cluster) as client:
            assert client.job("job").status().status == "running"
            client.job("job").cancel()
            assert list(client.job("job").status().result.counted) == [0]
