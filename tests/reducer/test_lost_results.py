"""A result that no replica can read costs that job alone, and is never taken for an unknown job."""

import asyncio

from clippool.model.errors import Unavailable
from clippool.node import backup
from tests.node.test_backup_late import back_up, operator_of
from tests.reducer.staging import finish, restart, run
from tests.reducer.test_late_gaps import healthy
from tests.reducer.test_late_reports import NODES, drop_logs


def rot(world, node):
    folder = world.machines[node].disks[f"{node}/0"].archive.folders["results"]
    folder.synced = dict(folder.files)
    folder.write("00000000.data", folder.files["00000000.data"].index(b"rotten"), b"R", sync=True)


def test_empty_disks_are_refilled_beside_a_result_that_no_replica_can_read(tmp_path, monkeypatch):
    async def found(world, job_id, node):
        return await world.call(lambda reducer: reducer.jobs.find(job_id), f"{node}/0")

    async def scenario(world):
        closed = {job_id: await finish(world, job_id) for job_id in ("rotten", "sound")}
        await drop_logs(world)
        await back_up(world, tmp_path / "backup.db", monkeypatch)
        for node in NODES[:2]:
            rot(world, node)
        for node in NODES:
            restart(world, node, empty=node == "n2")
        await healthy(world)
        for node, empty in [(node, empty) for empty in (True, False) for node in NODES]:
            restart(world, node, empty=empty)
            await healthy(world)
            assert isinstance(await found(world, "rotten", node), Unavailable)
            assert await found(world, "sound", node) == closed["sound"]
        assert (await back_up(world, tmp_path / "short.db", monkeypatch)).damaged == 1
        await backup.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        await asyncio.sleep(5)
        for node in NODES:
            assert await found(world, "rotten", node) == closed["rotten"]

    run(scenario)
