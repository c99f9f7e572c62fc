"""A backup has the late reports of a quorum, whichever replica it reads first."""

import asyncio
import types

import msgspec
import pytest

from clippool.model.cluster import Tuning
from clippool.model.spec import key_of
from clippool.node import backup, backup_file
from clippool.protocol.layout import reducers_of
from clippool.server import supervised
from clippool.storage.encoding import PackedJob, pack_closed, pack_reports, unpack_reports
from tests.reducer.staging import finish, run
from tests.reducer.test_late_reports import NODES, spoil, with_a_chain
from tests.seeded.archive import MemoryFolder
from tests.storage.jobs import reports_of


def back_up(world, path, monkeypatch):
    async def call(node, request, kind, _timeout_s=None):
        answer = await world.call(lambda reducer: supervised._answer(reducer, request), f"{node.name}/0")
        return msgspec.msgpack.decode(msgspec.msgpack.encode(answer), type=kind)

    async def cluster(_):
        return reducers_of(world.membership.nodes), world.map

    async def at_once(work, *arguments):
        return work(*arguments)

    async def main():
        with backup_file.writing(path) as writer:
            return await backup._Backup(operator, writer).run()

    config = types.SimpleNamespace(settings=types.SimpleNamespace(tuning=Tuning(keep_reports_s=1e10)))
    operator = types.SimpleNamespace(link=types.SimpleNamespace(call=call), config=config)
    monkeypatch.setattr(backup, "_cluster", cluster)
    monkeypatch.setattr(asyncio, "to_thread", at_once)
    return main()


@pytest.mark.parametrize("lacking", NODES)
@pytest.mark.parametrize("why", ["missed", "damaged"])
def test_late_reports_that_one_replica_lacks_are_in_the_backup(tmp_path, monkeypatch, lacking, why):
    async def scenario(world):
        await with_a_chain(world)
        if why == "damaged":
            spoil(world, lacking, "first record")
        else:
            world.processes[f"{lacking}/0"].reducer.ports.archive._late.drop([key_of("old") >> 54])
        summary = await back_up(world, tmp_path / "backup.db", monkeypatch)
        [saved] = backup_file.read(tmp_path / "backup.db")
        assert unpack_reports(saved.packed.late).array["shard"].tolist() == [1, 2, 3, 4]
        assert not summary.without_late

    run(scenario)


def test_a_backup_names_the_jobs_whose_late_reports_it_could_not_get(tmp_path, monkeypatch):
    async def scenario(world):
        await with_a_chain(world)
        for node in NODES:
            spoil(world, node, "first record")
        assert (await back_up(world, tmp_path / "backup.db", monkeypatch)).without_late == ["old"]

    run(scenario)


def test_the_jobs_of_a_restore_share_their_syncs(monkeypatch):
    def counting(folder, name, offset, data, *, sync):
        syncs.append(sync)
        write(folder, name, offset, data, sync=sync)

    async def scenario(world):
        closed = [await finish(world, f"job-{number}") for number in range(40)]
        jobs = [PackedJob(pack_closed(one), None, pack_reports(reports_of(0, [0]))) for one in closed]
        await asyncio.sleep(3)
        monkeypatch.setattr(MemoryFolder, "write", counting)
        outcomes = await world.call(lambda reducer: supervised._restore_all(reducer, jobs), "n0/0")
        assert outcomes == ["mended"] * 40 and 0 < sum(syncs) < 10

    write, syncs = MemoryFolder.write, []
    run(scenario)
