"""A backup that lists a loss of late reports, and others, restored into a new cluster in any order."""

import asyncio
import shutil
import sqlite3
from contextlib import closing, suppress

import pytest

from clippool.model.errors import Expired
from clippool.node.backup import copying
from clippool.protocol.messages import Heartbeat
from tests.node.test_backup_late import back_up, operator_of
from tests.reducer.staging import run
from tests.reducer.test_catching_up import drop_frames
from tests.reducer.test_late_gaps import healthy, set_clocks
from tests.reducer.test_late_proofs import is_called_lost, lose, rebuild_each
from tests.reducer.test_late_reports import NODES, close_with_shard_0, send, taken_over

pytestmark = pytest.mark.slow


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
        summary = await copying.restore(operator_of(world, monkeypatch), folder / name)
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


def test_a_whole_backup_mends_a_listed_loss_of_differing_copies_on_rebuilt_disks(tmp_path, monkeypatch):
    restore = make_backups(tmp_path, monkeypatch, do_replicas_differ=True)
    run(lambda world: is_mended_after_rebuilds(world, restore))


async def is_refused_or_has(world, shards):
    with suppress(Expired):
        assert len(await taken_over(world)) == shards


def test_a_new_late_report_between_two_restores_hides_no_loss(tmp_path, monkeypatch):
    async def scenario(world):
        await restore(world, "older")
        await send(world, "slow", 3)
        await asyncio.sleep(2)
        await restore(world, "lacking")
        await is_refused_or_has(world, 4)

    restore = make_backups(tmp_path, monkeypatch, reports_in_older=0)
    run(scenario)


def test_an_older_backup_does_not_pass_for_all_the_late_reports_that_expired(tmp_path, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        await back_up(world, tmp_path / "older", monkeypatch)
        await send(world, "slow", 1)
        await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
        await set_clocks(world, NODES, 0)
        await copying.restore(operator_of(world, monkeypatch), tmp_path / "older")
        await is_refused_or_has(world, 2)

    run(scenario)


async def expire_after_backups(world, folder, monkeypatch):
    await close_with_shard_0(world)
    for shard, name in (1, "older"), (2, "whole"):
        assert await send(world, "slow", shard) == ["closed"]
        await back_up(world, folder / name, monkeypatch)
    await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
    await back_up(world, folder / "expired", monkeypatch)
    await set_clocks(world, NODES, 0)


async def only_the_whole_backup_mends(world, folder, monkeypatch, first):
    operator = operator_of(world, monkeypatch)
    for name in first:
        await copying.restore(operator, folder / name)
    await asyncio.sleep(2)
    await healthy(world)
    await is_called_lost(world)
    await rebuild_each(world)
    assert (await copying.restore(operator, folder / "older")).without_late == ["old"]
    await is_called_lost(world)
    assert (await back_up(world, folder / "next", monkeypatch)).without_late == ["old"]
    assert not (await copying.restore(operator, folder / "whole")).without_late
    assert len(await taken_over(world)) == 3
    await rebuild_each(world)
    assert not (await back_up(world, folder / "last", monkeypatch)).without_late


def test_rebuilt_disks_know_which_late_reports_expired(tmp_path, monkeypatch):
    async def scenario(world):
        await expire_after_backups(world, tmp_path, monkeypatch)
        await rebuild_each(world)
        await only_the_whole_backup_mends(world, tmp_path, monkeypatch, ["older"])

    run(scenario)


ROT = "UPDATE jobs SET late = CAST(substr(late, 1, 9) || 'x' || substr(late, 11) AS BLOB)"
DAMAGE = {"late": ROT, "row": "DELETE FROM jobs", "late, with no digests": f"{ROT}; DROP TABLE digests"}


@pytest.mark.parametrize("newer", ["expired", *DAMAGE])
@pytest.mark.parametrize("step", [1, -1])
def test_a_newer_backup_knows_the_late_reports_that_it_no_longer_has(newer, step, tmp_path, monkeypatch):
    run(lambda world: expire_after_backups(world, tmp_path, monkeypatch))
    if newer in DAMAGE:
        with closing(sqlite3.connect(shutil.copy(tmp_path / "whole", tmp_path / newer))) as db:
            db.executescript(DAMAGE[newer])
    run(lambda world: only_the_whole_backup_mends(world, tmp_path, monkeypatch, [newer, "older"][::step]))
