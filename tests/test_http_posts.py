"""Connections that begin by posting reports, and then do whatever else HTTP allows."""

import json
import socket
import time

import h11
import pytest

from clippool.server.posts import plain_head
from tests.node.harness import cli, eventually
from tests.plain_http import Api

pytestmark = pytest.mark.integration


@pytest.fixture
def wire(cluster, client, name):
    client.submit(name, shards=100, deadline_s=600, value_range=(0, 1))
    node = cluster.config.nodes[0]
    with socket.create_connection((node.host, node.port), timeout=60) as sock:
        yield Wire(sock, cluster.token, name)


class Wire:
    def __init__(self, sock, token, job):
        self.sock, self.token, self.job, self.unread = sock, token, job, b""

    def post(self, *shards, more="", token=None, **fields):
        values = {"job": self.job, "estimate": 0.5, "precision": 4, "n": 2} | fields
        body = json.dumps({"reports": [values | {"shard": shard} for shard in shards]})
        head = (
            f"POST /v1/reports HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {token or self.token}\r\n{more}"
        )
        return f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode()

    def answer(self):
        parser, body = h11.Connection(h11.CLIENT), b""
        parser.send(h11.Request(method="GET", target="/", headers=[("Host", "h")]))
        parser.send(h11.EndOfMessage())
        parser.receive_data(self.unread or self.sock.recv(2**16))
        while not isinstance(event := parser.next_event(), h11.EndOfMessage):
            if event is h11.NEED_DATA:
                parser.receive_data(self.sock.recv(2**16))
            elif isinstance(event, h11.Response):
                status = event.status_code
            elif isinstance(event, h11.Data):
                body += event.data
        self.unread = parser.trailing_data[0]
        return status, json.loads(body)

    def ask(self, request):
        self.sock.sendall(request)
        return self.answer()


def saved(count):
    return 200, {"saved": count, "refused": []}


def test_batches_of_every_kind_and_then_another_call_share_a_connection(wire):
    assert wire.ask(wire.post(0, 1)) == saved(2)
    assert wire.ask(wire.post(2, sample="named")) == saved(1)
    assert wire.ask(wire.post()) == saved(0)
    for flawed in wire.post(3, estimate=7), wire.post(3, estimate="text"):
        assert [one["code"] for one in wire.ask(flawed)[1]["refused"]] == ["invalid"]
    assert wire.ask(wire.post(0, estimate=0.25))[1]["conflicting"] == [0]
    assert wire.ask(wire.post(3)[:-1] + b"]")[0] == 400
    assert wire.ask(wire.post(3, token="wrong"))[0] == 401
    get = f"GET /v1/jobs/{wire.job} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {wire.token}\r\n\r\n"
    assert wire.ask(get.encode())[1]["status"] == "running"
    assert wire.ask(wire.post(4)) == saved(1)


def test_a_revoked_token_stops_working_on_a_connection_that_is_open(wire, cluster, name):
    token = cli("cluster", "token", "add", cluster.dir, name, "--roles", "report").stdout.strip()
    api = Api(cluster)
    eventually(
        lambda: all(api("POST", "/v1/reports", {"reports": []}, token).status == 200 for _ in api.urls)
    )
    assert wire.ask(wire.post(0, token=token)) == saved(1)
    cli("cluster", "token", "revoke", cluster.dir, name)
    eventually(lambda: wire.ask(wire.post(0, token=token))[0] == 401)


@pytest.mark.parametrize("cut", [10, -5])
def test_a_request_may_come_in_pieces(wire, cut):
    assert wire.ask(wire.post(0)) == saved(1)
    wire.sock.sendall((request := wire.post(1, 2))[:cut])
    time.sleep(0.1)
    assert wire.ask(request[cut:]) == saved(2)


@pytest.mark.parametrize("gap_s", [0, 0.0005])
def test_requests_that_do_not_wait_for_their_answers_are_answered_in_order(wire, gap_s):
    wire.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for count in range(1, 9):
        wire.sock.sendall(wire.post(*range(count)))
        time.sleep(gap_s)
    assert [wire.answer() for _ in range(8)] == [saved(count) for count in range(1, 9)]


@pytest.mark.parametrize(
    "more",
    [
        "Content-Length: 5", "Transfer-Encoding: chunked", "Transfer-Encoding : chunked", " folded",
        "Content-Encoding: gzip", "Expect: 100-continue", "Connection: close", "X: a\nContent-Length: 9",
        "Proxy-Connection: close",
    ],
)  # fmt: skip
def test_a_head_that_could_be_read_in_two_ways_or_asks_for_more_is_left_to_the_general_server(more):
    head = b"POST /v1/reports HTTP/1.1\r\nHost: h\r\nContent-Length: 5"
    assert plain_head(head).length == 5
    assert plain_head(head + b"\r\n" + more.encode()) is None
