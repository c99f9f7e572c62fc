"""`remove` leaves the ledger its size, or says at once that it cannot succeed."""

import asyncio
import signal
import subprocess

import msgspec
import pytest

from clippool.ledger.etcd import EtcdStore
from clippool.model.cluster import Tuning
from clippool.model.errors import Unavailable
from clippool.node.admin.operations import _partitions_on
from clippool.node.local import LocalCluster
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap, Placement, Slot
from tests.node.harness import PATIENCE_S, cli, command, eventually
from tests.plain_http import Api


def members(cluster, asked):
    (api := Api(cluster)).urls = [cluster.url(asked)]
    return [node["name"] for node in api("GET", "/v1/cluster").json["nodes"] if node["ledger"]]


def removing(cluster, name):
    """`env` lets it hear SIGINT, which the children of a shell's background job ignore."""
    remove = command("cluster", "remove", cluster.dir, name, "--timeout", PATIENCE_S)
    return subprocess.Popen(["env", "--default-signal=INT", *remove])


@pytest.mark.integration
def test_two_at_once(tmp_path):
    with LocalCluster(tmp_path, nodes=5, reducers=1) as own:
        with removing(own, "n1") as first, removing(own, "n2") as second:
            pass
        assert (first.returncode, second.returncode) == (0, 0)
        assert members(own, "n3") == ["n3", "n4", "n5"]
        assert "n1 is removed" in cli("cluster", "remove", own.dir, "n1").stdout
        assert "no node 'n11'" in cli("cluster", "remove", own.dir, "n11", code=1).stderr


@pytest.mark.integration
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_one_that_is_interrupted_and_run_again(tmp_path, number):
    with LocalCluster(tmp_path, nodes=6, reducers=1, ledger_members=5) as own:
        own.kill("n5")
        with removing(own, "n5") as first:
            eventually(lambda: not any(node.name == "n5" and node.ledger for node in own.config.nodes))
            first.send_signal(number)
        assert first.returncode in (-number, 128 + number)
        cli("cluster", "remove", own.dir, "n5", "--timeout", PATIENCE_S)
        assert members(own, "n1") == ["n1", "n2", "n3", "n4", "n6"]


@pytest.fixture(scope="module")
def five(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("five"), nodes=5, reducers=1, ledger_members=5) as own:
        yield own


@pytest.mark.integration
@pytest.mark.parametrize("verb", ["remove", "drain"])
def test_five_replicas_need_five_nodes(five, verb):
    assert "5 nodes must stay" in cli("cluster", verb, five.dir, "n5", "--timeout", 5, code=1).stderr
    assert not any(node.draining for node in five.config.nodes)


@pytest.mark.slow
def test_a_reducer_does_not_believe_two_ledger_members_of_five(five):
    async def scan():
        store = EtcdStore(five.config.nodes, five.config.tls(), trust_s=0.1)
        try:
            return await store.scan(b"tokens", b"tokens\0")
        finally:
            await store.close()

    five.pause("n1", "n2", "n3")
    try:
        with pytest.raises(Unavailable):
            asyncio.run(scan())
    finally:
        five.resume("n1", "n2", "n3")


@pytest.mark.parametrize(
    "setting", ["replace_after_s", "max_open_jobs", "max_open_shards_per_reducer", "ledger_quota_bytes"]
)
def test_a_setting_that_cannot_work_is_refused(setting):
    with pytest.raises(msgspec.ValidationError, match=setting):
        msgspec.convert({setting: 0}, Tuning)


@pytest.mark.integration
def test_nodes_ask_for_accept_loss_once_two_dead_ones_are_drained_and_one_is_enough(tmp_path):
    with LocalCluster(tmp_path, nodes=5, reducers=1) as own:
        (api := Api(own)).urls = own.urls[:3]
        jobs = [api.submit() for _ in range(20)]
        own.kill("n4", "n5")
        for name in "n4", "n5":
            cli("cluster", "drain", own.dir, name, "--timeout", 0, code=1)
        eventually(lambda: "accept-loss" in (own.trouble("n1") or ""))
        cli("cluster", "accept-loss", own.dir)
        for job in jobs:
            eventually(lambda job=job: api("GET", f"/v1/jobs/{job}").status == 200)


def test_a_drain_waits_while_a_slot_may_need_the_disk_of_an_earlier_holder():
    kept = ("n1/0", "n2/0", "n3/0")
    moved_twice = Slot("n3/0", 5, 0, False, "n4/0", 3, False, earlier=(("n5/0", 0),))
    placement = Placement((Slot("n1/0", 0), Slot("n2/0", 0), moved_twice), kept)
    partition_map = PartitionMap.first([kept] * PARTITIONS).place({0: placement})
    assert [_partitions_on(partition_map, name) for name in ("n4", "n5", "n6")] == [1, 1, 0]
