import asyncio
import errno
import json
import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest

import clippool
from clippool.model.cluster import Tls
from clippool.model.errors import Conflict
from clippool.node import config
from clippool.node.folder import DataFolder
from clippool.node.link import Link
from clippool.node.local import LocalCluster
from clippool.node.ports import reserve_block_of
from tests.node.harness import PATIENCE_S, cli, command, eventually

pytestmark = pytest.mark.integration


def test_children_are_restarted_and_none_outlives_its_supervisor(own):
    supervisor, *children = own.pids("n1")
    assert len(children) == 2
    for pid in children:
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: len(set(own.pids("n1")) - set(children)) == 3)
    own.wait_healthy()
    own.pause("n1")
    os.kill(supervisor, signal.SIGKILL)
    eventually(lambda: not own.pids("n1"), "the children to end")


def test_a_second_supervisor_is_refused(cluster):
    assert "is using" in cli("node", cluster.dir, "--name", "n1", code=1).stderr
    assert "already in use" in cli("up", cluster.dir, code=1).stderr
    assert "no node 'n7'" in cli("node", cluster.dir, "--name", "n7", code=1).stderr


def test_up_neither_ignores_an_option_nor_keeps_a_taken_port(cluster, tmp_path):
    port = cluster.config.nodes[0].port
    assert f"with --port {port}" in cli("up", cluster.dir, "--port", port + 1, code=1).stderr
    assert "with --nodes 3" in cli("up", cluster.dir, "--nodes", 5, code=1).stderr
    assert "Choose another --port" in cli("up", tmp_path, "--port", port, code=1).stderr
    assert config.exists(cluster.dir) and not config.exists(tmp_path)


def test_a_taken_port_is_named(tmp_path):
    unstarted = LocalCluster(tmp_path)
    port = unstarted.config.node("n1").ledger_peer_port
    with socket.create_server(("127.0.0.1", port)):
        assert f":{port}: Address already in use" in cli("node", tmp_path, "--name", "n1", code=1).stderr
    unstarted.close()


def test_a_reused_folder_reserves_its_ports_and_does_not_start_on_taken_ones(tmp_path):
    LocalCluster(tmp_path).close()
    reused = LocalCluster(tmp_path)
    port = reused.config.node("n1").port
    assert reserve_block_of(port) is None
    with socket.create_server(("127.0.0.1", port)), pytest.raises(Conflict, match=f":{port}: "), reused:
        pass


def test_up_serves_stops_cleanly_and_logs_json_with_no_secret(tmp_path):
    reserved = LocalCluster(tmp_path, reducers=1)
    with subprocess.Popen(command("up", tmp_path, "--json"), stdout=subprocess.PIPE) as up:
        try:
            printed = json.loads(up.stdout.readline())
            with clippool.Client(printed["nodes"][0]["url"], printed["token"]) as client:
                assert client.submit("job", shards=1, deadline_s=60).status().status == "running"
        finally:
            up.terminate()
        assert up.wait(PATIENCE_S) == 0
    reserved.close()
    for name in reserved.names:
        logged = reserved.log_path(name).read_text()
        assert [json.loads(line) for line in logged.splitlines()][-1]["message"] == "stopped"
        assert not any(
            secret in logged for secret in (reserved.config.secrets.secret, *reserved.tokens.values())
        )


def test_another_clusters_certificate_gets_no_answer(cluster, tmp_path):
    ours, theirs = cluster.config.tls(), config.create(tmp_path, ["127.0.0.1"] * 3).tls()
    assert len(asyncio.run(Link(ours).reports(cluster.config.nodes))) == 3
    assert not asyncio.run(Link(Tls(ours.ca, theirs.cert, theirs.key)).reports(cluster.config.nodes))


def test_a_reason_to_wait_makes_the_node_unwell_although_a_full_disk_cannot_hold_it(own, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("clippool.node.folder._lock", lambda _: -1)
    folder = DataFolder(own.config, "n1")  # stands in for the node's own supervisor
    with monkeypatch.context() as disk:
        disk.setattr(Path, "write_text", full)
        folder.set_waiting("the member is down")
    assert own.trouble("n1")
    folder.set_waiting("the member is down")
    assert "the member is down" in own.trouble("n1")
    folder.set_waiting(None)
    assert not own.trouble("n1")
