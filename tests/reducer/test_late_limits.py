"""A worker that loops on a closed job uses up neither disk nor memory."""

import asyncio
import math

import pytest

from clippool.model.provenance import LostDraw, Provenance
from clippool.model.report import packed
from clippool.protocol.reports import crowding
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.values import Reports
from clippool.storage import late_seen
from tests.reducer.staging import restart, run
from tests.reducer.test_late_gaps import healthy
from tests.reducer.test_late_reports import KEY, NODES, close_with_shard_0, held_by, send, taken_over
from tests.seeded.archive import MemoryArchive
from tests.storage.jobs import key_of, reports_of


async def send_many(world, shard, numbers, name="n1/0"):
    rows = b"".join(packed().pack(KEY, shard, 0, 0, 0, 0, at / 10**7, math.inf, 1) for at in numbers)
    return await world.call(lambda reducer: reducer.ingest.save("looping", rows, ()), name)


@pytest.mark.slow
def test_a_closed_job_refuses_late_rivals_past_its_limit():
    async def scenario(world):
        await close_with_shard_0(world)
        for start in range(0, 120_000, 30_000):
            receipt = await send_many(world, 1, range(start, start + 30_000))
            assert {one.code for one in receipt.refused} == {"closed"}
        receipt = await send_many(world, 1, range(120_000, 120_010))
        assert {(one.code, one.detail) for one in receipt.refused} == {("invalid", crowding.FULL)}

    run(scenario)


async def loop_with_no_pause(world):
    """How many rivals are kept before the first refusal, and in how long."""
    await close_with_shard_0(world)
    began = world.now
    for start in range(0, 10**5, 10):
        if (await send_many(world, 1, range(start, start + 10))).refused[0].code == "invalid":
            break
    return start, world.now - began


def test_a_loop_with_no_pause_is_refused_within_a_second(monkeypatch):
    async def scenario(world):
        assert (await loop_with_no_pause(world))[1] < 1

    monkeypatch.setattr(crowding, "MAX_RIVALS", 20)
    run(scenario)


def test_a_closed_job_refuses_late_rivals_from_the_batch_after_its_limit(monkeypatch):
    async def scenario(world):
        assert (await loop_with_no_pause(world))[0] <= 40

    monkeypatch.setattr(crowding, "MAX_RIVALS", 20)
    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("shard", [0, 1])
def test_no_replica_keeps_what_a_full_shard_refused_and_other_shards_take_theirs(shard, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        kept = 0
        for number in range(30):
            if number == 15:
                for node in NODES:
                    restart(world, node)
                await healthy(world)
            receipt = await send_many(world, shard, range(10 * number, 10 * number + 10), f"n{number % 3}/0")
            kept += 10 - sum(one.code == "invalid" for one in receipt.refused)
            await asyncio.sleep(2)
        assert 20 < kept <= 100
        rows = [
            packed().pack(KEY, at, 0, 0, 0, 0, x, math.inf, 1)
            for at, x in [(shard, math.nan), (3, math.nan), (2, 0)]
        ]
        receipt = await world.call(lambda reducer: reducer.ingest.save("sound", b"".join(rows), ()), "n1/0")
        assert [(one.index, one.code) for one in receipt.refused] == [
            (0, "invalid"),
            (1, "invalid"),
            (2, "closed"),
        ]
        await asyncio.sleep(10)
        for node in NODES:
            assert await held_by(world, node) == [shard] * kept + [2]
        assert await taken_over(world, without_workers=["looping"]) == {0: "first", 2: "sound"}

    monkeypatch.setattr(crowding, "MAX_RIVALS", 20)
    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("restart_at", [None, 4])
def test_a_closed_job_refuses_late_reports_with_long_lists_past_its_limit_in_bytes(restart_at, monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        codes = []
        for number in range(12):
            if number == restart_at:
                for node in NODES:
                    restart(world, node)
                await healthy(world)
            codes += await send(world, Provenance("w", lost=(LostDraw(0, "error", number),) * 100), 1)
        assert codes == ["closed"] * 6 + ["invalid"] * 6
        assert await send(world, Provenance("w", lost=(LostDraw(0, "error"),)), 2) == ["closed"]
        assert await send(world, Provenance("w", lost=(LostDraw(0, "error", 1),) * 100), 1) == ["closed"]

    monkeypatch.setattr(crowding, "MAX_BULK_BYTES", 200_000)
    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["n0/0", "n1/0"])
def test_a_full_shard_answers_a_resend_as_before_and_refuses_its_neighbours(name, monkeypatch):
    async def codes(world, shard, numbers):
        receipt = await send_many(world, shard, numbers, name)
        return [(one.index, one.code) for one in receipt.refused]

    async def scenario(world):
        await close_with_shard_0(world)
        assert await codes(world, 0, range(5)) == []
        await loop_with_no_pause(world)
        for number in range(10):
            await codes(world, 1, [10**6 + number])
        await asyncio.sleep(5)
        before = await held_by(world, "n2")
        assert await codes(world, 1, [10**7, 3, 10**7 - 1]) == [(0, "invalid"), (1, "closed"), (2, "invalid")]
        receipt = await send_many(world, 0, [10**7, 4], name)
        assert ([one.index for one in receipt.refused], receipt.conflicting) == ([0], [1])
        assert await send(world, "first", 0) == []  # the counted one
        await asyncio.sleep(5)
        assert await held_by(world, "n2") == before

    monkeypatch.setattr(crowding, "MAX_RIVALS", 20)
    run(scenario)


@pytest.mark.slow
def test_resends_never_fill_a_job(monkeypatch):
    async def scenario(world):
        await close_with_shard_0(world)
        for _ in range(10):
            assert await send(world, "slow", 1) == ["closed"]
            await asyncio.sleep(2)

    monkeypatch.setattr(crowding, "MAX_RIVALS", 2)
    run(scenario)


@pytest.mark.parametrize("after", ["nothing", "a restart", "other jobs"])
def test_a_repeat_of_a_late_report_takes_no_space(after, monkeypatch):
    async def sizes():
        archive, found = MemoryArchive(), []
        for repeats in 1, 3:
            for number in range(1 + (after == "other jobs")):
                await archive.put_late([LateRows.of(key_of(number), 2000, reports_of(5, [5]))] * repeats)
            found.append(sum(archive.disk.folders["late"].sizes().values()))
            archive = MemoryArchive(archive.disk) if after == "a restart" else archive
        return found

    monkeypatch.setattr(late_seen, "MAX_BYTES", 1)
    first, second = asyncio.run(sizes())
    assert first == second


def test_a_repeat_that_was_sent_earlier_keeps_its_time_and_its_neighbours_are_kept():
    def stamped(number, shards, stamp):
        one = reports_of(5, shards)
        stamps = stamp.to_bytes(8, "little") * len(shards)
        return LateRows.of(key_of(number), 2000, Reports(one.rows, one.names, one.metrics, stamps))

    async def scenario():
        archive = MemoryArchive()
        await archive.put_late([stamped(number, [5], 7) for number in range(3)])
        await archive.put_late(
            [stamped(0, [5], 9), stamped(1, [5], 8), stamped(1, [5], 3), stamped(2, [5], 9)]
        )
        await archive.put_late([stamped(0, [5], 9), stamped(2, [6], 4), stamped(2, [5], 9)])
        return [list((await archive.late(key_of(number))).stamps[::8]) for number in range(3)]

    assert asyncio.run(scenario()) == [[7], [3], [7, 4]]
