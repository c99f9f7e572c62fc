"""A large job is copied, logged and sent in slices."""

import asyncio
import math

import pytest

from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.reports import values
from clippool.protocol.reports.tables import Table
from clippool.protocol.sync import state_transfer
from clippool.reducer import archiver
from clippool.storage import repair
from tests.reducer.staging import links_of, restart, run, submit, until
from tests.seeded import fakes

SHARDS, SLICE_SHARDS = 1000, 50
ROW_BYTES = values.row_dtype(1).itemsize


@pytest.fixture(autouse=True)
def small_slices(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", SLICE_SHARDS * ROW_BYTES)


@pytest.fixture
def copied(monkeypatch):
    """How many rows each copy out of a table had."""
    sizes, real = [], Table._rows

    def rows(*arguments):
        sizes.append(len(copy := real(*arguments)))
        return copy

    monkeypatch.setattr(Table, "_rows", rows)
    return sizes


async def report(world, shards, attempt=0, unscored=0):
    rows = b"".join(
        packed().pack(key_of("job"), shard, attempt, 0, unscored, 0, shard / SHARDS, math.inf, 1)
        for shard in shards
    )
    assert (await world.call(lambda reducer: reducer.ingest.save("w", rows, ()), "n1/0")).refused == []


def test_closing_and_reading_it_never_moves_more_than_a_slice_at_once(copied, monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, range(SHARDS - 1))
        await asyncio.sleep(0.1)
        monkeypatch.setattr(fakes.Network, "send", lambda *args: frames.append(len(args[2])) or send(*args))
        await report(world, [SHARDS - 1])
        closed = await world.call(lambda reducer: reducer.jobs.wait("job", 2), "n1/0")
        await asyncio.sleep(1)
        for name in world.processes:
            counted = await world.call(lambda reducer: reducer.jobs.counted(closed), name)
            assert counted.digest() == closed.digest and "w" in counted.names.values()
        assert max(copied) == SLICE_SHARDS and max(frames) < SHARDS * ROW_BYTES / 4

    frames, send = [], fakes.Network.send
    run(scenario, nodes=4)


@pytest.mark.slow
@pytest.mark.parametrize("knows_the_job", [False, True])
def test_a_replica_that_missed_the_reports_pulls_one_slice_after_another(knows_the_job, monkeypatch):
    def on_copy(replica, copy, now):
        copies.append((now, len(copy.reports.array)))
        real(replica, copy, now)

    def send(network, to, frame):
        return (is_deaf and to == "n0/0") or real_send(network, to, frame)

    async def scenario(world):
        nonlocal is_deaf
        is_deaf = not knows_the_job
        await submit(world, "job", shards=SHARDS)
        await asyncio.sleep(0.02)
        is_deaf = True
        await report(world, range(900))
        monkeypatch.setattr(Replica, "on_copy", on_copy)
        is_deaf, jobs = False, world.processes["n0/0"].reducer.state.jobs
        await until(lambda: any(job.entry and job.table.count == 900 for job in jobs.values()))
        times, sizes = zip(*copies, strict=True)
        assert max(sizes) == SLICE_SHARDS and times[-1] - times[0] < 0.5

    copies, is_deaf, real, real_send = [], False, Replica.on_copy, fakes.Network.send
    monkeypatch.setattr(fakes.Network, "send", send)
    run(scenario)


@pytest.mark.parametrize("empty", [False, True])
def test_a_restarted_replica_gets_only_what_it_lacks_a_slice_at_a_time(empty, monkeypatch):
    def on_copy(replica, copy, now):
        sizes.append(len(copy.reports.array))
        real(replica, copy, now)

    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await asyncio.sleep(0.1)
        await report(world, range(900))
        await asyncio.sleep(0.1)
        world.shut_down(world.machines["n0"])
        await report(world, range(900, 910))
        monkeypatch.setattr(Replica, "on_copy", on_copy)
        restart(world, "n0", empty=empty)
        await until(lambda: not world.waiting())
        assert world.processes["n0/0"].reducer.state.jobs[key_of("job")].table.count == 910
        assert sum(sizes) == (910 if empty else 10) and max(sizes) <= SLICE_SHARDS

    sizes, real = [], Replica.on_copy
    run(scenario)


def test_a_restarted_replica_gets_a_better_report_of_a_shard_that_it_has():
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, range(900), attempt=1)
        await asyncio.sleep(0.1)
        world.shut_down(world.machines["n0"])
        await report(world, [500])
        restart(world, "n0")
        await until(lambda: not world.waiting())
        table = world.processes["n0/0"].reducer.state.jobs[key_of("job")].table
        assert (table.column("attempt") == 0).nonzero()[0].tolist() == [500]

    run(scenario)


@pytest.mark.slow
def test_it_is_written_again_in_slices_while_reports_come_and_a_restart_has_them_all(copied):
    async def scenario(world):
        world.segment_turnover = 1
        await submit(world, "job", shards=SHARDS)
        await asyncio.sleep(0.1)
        await report(world, range(1, SHARDS, 2))
        saved = SHARDS // 2
        for shard in range(0, SHARDS // 2, 2):
            await report(world, [shard])
            saved += 1
        await until(
            lambda: all(one.reducer.ports.log.oldest_segment > 50 for one in world.processes.values())
        )
        assert 0 < max(copied) <= SLICE_SHARDS
        for node in world.machines:
            restart(world, node)
        await until(lambda: not world.waiting())
        assert (
            await world.call(lambda reducer: reducer.reading.read("job"))
        ).progress.coverage == saved / SHARDS

    run(scenario)


@pytest.mark.integration
def test_a_peek_and_progress_see_every_saved_report_and_move_a_slice_at_a_time(copied):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await asyncio.sleep(0.1)
        for node, start in ("n0", 0), ("n2", 1), ("n3", 2):  # so the replicas differ
            world.cuts.update(links_of(world, node))
            await report(world, range(start, 900, 3), unscored=1)
            world.cuts.clear()
            await asyncio.sleep(0.2)
        for name in world.processes:
            copied.clear()
            peek = await world.call(lambda reducer: reducer.reading.peek("job"), name)
            progress = (await world.call(lambda reducer: reducer.reading.read("job"), name)).progress
            assert peek.coverage == 0.9 and peek.provisional_estimate == pytest.approx(0.4495, abs=0.01)
            assert progress.short == progress.counted == [[0, 899]]
            assert max(copied) <= SLICE_SHARDS

    run(scenario, nodes=4)


def test_its_counted_reports_reach_an_empty_disk_in_slices(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, range(SHARDS))
        closed = await world.call(lambda reducer: reducer.jobs.wait("job", 2), "n1/0")
        await asyncio.sleep(1)
        packed_bytes = sum(world.machines["n1"].disks["n1/0"].archive.folders["counted"].sizes().values())
        monkeypatch.setattr(repair, "MAX_FETCHED_BYTES", 100)
        monkeypatch.setattr(values, "SLICE_BYTES", 100)
        monkeypatch.setattr(repair.Repair, "answer", answer)
        restart(world, "n0", empty=True)
        await until(lambda: not world.waiting())
        copy = await world.processes["n0/0"].reducer.ports.archive.counted(key_of("job"))
        assert copy.digest() == closed.digest and max(sizes) < packed_bytes / 2

    async def answer(self, body):
        sizes.append(len(reply := await real(self, body)))
        return reply

    sizes, real = [], repair.Repair.answer
    run(scenario)


def test_a_recovery_compares_each_slice_of_a_table_about_once(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, range(900))
        await asyncio.sleep(0.1)
        reads.clear()
        restart(world, "n0")
        await until(lambda: not world.waiting())
        assert len(reads) < 15 * SHARDS / 10

    reads, real = [], Table._rows
    monkeypatch.setattr(values, "SLICE_BYTES", 10 * ROW_BYTES)
    monkeypatch.setattr(state_transfer, "JOB_BYTES", 0)
    monkeypatch.setattr(Table, "_rows", lambda *args: reads.append(args) or real(*args))
    run(scenario)


def test_one_large_job_that_waits_for_the_archive_does_not_shut_out_new_ones(monkeypatch):
    async def close_one(world, job_id):
        await submit(world, job_id, shards=SHARDS)
        rows = b"".join(packed().pack(key_of(job_id), at, 0, 0, 0, 0, 0.5, 1, 2) for at in range(900))
        await world.call(lambda reducer: reducer.ingest.save("w", rows, ()), "n1/0")
        await world.call(lambda reducer: reducer.jobs.cancel(job_id), "n1/0")
        await asyncio.sleep(2)

    async def scenario(world):
        await close_one(world, "first")
        assert isinstance(await submit(world, "small"), tuple)
        await close_one(world, "second")
        assert "disk speed" in str(await submit(world, "refused"))

    monkeypatch.setattr(archiver, "MAX_UNARCHIVED_BYTES", 500 * ROW_BYTES)
    monkeypatch.setattr(archiver.Archiver, "archive", lambda _: asyncio.sleep(0))
    run(scenario)
