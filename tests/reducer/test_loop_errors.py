"""Which errors in the event loop's callbacks stop a reducer."""

import asyncio
import socket

import pytest
import uvloop

from clippool.server import main


def raise_a_bug(_transport):
    raise RuntimeError("a bug")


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
