"""A result that no replica can read costs that job alone, and is never taken for an unknown job."""

import asyncio
import copy
import itertools
from unittest import mock

import pytest
from msgspec.structs import replace

from clippool.model.errors import Unavailable
from clippool.model.spec import key_of
from clippool.node.backup import backup_file, copying
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports.values import Entry
from clippool.storage.encoding import PackedJob, pack_closed
from clippool.storage.repair import Repair
from clippool.storage.results import Results
from clippool.storage.segment import HEADER_BYTES, MARK_BYTES
from tests.node.test_backup_late import back_up, operator_of
from tests.reducer.staging import finish, report, restart, run, submit, until
from tests.reducer.test_late_gaps import healthy
from tests.reducer.test_late_reports import NODES, drop_logs

pytestmark = pytest.mark.slow


def rot(world, node, *, with_header=False):
    """With its header goes the second copy of its checksum."""
    folder = world.machines[node].disks[f"{node}/0"].archive.folders["results"]
    folder.synced = dict(folder.files)
    folder.write("00000000.data", folder.files["00000000.data"].index(b"rotten"), b"R", sync=True)
    if with_header:
        folder.write("00000000.data", MARK_BYTES, bytes(HEADER_BYTES), sync=True)
        folder.remove("00000000.checksums")


async def found(world, job_id, node):
    return await world.call(lambda reducer: reducer.jobs.find(job_id), f"{node}/0")


def test_empty_disks_are_refilled_beside_a_result_that_no_replica_can_read(tmp_path, monkeypatch):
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
        await copying.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        await asyncio.sleep(5)
        for node in NODES:
            assert await found(world, "rotten", node) == closed["rotten"]

    run(scenario)


async def recovered(world):
    give_up_at = world.now + 30
    while world.waiting():
        assert world.now < give_up_at
        await asyncio.sleep(0.1)


async def vote_for_another(reducer, closed, changes):
    job = reducer.state.jobs[key_of("rotten")]
    another = replace(closed, **changes or {"closed_ms": closed.closed_ms - 1})
    job.register.accepted = replace(job.register.accepted, value=another)
    job.register.accepted_in = job.register.promised = job.register.promised[0] + 1, 0, 0
    reducer.replica.out.records += reducer.archiver._copies(job)
    await reducer.driver.durable()


async def leave_open_on_n2(
    world, tmp_path, monkeypatch, *, has_voted=False, is_outbid=False, with_header=False, rival=None
):
    """Returns the job's result, which then rots on the other two."""
    await submit(world, "rotten", shards=1)
    await asyncio.sleep(1)
    with monkeypatch.context() as patch:
        if has_voted:
            patch.setattr(world.processes["n2/0"].reducer.replica.state, "can_decide", lambda _: False)
        else:
            world.shut_down(world.machines["n2"])
        assert await report(world, "rotten", 0) == []
        closed = await world.call(lambda reducer: reducer.jobs.wait("rotten", 10), "n1/0")
        if has_voted:
            await asyncio.sleep(0.1)
            if is_outbid:
                await world.call(lambda reducer: vote_for_another(reducer, closed, rival), "n2/0")
            world.shut_down(world.machines["n2"])
    await asyncio.sleep(5)
    for node in NODES[:2]:
        await world.call(lambda reducer: reducer.archiver.archive(), f"{node}/0")
    with backup_file.writing(tmp_path / "backup.db") as writer:
        writer.add([PackedJob(pack_closed(closed), None, None)])
    for node in NODES[:2]:
        if with_header:  # a sealed segment's table still names the job
            world.processes[f"{node}/0"].reducer.ports.archive._results.store.seal()
        rot(world, node, with_header=with_header)
        restart(world, node)
    world.boot(world.machines["n2"])
    return closed


@pytest.mark.parametrize("is_refilling", [False, True])
def test_a_replica_that_missed_the_close_recovers_beside_the_lost_result(tmp_path, monkeypatch, is_refilling):
    async def scenario(world):
        closed = await leave_open_on_n2(world, tmp_path, monkeypatch)
        if is_refilling:
            restart(world, "n0", empty=True)
        await recovered(world)
        for node in NODES:
            assert isinstance(await found(world, "rotten", node), Unavailable)
        restart(world, "n2")
        await recovered(world)
        await copying.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        await asyncio.sleep(5)
        for node in NODES:
            assert await found(world, "rotten", node) == closed

    run(scenario)


@pytest.mark.parametrize("empty", [None, "n0", "n1"])
@pytest.mark.parametrize("is_outbid", [False, True])
def test_a_vote_mends_the_lost_result_if_it_was_for_that_one(tmp_path, monkeypatch, empty, is_outbid):
    async def scenario(world):
        closed = await leave_open_on_n2(world, tmp_path, monkeypatch, has_voted=True, is_outbid=is_outbid)
        if empty:
            restart(world, empty, empty=True)
        await recovered(world)
        await asyncio.sleep(15)
        for node in NODES:
            answer = await found(world, "rotten", node)
            assert isinstance(answer, Unavailable) if is_outbid else answer == closed

    run(scenario)


@pytest.mark.parametrize("empty", [None, "n0", "n1"])
@pytest.mark.parametrize(("is_outbid", "with_header"), [(False, True), (True, True), (True, False)])
def test_a_vote_that_nothing_proves_costs_only_its_job(tmp_path, monkeypatch, empty, is_outbid, with_header):
    """The outbid vote has the result's time, so without a checksum the two look alike."""

    async def scenario(world):
        damage = {"is_outbid": is_outbid, "with_header": with_header, "rival": {"is_restored": True}}
        closed = await leave_open_on_n2(world, tmp_path, monkeypatch, has_voted=True, **damage)
        if empty:
            restart(world, empty, empty=True)
        await recovered(world)
        await healthy(world)
        sound = await finish(world, "sound")
        assert isinstance(await submit(world, "rotten", shards=1), Unavailable)
        await asyncio.sleep(15)
        for node in NODES:
            assert isinstance(await found(world, "rotten", node), Unavailable)
            assert await found(world, "sound", node) == sound
        await copying.restore(operator_of(world, monkeypatch), tmp_path / "backup.db")
        await asyncio.sleep(5)
        for node in NODES:
            assert await found(world, "rotten", node) == closed
            assert not world.processes[f"{node}/0"].reducer.state.aside

    run(scenario)


def test_an_unproven_vote_pins_no_log_and_mends_the_result_once_a_checksum_turns_up(tmp_path, monkeypatch):
    remains_of = Results.remains_of

    def without_checksums(results, keys):
        return [remains._replace(checksum=None) for remains in remains_of(results, keys)]

    async def scenario(world):
        with monkeypatch.context() as patch:
            patch.setattr(Results, "remains_of", without_checksums)
            closed = await leave_open_on_n2(world, tmp_path, monkeypatch, has_voted=True)
            for _ in range(2):
                await recovered(world)
                await drop_logs(world)
                log = world.processes["n2/0"].reducer.ports.log
                assert log.oldest_segment == log.segment
                assert isinstance(await found(world, "rotten", "n2"), Unavailable)
                restart(world, "n2")
            await recovered(world)
        await asyncio.sleep(25)
        for node in NODES:
            assert await found(world, "rotten", node) == closed

    run(scenario)


@pytest.mark.parametrize(("has_n2_voted", "restarted"), [(True, ["n1"]), (True, NODES), (False, NODES)])
def test_the_others_decide_again_a_result_that_only_one_disk_had(monkeypatch, has_n2_voted, restarted):
    """They cannot reach each other at first, which gives that disk time to ask both in vain."""

    async def scenario(world):
        await submit(world, "rotten", shards=1)
        await asyncio.sleep(1)
        proposer = world.processes["n1/0"].reducer
        assert world.map.placement_of(key_of("rotten")).reducers[0] == "n1/0"
        with monkeypatch.context() as patch:
            for name in "n0/0", "n2/0":
                patch.setattr(world.processes[name].reducer.state, "can_decide", lambda _: False)
            patch.setattr(Repair, "copy_results", mock.AsyncMock())
            if not has_n2_voted:
                world.shut_down(world.machines["n2"])
            assert await report(world, "rotten", 0) == []
            closed = await world.call(lambda reducer: reducer.jobs.wait("rotten", 10), "n1/0")
            world.cuts.update([("n0", "n2"), ("n2", "n0")])
            await world.call(lambda reducer: reducer.archiver.archive(), "n1/0")
            proposer.ports.archive._results.store.seal()
            rot(world, "n1", with_header=True)
            for node in restarted:
                restart(world, node)
            await asyncio.sleep(1)
        await asyncio.sleep(15)
        assert isinstance(await found(world, "rotten", "n1"), Unavailable | Entry)
        world.cuts.clear()
        await recovered(world)
        await asyncio.sleep(15)
        for node in NODES:
            assert await found(world, "rotten", node) == closed

    run(scenario)


def test_two_disks_that_each_lose_the_only_copy_of_another_job_of_one_partition_lose_neither(monkeypatch):
    names = (f"rotten{number}" for number in itertools.count())
    job_ids = (
        "rotten",
        next(one for one in names if partition_of(key_of(one)) == partition_of(key_of("rotten"))),
    )

    async def scenario(world):
        closed, states = {}, {node: world.processes[f"{node}/0"].reducer.state for node in NODES}
        for job_id in job_ids:
            await submit(world, job_id, shards=1)
        await asyncio.sleep(1)
        with monkeypatch.context() as patch:
            patch.setattr(Repair, "copy_results", mock.AsyncMock())
            patch.setattr(Repair, "copy_jobs", mock.AsyncMock())
            keepers = dict(zip(map(key_of, job_ids), NODES[:2], strict=True))
            for node, state in states.items():
                patch.setattr(state, "can_decide", lambda decide, own=node: keepers[decide.key] == own)
            for job_id in job_ids:
                assert await report(world, job_id, 0) == []
            await until(lambda: all(states[node].closed(key) for key, node in keepers.items()))
            for job_id, node in zip(job_ids, NODES[:2], strict=True):
                closed[job_id] = states[node].closed(key_of(job_id))
                await world.call(lambda reducer: reducer.archiver.archive(), f"{node}/0")
                world.processes[f"{node}/0"].reducer.ports.archive._results.store.seal()
                rot(world, node, with_header=True)
            for node in NODES:
                restart(world, node)
        await recovered(world)
        await asyncio.sleep(15)
        for job_id, node in itertools.product(job_ids, NODES):
            assert await found(world, job_id, node) == closed[job_id]

    run(scenario)


@pytest.mark.parametrize("is_outbid", [False, True])
def test_a_lost_header_beside_an_old_copy_of_a_disk_changes_no_result(monkeypatch, is_outbid):
    """n0 loses the record. n1 is put back to before its vote. n2 may have a rival of that time and size."""

    async def scenario(world):
        await submit(world, "rotten", shards=1)
        await asyncio.sleep(1)
        old = copy.deepcopy(world.machines["n1"].disks)
        with monkeypatch.context() as patch:
            patch.setattr(world.processes["n2/0"].reducer.replica.state, "can_decide", lambda _: False)
            assert await report(world, "rotten", 0) == []
            closed = await world.call(lambda reducer: reducer.jobs.wait("rotten", 10), "n1/0")
            await asyncio.sleep(0.1)
            if is_outbid:
                rival = {"nonce": closed.nonce ^ 1}
                await world.call(lambda reducer: vote_for_another(reducer, closed, rival), "n2/0")
            world.shut_down(world.machines["n2"])
        await world.call(lambda reducer: reducer.archiver.archive(), "n0/0")
        await asyncio.sleep(5)
        world.shut_down(world.machines["n1"])
        store = world.processes["n0/0"].reducer.ports.archive._results.store
        store.folder.write("00000000.data", MARK_BYTES, bytes(HEADER_BYTES), sync=True)
        store.seal()
        world.machines["n1"].disks = old
        for node in NODES:
            restart(world, node)
        await recovered(world)
        await asyncio.sleep(15)
        for node in NODES:
            answer = await found(world, "rotten", node)
            assert isinstance(answer, Unavailable) if is_outbid else answer == closed

    run(scenario)
