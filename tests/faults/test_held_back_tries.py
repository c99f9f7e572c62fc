"""A change's first try is held back, with its hang-up, until after the opposite call."""

import asyncio
import re
import socket
import time
from contextlib import closing, suppress
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest

import clippool
from clippool.client.transport import plain
from clippool.client.transport.address import Access
from clippool.client.transport.channel import Channel
from clippool.client.transport.leases import Leases
from clippool.client.transport.plain import PlainHttp
from clippool.node.local import LocalCluster
from clippool.reducer.meter import STANDSTILL_S
from clippool.wire import stream
from clippool.wire.frames import LENGTH
from tests.node.harness import cli, eventually
from tests.plain_http import Api

pytestmark = [pytest.mark.integration, pytest.mark.xdist_group("held-back-tries")]

SPEC = {"shards": 2, "deadline_s": 600}


class Line:
    """One connection through the proxy."""

    def __init__(self, to_node):
        self.to_node, self.held, self.is_read = to_node, b"", asyncio.Event()


class Proxy:
    """It holds back each connection from when that carries `mark`. No node ever sees such a one end."""

    timeout_s = 0.05  # in which a client can send a try

    def __init__(self, url):
        self._node, self._lines = urlsplit(url), []
        self.mark, self.holds_all = None, False

    async def serve(self, from_client, to_client):
        from_node, to_node = await asyncio.open_connection(self._node.hostname, self._node.port)
        self._lines.append(line := Line(to_node))
        with suppress(asyncio.CancelledError):
            await asyncio.gather(
                self._up(from_client, line), self._down(from_node, to_client, line), return_exceptions=True
            )
        to_node.close()
        to_client.close()

    async def _up(self, from_client, line):
        while data := await from_client.read(2**16):
            if line.held or (self.mark and self.mark in data):
                line.held, self.mark = line.held + data, self.mark if self.holds_all else None
            else:
                line.to_node.write(data)

    async def _down(self, from_node, to_client, line):
        to_client.write(await from_node.readuntil(b"\r\n\r\n"))
        while head := await from_node.readexactly(LENGTH.size):
            frame = await from_node.readexactly(*LENGTH.unpack(head))
            if not line.held:
                to_client.write(head + frame)
            elif getattr(stream.decode_from_node(frame), "id", 0) > 0:
                line.is_read.set()

    async def release(self):
        """Returns once the node has carried out each held try, or has asked its caller."""
        held = [line for line in self._lines if line.held]
        assert held
        for line in held:
            line.to_node.write(line.held)
            await asyncio.wait_for(line.is_read.wait(), 60)


class PlainProxy(Proxy):
    """It also passes on no upgrade, so the SDK falls back on plain HTTP."""

    timeout_s = 2

    async def _up(self, from_client, line):
        async def read(size):
            return re.sub(rb"(?i)\r\n(connection: )?upgrade[^\r]*", b"", await from_client.read(size))

        await super()._up(SimpleNamespace(read=read), line)

    async def _down(self, from_node, to_client, line):
        while data := await from_node.read(2**16):
            if not line.held:
                to_client.write(data)
            elif b"\r\n\r\n" in data:
                line.is_read.set()


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("held"), reducers=1) as cluster:
        token = cli("cluster", "token", "add", cluster.dir, "red", "--roles", "admin,submit").stdout.strip()
        api = Api(cluster)
        eventually(lambda: all(api("GET", "/v1/cluster", token=token).status == 200 for _ in cluster.urls))
        yield cluster.urls[0], token


async def share(proxy, _, job):
    proxy.mark = b"/share"
    await job.share("blue")
    await job.unshare("blue")
    await proxy.release()
    assert await job.shared_with() == []


async def cancelled_share(proxy, _, job):
    proxy.mark, proxy.holds_all = b"/share", True
    sharing = asyncio.create_task(job.share("blue"))
    while not any(line.held for line in proxy._lines):
        await asyncio.sleep(0.001)
    sharing.cancel()
    await asyncio.wait([sharing])
    await job.unshare("blue")
    await proxy.release()
    proxy.mark = None
    assert await job.shared_with() == []


async def label(proxy, _, job):
    proxy.mark = b"/labels"
    await job.label({"age": "old"})
    await job.label({"age": "new"})
    await proxy.release()
    assert await job.labels() == {"age": "new"}


async def refused_delete(proxy, client, job):
    proxy.mark = b"DELETE"
    assert (await client.call("DELETE", f"/v1/jobs/{job.id}")).status == 409
    await job.cancel()
    await proxy.release()
    assert (await job.status()).status == "cancelled"


async def quota(proxy, client, _):
    proxy.mark = b"/quota"
    await client.set_quota("red", open_jobs=0)
    await client.set_quota("red")
    await proxy.release()
    assert await client.quotas() == {}


async def refused_submit(proxy, client, job):
    await client.set_quota("red", open_jobs=0)
    proxy.mark = b"PUT"
    with pytest.raises(clippool.OverQuota):
        await client.submit(f"{job.id}-2", **SPEC)
    await client.set_quota("red", open_jobs=100)
    await proxy.release()
    assert (await client.call("GET", f"/v1/jobs/{job.id}-2")).status == 404


async def lifted_quota(proxy, client, job):
    await client.set_quota("red", open_jobs=0)
    proxy.mark = b"PUT"
    with pytest.raises(clippool.OverQuota):
        await client.submit(f"{job.id}-2", **SPEC)
    await client.set_quota("red")
    await proxy.release()
    assert (await client.call("GET", f"/v1/jobs/{job.id}-2")).status == 404


def timed_out(verb, body):
    async def story(proxy, client, job):
        async def state():
            return (
                (await job.status()).progress,
                await client.limits(),
                await job.shared_with(),
                (await client.call("GET", "/v1/workers")).body,
            )

        before, proxy.mark, proxy.holds_all = await state(), b"POST", True
        with pytest.raises(clippool.Unavailable):
            await client.call("POST", f"/v1/{verb}".format(job.id), body, timeout=proxy.timeout_s)
        await proxy.release()
        assert await state() == before

    return pytest.param(story, id=verb.rpartition("/")[2])


@pytest.mark.parametrize(
    "story",
    [
        share,
        cancelled_share,
        label,
        refused_delete,
        timed_out("jobs/{}/cancel", b""),
        timed_out("jobs/{}/deadline", b'{"deadline_s": 900}'),
        timed_out("jobs/{}/redo", b'{"shards": [0], "request": "r"}'),
        timed_out("jobs/{}/share", b'{"teams": ["blue"]}'),
        timed_out("limits/set", b'{"name": "api", "max_running": 1}'),
        timed_out("workers/ban", b'{"worker": "w"}'),
        refused_submit,
        lifted_quota,
        quota,
    ],
)
@pytest.mark.parametrize("kind", [Proxy, PlainProxy])
def test_it_does_nothing(site, name, story, kind):
    async def main():
        with closing(await asyncio.start_server((proxy := kind(site[0])).serve, "127.0.0.1")) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            async with clippool.AsyncClient(url, site[1]) as client:
                await story(proxy, client, await client.submit(name, **SPEC))

    asyncio.run(main())


@pytest.mark.parametrize(
    ("first", "opposite", "read"),
    [
        (("jobs/{}/share", {"teams": ["b"]}), ("jobs/{}/unshare", {"teams": ["b"]}), "jobs/{}/share"),
        (
            ("jobs/{}/labels", {"labels": {"a": "1"}}),
            ("jobs/{}/labels", {"labels": {"a": "2"}}),
            "jobs/{}/labels",
        ),
        (("teams/red/quota", {"open_jobs": 99}), ("teams/red/quota", {}), "quotas"),
    ],
)
def test_nor_over_plain_http_if_the_tries_have_one_nonce(site, first, opposite, read):
    api = Api(SimpleNamespace(urls=[site[0]], token=site[1]))
    job = api.submit()

    def state_after(path, body, headers=None):
        assert api("POST", f"/v1/{path}".format(job), body, headers=headers).status == 200
        return api("GET", f"/v1/{read}".format(job)).json

    marked = *first, {stream.NONCE_HEADER: job}
    assert state_after(*marked) != state_after(*opposite) == state_after(*marked)


def test_a_refusal_waits_only_briefly_for_a_held_back_try(site, name, monkeypatch):
    async def story(proxy, client, job):
        proxy.mark = b"PUT"
        assert (await client.call("PUT", f"/v1/jobs/{job.id}-2", b"{}")).status == 422

    monkeypatch.setattr(plain, "FIRST_TIMEOUT_S", 600)
    test_it_does_nothing(site, name, story, PlainProxy)


def test_a_slow_refusal_is_believed_once_every_copy_has_had_one():
    async def main():
        answers, writers = asyncio.Queue(), []

        async def refuse_once_a_copy_has_come(reader, writer):
            await reader.readuntil(b"\r\n\r\n")
            writers.append(writer)
            for one in writers if len(writers) == 2 else writers[2:][-1:]:
                one.write(b"HTTP/1.1 409 Conflict\r\nContent-Length: 0\r\n\r\n")
                one.close()

        with closing(await asyncio.start_server(refuse_once_a_copy_has_come, "127.0.0.1")) as server:
            (address,) = Access.of(
                f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "t", None
            ).addresses()
            with closing(PlainHttp(address, answers.put_nowait)) as http:
                http.send(stream.Call(1, "DELETE", "/x", confirms=True))
                return (await answers.get()).status

    assert asyncio.run(main()) == 409


def test_a_lease_lasts_for_as_long_as_a_slow_upload_may():
    async def main():
        heads, leases, body = asyncio.Queue(), Leases(), bytes(20 * plain.SLOWEST_BYTES_PER_S)

        async def read_head(reader, writer):
            heads.put_nowait(await reader.readuntil(b"\r\n\r\n"))
            writer.close()

        with closing(await asyncio.start_server(read_head, "127.0.0.1")) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            (address,) = Access.of(url, "t", None).addresses()
            leases.hear(b"0")
            with closing(PlainHttp(address, lambda _: None, leases)) as http:
                http.send(stream.Call(1, "PUT", "/x", body, confirms=True))
                return int(re.search(rb"(?i)expires: (\d+)", await heads.get())[1])

    assert asyncio.run(main()) > 20_000


def test_any_client_can_say_when_its_try_expires(site):
    api = Api(SimpleNamespace(urls=[site[0]], token=site[1]))
    job, now_ms = api.submit(), int(api("GET", "/healthz").headers[stream.CLOCK_HEADER])
    statuses = [
        api("POST", f"/v1/jobs/{job}/cancel", headers={stream.EXPIRES_HEADER: str(at)}).status
        for at in ("soon", now_ms, now_ms + 600_000)
    ]
    assert statuses == [422, 503, 200]


def test_the_sdk_sends_no_deletion_of_a_job_that_it_finds_running(site, name, monkeypatch):
    sent, send = [], Channel.send
    monkeypatch.setattr(
        Channel, "send", lambda self, one, *rest: sent.append(one.message) or send(self, one, *rest)
    )
    with clippool.Client(*site) as client, pytest.raises(clippool.Conflict):
        client.submit(name, **SPEC).delete()
    assert "DELETE" not in [one.method for one in sent if isinstance(one, stream.Call)]


@pytest.mark.parametrize("mark", ["", f"{stream.NONCE_HEADER}: one\r\n"], ids=["unmarked", "nonce"])
def test_a_try_with_no_expiry_does_nothing_once_it_has_waited_for_a_paused_node(mark, tmp_path):
    """Its connection stays open, as behind a proxy that passes on no hang-up."""
    with LocalCluster(tmp_path, reducers=1) as cluster:
        api, url = Api(cluster), urlsplit(cluster.urls[0])
        path, body = "/v1/limits/set", '{"name": "blue", "max_running": 1}'
        head = f"POST {path} HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer {cluster.token}\r\n{mark}"
        cluster.pause(cluster.names[0])
        with socket.create_connection((url.hostname, url.port), 60) as held:
            held.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            time.sleep(1.5 * STANDSTILL_S)
            cluster.resume(cluster.names[0])
            assert held.makefile().readline().split()[1] == "503"
        eventually(lambda: (listed := api("GET", "/v1/limits")).status == 200 and b"blue" not in listed.body)
        eventually(lambda: api("POST", path, body.encode()).status == 200)
