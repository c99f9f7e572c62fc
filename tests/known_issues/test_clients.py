"""Open bugs of the SDK. The README's known issues describe them."""

import pytest

from clippool.client.syncing import MAX_SYNCS_IN_A_ROW
from tests.client.fake_node import on_fakes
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
