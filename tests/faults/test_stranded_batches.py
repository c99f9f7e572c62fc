"""A request that a link delivers late, and ahead of its sender's hang-up."""

import asyncio
import fcntl
import http.client
import json
import re
import socket
import termios
import time
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from clippool.client.transport.address import Access
from clippool.client.transport.plain import PlainHttp
from clippool.node.local import LocalCluster
from clippool.server.presence import LEAST_TIME_OUT_S
from clippool.wire.frames import with_length
from clippool.wire.stream import NONCE_HEADER, SWITCHED, Call, encode, upgrade_request
from tests.node.harness import eventually
from tests.plain_http import Api, new_id, report
from tests.reducer.test_presence import DROP_ALL, DROP_NONE, drop

pytestmark = pytest.mark.integration

FAST_PATH, GENERAL_SERVER = {}, {"Content-Encoding": "identity"}


def post(connection, cluster, job, shard, headers):
    body = json.dumps({"worker": "w", "reports": [report(job, shard)]}).encode()
    connection.request("POST", "/v1/reports", body, headers | {"Authorization": f"Bearer {cluster.token}"})


@pytest.mark.parametrize("headers", [FAST_PATH, GENERAL_SERVER], ids=["fast path", "general server"])
@pytest.mark.parametrize("is_reused", [False, True], ids=["new", "reused"])
def test_a_batch_is_not_taken_from_a_sender_that_cannot_be_reached(cluster, headers, is_reused):
    """To the node, a sender that hears nothing is like one whose hang-up is still on its way."""
    api = Api(cluster)
    job, connection = api.submit(3), http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc, timeout=60)
    connection.connect()
    if is_reused:
        post(connection, cluster, job, 0, headers)
        assert json.load(connection.getresponse())["saved"] == 1
        time.sleep(LEAST_TIME_OUT_S)
    drop(connection.sock, DROP_ALL)
    post(connection, cluster, job, 1, headers)
    api.urls = cluster.urls[:1]
    for _ in range(3):  # these are read after it
        api.save(job, [2])
    assert not any(first <= 1 <= last for first, last in api.read(job)["progress"]["counted"])

    drop(connection.sock, DROP_NONE)
    while (answer := connection.getresponse()).status == 503:
        answer.read()
        post(connection, cluster, job, 1, headers)
    assert json.load(answer)["saved"] == 1
    connection.close()


def test_the_sdk_repeats_a_request_whose_node_stopped_after_the_first_byte_of_its_answer():
    async def run():
        writers, answers = [], asyncio.Queue()

        async def serve(reader, writer):
            head = await reader.readuntil(b"\r\n\r\n")
            assert re.match(b"GET /x ", head)
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n" if writers else b"H")
            writers.append(writer)

        async with await asyncio.start_server(serve, "127.0.0.1") as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            plain = PlainHttp(Access.of(url, "token", None).addresses()[0], answers.put_nowait)
            plain.send(Call(1, "GET", "/x"))
            answer = await answers.get()
            plain.close()
            for writer in writers:
                writer.close()
        return answer.status

    assert asyncio.run(run()) == 200


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/jobs/{job}/redo", {"shards": [0], "request": "again"}),
        ("/v1/jobs/{job}/close", {"generation": 0}),
        ("/v1/jobs/{job}/failures", {"shard": 1, "error": "old", "generation": 0}),
        ("/v1/workers/ban", {}),
    ],
)
def test_nor_is_a_change_that_has_a_name(cluster, path, body):
    api = Api(cluster)
    job, connection = api.submit(3), http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc, timeout=60)
    api.save(job, [0])
    connection.connect()
    drop(connection.sock, DROP_ALL)
    headers = {"Authorization": f"Bearer {cluster.token}", NONCE_HEADER: "once"}
    connection.request("POST", path.format(job=job), json.dumps(body or {"worker": job}).encode(), headers)
    api.urls = cluster.urls[:1]
    for _ in range(3):  # these are read after it, and wait for the same replicas and ledger
        assert api("POST", "/v1/workers/clear", {"worker": new_id()}).status == 200
        assert api("POST", f"/v1/jobs/{api.submit()}/redo", {"shards": [0]}).status == 200
    progress, workers = api.read(job)["progress"], api("GET", "/v1/workers").json["workers"]
    connection.close()
    assert (progress["generation"], progress["map_ended"], progress["failures"]) == (0, False, [])
    assert job not in [one["name"] for one in workers]


def test_a_node_that_stood_still_takes_no_submit_from_a_stream_that_it_cannot_reach(tmp_path):
    with LocalCluster(tmp_path, reducers=1) as cluster:
        api, job, address = Api(cluster), new_id(), urlsplit(cluster.urls[0])
        with socket.create_connection((address.hostname, address.port), timeout=60) as caller:
            caller.sendall(upgrade_request(address.netloc, cluster.token))
            assert caller.recv(len(SWITCHED), socket.MSG_WAITALL) == SWITCHED
            cluster.pause(cluster.names[0])
            submit = Call(1, "PUT", f"/v1/jobs/{job}", b'{"shards": 1, "deadline_s": 600}')
            caller.sendall(with_length(encode(submit)))
            eventually(lambda: not any(fcntl.ioctl(caller, termios.TIOCOUTQ, bytes(4))))
            drop(caller, DROP_ALL)
            time.sleep(2 * LEAST_TIME_OUT_S)
            cluster.resume(cluster.names[0])
            cluster.wait_healthy()
            api.urls = cluster.urls[:1]
            for _ in range(3):  # these are read after it
                api.submit()
            assert api("GET", f"/v1/jobs/{job}").status == 404


@pytest.mark.parametrize("headers", [FAST_PATH, GENERAL_SERVER], ids=["fast path", "general server"])
def test_a_node_that_dies_after_the_first_byte_of_its_answer_breaks_the_connection(tmp_path, headers):
    """A plain end would leave a malformed answer, which few senders take for a reason to repeat the call."""
    with LocalCluster(tmp_path, reducers=1) as cluster:
        job, netloc = Api(cluster).submit(3), urlsplit(cluster.urls[0]).netloc
        whole, cut_short = (http.client.HTTPConnection(netloc, timeout=60) for _ in range(2))
        post(whole, cluster, job, 0, headers)
        assert json.load(whole.getresponse())["saved"] == 1
        cluster.pause(*cluster.names[1:])
        post(cut_short, cluster, job, 1, headers)
        assert cut_short.sock.recv(1, socket.MSG_PEEK) == b"H"
        cluster.kill(*cluster.names)
        with pytest.raises(ConnectionResetError), closing(cut_short):
            cut_short.getresponse()
        with closing(whole):
            assert whole.sock.recv(1) == b""
