"""A loop that lags opens several connections in each turn."""

import asyncio
import resource
import socket
from contextlib import ExitStack
from unittest.mock import Mock

import pytest
import uvloop

from clippool.server.listener import Listener
from clippool.server.opening import ClientPort
from clippool.wire.sockets import reset_at_close

pytestmark = pytest.mark.integration

CLIENTS = 64


def port_that_lags(lag_s, tls=None):
    return ClientPort(Mock(**{"peers.lag_s.return_value": lag_s}), Mock(), Mock(), Mock(), tls)


async def turns_to_accept(lag_s, *, some_leave=False):
    class Noting(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport = transport

        def data_received(self, _):
            option = self.transport.get_extra_info("socket").getsockopt
            options.append(option(socket.IPPROTO_TCP, socket.TCP_NODELAY))
            options.append(option(socket.SOL_SOCKET, socket.SO_KEEPALIVE))
            self.transport.close()

    options, turns = [], 0
    server = await Listener(Noting, port_that_lags(lag_s).openings_per_turn).listen("127.0.0.1", 0, 128)
    with ExitStack() as stack:
        for number in range(CLIENTS):
            if some_leave and number % 2:
                with socket.create_connection(server.sockets[0].getsockname()) as leaver:
                    reset_at_close(Mock(is_closing=bool, get_extra_info=Mock(return_value=leaver)))
            stack.enter_context(socket.create_connection(server.sockets[0].getsockname())).sendall(b"x")
        async with asyncio.timeout(60):
            while len(options) < 2 * CLIENTS:
                await asyncio.sleep(0)
                turns += 1
    server.close()
    await asyncio.sleep(0)
    assert all(options)
    return turns


@pytest.mark.parametrize("some_leave", [False, True])
def test_a_loop_that_lags_accepts_waiting_clients_in_a_few_turns(some_leave):
    assert uvloop.run(turns_to_accept(0.1, some_leave=some_leave)) < CLIENTS / 2


def test_a_quick_loop_accepts_one_in_a_turn():
    assert port_that_lags(0.002).openings_per_turn() == port_that_lags(0.01, Mock()).openings_per_turn() == 1


def test_few_are_accepted_at_once_near_the_limit_on_files(monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (2, 2))
    assert uvloop.run(turns_to_accept(0.1)) >= CLIENTS / 2


def test_a_loop_that_lags_begins_several_handshakes_in_a_turn():
    async def scenario():
        port, begun = port_that_lags(0.09, Mock()), []
        for number in range(12):
            port.handshakes.add("here", lambda number=number: not begun.append(number))
        for count in 5, 10, 12, 12:
            await asyncio.sleep(0)
            assert begun == list(range(count))

    asyncio.run(scenario())
