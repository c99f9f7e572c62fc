"""Thousands of waits for results cost their client and the cluster little."""

import asyncio
import math

from clippool.client.transport.address import Access
from clippool.client.transport.channel import Channel, Request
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
