"""A node frees the connections that it does not need, outlasts its limit on files, and drains at SIGTERM."""

import asyncio
import os
import resource
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlsplit

import psutil
import pytest

import clippool
from clippool.node.local import LocalCluster
from clippool.node.reducer_process import ALLOCATOR
from clippool.server import handshakes
from tests.plain_http import Api, assert_problem

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), reducers=1) as running:
        resource.prlimit(running.reducer_pids("n1")[0], resource.RLIMIT_NOFILE, (256, 256))
        yield running


def api_of(nodes, name):
    return Api(SimpleNamespace(urls=[nodes.url(name)], token=nodes.token))


def connect(nodes, name):
    return socket.create_connection(("127.0.0.1", urlsplit(nodes.url(name)).port))


def until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def test_the_kernel_probes_an_idle_stream(nodes):
    def timers():
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        return {row[5][:2] for row in rows if row[1].endswith(port) and row[3] == "01"}

    port = f":{urlsplit(nodes.url('n2')).port:04X}"
    with clippool.Client(nodes.url("n2"), nodes.token) as client:
        client.connect()
        until(lambda: timers() == {"02"})


def test_idle_streams_make_room_for_new_ones_and_lose_nothing(nodes, name):
    async def main():
        clients = [clippool.AsyncClient(nodes.url("n1"), nodes.token) for _ in range(300)]
        reporters = [client.reporter() for client in clients]
        job = await clients[0].submit(name, shards=600, deadline_s=600)
        for shard, reporter in enumerate(2 * reporters):
            reporter.report(name, shard, 0.5, 80, 20)
            await reporter.flush()
        assert len((await job.result()).counted) == 600
        await asyncio.gather(*(client.close() for client in clients))

    asyncio.run(main())


def test_a_node_at_its_limit_answers_health_checks_and_takes_its_peers_back(nodes):
    api = api_of(nodes, "n1")
    with ExitStack() as stack:
        for _ in range(400):
            stack.enter_context(connect(nodes, "n1"))
        assert [api("GET", path).status for path in ("/healthz", "/livez", "/metrics")] == [200] * 3
        assert api("GET", "/metrics", token=None).status == 401
        assert_problem(api("GET", "/readyz"), 503, "unavailable", "256 open files")
        nodes.kill("n2"), nodes.start("n2"), nodes.wait_healthy()


def test_sigterm_turns_readiness_off_and_answers_the_calls_in_flight(nodes):
    api = api_of(nodes, "n3")
    job = api.submit()
    assert api("GET", "/readyz", token=None).status == 200
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(api.read, job, 60)
        stopping = threads.submit(nodes.stop, "n3")
        until(lambda: api("GET", "/readyz").status == 503)
        assert [api("GET", path).status for path in ("/healthz", "/livez")] == [503, 200]
        api.save(job, [0])
        assert waiting.result()["status"] == "running"
        stopping.result()
    nodes.start("n3"), nodes.wait_healthy()


def test_nodes_are_ready_but_not_healthy_while_the_ledger_has_no_quorum(nodes):
    api, members = api_of(nodes, "n3"), [psutil.Process(nodes.ledger_pid(name)) for name in ("n1", "n2")]
    with ExitStack() as stack:
        for member in members:
            member.suspend(), stack.callback(member.resume)
        until(lambda: api("GET", "/healthz").status == 503)
        assert [api("GET", path).status for path in ("/readyz", "/livez")] == [200, 200]


def test_few_handshakes_are_under_way_and_addresses_take_turns(monkeypatch):
    async def main():
        queue, begun = handshakes.Handshakes(), []
        begins = [lambda at=at: not begun.append(at) for at in range(501)]
        for at, begin in enumerate(begins):
            queue.add("a crowd" if at < 500 else "a probe", begin)
        for turn in range(1, 200):
            await asyncio.sleep(0)
            assert len(begun) == min(turn, handshakes.MAX_UNDER_WAY)
        queue.end(begins[0])
        await asyncio.sleep(0)
        assert (begun[1], len(begun)) == (500, handshakes.MAX_UNDER_WAY + 1)

    monkeypatch.setattr(handshakes, "HOLD_S", 600)
    monkeypatch.setattr(handshakes, "LONG_WAIT_S", 600)
    asyncio.run(main())


def test_a_crowd_of_twice_the_handshakes_that_can_be_made_has_none_made_in_vain(monkeypatch):
    """One takes 10 ms, and its client then needs 0.2 s more of the second for which it waits."""

    def begin(at):
        waits.append(clock.now - at)
        queue.end(begins[at])
        return False

    async def main():
        for step in range(1000):
            for at in step / 100, step / 100 + 0.001:
                begins[at] = partial(begin, at)
                queue.add("a crowd", begins[at])
            clock.now = (step + 1) / 100
            for at in [at for at in begins if at < clock.now - 1]:
                queue.end(begins.pop(at))
            await asyncio.sleep(0)

    clock, queue, begins, waits = SimpleNamespace(now=0.0), handshakes.Handshakes(), {}, []
    monkeypatch.setattr(handshakes, "time", SimpleNamespace(monotonic=lambda: clock.now))
    asyncio.run(main())
    assert len(waits) >= 999 and max(waits) < 0.8


BUFFERS = """
import asyncio, psutil, ssl, uvloop, clippool.server._arenas
loop, context = uvloop.new_event_loop(), ssl.create_default_context()
before = psutil.Process().memory_info().rss
held = [uvloop.loop.SSLProtocol(loop, asyncio.Protocol(), context, None) for _ in range(2000)]
for protocol in held:
    protocol.get_buffer(1)[0] = 1
assert (psutil.Process().memory_info().rss - before) / len(held) < 20_000
(grown := bytearray(b"x" * (2**18 - 1))).extend(b"yz")  # other blocks of that size get there too
assert grown == b"x" * (2**18 - 1) + b"yz"
"""


def test_a_tls_buffer_takes_only_the_pages_that_it_uses():
    subprocess.run([sys.executable, "-c", BUFFERS], env=os.environ | ALLOCATOR, check=True)
