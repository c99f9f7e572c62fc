"""What expired late reports leave behind tells a whole backup from an older one, whatever came since."""

import asyncio

import numpy as np
import pytest

from clippool.node.backup import copying
from clippool.node.backup.backup_late import LateCopies
from clippool.storage import late
from clippool.storage.late_owed import SUFFIX
from tests.node.test_backup_late import back_up, operator_of, send_late
from tests.reducer.staging import restart, run
from tests.reducer.test_late_gaps import healthy, set_clocks
from tests.reducer.test_late_proofs import is_called_lost, rebuild_each
from tests.reducer.test_late_reports import NODES, close_with_shard_0, drop_logs, send, taken_over

pytestmark = pytest.mark.slow

AGE_S = 1000  # of the old job, when a later one comes to share its segment


async def with_two_backups(world, folder, monkeypatch):
    await close_with_shard_0(world)
    for shard, name in (1, "older"), (2, "whole"):
        assert await send(world, "slow", shard) == ["closed"]
        await back_up(world, folder / name, monkeypatch)


async def expire(world, is_still_stored):
    if is_still_stored:
        await set_clocks(world, NODES, AGE_S)
        await send_late(world, has_late=False)
    await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)


async def restart_each(world):
    for node in NODES:
        restart(world, node)
        await healthy(world)


async def remove_and_keep_longer(world):
    await set_clocks(world, NODES, world.tuning.keep_reports_s + 2 * AGE_S)
    await set_clocks(world, NODES, 0)


async def only_whole_mends(world, folder, monkeypatch):
    operator = operator_of(world, monkeypatch)
    assert "old" in (await copying.restore(operator, folder / "older")).without_late
    await is_called_lost(world)
    assert not (await copying.restore(operator, folder / "whole")).without_late
    assert len(await taken_over(world)) == 3


@pytest.mark.parametrize("is_still_stored", [False, True])
@pytest.mark.parametrize("how", ["replayed", "resent"])
def test_a_repeat_of_an_expired_report_spoils_no_backup(how, is_still_stored, tmp_path, monkeypatch):
    async def scenario(world):
        await with_two_backups(world, tmp_path, monkeypatch)
        await expire(world, is_still_stored)
        await (restart_each(world) if how == "replayed" else send(world, "slow", 2))
        await asyncio.sleep(2)
        await remove_and_keep_longer(world)
        await only_whole_mends(world, tmp_path, monkeypatch)

    run(scenario)


@pytest.mark.parametrize("is_still_stored", [False, True])
def test_a_new_report_for_an_expired_job_is_missed_in_a_backup(is_still_stored, tmp_path, monkeypatch):
    async def scenario(world):
        await with_two_backups(world, tmp_path, monkeypatch)
        await expire(world, is_still_stored)
        assert await send(world, "slow", 3) == ["closed"]
        await asyncio.sleep(2)
        await drop_logs(world)
        await remove_and_keep_longer(world)
        summary = await copying.restore(operator_of(world, monkeypatch), tmp_path / "whole")
        assert summary.without_late == ["old"]
        await is_called_lost(world)

    run(scenario)


def store_old_tags(patch):
    """As releases before 0.6 do: no rows give them, and no backup lists them."""
    patch.setattr(late, "hashes", lambda rows, stamps: rows["shard"].astype(np.uint64) + np.uint64(7))
    patch.setattr(late.LateReports, "with_old_tags", lambda self, keys: [])
    note_copied = LateCopies.note_copied
    patch.setattr(LateCopies, "note_copied", lambda self, *a: (note_copied(self, *a), self.unproven.clear()))


@pytest.mark.parametrize("then", ["removed", "removed at once", "rebuilt", "backed up"])
def test_an_earlier_releases_tag_is_not_what_expired_reports_leave(then, tmp_path, monkeypatch):
    async def scenario(world):
        with monkeypatch.context() as patch:
            store_old_tags(patch)
            await with_two_backups(world, tmp_path, monkeypatch)
            await drop_logs(world)
            await expire(world, is_still_stored=then != "removed at once")
        await (rebuild_each if then == "rebuilt" else restart_each)(world)
        await asyncio.sleep(30)
        if then == "backed up":
            return await back_up(world, tmp_path / "expired", monkeypatch)
        await remove_and_keep_longer(world)
        await only_whole_mends(world, tmp_path, monkeypatch)

    async def in_a_new_cluster(world):
        await copying.restore(operator_of(world, monkeypatch), tmp_path / "expired")
        await asyncio.sleep(2)
        await healthy(world)
        await only_whole_mends(world, tmp_path, monkeypatch)

    run(scenario)
    if then == "backed up":
        run(in_a_new_cluster)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("are_deleted", [False, True])
def test_digests_that_are_lost_on_each_disk_in_turn_are_copied_again(
    are_deleted, restarts, tmp_path, monkeypatch
):
    def rot(world, node):
        folder = world.machines[node].disks[f"{node}/0"].archive.folders["results"]
        names = [name for name in folder.files if name.endswith(SUFFIX)]
        assert names
        for name in names:
            folder.remove(name) if are_deleted else folder.replace(name, bytes(len(folder.files[name])))

    async def scenario(world):
        await with_two_backups(world, tmp_path, monkeypatch)
        await drop_logs(world)
        await expire(world, is_still_stored=False)
        await set_clocks(world, NODES, 0)
        for node in NODES:
            rot(world, node)
            if restarts:
                restart(world, node)
            else:
                async for _ in world.processes[f"{node}/0"].reducer.ports.archive.scrub():
                    pass
            await asyncio.sleep(2)
            await healthy(world)
        await restart_each(world)
        await only_whole_mends(world, tmp_path, monkeypatch)

    run(scenario)
