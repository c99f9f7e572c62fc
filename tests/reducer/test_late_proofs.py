"""A copy mends lost late reports only if it is proven to have them all, or a quorum vouches for the job."""

import asyncio

import numpy as np
import pytest

from clippool.model.errors import Expired
from clippool.node.backup import copying
from clippool.protocol.messages import Heartbeat
from clippool.storage.late_seen import Seen
from clippool.storage.late_tags import UNKNOWN_TAG
from tests.node.test_backup_late import back_up, operator_of, send_late
from tests.reducer.staging import restart, run
from tests.reducer.test_catching_up import drop_frames
from tests.reducer.test_late_gaps import add_node, healthy, set_clocks
from tests.reducer.test_late_reports import (
    KEY,
    NODES,
    close_with_shard_0,
    drop_logs,
    held_by,
    send,
    spoil,
    taken_over,
    with_a_chain,
)
from tests.seeded.archive import MemoryArchive


async def lose(world, nodes, what="folder"):
    await drop_logs(world)
    for node in nodes:
        spoil(world, node, what)
        restart(world, node)


def store_repeats(patch):
    """As releases before 0.8 do."""
    patch.setattr(Seen, "plus", lambda seen, more: (seen, np.arange(len(more.shards))))


async def rebuild_each(world):
    for node in NODES:
        restart(world, node, empty=True)
        await healthy(world)


async def is_called_lost(world):
    with pytest.raises(Expired, match="late reports of job old"):
        await taken_over(world)


async def explained(world, shard):
    return await world.call(lambda reducer: reducer.reading.explain("old", shard), "n1/0")


@pytest.mark.slow
@pytest.mark.parametrize("what", ["last record", "folder"])
def test_a_late_report_that_both_its_holders_lose_at_once_is_called_lost(what, monkeypatch, tmp_path):
    async def scenario(world):
        await close_with_shard_0(world)
        assert await send(world, "slow", 1) == ["closed"]
        await asyncio.sleep(2)
        with monkeypatch.context() as patch:
            drop_frames(patch, "n0/0", unless=Heartbeat)
            assert await send(world, "slow", 2) == ["closed"]
            await lose(world, NODES[1:], what)
        await healthy(world)
        await is_called_lost(world)
        assert await send(world, "slow", 3) == ["closed"]
        await rebuild_each(world)
        await is_called_lost(world)
        assert (await back_up(world, tmp_path / "backup.db", monkeypatch)).without_late == ["old"]

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("what", ["first record", "last record", "folder"])
@pytest.mark.parametrize("is_ahead", [False, True])
def test_two_damaged_disks_are_mended_from_a_third_that_has_everything(what, is_ahead, monkeypatch):
    async def scenario(world):
        await with_a_chain(world)
        with monkeypatch.context() as patch:
            for name in ("n1/0", "n2/0") if is_ahead else ():
                drop_frames(patch, name, unless=Heartbeat)
            await send(world, "slower", 1, name="n0/0")
            await lose(world, NODES[1:], what)
        await healthy(world)
        assert len(await taken_over(world)) == 5

    run(scenario)


def test_one_damaged_disk_that_no_copy_is_proven_to_equal_is_mended_before_it_is_healthy(monkeypatch):
    async def scenario(world):
        await with_a_chain(world)
        with monkeypatch.context() as patch:
            for name in "n0/0", "n2/0":
                drop_frames(patch, name, unless=Heartbeat)
            assert await send(world, "unsaved", 1) == ["unavailable"]
            await lose(world, ["n1"])
        await healthy(world)
        assert await held_by(world, "n1") == [1, 2, 3, 4]

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("reports_in_older", [0, 1])
def test_only_a_backup_that_has_all_the_lost_late_reports_mends_them(reports_in_older, tmp_path, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        for shard in range(1, 3):
            if shard == reports_in_older + 1:
                await back_up(world, tmp_path / "older.db", monkeypatch)
            assert await send(world, "slow", shard) == ["closed"]
        await back_up(world, tmp_path / "newer.db", monkeypatch)
        await lose(world, NODES)
        await healthy(world)
        assert await send(world, "slow", 3) == ["closed"]
        older = await copying.restore(operator := operator_of(world, monkeypatch), tmp_path / "older.db")
        await is_called_lost(world)
        assert older.without_late == ["old"]
        assert not (await copying.restore(operator, tmp_path / "newer.db")).without_late
        assert len(await taken_over(world)) == 4

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("reports_in_older", [0, 1])
@pytest.mark.parametrize("what", ["first record", "folder"])
def test_a_loss_that_a_backup_lists_needs_the_same_proof(reports_in_older, what, tmp_path, monkeypatch):
    async def make(world):
        await close_with_shard_0(world)
        for shard in range(1, 3):
            if shard == reports_in_older + 1:
                await back_up(world, tmp_path / "older.db", monkeypatch)
            assert await send(world, "slow", shard) == ["closed"]
            await asyncio.sleep(2)
        await back_up(world, tmp_path / "whole.db", monkeypatch)
        await lose(world, NODES, what)
        await healthy(world)
        assert (await back_up(world, tmp_path / "lacking.db", monkeypatch)).without_late == ["old"]

    async def restore(world):
        operator = operator_of(world, monkeypatch)
        for name in "lacking.db", "older.db":
            assert (await copying.restore(operator, tmp_path / name)).without_late == ["old"]
            await healthy(world)
            await is_called_lost(world)
        assert not (await copying.restore(operator, tmp_path / "whole.db")).without_late
        await healthy(world)
        assert len(await taken_over(world)) == 3

    run(make)
    run(restore)


@pytest.mark.slow
@pytest.mark.parametrize("what", ["first record", "last record", "folder"])
@pytest.mark.parametrize("is_new_cluster", [False, True])
def test_a_whole_backup_mends_late_reports_that_were_stored_with_repeats(
    what, is_new_cluster, tmp_path, monkeypatch
):
    async def make(world):
        await close_with_shard_0(world)
        with monkeypatch.context() as patch:
            store_repeats(patch)
            for shard in 1, 1, 2, 2, 3:
                if shard == 3:
                    await back_up(world, tmp_path / "older.db", monkeypatch)
                assert await send(world, "slow", shard) == ["closed"]
                await asyncio.sleep(2)
        await back_up(world, tmp_path / "whole.db", monkeypatch)
        await lose(world, NODES, what)
        await healthy(world)
        assert (await back_up(world, tmp_path / "lacking.db", monkeypatch)).without_late == ["old"]
        if not is_new_cluster:
            await restore(world)

    async def restore(world):
        operator = operator_of(world, monkeypatch)
        for name in ("lacking.db", "older.db")[: 1 if what == "first record" else 2]:
            assert (await copying.restore(operator, tmp_path / name)).without_late == ["old"]
            await healthy(world)
            await is_called_lost(world)
        assert not (await copying.restore(operator, tmp_path / "whole.db")).without_late
        await healthy(world)
        assert len(await taken_over(world)) == 4

    run(make)
    if is_new_cluster:
        run(restore)


@pytest.mark.slow
@pytest.mark.parametrize("what", ["last record", "folder"])
def test_a_backup_from_before_the_upgrade_mends_them_too(what, tmp_path, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        with monkeypatch.context() as patch:
            store_repeats(patch)
            for is_repeat in False, True:
                if is_repeat:  # so it has no digest of the chain, like any backup of those releases
                    await back_up(world, tmp_path / "whole.db", monkeypatch)
                assert await send(world, "slow", 1) == ["closed"]
                await asyncio.sleep(2)
        for node in NODES:
            restart(world, node)
            await healthy(world)
        await asyncio.sleep(5)
        await lose(world, NODES, what)
        await healthy(world)
        await is_called_lost(world)
        restored = await copying.restore(operator_of(world, monkeypatch), tmp_path / "whole.db")
        assert not restored.without_late and len(await taken_over(world)) == 2

    run(scenario)


@pytest.mark.slow
def test_a_shard_whose_late_report_may_be_lost_is_not_called_missing():
    async def scenario(world):
        await with_a_chain(world)
        await lose(world, NODES)
        await healthy(world)
        assert isinstance(await explained(world, 1), Expired)
        assert (await explained(world, 0)).state == "counted"

    run(scenario)


@pytest.mark.slow
def test_a_missing_shard_says_when_its_late_reports_have_expired():
    async def scenario(world):
        await close_with_shard_0(world)
        assert "not known" not in (await explained(world, 1)).text
        await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
        assert "Whether one came later is not known" in (await explained(world, 1)).text

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("has_late", [False, True])
def test_expired_late_reports_that_a_restore_brought_back_outlast_rebuilds_and_moves(
    has_late, tmp_path, monkeypatch
):
    async def scenario(world):
        await close_with_shard_0(world)
        await send_late(world, has_late)
        await back_up(world, tmp_path / "backup.db", monkeypatch)
        await send_late(world, has_late)
        await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
        await set_clocks(world, NODES, 0)
        await copying.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        await rebuild_each(world)
        assert not (await back_up(world, tmp_path / "next.db", monkeypatch)).without_late
        await add_node(world)
        assert len(await taken_over(world)) == 1 + has_late

    run(scenario)


def test_word_of_a_loss_puts_no_job_in_doubt_that_has_expired():
    async def scenario():
        (archive := MemoryArchive()).note_expired(3000)
        await archive.note_lost_late([(KEY, 2000, UNKNOWN_TAG)])
        assert not archive.doubts_late

    asyncio.run(scenario())


@pytest.mark.slow
@pytest.mark.parametrize("shard", [1, 2], ids=["a repeat", "a report that the backup lacks"])
def test_what_an_old_release_lost_after_its_backup_is_called_lost(shard, tmp_path, monkeypatch):
    """Either leaves only a hash of bytes that are gone, so to mend the first would hide the second."""

    async def scenario(world):
        await close_with_shard_0(world)
        await send(world, "slow", 1)
        await back_up(world, tmp_path / "backup", monkeypatch)
        await asyncio.sleep(10)  # so that this start's rewrite comes first
        with monkeypatch.context() as patch:
            store_repeats(patch)
            await send(world, "slow", shard)
            await lose(world, NODES)
        await healthy(world)
        restored = await copying.restore(operator_of(world, monkeypatch), tmp_path / "backup")
        assert restored.without_late == ["old"]
        await is_called_lost(world)

    run(scenario)
