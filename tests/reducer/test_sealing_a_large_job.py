"""No step on the way to a large job's result reads all of its table."""

import asyncio

import pytest

from clippool.model.spec import key_of
from clippool.protocol.messages import Heartbeat
from clippool.protocol.reports import tables, values
from clippool.protocol.reports.columns import Column
from clippool.protocol.reports.tables import Table
from clippool.reducer.process import UPKEEP_S
from tests.reducer.staging import links_of, restart, run, submit, until
from tests.reducer.test_blobs import (
    fill_with_scores_that_do_not_compress,
    most_calls_at_one_instant,
    spy_on,
)
from tests.reducer.test_catching_up import drop_frames
from tests.reducer.test_large_jobs import ROW_BYTES, SHARDS, report

CELL_BYTES = tables.cell_dtype(1).itemsize


@pytest.fixture(autouse=True)
def small_slices(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 50 * ROW_BYTES)


@pytest.mark.parametrize("quiet_s", [0, UPKEEP_S])
def test_a_large_job_is_sealed_with_other_work_in_between(quiet_s, monkeypatch):
    async def scenario(world):
        await fill_with_scores_that_do_not_compress(world)
        slices = most_calls_at_one_instant(monkeypatch, Table, "_rows")
        await asyncio.sleep(quiet_s)
        await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        assert slices() < 9

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("is_down", [False, True], ids=["cut off", "down"])
def test_a_replica_that_missed_the_seal_copies_its_table_with_other_work_in_between(is_down, monkeypatch):
    async def scenario(world):
        await fill_with_scores_that_do_not_compress(world)
        await asyncio.sleep(UPKEEP_S)
        if is_down:
            world.shut_down(world.machines["n2"])
        else:
            world.cuts.update(links_of(world, "n2"))
        await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        await asyncio.sleep(UPKEEP_S)
        whole_copies = spy_on(monkeypatch, Table, "_pack")
        if is_down:
            restart(world, "n2")
        world.cuts.clear()
        await until(lambda: not world.waiting() and not world.processes["n2/0"].reducer.state.jobs)
        assert not whole_copies

    run(scenario)


def test_a_table_that_was_offered_no_short_report_is_not_searched_for_one(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        searches = spy_on(monkeypatch, Table, "short")
        await report(world, range(SHARDS))
        assert (await world.call(lambda reducer: reducer.jobs.wait("job", 2), "n1/0")).job.status == "final"
        assert not searches

    run(scenario)


def test_a_large_job_with_an_unscored_rollout_is_not_read_whole_for_its_coverage(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, [0], unscored=1)
        columns = spy_on(monkeypatch, Table, "column")
        await report(world, range(1, SHARDS))
        assert (await world.call(lambda reducer: reducer.jobs.wait("job", 2), "n1/0")).job.status == "final"
        assert "values" not in columns

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("missed_by", ["n0", "n2"])
def test_short_reports_keep_it_open_whether_they_came_in_frames_or_in_a_copy(missed_by):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, range(SHARDS // 2))
        world.cuts.update(links_of(world, missed_by))
        await report(world, range(SHARDS // 2, SHARDS), unscored=1)
        world.cuts.clear()
        await asyncio.sleep(3 * UPKEEP_S)
        for process in world.processes.values():
            [job] = process.reducer.state.jobs.values()
            assert job.table.count == SHARDS and not job.is_covered()

    run(scenario)


def test_its_memory_is_freed_a_piece_at_a_time_and_then_serves_the_next_job(monkeypatch):
    def clear(column, start, end, **options):
        if column.array.itemsize == CELL_BYTES:
            freed.append(end - start)
        real(column, start, end, **options)

    async def scenario(world):
        await fill_with_scores_that_do_not_compress(world)
        await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        await asyncio.sleep(1)
        assert freed == [100] * (3 * SHARDS // 100)
        await submit(world, "next", shards=2 * SHARDS)
        await asyncio.sleep(1)
        assert [one.reducer.state.jobs[key_of("next")].table.base for one in world.processes.values()] == [
            0
        ] * 3

    freed, real = [], Column.clear
    monkeypatch.setattr(Column, "clear", clear)
    monkeypatch.setattr(tables, "FREED_BYTES", 100 * CELL_BYTES, raising=False)
    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("behind", ["n0", "n2"])
@pytest.mark.parametrize("is_needed", [False, True])
def test_a_replica_that_is_far_behind_fetches_the_reports_and_is_not_flooded(behind, is_needed, monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=5 * SHARDS)
        await asyncio.sleep(1)
        with monkeypatch.context() as patch:
            drop_frames(patch, f"{behind}/0", unless=Heartbeat)
            await report(world, range(4 * SHARDS))
        if is_needed:
            world.shut_down(world.machines["n0" if behind == "n2" else "n2"])
        copies = most_calls_at_one_instant(monkeypatch, Table, "copy")
        closed = await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        assert len(closed.job.result.counted) == 4 * SHARDS
        assert copies() < 20

    run(scenario)


def test_a_result_with_very_many_ranges_is_decoded_beside_the_loop_to_explain_a_shard(monkeypatch):
    async def scenario(world):
        def decode(closed):
            in_thread.append(world.costs._thread_s is not None)
            return real.fget(closed)

        await submit(world, "job", shards=SHARDS)
        await report(world, range(0, SHARDS, 2))
        await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        monkeypatch.setattr(values.Closed, "job", property(decode))
        for shard, state in (0, "counted"), (1, "missing"):
            answer = await world.call(lambda reducer, at=shard: reducer.reading.explain("job", at), "n1/0")
            assert answer.state == state
        assert in_thread == [True, True]

        async def explain_many(reducer):
            await asyncio.gather(*(reducer.reading.explain("job", shard) for shard in range(20)))

        await world.call(explain_many, "n1/0")
        assert in_thread == [True] * 3

    in_thread, real = [], values.Closed.job
    run(scenario)
