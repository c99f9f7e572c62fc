"""The SDK confirms that it holds no report for a closing job, and a node asks only if that is enough."""

import json
import os
import select
import socket
from itertools import count

import pytest

import clippool
from clippool import AsyncClient
from clippool.client.reporting import sender
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster
from clippool.wire import stream
from clippool.wire.frames import with_length
from tests.client.fake_node import TOKEN, on_fakes, until
from tests.node.harness import eventually

pytestmark = pytest.mark.integration

SPEC = {"shards": 1000, "rollouts_per_shard": 1, "min_coverage": 0.0005, "close": "manual", "deadline_s": 600}
NAMES = (f"job-{number}" for number in count())


def check_of(job):
    return stream.Check([key_of(job).to_bytes(8, "little")[: stream.MARK_BYTES]])


@on_fakes(1)
async def test_a_held_report_goes_at_once_and_is_saved_before_the_answer(nodes, monkeypatch):
    monkeypatch.setattr(sender, "LINGER_SHARE", 1e9)
    monkeypatch.setattr(sender, "MAX_LINGER_S", 600)
    async with AsyncClient((node := nodes[0]).url, TOKEN) as client:
        (reporter := client.reporter("w")).report("j", 0, 0.5, 10, 20)
        await until(lambda: reporter.saved == 1)
        node.hold = True
        reporter.report("j", 1, 0.5, 10, 20)
        node.send(check_of("another"))
        await until(lambda: len(node.signals) == 2)
        node.send(check_of("j"))
        await until(lambda: 1 in node.shards)
        await client.connect()  # its ping follows any answer
        assert node.signals == [("Reporting", 0), ("Clear", 1)]
        node.send(stream.Saved(node.batches[1].id, []))
        await until(lambda: len(node.signals) == 3)


@on_fakes(2)
async def test_a_report_that_moves_to_another_node_is_announced_there_first(nodes):
    async with AsyncClient([node.url for node in nodes], TOKEN) as client:
        for node in nodes:
            node.hold = True
        (reporter := client.reporter("w")).report("j", 0, 0.5, 10, 20)
        await until(lambda: any(node.batches for node in nodes))
        first, second = nodes if nodes[0].batches else nodes[::-1]
        first.send(check_of("j"))
        second.hold = False
        first.kill()
        await until(lambda: reporter.saved == 1)
        second.send(check_of("j"))
        await until(lambda: len(second.signals) == 2)
        assert first.signals == second.signals[:1] == [("Reporting", 0)]


@on_fakes(1)
async def test_a_client_can_be_asked_before_it_opens_a_reporter(nodes):
    async with AsyncClient((node := nodes[0]).url, TOKEN) as client:
        await client.connect()
        assert node.signals == [("Reporting", 0)]


@on_fakes(2)
async def test_an_idle_reporter_whose_node_dies_can_be_asked_at_another(nodes):
    async with AsyncClient([node.url for node in nodes], TOKEN) as client:
        (reporter := client.reporter("w")).report("j", 0, 0.5, 10, 20)
        await until(lambda: reporter.saved == 1)
        first, second = nodes if nodes[0].batches else nodes[::-1]
        first.kill()
        await until(lambda: second.signals)


@on_fakes(1)
async def test_a_node_of_an_earlier_release_hears_nothing_new(nodes, monkeypatch):
    monkeypatch.setattr(stream, "SWITCHED", stream.SWITCHED.replace(b": 3\r", b": 2\r"))
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter("w") as reporter:
        reporter.report("j", 0, 0.5, 10, 20)
    assert nodes[0].shards == [0] and not nodes[0].signals


class Spy:
    """A sender on the first node, which sees whether that asks."""

    def __init__(self, cluster, client):
        self.cluster, self.client = cluster, client
        self.reporter, self._stream = client.reporter("steady"), self.connect()
        self._stream.sendall(with_length(stream.encode(stream.Reporting())))

    def connect(self):
        node = self.cluster.config.nodes[0]
        connection = socket.create_connection((node.host, node.port), 60)
        connection.sendall(stream.upgrade_request(node.host, self.cluster.token))
        assert connection.recv(len(stream.SWITCHED), socket.MSG_WAITALL) == stream.SWITCHED
        return connection

    def begin(self):
        job = self.client.submit(next(NAMES), **SPEC)
        self.reporter.report_scores(job.id, 0, [1])
        self.reporter.flush()
        return job

    def is_asked_about(self, job):
        job.close()
        job.result(timeout=60)
        asked = b""
        while select.select([self._stream], [], [], 0.05)[0]:
            asked += self._stream.recv(1000)
            self._stream.sendall(with_length(stream.encode(stream.Clear())))
        return with_length(stream.encode(check_of(job.id))) in asked

    def wait_for_calm(self):
        eventually(lambda: self.is_asked_about(self.begin()), "a check")


@pytest.fixture(scope="module")
def spy(tmp_path_factory):
    with (
        LocalCluster(tmp_path_factory.mktemp("checks"), reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        yield (spy := Spy(cluster, client))
        spy._stream.close()


def records_for(job):
    return stream.encode(stream.Records(1, "old", packed().pack(key_of(job.id), 1, 0, 0, 0, 0, 1, 1, 1)))


@pytest.mark.slow
@pytest.mark.parametrize("path", ["reports", "rollouts"])
def test_nobody_is_asked_about_a_job_that_was_open_at_a_report_over_plain_http(spy, path):
    spy.wait_for_calm()
    one = {"job": (job := spy.begin()).id, "shard": 1}
    one |= {"estimate": 1, "precision": 1, "n": 1} if path == "reports" else {"rollout": 0, "scores": 1}
    body, node = json.dumps({"worker": "curl", path: [one]}), spy.cluster.config.nodes[0]
    with socket.create_connection((node.host, node.port), 60) as connection:
        head = f"POST /v1/{path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {spy.cluster.token}\r\n"
        connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        assert connection.makefile("rb").read(12) == b"HTTP/1.1 200"
    assert not spy.is_asked_about(job) and list(job.result().counted) == [0, 1]


@pytest.mark.slow
def test_nobody_is_asked_while_an_earlier_sdk_reports(spy):
    spy.wait_for_calm()
    with spy.connect() as old:
        old.sendall(with_length(records_for(job := spy.begin())))
        assert stream.decode_answer(old.recv(1000)[4:]) == stream.Saved(1, [])
        assert not spy.is_asked_about(job) and not select.select([old], [], [], 0)[0]


@pytest.mark.slow
def test_a_forked_child_that_ends_before_it_connects_has_its_report_counted(spy):
    spy.wait_for_calm()
    job = spy.begin()
    if not (child := os.fork()):
        try:
            spy.reporter.report_scores(job.id, 1, [0])
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    spy.is_asked_about(job)
    assert list(job.result().counted) == [0, 1]
    spy.wait_for_calm()
