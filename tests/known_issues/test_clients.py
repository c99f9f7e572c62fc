"""Open bugs of the SDK. The README's known issues describe them."""

import pytest

from tests.client.fake_node import on_fakes
from tests.client.test_lineage import pool, run_main

EXITS_AT_ONCE = """
    from clippool.client import relay
    relay.TAKE_OVER_S = 600
    run_pool(), os._exit(0)
"""
PLAIN_FORK = """
    if not os.fork():
        work(0), os._exit(0)
    os.wait()
"""
UNAWARE_EXECUTOR = """
import concurrent.futures, os, sys, time
def work():
    import clippool
    reporter = clippool.Client(sys.argv[1], "secret").reporter()
    clippool.client.background.background().loop.call_soon_threadsafe(time.sleep, 1)
    reporter.report("j", 0, 0.5, 10, 20)
    os._exit(0)
if __name__ == "__main__":
    concurrent.futures.ProcessPoolExecutor(1).submit(work).exception()
"""

known = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/1009")


@known
@pytest.mark.parametrize(
    "program",
    [pool(EXITS_AT_ONCE), pool(PLAIN_FORK), UNAWARE_EXECUTOR],
    ids=["the parent exits at once", "a plain fork", "an executor with no ancestor"],
)
@on_fakes(1)
async def test_a_childs_report_is_saved(nodes, tmp_path, program):
    (await run_main(tmp_path, program, nodes[0].url, "spawn")).check_returncode()
    assert 0 in nodes[0].shards
