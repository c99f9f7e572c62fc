"""Every byte of a request that is not whole yet counts toward the budget, with or without a token."""

import asyncio
import gzip

import pytest

from clippool.server import buffers, http
from clippool.server.auth import Auth
from clippool.server.http import Http
from clippool.server.routing import Response, Route, Router

pytestmark = pytest.mark.integration

WHOLE = b"POST /echo HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nbody"
HALF = b"GET /healthz HTTP/1.1\r\nHost: h\r\n" + b"X: %b\r\n" % (b"a" * 1000) * 20


async def echo(request):
    return Response(request.body)


def serve(scenario):
    async def run():
        router = Router(Auth({}))
        router.add(
            [Route("POST", "/echo", None, echo), Route("GET", "/wait", None, lambda _: asyncio.sleep(600))]
        )
        async with await asyncio.get_running_loop().create_server(
            Http(router).protocol, "127.0.0.1"
        ) as server:
            async with asyncio.timeout(30):
                await scenario(router.arriving, server.sockets[0].getsockname())

    asyncio.run(run())


async def until(check):
    while not check():
        await asyncio.sleep(0.001)


@pytest.mark.parametrize("before", [b"", WHOLE], ids=["first", "behind a whole request"])
def test_half_sent_heads_are_dropped_past_the_budget(monkeypatch, before):
    monkeypatch.setattr(buffers, "MAX_BYTES", 5 * len(HALF) + 1000)

    async def scenario(arriving, address):
        links = [await asyncio.open_connection(*address) for _ in range(12)]
        for reader, writer in links:
            writer.write(before + HALF)
            if before:
                await reader.readuntil(b"body")
        await until(lambda: arriving.dropped >= 7)
        assert arriving.held_bytes <= buffers.MAX_BYTES
        for _, writer in links:
            writer.close()
        await until(lambda: not arriving.held_bytes)

    serve(scenario)


def test_a_body_that_there_is_no_room_for_is_refused_and_only_a_stalled_one_is_dropped(monkeypatch):
    monkeypatch.setattr(buffers, "MAX_BYTES", 25_000)
    monkeypatch.setattr(http, "REFUSED_STALL_S", 600, raising=False)
    head, half = b"POST /echo HTTP/1.1\r\nHost: h\r\nContent-Length: 20000\r\n\r\n", bytes(10_000)

    async def begin_three(arriving, address):
        links, dropped = [await asyncio.open_connection(*address) for _ in range(3)], arriving.dropped
        for count, (_, writer) in enumerate(links, 1):
            writer.write(head + half)
            # Not `>=`: until its handler has taken the body, a connection also holds its parsed head.
            await until(lambda: arriving.held_bytes // 1000 == count * 10 or arriving.dropped > dropped)  # noqa: B023
        return links

    async def scenario(arriving, address):
        statuses = []
        for reader, writer in await begin_three(arriving, address):
            monkeypatch.setattr(buffers, "MAX_BYTES", 10**6)
            writer.write(half)
            statuses.append((await reader.readline())[9:12])
            writer.close()
        assert sorted(statuses) == [b"200", b"200", b"429"]
        await until(lambda: not arriving.held_bytes)
        monkeypatch.setattr(buffers, "MAX_BYTES", 25_000)
        monkeypatch.setattr(http, "REFUSED_STALL_S", 0.01)
        links = await begin_three(arriving, address)
        await until(lambda: any(reader.at_eof() or reader.exception() for reader, _ in links))
        for _, writer in links:
            writer.close()

    serve(scenario)


def test_a_connection_holds_nothing_once_its_requests_are_served():
    async def scenario(arriving, address):
        reader, writer = await asyncio.open_connection(*address)
        for _ in range(50):
            writer.write(WHOLE)
            await reader.readuntil(b"body")
        assert arriving.held_bytes == 0
        writer.close()

    serve(scenario)


def test_a_pipelined_body_counts_as_inflated():
    body = gzip.compress(bytes(50_000))
    head = b"POST /echo HTTP/1.1\r\nHost: h\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % len(
        body
    )

    async def scenario(arriving, address):
        _, writer = await asyncio.open_connection(*address)
        writer.write(b"GET /wait HTTP/1.1\r\nHost: h\r\n\r\n" + (head + body) * 4)
        await until(lambda: arriving.held_bytes >= 200_000)
        writer.close()

    serve(scenario)
