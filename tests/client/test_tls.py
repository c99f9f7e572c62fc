"""The client port with TLS, which a cluster on loopback does not use by itself."""

import asyncio
import contextlib
import json
import socket
import ssl

import pytest
import uvloop

import clippool
from clippool.node import config
from clippool.node.local import LocalCluster

pytestmark = pytest.mark.integration


def test_reports_and_calls_share_a_connection_over_tls_beside_bad_handshakes(tmp_path, monkeypatch):
    cluster = LocalCluster(tmp_path, reducers=1)
    path = tmp_path / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"tls": True}))
    with cluster:
        assert all(url.startswith("https:") for url in cluster.urls)
        for name, value in cluster.env().items():
            monkeypatch.setenv(name, value)
        pids = [cluster.reducer_pids(name) for name in cluster.names]
        for node in config.load(tmp_path).nodes:
            for junk in b"", b"GET / HTTP/1.1\r\n\r\n":
                with socket.create_connection((node.host, node.port)) as plain:
                    plain.sendall(junk)
        with clippool.Client() as client, client.reporter("w") as reporter:
            job = client.submit("job", shards=5_000, deadline_s=600)
            for shard in range(5_000):
                reporter.report("job", shard, estimate=0.5, precision=10, n=4)
                if shard < 40 or shard % 1000 == 0:  # small batches, and then large ones
                    reporter.flush()
                if shard % 1000 == 20:
                    assert job.status().status == "running"
            reporter.flush()
            assert job.result(60).coverage == 1
        assert [cluster.reducer_pids(name) for name in cluster.names] == pids


def test_a_handshake_that_began_before_a_busy_node_accepted_the_connection_is_finished(tmp_path):
    cluster = LocalCluster(tmp_path, reducers=1)
    path = tmp_path / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"tls": True}))
    with cluster, contextlib.ExitStack() as stack:
        node, context = cluster.config.nodes[0], ssl.create_default_context(cafile=cluster.config.ca)
        cluster.pause(node.name)
        clients = []
        for _ in range(100):
            plain = socket.create_connection((node.host, node.port))
            tls = context.wrap_socket(plain, server_hostname=node.host, do_handshake_on_connect=False)
            clients.append(stack.enter_context(tls))
            tls.setblocking(False)
            with pytest.raises(ssl.SSLWantReadError):
                tls.do_handshake()
        cluster.resume(node.name)
        for tls in clients:
            tls.settimeout(20)
            tls.do_handshake()
            tls.sendall(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
            assert tls.recv(100).startswith(b"HTTP/1.1 ")


def test_a_burst_of_calls_to_a_node_that_has_just_died_fills_no_log(tmp_path, caplog):
    cluster = LocalCluster(tmp_path, reducers=1)
    path = tmp_path / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"tls": True}))

    async def burst():
        async with clippool.AsyncClient(cluster.urls, cluster.token, ca=cluster.config.ca) as client:
            await client.cluster()
            cluster.kill(cluster.names[cluster.urls.index(client._channel._current.address.url)])
            return await asyncio.gather(*(client.call("GET", "/healthz") for _ in range(200)))

    with cluster:
        assert {answer.status for answer in uvloop.run(burst())} == {200}
    assert len([record for record in caplog.records if record.name == "asyncio"]) <= 1
