"""A backup has the late reports of a quorum, whichever replica it reads first."""

import asyncio
import contextlib
import types

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from clippool.ledger.memory import MemoryStore
from clippool.model.cluster import Tuning
from clippool.model.errors import Expired, Unavailable
from clippool.model.spec import key_of
from clippool.node.backup import backup_file, copying
from clippool.node.backup.reach import Reach
from clippool.protocol.placement.layout import reducers_of
from clippool.server import supervised
from clippool.storage.archive import Archive
from clippool.storage.encoding import PackedJob, pack_closed, pack_reports, unpack_reports
from tests.reducer.staging import finish, report, run, submit
from tests.reducer.test_late_gaps import set_clocks
from tests.reducer.test_late_reports import (
    KEY,
    NODES,
    close_with_shard_0,
    send,
    spoil,
    taken_over,
    with_a_chain,
)
from tests.seeded.archive import MemoryFolder
from tests.storage.jobs import reports_of


def operator_of(world, monkeypatch, keep_s=1e10):
    async def call(node, request, kind, _timeout_s=None):
        answer = await world.call(lambda reducer: supervised._answer(reducer, request), f"{node.name}/0")
        return msgspec.msgpack.decode(msgspec.msgpack.encode(answer), type=kind)

    async def cluster(_):
        return reducers_of(world.membership.nodes), world.map

    async def at_once(work, *arguments):
        return work(*arguments)

    async def nothing(*_):
        pass

    config = types.SimpleNamespace(settings=types.SimpleNamespace(tuning=Tuning(keep_reports_s=keep_s)))
    monkeypatch.setattr(copying.backup_ledger, "restore", nothing)
    monkeypatch.setattr(copying, "_cluster", cluster)
    monkeypatch.setattr(asyncio, "to_thread", at_once)
    ledger = MemoryStore({})
    return types.SimpleNamespace(link=types.SimpleNamespace(call=call), config=config, ledger=ledger)


async def back_up(world, path, monkeypatch, keep_s=1e10):
    with backup_file.writing(path) as writer:
        return await copying._Backup(operator_of(world, monkeypatch, keep_s), writer).run()


@pytest.mark.slow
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


@pytest.mark.parametrize("why", ["cut off", "cut off once listed", "damaged"])
def test_a_short_copy_for_a_series_binds_later_copies_only_after_a_loss(monkeypatch, why):
    async def scenario(world):
        async def call(node, request, *rest):
            if node.name != "n0" and why != "damaged":
                if why == "cut off" or isinstance(request, supervised.Export):
                    raise Unavailable("silent")
                return replace(await real_call(node, request, *rest), late=b"another!")
            return await real_call(node, request, *rest)

        await with_a_chain(world)
        for node in NODES if why == "damaged" else ():
            spoil(world, node, "first record")
        operator, keys = operator_of(world, monkeypatch), np.array([KEY], np.uint64)
        real_call, operator.link.call = operator.link.call, call
        answers = {f"{node}/0": types.SimpleNamespace(partitions=[]) for node in NODES}
        with backup_file.writing_in_memory() as writer:
            now = Reach(world.membership.nodes, world.map, answers)
            await copying.copy_some(operator, writer, now, keys, 2**20, {KEY})
            [saved] = backup_file.read(backup_file.InMemory("part", writer.contents()))
        assert saved.lacks_late and bool(saved.late_tags) == (why == "damaged")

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


@pytest.mark.slow
@pytest.mark.parametrize("why", ["lost", "expired"])
def test_a_restore_keeps_the_refusal_for_late_reports_that_the_backup_lacks(tmp_path, monkeypatch, why):
    async def lose(world):
        await with_a_chain(world)
        for node in NODES:
            spoil(world, node, "first record")
        await back_up(world, path, monkeypatch)

    async def expire(world):
        await submit(world, "old", shards=5)
        await world.call(lambda reducer: reducer.jobs.cancel("old"), "n1/0")
        assert await send(world, "slow", 1) == ["closed"]
        await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
        monkeypatch.setattr(copying, "time", types.SimpleNamespace(time=lambda: 5e9, monotonic=lambda: 0))
        assert not (await back_up(world, path, monkeypatch, keep_s=60)).without_late

    async def restore(world):
        for _ in range(2):
            assert (await copying.restore(operator_of(world, monkeypatch), path)).without_late == ["old"]
            await asyncio.sleep(10)
            with pytest.raises(Expired, match="late reports of job old"):
                await taken_over(world)

    path = tmp_path / "backup.db"
    run(lose if why == "lost" else expire)
    run(restore)


def test_a_backup_that_lacks_late_reports_takes_nothing_from_a_cluster_that_has_them(tmp_path, monkeypatch):
    async def scenario(world):
        await with_a_chain(world)
        with backup_file.writing(tmp_path / "backup.db") as writer:
            await copying._Backup(operator := operator_of(world, monkeypatch), writer).run()
            writer.header.lacking_late = [1]
        await copying.restore(operator, tmp_path / "backup.db")
        assert len(await taken_over(world)) == 5

    run(scenario)


async def send_late(world, has_late):
    """To the job `old`, or else to a later one, so that some late reports expire either way."""
    if has_late:
        assert await send(world, "slow", 1) == ["closed"]
    else:
        await submit(world, "later")
        await world.call(lambda reducer: reducer.jobs.cancel("later"), "n1/0")
        assert await report(world, "later", 0)


@pytest.mark.slow
@pytest.mark.parametrize("has_late", [False, True])
def test_a_restore_brings_back_what_expired_before_the_setting_was_raised(tmp_path, monkeypatch, has_late):
    async def scenario(world):
        await close_with_shard_0(world)
        await send_late(world, has_late)
        await back_up(world, tmp_path / "backup.db", monkeypatch)
        await send_late(world, has_late)
        await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
        await set_clocks(world, NODES, 0)
        bare = await back_up(world, tmp_path / "bare.db", monkeypatch)
        assert sorted(bare.without_late) == (["old"] if has_late else ["later", "old"])
        await copying.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        assert len(await taken_over(world)) == 1 + has_late

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("is_same", [False, True])
def test_a_loss_is_restored_over_the_open_copy_of_its_own_job_only(tmp_path, monkeypatch, is_same):
    async def scenario(world):
        await submit(world, "old", shards=5)
        entry = await world.call(lambda reducer: reducer.jobs.find("old"))
        closed = replace(made[0], nonce=entry.nonce + (not is_same), accepted_ms=entry.accepted_ms)
        with backup_file.writing(tmp_path / "backup.db") as writer:
            writer.add([PackedJob(pack_closed(closed), None, None)])
            writer.header.lacking_late = [1]
        await copying.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        await world.call(lambda reducer: reducer.jobs.cancel("old"), "n1/0")
        await asyncio.sleep(10)
        with pytest.raises(Expired) if is_same else contextlib.nullcontext():
            await taken_over(world)

    async def make(world):
        await submit(world, "old", shards=5)
        made.append(await world.call(lambda reducer: reducer.jobs.cancel("old"), "n1/0"))

    made = []
    run(make)
    run(scenario)


@pytest.mark.slow
def test_a_job_is_not_taken_over_until_its_restore_has_stored_its_late_reports(tmp_path, monkeypatch):
    async def make(world):
        await with_a_chain(world)
        await back_up(world, tmp_path / "backup.db", monkeypatch)

    async def cut_short(*_):
        raise Unavailable("the restore dies here")

    async def restore(world):
        await asyncio.sleep(20)  # so that its clocks are past the backup's
        [saved] = backup_file.read(tmp_path / "backup.db")
        with monkeypatch.context() as patch:
            patch.setattr(Archive, "restore_late", cut_short)
            await world.call(lambda reducer: supervised._restore_all(reducer, [saved.packed]))
        assert await send(world, "slower", 1) == ["closed"]
        with pytest.raises(Unavailable, match="a restore has yet"):
            await taken_over(world)
        assert (await back_up(world, tmp_path / "early.db", monkeypatch)).without_late == ["old"]
        await copying.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        assert len(await taken_over(world)) == 5
        assert not (await back_up(world, tmp_path / "next.db", monkeypatch)).without_late

    run(make)
    run(restore)


@pytest.mark.slow
def test_a_shorter_setting_in_the_operators_file_costs_a_backup_nothing(tmp_path, monkeypatch):
    async def make(world):
        await with_a_chain(world)
        with monkeypatch.context() as patch:
            patch.setattr(copying, "time", types.SimpleNamespace(time=lambda: 5e9, monotonic=lambda: 0))
            assert not (await back_up(world, tmp_path / "backup.db", monkeypatch, keep_s=60)).without_late

    async def restore(world):
        assert not (
            await copying.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        ).without_late
        assert len(await taken_over(world)) == 5

    run(make)
    run(restore)


@pytest.mark.slow
def test_a_restore_repeats_a_page_whose_replicas_have_moved(tmp_path, monkeypatch):
    async def make(world):
        await with_a_chain(world)
        await back_up(world, tmp_path / "backup.db", monkeypatch)

    async def restore(world):
        async def cluster(_):
            return reducers_of(world.membership.nodes), maps.pop() if maps else world.map

        left = sorted(world.processes.keys() - set(world.map.placement_of(KEY).reducers))
        placement = types.SimpleNamespace(reducers=tuple(left))
        maps = [types.SimpleNamespace(placement_of=lambda _: placement)]
        maps[0].known_format = world.map.known_format
        operator = operator_of(world, monkeypatch)
        monkeypatch.setattr(copying, "_cluster", cluster)
        assert (await copying.restore(operator, tmp_path / "backup.db")).jobs == 1
        assert len(await taken_over(world)) == 5

    run(make)
    run(restore, nodes=5)


@pytest.mark.slow
@pytest.mark.parametrize("after", [supervised.Export, supervised.ListJobs])
def test_a_job_that_expires_during_a_backup_is_not_named(tmp_path, monkeypatch, after):
    """Either the later listings say that it has expired, or they differ and the later copies are empty."""

    async def scenario(world):
        async def call(node, request, *more):
            answer = await plain(node, request, *more)
            if isinstance(answer, supervised.Listing) and answer.keys and after is supervised.ListJobs:
                answer.late = bytes([int(node.name[1]) + 1]) * 8
            is_last_listing = node.name == NODES[-1] and getattr(request, "start", 0)
            if isinstance(request, after) and (after is supervised.Export or is_last_listing):
                await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
            return answer

        await with_a_chain(world)
        operator = operator_of(world, monkeypatch, keep_s=60)
        plain, operator.link.call = operator.link.call, call
        with backup_file.writing(tmp_path / "backup.db") as writer:
            assert not (await copying._Backup(operator, writer).run()).without_late
        [saved] = backup_file.read(tmp_path / "backup.db")
        assert saved.packed.counted and saved.packed.late

    monkeypatch.setattr(copying, "time", types.SimpleNamespace(time=lambda: 5e9, monotonic=lambda: 0))
    run(scenario)


def test_a_shorter_setting_in_the_operators_file_hides_no_loss(tmp_path, monkeypatch):
    async def scenario(world):
        await with_a_chain(world)
        for node in NODES:
            spoil(world, node, "first record")
        assert (await back_up(world, tmp_path / "backup.db", monkeypatch, keep_s=60)).without_late == ["old"]

    monkeypatch.setattr(copying, "time", types.SimpleNamespace(time=lambda: 5e9, monotonic=lambda: 0))
    run(scenario)
