"""Open bugs of disks and recovery."""

import asyncio

import pytest

from clippool.node.backup import copying
from tests.node.test_backup_late import back_up, operator_of
from tests.reducer.staging import run
from tests.reducer.test_late_gaps import healthy
from tests.reducer.test_late_proofs import lose, store_repeats
from tests.reducer.test_late_reports import NODES, close_with_shard_0, send


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("until the chain is rewritten, a lost repeat looks like a report that the backup lacks")
def test_an_old_releases_backup_mends_repeats_that_were_lost_before_the_upgrade_ended(tmp_path, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        await send(world, "slow", 1)
        await back_up(world, tmp_path / "whole", monkeypatch)
        await asyncio.sleep(10)  # so that this start's rewrite comes before the repeat
        with monkeypatch.context() as patch:
            store_repeats(patch)
            await send(world, "slow", 1)
            await lose(world, NODES)
        await healthy(world)
        assert not (await copying.restore(operator_of(world, monkeypatch), tmp_path / "whole")).without_late

    run(scenario)
