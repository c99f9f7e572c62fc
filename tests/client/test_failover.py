import asyncio
import contextlib
import subprocess
import sys
import time

import pytest

import clippool
from clippool import AsyncClient
from clippool.client.transport import channel
from clippool.wire.frames import with_length
from clippool.wire.stream import encode
from tests.client.fake_node import TOKEN, on_fakes, serving, until

pytestmark = pytest.mark.integration


def client_of(nodes, **options):
    return AsyncClient([node.url for node in nodes], TOKEN, **options)


def test_importing_the_client_loads_no_server_and_no_numpy():
    code = "import sys, clippool; clippool.Client; print(sorted({'numpy', 'aiohttp'} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "[]"


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({}, "set CLIPPOOL_URL"),
        ({"url": "http://127.0.0.1:1"}, "set CLIPPOOL_TOKEN"),
        ({"url": "127.0.0.1:1", "token": "t"}, "must look like http://HOST:PORT"),
        ({"url": "http://127.0.0.1:x", "token": "t"}, "is not valid"),
        ({"url": "http://127.0.0.1:1", "token": "a\r\nb"}, "not printable"),
        ({"url": "https://127.0.0.1:1", "token": "t", "ca": "absent.pem"}, "cannot read the CA"),
    ],
)
def test_bad_settings_are_named(monkeypatch, arguments, message):
    monkeypatch.delenv("CLIPPOOL_URL", raising=False)
    monkeypatch.delenv("CLIPPOOL_TOKEN", raising=False)
    with pytest.raises(clippool.ClippoolError, match=message):
        clippool.Client(**arguments)


@on_fakes(2)
async def test_nothing_listening_is_said_without_using_up_the_timeout(nodes):
    for node in nodes:
        node.kill()
    async with client_of(nodes, timeout=10_000) as client, asyncio.timeout(20):
        with pytest.raises(clippool.Unavailable) as caught:
            await client.connect()
    assert all(f"nothing is listening at {node.url}" in str(caught.value) for node in nodes)


@on_fakes(1)
async def test_a_bad_token_is_named_and_not_shown(nodes):
    async with AsyncClient(nodes[0].url, "hunter2") as client:
        with pytest.raises(clippool.Unauthorized, match="refused the token") as caught:
            await client.call("GET", "/")
    assert "hunter2" not in str(caught.value)


@on_fakes(3)
async def test_clients_spread_evenly_and_upgrade_once(nodes):
    for _ in range(6):
        async with client_of(nodes) as client:
            await client.connect()
            await asyncio.gather(*(client.call("GET", "/") for _ in range(10)))
    assert [(node.upgrades, len(node.calls)) for node in nodes] == [(2, 20)] * 3


def kill(node):
    node.kill()


def pause(node):
    node.awake.clear()


def answer_503(node):
    node.status, node.hold = 503, False


def lose_the_cluster(node):
    node.ping_status, node.hold = 503, True


FAULTS = [kill, pause, answer_503, lose_the_cluster]


@pytest.mark.parametrize("fault", FAULTS)
@on_fakes(3)
async def test_calls_move_to_the_last_good_node(nodes, fault):
    async with client_of(nodes) as client:
        for _ in range(2):
            fault(await serving(client, nodes))
        assert await serving(client, nodes) is await serving(client, nodes)
    assert all(node.calls for node in nodes)


@pytest.mark.parametrize("fault", FAULTS)
@on_fakes(3)
async def test_a_held_call_notices_a_fault(nodes, fault):
    async with client_of(nodes) as client:
        first = await serving(client, nodes)
        first.hold = True
        held = asyncio.create_task(serving(client, nodes))
        await until(lambda: first.pings >= 2)
        fault(first)
        assert await held is not first


@on_fakes(2)
async def test_a_resent_wait_asks_only_for_the_time_left(nodes):
    async with client_of(nodes) as client:
        first = await serving(client, nodes)
        second = next(node for node in nodes if node is not first)
        first.hold = second.hold = True
        held = asyncio.create_task(client.job("j").status(wait=50))
        await until(lambda: first.pings >= 4)
        first.kill()
        await until(lambda: second.calls)
        held.cancel()
    waits = [float(node.calls[-1].target.partition("=")[2]) for node in (first, second)]
    assert waits[1] < waits[0] - 0.1 < 50


@on_fakes(3)
async def test_a_service_that_is_busy_everywhere_gets_no_resend(nodes):
    async with client_of(nodes) as client:
        first = await serving(client, nodes)
        for node in nodes:
            pause(node)
        call = asyncio.create_task(serving(client, nodes))
        await asyncio.sleep(1)
        first.awake.set()
        assert await call is first
        for node in nodes:
            node.awake.set()
        await asyncio.sleep(0.1)
    assert sum(len(node.calls) for node in nodes) == 2


@on_fakes(2)
async def test_a_stalled_client_does_not_blame_the_node(nodes):
    async with client_of(nodes) as client:
        first = await serving(client, nodes)
        call = asyncio.create_task(serving(client, nodes))
        await asyncio.sleep(0)
        time.sleep(0.6)
        assert await call is first
    assert sum(node.upgrades for node in nodes) == 1


@on_fakes(1)
async def test_an_idle_client_sends_no_pings(nodes):
    async with client_of(nodes) as client:
        await client.call("GET", "/")
        pings = nodes[0].pings
        await asyncio.sleep(0.5)
    assert nodes[0].pings == pings


@on_fakes(3)
async def test_503_everywhere_backs_off_and_then_gives_the_reason(nodes):
    for node in nodes:
        answer_503(node)
    async with client_of(nodes, timeout=2) as client:
        with pytest.raises(clippool.Unavailable, match="told unavailable"):
            await client.call("GET", "/")
    assert 3 <= sum(len(node.calls) for node in nodes) <= 27


@on_fakes(1)
async def test_a_whole_cluster_restart_is_ridden_out(nodes):
    async with client_of(nodes) as client:
        await client.connect()
        nodes[0].kill()
        call = asyncio.create_task(client.call("GET", "/"))
        await asyncio.sleep(2)
        await nodes[0].start(nodes[0].port)
        assert (await call).status == 200


@on_fakes(1)
async def test_429_waits_for_the_hint_within_the_timeout(nodes):
    (node,) = nodes
    node.status, node.retry_after_s = 429, 0.3
    async with client_of(nodes) as client:
        started = time.monotonic()
        call = asyncio.create_task(client.call("PUT", "/"))
        await until(lambda: node.calls)
        node.status = 200
        assert (await call).status == 200
        assert time.monotonic() - started >= 0.3
        node.status, node.retry_after_s = 429, 1000
        with pytest.raises(clippool.Overloaded) as caught:
            await client.call("PUT", "/")
    assert (caught.value.retry_after_s, len(node.calls)) == (1000, 3)


@on_fakes(2)
async def test_a_submit_hangs_up_on_a_silent_node_before_the_try_whose_429_it_raises(nodes):
    async with client_of(nodes) as client:
        paused = await serving(client, nodes)
        (other,) = set(nodes) - {paused}
        paused.awake.clear()
        other.status, other.retry_after_s = 429, 1000
        with pytest.raises(clippool.Overloaded):
            await client.call("PUT", "/")
        assert [call.method for call in other.calls] == ["PUT"] * 2
        paused.awake.set()
        await until(paused.writers[-1].is_closing)


@pytest.mark.parametrize("status", [200, 429])
@on_fakes(2)
async def test_a_moved_submit_that_is_refused_waits_for_a_node_that_was_only_busy(nodes, status):
    def answer_the_held_call(node, status):
        node.hold, node.status, node.retry_after_s = False, status, 1000
        node.writers[-1].write(with_length(encode(node.answer(node.calls.pop()))))

    async with client_of(nodes) as client:
        busy = await serving(client, nodes)
        (other,) = set(nodes) - {busy}
        busy.awake.clear()
        busy.hold = other.hold = True
        submit = asyncio.create_task(client.call("PUT", "/"))
        await until(lambda: other.calls)
        busy.awake.set()
        (request,) = client._channel._requests.values()
        await until(lambda: len(busy.calls) == 2 and not request.left_on[0]._pinging)
        answer_the_held_call(other, 429)
        await until(lambda: request.error)
        answer_the_held_call(busy, status)
        (outcome,) = await asyncio.gather(submit, return_exceptions=True)
        assert outcome.status == status
        assert len(other.calls) == 1 and not busy.writers[-1].is_closing()


@pytest.mark.parametrize("is_cancelled", [False, True])
@on_fakes(1)
async def test_a_change_that_is_given_up_on_is_hung_up_on(nodes, is_cancelled):
    node = nodes[0]
    node.hold = True
    async with client_of(nodes) as client:
        with pytest.raises(clippool.Unavailable):
            await client.call("GET", "/", timeout=0.2)
        assert not node.writers[0].is_closing()
        call = asyncio.ensure_future(
            client.call("POST", "/v1/workers/ban", timeout=60 if is_cancelled else 1)
        )
        await until(lambda: node.calls[-1:] and node.calls[-1].method == "POST")
        if is_cancelled:
            call.cancel()
        await asyncio.wait([call])
        assert call.cancelled() or isinstance(call.exception(), clippool.Unavailable)
        await until(lambda: any(writer.is_closing() for writer in node.writers))


@on_fakes(1)
async def test_a_submit_that_timed_out_may_still_act_until_its_repeat_is_refused(nodes, monkeypatch):
    for limit in "PING_TIMEOUT_S", "DEAD_S":
        monkeypatch.setattr(channel, limit, 60)
    node = nodes[0]
    async with client_of(nodes) as client:
        await serving(client, nodes)
        node.hold, link = True, client._channel._current.link
        with pytest.raises(clippool.Unavailable):
            await client.call("PUT", "/v1/jobs/a", timeout=0.3)
        node.hold, node.status, node.retry_after_s = False, 429, 1000
        for job, is_kept in ("b", True), ("a", False):
            with pytest.raises(clippool.Overloaded):
                await client.call("PUT", f"/v1/jobs/{job}")
            assert bool(link.transport) == is_kept


@on_fakes(1)
async def test_also_one_that_is_cancelled_after_its_repeat_was_sent(nodes, monkeypatch):
    for limit in "PING_TIMEOUT_S", "DEAD_S":
        monkeypatch.setattr(channel, limit, 60)
    node = nodes[0]
    async with client_of(nodes) as client:
        await serving(client, nodes)
        node.hold, link = True, client._channel._current.link
        first = asyncio.ensure_future(client.call("PUT", "/v1/jobs/a"))
        await until(lambda: node.calls[-1].method == "PUT")
        node.hold, node.status, node.retry_after_s = False, 429, 1000
        first.cancel()
        with pytest.raises(clippool.Overloaded):
            await client.call("PUT", "/v1/jobs/a")
        assert not link.transport


@on_fakes(1)
async def test_a_change_that_only_waits_behind_reports_keeps_its_connection(nodes, monkeypatch):
    for limit in "PING_TIMEOUT_S", "MAX_BUSY_S", "DEAD_S":
        monkeypatch.setattr(channel, limit, 60)
    node = nodes[0]
    async with client_of(nodes) as client:
        await serving(client, nodes)
        node.hold = True
        (reporter := client.reporter("w")).report("job", 0, 0.5, 80, 20)
        await until(lambda: node.batches)
        [upload] = client._channel._requests.values()
        link = upload.link
        with pytest.raises(clippool.Unavailable):
            await client.call("POST", "/v1/workers/ban", timeout=0.3)
        assert link.transport
        node.hold = False
        link.drop("is done with")
        await reporter.close()


@pytest.mark.parametrize("path", ["workers/ban", "workers/clear", "jobs/a/redo", "jobs/a/cancel"])
@on_fakes(1)
async def test_a_change_that_times_out_beside_reports_is_hung_up_on_and_they_are_not(
    nodes, monkeypatch, path
):
    for limit in "PING_TIMEOUT_S", "MAX_BUSY_S", "DEAD_S":
        monkeypatch.setattr(channel, limit, 60)
    (node := nodes[0]).hold = True
    async with client_of(nodes) as client:
        client.reporter("w").report("job", 0, 0.5, 80, 20)
        await until(lambda: node.batches)
        [upload] = [one.link for one in client._channel._requests.values()]
        with pytest.raises(clippool.Unavailable):
            await client.call("POST", f"/v1/{path}", timeout=0.3)
        try:
            await until(lambda: node.writers[1:] and node.writers[1].is_closing())
            assert upload.transport and len(node.batches) == 1
        finally:
            node.hold = False
            upload.drop("is done with")


@pytest.mark.parametrize("has_arrived", [False, True])
@on_fakes(1)
async def test_a_submit_that_times_out_on_its_way_is_hung_up_on(nodes, monkeypatch, has_arrived):
    """Another client may repeat it. What is sent after it, such as a ping, does not count."""
    for limit in "PING_TIMEOUT_S", "DEAD_S":
        monkeypatch.setattr(channel, limit, 60)
    async with client_of(nodes) as client:
        await serving(client, nodes)
        nodes[0].hold, link = True, client._channel._current.link
        call = asyncio.ensure_future(client.call("PUT", "/v1/jobs/a", timeout=60))
        await until(lambda: nodes[0].calls[-1].method == "PUT")
        [(_, end)] = next(iter(client._channel._requests.values())).ends
        await until(lambda: link.sent_bytes > end)
        acknowledged = end if has_arrived else end - 1
        monkeypatch.setattr(
            "clippool.client.transport.link.unsent_bytes", lambda _: link.sent_bytes - acknowledged
        )
        call.cancel()
        await asyncio.wait([call])
        assert bool(link.transport) == has_arrived


@on_fakes(1)
async def test_a_submit_that_times_out_beside_an_upload_is_hung_up_on(nodes, monkeypatch):
    for limit in "PING_TIMEOUT_S", "MAX_BUSY_S", "DEAD_S":
        monkeypatch.setattr(channel, limit, 60)
    monkeypatch.setattr("clippool.client.transport.link.unsent_bytes", lambda _: 10**9)
    (node := nodes[0]).hold = True
    async with client_of(nodes) as client:
        client.reporter("w").report("job", 0, 0.5, 80, 20)
        await until(lambda: node.batches)
        [upload] = [one.link for one in client._channel._requests.values()]
        call = asyncio.ensure_future(client.call("PUT", "/v1/jobs/a", timeout=60))
        await until(lambda: node.calls)
        call.cancel()
        try:
            await until(lambda: node.writers[1:] and node.writers[1].is_closing())
            assert upload.transport and len(node.batches) == 1
        finally:
            node.hold = False
            upload.drop("is done with")


@on_fakes(1)
async def test_a_submit_from_before_a_reporter_is_hung_up_on_before_its_repeat_is_refused(nodes):
    async with client_of(nodes) as client:
        node = await serving(client, nodes)
        node.hold, link = True, client._channel._current.link
        with pytest.raises(clippool.Unavailable):
            await client.call("PUT", "/v1/jobs/a", timeout=0.3)
        client.reporter("w")
        node.hold, node.status, node.retry_after_s = False, 429, 1000
        with pytest.raises(clippool.Overloaded):
            await client.call("PUT", "/v1/jobs/a", timeout=60)
        assert not link.transport


@on_fakes(1)
async def test_a_client_that_has_only_submitted_beside_a_reporter_waits_through_an_outage(nodes):
    async with client_of(nodes) as client:
        client.reporter("w")
        await client.call("PUT", "/v1/jobs/a")
        nodes[0].kill()
        began = time.monotonic()
        with pytest.raises(clippool.Unavailable):
            await client.call("GET", "/v1/jobs/a", timeout=4)
        assert time.monotonic() - began > 3.5


def test_a_submit_that_times_out_behind_a_proxy_with_no_upgrade_is_hung_up_on():
    async def proxy(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while not (await reader.readuntil(b"\r\n\r\n")).startswith(b"PUT"):
                head = b"HTTP/1.1 400 No\r\nContent-Type: application/problem+json\r\nContent-Length: 2"
                writer.write(head + b"\r\n\r\n{}")
            held.append(writer)
            await reader.read()

    async def scenario():
        async with await asyncio.start_server(proxy, "127.0.0.1", 0) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            async with clippool.AsyncClient(url, TOKEN) as client:
                call = asyncio.ensure_future(client.call("PUT", "/v1/jobs/a", timeout=60))
                await until(lambda: held)
                call.cancel()
                await until(lambda: all(writer.is_closing() for writer in held))

    held = []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("clippool.client.transport.plain.FIRST_TIMEOUT_S", 600)
        asyncio.run(scenario())


@on_fakes(1)
async def test_a_hang_up_arrives_though_a_forked_child_has_the_socket(nodes):
    async with client_of(nodes) as client:
        await serving(client, nodes)
        nodes[0].hold = True
        with client._channel._current.link.transport.transport.get_extra_info("socket").dup():
            with pytest.raises(clippool.Unavailable):
                await client.call("POST", "/v1/workers/ban", timeout=0.3)
            await until(nodes[0].writers[0].is_closing)


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@on_fakes(1)
async def test_a_submit_from_an_earlier_event_loop_is_hung_up_on_before_its_repeat_is_refused(nodes):
    node, client = nodes[0], clippool.AsyncClient(nodes[0].url, TOKEN)

    async def submit(error, timeout):
        with pytest.raises(error):
            await client.call("PUT", "/v1/jobs/a", timeout=timeout)

    async def give_up():
        await client.call("GET", "/")
        node.hold, link = True, client._channel._current.link
        await submit(clippool.Unavailable, 0.3)
        return link, link.transport.transport.get_extra_info("socket")

    _link, socket = await asyncio.to_thread(asyncio.run, give_up())
    node.hold, node.status, node.retry_after_s = False, 429, 1000
    await asyncio.to_thread(asyncio.run, submit(clippool.Overloaded, 60))
    assert socket.fileno() == -1
    await until(node.writers[0].is_closing)


@on_fakes(2)
async def test_reports_that_another_node_has_saved_are_hung_up_on_at_the_silent_one(nodes):
    async with client_of(nodes) as client:
        paused = await serving(client, nodes)
        paused.awake.clear()
        async with client.reporter("w") as reporter:
            reporter.report("job", 0, 0.5, 80, 20)
        paused.awake.set()
        await until(lambda: paused.writers[0].is_closing())


@on_fakes(1)
async def test_a_submit_whose_last_try_has_no_answer_does_not_raise_an_earlier_429(nodes):
    (node,) = nodes
    node.status, node.retry_after_s = 429, 0.01
    async with client_of(nodes, timeout=3) as client:
        call = asyncio.create_task(client.call("PUT", "/"))
        await until(lambda: node.calls)
        node.hold = True
        with pytest.raises(clippool.Unavailable) as caught:
            await call
    assert not isinstance(caught.value, clippool.Overloaded)


@on_fakes(1)
async def test_an_oversized_body_is_refused_before_it_is_sent(nodes):
    async with client_of(nodes) as client:
        with pytest.raises(clippool.Invalid, match="the limit is"):
            await client.call("POST", "/v1/reports", bytes(20 * 2**20))
    assert not nodes[0].upgrades


@on_fakes(3)
async def test_a_client_returns_to_its_first_node_once_that_serves_again(nodes, monkeypatch):
    monkeypatch.setattr(channel, "RETURN_S", 0.05)
    async with client_of(nodes) as client, asyncio.timeout(20):
        first = await serving(client, nodes)
        answer_503(first)
        await serving(client, nodes)
        calls, pings = len(first.calls), first.pings
        while first.pings < pings + 3:
            assert await serving(client, nodes) is not first
        assert len(first.calls) == calls
        first.status = 200
        while await serving(client, nodes) is not first:
            pass


@pytest.mark.parametrize(
    ("method", "path", "status"),
    [("POST", "/v1/jobs/j/share", 200), ("DELETE", "/v1/jobs/j", 403), ("PUT", "/v1/jobs/j", 403)],
)
@on_fakes(2)
async def test_a_change_that_another_node_has_answered_is_hung_up_on_at_the_silent_one(
    nodes, method, path, status
):
    async with client_of(nodes) as client:
        pause(await serving(client, nodes))
        link = client._channel._current.link
        for node in nodes:
            node.status = status
        await asyncio.gather(client.call(method, path), return_exceptions=True)
        assert any(call.target == path for node in nodes for call in node.calls) and not link.transport
