import asyncio
import time

from clippool.server.bodies import LargeBody
from clippool.server.main import SystemClock


def test_making_a_large_answer_does_not_count_as_load():
    def parts():
        for _ in range(20):
            until = time.thread_time() + 0.01
            while time.thread_time() < until:
                pass
            yield b"part"

    before = SystemClock.busy_s()
    asyncio.run(LargeBody.of(parts()))
    assert SystemClock.busy_s() - before < 0.1
