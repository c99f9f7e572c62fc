"""One client's thousands of calls do not make one long turn of the loop."""

import asyncio
from collections import Counter
from unittest.mock import Mock

from clippool.server.calls import SMALL_BYTES
from clippool.server.stream import CALLS_PER_TURN, Stream
from clippool.wire.stream import Call, encode


class Served:
    """A stream whose calls never end. `begun` has each one's target, and the turn in which it began."""

    def __init__(self):
        self.begun, self.turns, socket = [], 0, Mock(get_extra_info=lambda *_: None)
        self._stream = Stream(
            Mock(), Mock(serve=self._serve, is_finishing=False), b"", Mock(), socket, Mock()
        )
        self._stream.transport = socket

    async def _serve(self, _credential, _method, target, *_, **__):
        self.begun.append((int(target), self.turns))
        await asyncio.Event().wait()

    async def send(self, count, body=b""):
        for number in range(count):
            self._stream.frame_received(encode(Call(number + 1, "GET", str(number), body)))
        for _ in range(count // CALLS_PER_TURN + 2):
            await asyncio.sleep(0)
            self.turns += 1


def begun_of(*sends):
    async def run():
        served = Served()
        for send in sends:
            await served.send(*send)
        return served.begun

    return asyncio.run(run())


def test_a_stream_starts_a_few_calls_in_each_turn_and_in_order():
    begun = begun_of([1000])
    assert [number for number, _ in begun] == list(range(1000))
    assert max(Counter(turn for _, turn in begun).values()) <= 2 * CALLS_PER_TURN


def test_large_calls_start_at_once_so_that_the_budget_of_memory_counts_them():
    assert [turn for _, turn in begun_of([1000, bytes(SMALL_BYTES + 1)])] == [0] * 1000


def test_a_stream_can_await_a_sweep_of_more_jobs_than_may_wait_to_start():
    assert len(begun_of([6000], [6000])) == 12_000
