"""Clients that stall cost a bounded amount of memory, and hold nobody else up."""

import socket
import struct
import time
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

import msgspec
import psutil
import pytest

import clippool
from tests.plain_http import Api

pytestmark = pytest.mark.integration

MIB = 2**20
SHARDS = 300_000
MAX_GROWTH_MIB = 300  # the budget, one answer in the making, and what the allocator keeps


class Crowd(ExitStack):
    """Connections to one reducer, and how much it has grown since the first."""

    def __init__(self, cluster):
        super().__init__()
        self._cluster, self._process = cluster, psutil.Process(*cluster.reducer_pids("n1"))
        self._before = self._most = self._process.memory_info().rss

    def send(self, line, rest=b"", headers=""):
        url = urlsplit(self._cluster.url("n1"))
        link = self.enter_context(socket.create_connection((url.hostname, url.port), 60))
        head = f"{line} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {self._cluster.token}\r\n{headers}\r\n"
        with suppress(ConnectionError):
            link.sendall(head.encode() + rest)
        self.grown_mib()

    def stream(self, frames):
        self.send("GET /v1/stream", frames, "Upgrade: clippool.1\r\nClippool-Format: 2\r\n")

    def grown_mib(self, watch_s=0):
        for _ in range(1 + int(10 * watch_s)):
            self._most = max(self._most, self._process.memory_info().rss)
            time.sleep(0.1 if watch_s else 0)
        return (self._most - self._before) / MIB


def small_job_goes_through(api):
    job = api.submit()
    api.save(job, range(10))
    assert api.closed(job)["status"] == "final"
    assert len(api("GET", f"/v1/jobs/{job}/reports").json["reports"]) == 10


@pytest.mark.parametrize("transport", ["stream", "http"])
def test_requests_that_stop_halfway(own, transport):
    api, most = Api(own), bytes(7 * MIB)
    api.urls = api.urls[:1]
    with Crowd(own) as crowd:
        for _ in range(200):
            if transport == "stream":
                crowd.stream(struct.pack("<I", 8 * MIB) + most)
            else:
                crowd.send("POST /v1/reports", most, f"Content-Length: {8 * MIB}\r\n")
        assert crowd.grown_mib(1) < MAX_GROWTH_MIB
        api.save(api.submit(shards=50_000), range(50_000))
        small_job_goes_through(api)


@pytest.mark.parametrize("transport", ["stream", "http"])
def test_answers_that_are_never_read(own, transport):
    api = Api(own)
    huge = api.submit(shards=SHARDS)
    for first in range(0, SHARDS, 50_000):
        api.save(huge, range(first, first + 50_000))
    assert api.closed(huge)["status"] == "final"
    api.urls, path = api.urls[:1], f"/v1/jobs/{huge}/reports"
    call = msgspec.msgpack.encode([2, 1, "GET", path, b""])
    with Crowd(own) as crowd:
        for _ in range(25):
            if transport == "stream":
                crowd.stream(3 * (struct.pack("<I", len(call)) + call))
            else:
                crowd.send(f"GET {path}")
        small_job_goes_through(api)
        assert crowd.grown_mib(10) < MAX_GROWTH_MIB
        with clippool.Client(api.urls, own.token, timeout=200) as client:
            assert len(client.job(huge).reports()) == SHARDS


def test_a_large_answer_is_the_same_json_over_either_transport(cluster, api, client):
    job = api.submit(shards=30_000, params={"counted": [], "missing": []})
    api.save(job, range(1, 30_000, 2))
    path = f"/v1/jobs/{job}"
    progress = api.read(job)["progress"]
    assert progress["counted"] == [[shard, shard] for shard in range(1, 30_000, 2)]
    assert progress["missing"] == [[shard, shard] for shard in range(0, 30_000, 2)]
    assert client.call("GET", path).body == api("GET", path).body
    api("POST", f"{path}/cancel")
    counted = api("GET", f"{path}/reports")
    assert [one["shard"] for one in counted.json["reports"]] == list(range(1, 30_000, 2))
    assert client.call("GET", f"{path}/reports").body == counted.body
    head = api("HEAD", f"{path}/reports")
    assert (head.body, int(head.headers["Content-Length"])) == (b"", len(counted.body))
