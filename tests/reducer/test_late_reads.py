"""A read of late reports moves and copies only what it needs."""

import asyncio
import math
import tracemalloc

import numpy as np
import pytest

from clippool.model.report import packed
from clippool.protocol.reports import values
from clippool.protocol.reports.late import LateRows, are_awaited, of_shards, ranked
from clippool.protocol.reports.values import CONFLICTING, Reports, row_dtype
from clippool.storage import late as stored
from clippool.storage.archive import Archive
from clippool.storage.late_tags import tag_of
from tests.reducer.staging import run, submit, until
from tests.reducer.test_blobs import spy_on
from tests.reducer.test_late_reports import KEY, close_with_shard_0, send
from tests.seeded import fakes
from tests.seeded.archive import MemoryArchive


def late_reports(shards, stamps, attempts=0, metrics=1):
    rows = np.zeros(len(shards), row_dtype(metrics))
    rows["shard"], rows["attempt"] = shards, attempts
    return Reports(rows.tobytes(), {0: ""}, metrics, np.array(stamps, np.uint64).tobytes())


def listed(late):
    stamps = np.frombuffer(late.stamps, np.uint64).tolist()
    return list(zip(late.array["shard"].tolist(), late.array["attempt"].tolist(), stamps, strict=True))


def explain(world, shard):
    return world.call(lambda reducer: reducer.reading.explain("old", shard), "n1/0")


def peak_bytes(work):
    tracemalloc.start()
    try:
        work()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("wait_s", [0, 5], ids=["in the log", "archived"])
def test_a_read_of_one_shard_moves_only_its_rows(wait_s, monkeypatch):
    async def scenario(world):
        await submit(world, "old", shards=1000)
        await world.call(lambda reducer: reducer.jobs.cancel("old"), "n1/0")
        rows = b"".join(packed().pack(KEY, at, 0, 0, 0, 0, at, math.inf, 1) for at in range(999))
        frames = spy_on(monkeypatch, fakes.Network, "send")
        await world.call(lambda reducer: reducer.ingest.save("slow", rows, ()), "n1/0")
        # The save returns on a quorum. Its own large frames are an append and an answer for each peer.
        await until(lambda: sum(len(frame) > len(rows) / 10 for frame in frames) >= 4)
        await asyncio.sleep(wait_s)
        frames.clear()
        found, missing = await asyncio.gather(explain(world, 5), explain(world, 999))
        assert (found.state, found.report.estimate, found.report.worker) == ("late", 5, "slow")
        assert missing.state == "missing"
        assert max(map(len, frames)) < len(rows) / 10

    run(scenario)


def test_readers_of_one_job_share_reads_and_none_gets_a_stale_answer(monkeypatch):
    async def read_slowly(archive, *arguments):
        reading.append(archive)
        at_once.append(reading.count(archive))
        found = await real(archive, *arguments)
        await asyncio.sleep(0.5)
        reading.remove(archive)
        return found

    async def scenario(world):
        closed = await close_with_shard_0(world)
        await send(world, "slow", 1)
        first = asyncio.ensure_future(explain(world, 2))
        await asyncio.sleep(0.1)
        for shard in 2, 4:
            await send(world, "slow", shard)
        whole = world.call(lambda reducer: reducer.jobs.late(closed), "n2/0")
        late, *told = await asyncio.gather(whole, first, *(explain(world, shard) for shard in (1, 2, 3)))
        assert [one.state for one in told] == ["missing", "late", "late", "missing"]
        assert late.array["shard"].tolist() == [1, 2, 4]
        assert at_once == [1] * 6

    reading, at_once, real = [], [], Archive.late
    monkeypatch.setattr(Archive, "late", read_slowly)
    run(scenario)


def test_one_shards_rows_show_whether_a_restore_has_stored_them():
    late = late_reports([1, 2, 3], [30, 10, 20])
    for shard in range(5):
        assert [are_awaited(before, of_shards(late, [shard])) for before in (10, 11)] == [True, False]


@pytest.mark.parametrize("slice_rows", [1, 7, 1000])
def test_ranking_in_slices_keeps_the_earliest_of_each_different_row(slice_rows, monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", slice_rows * row_dtype(1).itemsize)
    draw = np.random.default_rng(0)
    for _ in range(50):
        parts = [
            late_reports(draw.integers(0, 20, n), draw.integers(1, 5, n), draw.choice([0, 1, CONFLICTING], n))
            for n in draw.integers(0, 40, draw.integers(1, 6))
        ]
        earliest = {}
        rows = [row for part in parts for row in listed(part)]
        for row in sorted(rows, key=lambda row: (row[0], row[1] % CONFLICTING, row[2])):
            earliest.setdefault(row[:2], row)
        assert listed(ranked(parts)) == list(earliest.values())


@pytest.mark.slow
def test_ranking_hashing_and_reading_a_shard_make_no_needless_copy(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 2**16)
    monkeypatch.setattr(stored, "MAX_UNSORTED_BYTES", 2**20)
    parts = [late_reports(some, some + 1, metrics=16) for some in np.arange(80_000).reshape(40, -1)]
    late, archive = ranked(parts), MemoryArchive()
    for part in parts:
        asyncio.run(archive.put_late([LateRows.of(KEY, 2000, part)]))
    assert asyncio.run(archive.late(KEY)) == late
    assert peak_bytes(lambda: ranked([late, late])) < 2.5 * len(late.rows)  # half of that is never touched
    assert peak_bytes(lambda: tag_of(late)) < len(late.rows)
    assert peak_bytes(lambda: asyncio.run(archive.late(KEY, [5]))) < len(late.rows) / 5


def test_replicas_that_copy_late_reports_take_turns(monkeypatch):
    async def read(work):
        events.append("start")
        await asyncio.sleep(0)
        events.append("end")
        return work()

    async def scenario():
        await (archive := MemoryArchive()).put_late([LateRows.of(KEY, 2000, late_reports([1], [1]))])
        monkeypatch.setattr(archive, "_read", read)
        first, second = await asyncio.gather(*(archive.export("late", [KEY], 2**20) for _ in range(2)))
        assert first[0] and first == second

    events = []
    asyncio.run(scenario())
    assert events == ["start", "end"] * 2


def test_a_large_job_is_read_a_page_at_a_time_with_what_each_replica_alone_has(monkeypatch):
    async def scenario(world):
        await submit(world, "old", shards=10_000)
        closed = await world.call(lambda reducer: reducer.jobs.cancel("old"), "n1/0")
        common = late_reports(range(9000), [5] * 9000)
        own = [late_reports([shard], [7], attempts=1) for shard in (1, 2, 9999)]
        for name, more in zip(world.processes, own, strict=True):
            rows = [LateRows.of(KEY, closed.closed_ms, one) for one in (common, more)]
            await world.call(lambda reducer: reducer.ports.archive.put_late(rows), name)  # noqa: B023
        assert await world.call(lambda reducer: reducer.jobs.late(closed), "n1/0") == ranked([common, *own])
        assert max(counts) < 2000

    async def counting(*arguments):
        counts.append(len((found := await real(*arguments)).array))
        return found

    counts, real = [], Archive.late
    monkeypatch.setattr(values, "SLICE_BYTES", 2**11)
    monkeypatch.setattr(Archive, "late", counting)
    run(scenario)
