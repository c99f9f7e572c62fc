"""Open bugs of the SDK. The README's known issues describe them."""

import pytest

from clippool import lineage
from clippool.client import relay
from clippool.client.syncing import MAX_SYNCS_IN_A_ROW
from tests.client.fake_node import on_fakes
from tests.client.test_lineage import pool, run_main
from tests.client.test_syncing import Disk, in_a_loop


def known(entry):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/{entry}")


@known(1012)
@on_fakes(1)
async def test_the_last_report_of_a_long_loop_is_on_disk_when_its_call_returns(nodes, tmp_path, monkeypatch):
    async def check(_):
        assert disk.has_all()

    disk = Disk(monkeypatch, tmp_path)
    await in_a_loop(nodes[0], tmp_path, disk, MAX_SYNCS_IN_A_ROW + 1, 0, check)


@known(1011)
def test_a_parent_that_does_not_read_holds_up_no_child(monkeypatch):
    reading, line = lineage.new_ends()
    monkeypatch.setattr(lineage, "lines", [line])
    monkeypatch.setattr(relay, "MAX_STALL_S", 0.01)
    with reading, line:
        assert all(
            relay.ToParent(relay.Owner(0, 0)).tell("taken", None, "j", bytes(100)) for _ in range(50_000)
        )


BOTH_END_ABRUPTLY = """
    from clippool.client import relay
    relay.TAKE_OVER_S = 600
    run_killed_child(), os._exit(0)
"""


@known(1010)
@on_fakes(1)
async def test_a_report_outlasts_the_abrupt_end_of_both_its_child_and_the_parent(nodes, tmp_path):
    (await run_main(tmp_path, pool(BOTH_END_ABRUPTLY), nodes[0].url)).check_returncode()
    assert nodes[0].shards
