"""Waits outlast outages, and one silent or refusing path does not hold a client up."""

import asyncio
import os
import re
import socket
import subprocess
import sys
from contextlib import asynccontextmanager, suppress
from itertools import count

import numpy as np
import pytest

from clippool import AsyncClient
from clippool.client.transport import channel, plain
from clippool.model.codec import to_json
from clippool.model.rows import REPORT
from tests.client.fake_node import TOKEN, FakeNode, on_fakes, problem, until

pytestmark = pytest.mark.integration


@asynccontextmanager
async def proxy(serve):
    """`serve(number, reader, writer)` gets each connection."""
    numbers, tasks = count(), []

    async def accept(reader, writer):
        tasks.append(asyncio.current_task())
        with suppress(asyncio.CancelledError, asyncio.IncompleteReadError, ConnectionError):
            await serve(next(numbers), reader, writer)
        writer.close()

    server = await asyncio.start_server(accept, "127.0.0.1", 0)
    try:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    finally:
        server.close()
        for task in tasks:
            task.cancel()


def answer(writer, status, kind, body):
    writer.write(
        b"HTTP/1.1 %d X\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s" % (status, kind, len(body), body)
    )


def plain_http(refuses_upgrades=False, silent_calls=0):
    calls = count()

    async def serve(_, reader, writer):
        while head := await reader.readuntil(b"\r\n\r\n"):
            if length := re.search(rb"Content-Length: (\d+)", head):
                await reader.readexactly(int(length[1]))
            if refuses_upgrades and b"Upgrade" in head:
                answer(writer, 403, b"text/html", b"<html>")
            elif b"/v1/stream" in head:
                answer(writer, 404, b"application/problem+json", problem("not_found", "no route"))
            elif b"/healthz" in head or next(calls) >= silent_calls:
                answer(writer, 200, b"text/plain", b"ok")

    return serve


def test_a_proxy_that_refuses_upgrades_gets_plain_http():
    async def main():
        async with proxy(plain_http(refuses_upgrades=True)) as url, AsyncClient(url, TOKEN) as client:
            return await asyncio.gather(client.call("GET", "/"), return_exceptions=True)

    assert getattr(asyncio.run(main())[0], "body", None) == b"ok"


@pytest.mark.parametrize("body", [b"", bytes(500_000)], ids=["small", "large"])
def test_over_plain_http_a_silent_node_is_not_waited_for(monkeypatch, body):
    monkeypatch.setattr(plain, "FIRST_TIMEOUT_S", 1000)

    async def main():
        async with proxy(plain_http(silent_calls=2)) as url, AsyncClient(url, TOKEN, timeout=10) as client:
            return (await client.call("POST", "/", body)).body

    assert asyncio.run(main()) == b"ok"


@on_fakes(1)
async def test_a_lone_url_gets_more_connections_while_all_are_silent(nodes, monkeypatch):
    monkeypatch.setattr(channel, "DEAD_S", 1000)

    async def serve(number, reader, writer):
        await (asyncio.sleep(1000) if number < 3 else nodes[0].serve(reader, writer))

    async with proxy(serve) as url, AsyncClient(url, TOKEN, timeout=10) as client:
        await client.connect()


@on_fakes(1)
async def test_a_token_that_one_node_does_not_know_is_shown_to_the_next(nodes):
    async def serve(_, reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        answer(writer, 401, b"application/problem+json", problem("unauthorized", "unknown token"))

    async with proxy(serve) as url:
        for _ in range(2):  # which start at different nodes
            async with AsyncClient([url, nodes[0].url], TOKEN) as client:
                await client.connect()


@on_fakes(2)
async def test_an_upload_over_a_slow_line_is_sent_once(nodes, monkeypatch):
    monkeypatch.setattr(channel, "USUAL_BYTES_PER_S", 2**20)
    received = []

    class Slow:
        def __init__(self, reader):
            self.readuntil, self.reader = reader.readuntil, reader

        async def readexactly(self, size):
            received.append(size)
            parts = []
            for at in range(0, size, 4000):
                parts.append(await self.reader.readexactly(min(4000, size - at)))
                await asyncio.sleep(0.01)
            return b"".join(parts)

    async def serve(reader, writer):
        await FakeNode.serve(nodes[0], Slow(reader), writer)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8000)
        server = await asyncio.start_server(serve, sock=listener, limit=4000)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        async with AsyncClient(url, TOKEN) as client, client.reporter() as reporter:
            reporter.report_rows(np.zeros(17_000, REPORT))
        server.close()
    assert sum(size > 1000 for size in received) == 1


def serve_job(node, job):
    node.answer = lambda request, answer=node.answer: _with_body(answer(request), to_json(job))


def _with_body(reply, body):
    if reply:
        reply.body = body
    return reply


@on_fakes(1)
async def test_a_new_clients_wait_outlasts_an_outage_and_says_so(nodes, client, name, caplog):
    serve_job(nodes[0], client.submit(name, shards=1, deadline_s=600).cancel())
    nodes[0].kill()
    async with AsyncClient(nodes[0].url, TOKEN) as new:
        waiting = asyncio.create_task(new.job(name).wait())
        await until(lambda: waiting.done() or "nothing is listening" in caplog.text)
        await nodes[0].start(nodes[0].port)
        assert (await waiting).status == "cancelled"


@on_fakes(1)
async def test_the_result_verb_outlasts_an_outage_at_its_start(nodes, client, name):
    serve_job(nodes[0], client.submit(name, shards=1, deadline_s=600).cancel())
    nodes[0].status = 503
    env = os.environ | {"CLIPPOOL_URL": nodes[0].url, "CLIPPOOL_TOKEN": TOKEN}
    command = [sys.executable, "-m", "clippool", "result", name]
    verb = await asyncio.create_subprocess_exec(*command, env=env, stdout=-1, stderr=-1)
    await verb.stderr.readline()
    nodes[0].status = 200
    await verb.communicate()
    assert verb.returncode == 3


@on_fakes(1)
async def test_a_client_that_cancels_many_waits_leaves_them_on_the_node_briefly(nodes):
    nodes[0].hold = True
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        await client.connect()
        for total in 1000, 2000:
            waits = [asyncio.create_task(client.job("j").wait()) for _ in range(1000)]
            await until(lambda total=total: len({call.id for call in nodes[0].calls}) >= total)
            for wait in waits:
                wait.cancel()
            await asyncio.wait(waits)
    assert float(nodes[0].calls[-1].target.rpartition("=")[2]) < 1


def test_wanted_exits_3_for_a_job_with_no_estimate(cluster, client, name):
    client.submit(name, shards=1, deadline_s=600).cancel()
    command = [sys.executable, "-m", "clippool", "wanted", name]
    assert subprocess.run(command, env=os.environ | cluster.env(), capture_output=True).returncode == 3


def test_over_plain_http_a_wait_is_held_for_under_a_second():
    heads = []

    async def serve(_, reader, writer):
        while b"/v1/stream" in (head := await reader.readuntil(b"\r\n\r\n")):
            answer(writer, 404, b"application/problem+json", problem("not_found", "no route"))
        heads.append(head.split()[1])

    async def main():
        async with proxy(serve) as url, AsyncClient(url, TOKEN) as client:
            waiting = asyncio.create_task(client.job("j").wait())
            await until(lambda: heads)
            waiting.cancel()

    asyncio.run(main())
    assert float(heads[0].rpartition(b"=")[2]) < 1
