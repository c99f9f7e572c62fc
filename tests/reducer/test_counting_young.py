"""Counting the collector's young objects must not disturb a thread that pools."""

import sys
from concurrent.futures import ThreadPoolExecutor

from clippool.server.garbage import count_young


def test_another_thread_builds_tuples_meanwhile():
    interval = sys.getswitchinterval()
    sys.setswitchinterval(1e-5)
    try:
        with ThreadPoolExecutor(1) as thread:
            built = thread.submit(lambda: {len(tuple(one for one in range(5000))) for _ in range(100)})
            while not built.done():
                count_young()
    finally:
        sys.setswitchinterval(interval)
    assert built.result() == {5000}
