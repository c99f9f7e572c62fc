"""Open bugs of disks and recovery."""

import asyncio

import pytest

from clippool.node import backup
from clippool.storage.late_owed import SUFFIX, Owed
from tests.node.test_backup_late import back_up, operator_of
from tests.reducer.staging import report, restart, run, submit
from tests.reducer.test_late_gaps import healthy, set_clocks
from tests.reducer.test_late_proofs import lose, store_repeats
from tests.reducer.test_late_reports import NODES, close_with_shard_0, drop_logs, send
from tests.reducer.test_restoring_in_turn import expire_after_backups, is_refused_or_has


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
        assert not (await backup.restore(operator_of(world, monkeypatch), tmp_path / "whole")).without_late

    run(scenario)


@known("late reports that expired before 0.9 left no digest, so a backup that lacks one passes for all")
def test_an_older_backup_does_not_pass_for_reports_that_an_earlier_release_expired(tmp_path, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        await send(world, "slow", 1)
        await back_up(world, tmp_path / "older", monkeypatch)
        await send(world, "slow", 2)
        with monkeypatch.context() as patch:
            patch.setattr(Owed, "add", lambda *_, **__: None)  # as releases before 0.9 do
            await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
        await set_clocks(world, NODES, 0)
        await backup.restore(operator_of(world, monkeypatch), tmp_path / "older")
        await is_refused_or_has(world, 3)

    run(scenario)


@known("no manifest lists the files of expired reports' digests, so a deleted one is not copied again")
def test_digests_that_are_deleted_on_each_disk_in_turn_are_copied_again(tmp_path, monkeypatch):
    async def scenario(world):
        await expire_after_backups(world, tmp_path, monkeypatch)
        await drop_logs(world)
        for node in NODES:
            folder = world.machines[node].disks[f"{node}/0"].archive.folders["results"]
            for name in [name for name in folder.files if name.endswith(SUFFIX)]:
                folder.remove(name)
            restart(world, node)
            await healthy(world)
        await backup.restore(operator_of(world, monkeypatch), tmp_path / "older")
        await is_refused_or_has(world, 3)

    run(scenario)
