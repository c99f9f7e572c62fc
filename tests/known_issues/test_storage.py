"""Open bugs of disks and recovery."""

import asyncio
import contextlib
import math

import pytest

from clippool.model.errors import Expired
from clippool.model.report import packed
from clippool.node import backup
from clippool.protocol.messages import Heartbeat
from tests.node.test_backup_late import back_up, operator_of
from tests.reducer.staging import report, restart, run, submit, until
from tests.reducer.test_catching_up import drop_frames
from tests.reducer.test_late_gaps import set_clocks
from tests.reducer.test_late_reports import KEY, NODES, close_with_shard_0, drop_logs, send, spoil, taken_over


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a restarted node cannot tell its disk from an old copy, so it waits for the one that is down")
def test_jobs_go_on_when_a_node_restarts_while_another_is_down():
    async def scenario(world):
        await submit(world, "open")
        world.shut_down(world.machines["n2"])
        restart(world, "n0")
        await asyncio.sleep(10)
        assert await report(world, "open", 0) == []

    run(scenario)


@known("any rival may be the one that a from_job takes, and replicas share no count by which to refuse more")
def test_a_closed_job_refuses_late_rivals_past_some_limit():
    async def scenario(world):
        await close_with_shard_0(world)
        rows = b"".join(packed().pack(KEY, 1, 0, 0, 0, 0, at / 10**5, math.inf, 1) for at in range(10**5))
        receipt = await world.call(lambda reducer: reducer.ingest.save("looping", rows, ()), "n1/0")
        assert {one.code for one in receipt.refused} != {"closed"}

    run(scenario)


@known("a whole copy mends a broken chain, though it may never have had what the hole did")
def test_a_late_report_that_both_its_holders_lose_at_once_is_called_lost(monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        assert await send(world, "slow", 1) == ["closed"]
        with monkeypatch.context() as patch:
            drop_frames(patch, "n0/0", unless=Heartbeat)
            assert await send(world, "slow", 2) == ["closed"]
            await drop_logs(world)
            for node in "n1", "n2":
                spoil(world, node, "folder")
                restart(world, node)
        await until(lambda: not world.waiting())
        with contextlib.suppress(Expired):
            assert len(await taken_over(world)) == 3

    run(scenario)


@pytest.mark.xfail(strict=True, raises=Expired, reason="a restore's mark on a chain is not copied with it")
def test_expired_late_reports_that_a_restore_brought_back_outlast_a_rebuild(tmp_path, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        assert await send(world, "slow", 1) == ["closed"]
        await back_up(world, tmp_path / "backup.db", monkeypatch)
        await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
        await set_clocks(world, NODES, 0)
        await backup.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        for node in NODES:
            restart(world, node, empty=True)
            await until(lambda: not world.waiting())
        assert len(await taken_over(world)) == 2

    run(scenario)
