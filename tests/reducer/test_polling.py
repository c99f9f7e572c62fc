"""Sockets that are read together when a batch is due."""

import asyncio
import socket

import uvloop

from clippool.server.polling import READ_BYTES, Poller


class Listener(asyncio.Protocol):
    def __init__(self):
        self.data, self.lost = b"", asyncio.Event()

    def data_received(self, data):
        self.data += data

    def connection_lost(self, exc):
        self.lost.set()


async def polled(poller):
    near, far = socket.socketpair()
    transport, listener = await asyncio.get_running_loop().create_connection(Listener, sock=near)
    poller.add(transport)
    return far, listener


def test_a_paused_socket_is_read_only_on_demand_and_a_resumed_one_at_once():
    async def main():
        poller = Poller()
        far, listener = await polled(poller)
        poller.pause()
        far.send(b"a")
        await asyncio.sleep(0.05)
        assert listener.data == b""
        poller.read()
        assert listener.data == b"a"
        poller.resume()
        far.send(b"b")
        far.close()
        await asyncio.wait_for(listener.lost.wait(), 10)
        assert listener.data == b"ab"

    uvloop.run(main())


def test_a_socket_with_much_to_read_goes_back_to_the_event_loop():
    async def main():
        poller, data = Poller(), bytes(range(256)) * (READ_BYTES // 64)
        far, listener = await polled(poller)
        poller.pause()
        far.sendall(data)
        far.close()
        poller.read()
        await asyncio.wait_for(listener.lost.wait(), 10)
        assert listener.data == data

    uvloop.run(main())


def test_a_protocol_that_raises_loses_its_connection_and_the_others_are_still_read():
    async def main():
        poller, errors = Poller(), []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        (bad, failing), (good, listener) = await polled(poller), await polled(poller)
        failing.data = None
        with bad, good:
            bad.send(b"a")
            poller.read()
            good.send(b"b")
            poller.read()
            await asyncio.wait_for(failing.lost.wait(), 10)
        assert listener.data == b"b" and [one["protocol"] for one in errors] == [failing]

    uvloop.run(main())
