"""Open bugs of closing and submitting."""

import asyncio

import pytest

import clippool
from clippool.client import channel
from tests.client.fake_node import TOKEN, on_fakes, until


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="closing the connection would restart the upload"
)
@on_fakes(1)
async def test_the_sdk_hangs_up_on_a_change_that_timed_out_behind_reports(nodes, monkeypatch):
    for limit in "PING_TIMEOUT_S", "MAX_BUSY_S", "DEAD_S":
        monkeypatch.setattr(channel, limit, 60)
    (node := nodes[0]).hold = True
    async with clippool.AsyncClient(node.url, TOKEN) as client:
        client.reporter("w").report("job", 0, 0.5, 80, 20)
        await until(lambda: node.batches)
        [link] = [one.link for one in client._channel._requests.values()]
        with pytest.raises(clippool.Unavailable):
            await client.call("POST", "/v1/workers/ban", timeout=0.3)
        has_hung_up, node.hold = not link.transport, False
        link.drop("is done with")
    assert has_hung_up


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a new event loop forgets the old one's connections"
)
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
