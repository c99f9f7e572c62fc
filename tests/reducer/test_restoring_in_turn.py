"""A backup that lists a loss of late reports, and others, restored into a new cluster in any order."""

import asyncio

import pytest
from msgspec.structs import replace

from clippool.node import backup, backup_file
from clippool.protocol.messages import Heartbeat
from tests.node.test_backup_late import back_up, operator_of
from tests.protocol.cluster import first_map
from tests.reducer.staging import run
from tests.reducer.test_catching_up import drop_frames
from tests.reducer.test_late_gaps import healthy
from tests.reducer.test_late_proofs import is_called_lost, lose, rebuild_each
from tests.reducer.test_late_reports import NODES, close_with_shard_0, send, taken_over


def make_backups(folder, monkeypatch, reports_in_older=1, do_replicas_differ=False):
    """Returns a function that restores one, and gives the jobs that it names."""

    async def make(world):
        await close_with_shard_0(world)
        for shard in 1, 2:
            if shard == reports_in_older + 1:
                await back_up(world, folder / "older", monkeypatch)
            if shard == 1:
                assert await send(world, "slow", shard) == ["closed"]
                await asyncio.sleep(2)
        with monkeypatch.context() as patch:
            if do_replicas_differ:
                drop_frames(patch, "n0/0", unless=Heartbeat)
            assert await send(world, "slow", 2) == ["closed"]
            await back_up(world, folder / "whole", monkeypatch)
            await lose(world, NODES)
        await healthy(world)
        assert (await back_up(world, folder / "lacking", monkeypatch)).without_late == ["old"]

    async def restore(world, name):
        summary = await backup.restore(operator_of(world, monkeypatch), folder / name)
        await asyncio.sleep(2)
        await healthy(world)
        return summary.without_late

    run(make)
    return restore


@pytest.mark.parametrize("reports_in_older", [0, 1])
def test_an_older_backup_that_comes_first_hides_no_loss(reports_in_older, tmp_path, monkeypatch):
    async def scenario(world):
        await restore(world, "older")
        await restore(world, "lacking")
        await is_called_lost(world)
        await restore(world, "whole")
        await restore(world, "lacking")
        assert len(await taken_over(world)) == 3

    restore = make_backups(tmp_path, monkeypatch, reports_in_older)
    run(scenario)


async def is_mended_after_rebuilds(world, restore):
    await restore(world, "lacking")
    await rebuild_each(world)
    await restore(world, "older")
    await is_called_lost(world)
    assert not await restore(world, "whole")
    assert len(await taken_over(world)) == 3


def test_a_whole_backup_mends_a_listed_loss_on_rebuilt_disks(tmp_path, monkeypatch):
    restore = make_backups(tmp_path, monkeypatch)
    run(lambda world: is_mended_after_rebuilds(world, restore))


def test_a_restore_during_an_upgrade_leaves_out_what_an_old_node_would_forget(tmp_path, monkeypatch):
    def is_left_out(saved, known_format):
        partition_map = replace(first_map(), known_format=known_format)
        return not backup._by_replicas([saved], partition_map, backup.Summary())

    make_backups(tmp_path, monkeypatch)
    [whole], [lacking] = (backup_file.read(tmp_path / name) for name in ("whole", "lacking"))
    assert not is_left_out(whole, 5)
    for saved in lacking, whole._replace(closed=replace(whole.closed, outdated={1: 1})):
        assert is_left_out(saved, 5) and not is_left_out(saved, 6)
