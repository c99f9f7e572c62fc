"""Nodes and clients connect though a name's lookups outlast their time-outs, or never end."""

import asyncio
import socket
import threading
from collections import Counter
from contextlib import suppress

import pytest

from clippool.client.transport.address import Access
from clippool.client.transport.dial import dial
from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.server import network
from clippool.server.network import TcpNetwork
from clippool.wire import hosts

pytestmark = pytest.mark.integration


class Names:
    """A lookup of a name under .test ends only when the test lets one end."""

    def __init__(self):
        self.asked, self.may_end, self.answer = Counter(), threading.Semaphore(0), ["127.0.0.1"]
        self._real = socket.getaddrinfo

    def __call__(self, host, *args, **options):
        if not str(host).endswith(".test"):
            return self._real(host, *args, **options)
        self.asked[host] += 1
        if host != "quick.test":
            self.may_end.acquire()
        if isinstance(self.answer, Exception):
            raise self.answer
        return [found for one in self.answer for found in self._real(one, *args, **options)]


@pytest.fixture
def names(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", names := Names())
    monkeypatch.setattr(hosts, "_latest", {})
    return names


def run(names, scenario):
    async def main():
        async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1") as server:
            try:
                async with asyncio.timeout(30):
                    await scenario(server.sockets[0].getsockname()[1])
            finally:
                names.may_end.release(100_000)

    asyncio.run(main())


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


async def reach(host, port, timeout_s=None):
    async with asyncio.timeout(timeout_s):
        (await dial(Access.of(f"http://{host}:{port}", "token", None).addresses()[0])).transport.abort()


def test_a_name_that_gets_no_answer_holds_up_no_other(names):
    async def scenario(port):
        for _ in range(100):
            with suppress(TimeoutError):
                await reach("dead.test", port, 0.001)
        await reach("quick.test", port)
        await until(lambda: names.asked["dead.test"])
        assert names.asked["dead.test"] == 1

    run(names, scenario)


def test_a_reducer_links_up_by_a_lookup_that_outlasted_its_dial(names, monkeypatch):
    async def scenario(_):
        first, second = (TcpNetwork(name, "secret", None) for name in ("n1/0", "n2/0"))
        for one in first, second:
            one.listen(lambda *_: None, lambda _: None)
        await second.serve("127.0.0.1", 0)
        port = second._server.sockets[0].getsockname()[1]
        first.set_nodes([Node(name="n2", host="slow.test", port=port - 4, reducers=1, ledger=False)])
        await until(lambda: names.asked)
        await asyncio.sleep(network.DIAL_TIMEOUT_S + network.REDIAL_S / 2)  # that dial has timed out
        names.may_end.release()
        await until(lambda: first.send("n2/0", b"x") and second.send("n1/0", b"x"))
        first.set_nodes([])
        await until(lambda: not second.send("n1/0", b"x"))
        second._server.close()

    monkeypatch.setattr(network, "REDIAL_S", 0.5)
    run(names, scenario)


def test_an_address_stands_in_while_lookups_fail_until_its_name_is_gone(names, monkeypatch):
    async def scenario(port):
        await reach("quick.test", port)
        names.answer = socket.gaierror(socket.EAI_AGAIN, "no server answers")
        await reach("quick.test", port)
        names.answer = socket.gaierror(socket.EAI_NONAME, "not known")
        with pytest.raises(Unavailable, match="not known"):
            await reach("quick.test", port)

    monkeypatch.setattr(hosts, "FRESH_WAIT_S", 30)
    run(names, scenario)


def test_a_name_that_has_moved_is_followed_and_each_address_is_tried(names, monkeypatch):
    async def scenario(port):
        names.answer = ["127.0.0.2"]
        with pytest.raises(Unavailable, match="nothing is listening"):
            await reach("quick.test", port)
        names.answer = ["127.0.0.3", "127.0.0.1"]
        await reach("quick.test", port)

    monkeypatch.setattr(hosts, "FRESH_WAIT_S", 30)
    run(names, scenario)
