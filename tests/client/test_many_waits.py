"""Thousands of waits for results cost their client and the cluster little."""

import asyncio
import math
import time
from types import SimpleNamespace

from clippool.client.transport.address import Access
from clippool.client.transport.channel import Channel, Request
from clippool.client.transport.waits import HeldRequest
from clippool.wire.stream import Call


def test_a_client_with_10000_open_calls_visits_them_ten_times_a_second_at_most():
    async def run():
        channel = Channel(Access.of("http://127.0.0.1:1", "token", None).addresses())
        for _ in range(10_000):
            channel.send(Request(Call(0, "GET", "/"), math.inf), lambda _: None, after_s=3600)
        channel.tick()
        assert channel.due >= channel._ticker.now + 0.1
        channel.close()

    asyncio.run(run())


def test_only_the_end_of_a_wait_asks_for_the_jobs_progress():
    sent = []
    for left_s in math.inf, 300, 65, 5:
        request = HeldRequest("/v1/jobs/j", time.monotonic() + left_s, math.inf)
        request.write_to(SimpleNamespace(max_hold_s=60, send=sent.append))
    assert [one.target.endswith("&progress=0") for one in sent] == [True, True, False, False]
