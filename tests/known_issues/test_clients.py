"""Open bugs of the SDK. The README's known issues describe them."""

import pytest

from tests.client.fake_node import on_fakes
from tests.client.test_abrupt_ends import BOTH_END_ABRUPTLY, ENDINGS, TOGETHER
from tests.client.test_lineage import pool, run_main


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/1200: no process is left that has it")
@on_fakes(1)
async def test_a_report_with_no_spool_outlasts_the_end_of_every_process_in_an_outage(nodes, tmp_path):
    nodes[0].awake.clear()
    program = TOGETHER.format("process.CHILDS_WAIT_S = 0.1; " + ENDINGS["SIGTERM to the group"])
    await run_main(tmp_path, program, nodes[0].url, "fork")
    nodes[0].awake.set()
    assert nodes[0].shards


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/1200: neither process got to send it")
@on_fakes(1)
async def test_a_report_outlasts_the_abrupt_end_of_a_stalled_child_and_its_parent(nodes, tmp_path):
    stalled = "\n    from clippool.client import relay\n    relay.TAKE_OVER_S = 600"
    (await run_main(tmp_path, pool(stalled + BOTH_END_ABRUPTLY), nodes[0].url)).check_returncode()
    assert nodes[0].shards
