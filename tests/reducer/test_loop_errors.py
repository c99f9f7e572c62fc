"""Which errors in the event loop's callbacks stop a reducer."""

import asyncio
import errno
import socket

import pytest
import uvloop
from aiohttp import web

from clippool.server import main
from clippool.server.auth import Auth
from clippool.server.http import Http
from clippool.server.routing import Router
from tests.reducer.test_network import pair, until


def raise_a_bug(_transport):
    raise RuntimeError("a bug")


@pytest.mark.integration
@pytest.mark.parametrize(
    ("number", "stops"),
    [(errno.ECONNRESET, False), (errno.ENOTCONN, False), (errno.ENOMEM, True), (errno.EIO, True)],
)
@pytest.mark.parametrize("is_in_a_frame", [False, True])
def test_only_a_network_error_passes_for_one(monkeypatch, number, stops, is_in_a_frame):
    deaths, raised = [], []
    monkeypatch.setattr(main, "_die", lambda *why: deaths.append(why))

    def fail(*_):
        raised.append(number)
        raise OSError(number, "planted")

    async def run():
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(main._on_loop_error)
        if is_in_a_frame:
            a, b = await pair(["secret", "secret"])
            b.network.on_frame = fail
            await until(lambda: a.network.send("b/0", b"ask"))
        else:
            loop.call_soon(fail)
        await until(lambda: raised)

    uvloop.run(run())
    assert bool(deaths) == stops


@pytest.mark.parametrize(
    ("callback", "stops"), [(lambda transport: transport.write(b"x"), False), (raise_a_bug, True)]
)
def test_a_write_to_a_closed_connection_is_spared_and_a_bug_is_not(monkeypatch, caplog, callback, stops):
    deaths = []
    monkeypatch.setattr(main, "_die", lambda *why: deaths.append(why))

    async def run():
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(main._on_loop_error)
        near, far = socket.socketpair()
        with far:
            transport, _ = await loop.create_connection(asyncio.Protocol, sock=near)
        transport.abort()
        await asyncio.sleep(0.01)
        loop.call_soon(callback, transport)
        await asyncio.sleep(0.01)

    uvloop.run(run())
    assert [record.exc_info[0] for record in caplog.records] == [RuntimeError]
    assert bool(deaths) == stops


def test_an_error_that_escapes_the_http_parser_only_closes_its_connection(monkeypatch):
    """aiohttp 3.13 raises this for a request whose target is `http://[`."""

    def parse(_self, _data):
        raise ValueError("Invalid IPv6 URL")

    deaths = []
    monkeypatch.setattr(main, "_die", lambda *why: deaths.append(why))
    monkeypatch.setattr(web.RequestHandler, "data_received", parse)

    async def run():
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(main._on_loop_error)
        near, far = socket.socketpair()
        with far:
            far.setblocking(False)
            await loop.create_connection(Http(Router(Auth({}))).protocol, sock=near)
            far.send(b"GET http://[ HTTP/1.1\r\nHost: h\r\n\r\n")
            assert await asyncio.wait_for(loop.sock_recv(far, 100), 10) == b""

    uvloop.run(run())
    assert not deaths
