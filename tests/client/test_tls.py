"""The client port with TLS, which a cluster on loopback does not use by itself."""

import json
import socket

import clippool
from clippool.node import config
from clippool.node.local import LocalCluster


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
