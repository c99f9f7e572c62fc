"""One client's thousands of calls do not make one long turn of the loop."""

import asyncio
from collections import Counter
from unittest.mock import Mock

from clippool.server.routing import Response
from clippool.server.stream import CALLS_PER_TURN, Stream
from clippool.wire.stream import Call, encode


def test_a_stream_starts_a_few_calls_in_each_turn_and_in_order():
    async def serve(_credential, _method, target, *_, **__):
        begun.append((int(target), turns))
        return Response(b"")

    async def run():
        nonlocal turns
        stream = Stream(Mock(), Mock(serve=serve, is_finishing=False), b"", Mock(), socket, Mock())
        stream.transport = socket
        for number in range(1000):
            stream.frame_received(encode(Call(number + 1, "GET", str(number))))
        while len(begun) < 1000:
            await asyncio.sleep(0)
            turns += 1

    begun, turns, socket = [], 0, Mock(get_extra_info=lambda *_: None)
    asyncio.run(run())
    assert [number for number, _ in begun] == list(range(1000))
    assert max(Counter(turn for _, turn in begun).values()) <= 2 * CALLS_PER_TURN
