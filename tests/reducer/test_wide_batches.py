"""A batch that names many jobs or metrics holds up no other work, and is answered as one."""

import asyncio
import struct

import pytest

from clippool.model.errors import Unavailable
from clippool.model.presence import PRESENT, Presence
from clippool.protocol.ingest.batch import Batch
from clippool.protocol.ingest.validation import Judge
from tests.reducer.staging import finish, run, submit
from tests.reducer.test_blobs import most_calls_at_one_instant
from tests.reducer.test_no_long_stalls import rows_of

UNKNOWN = [rows_of(f"job{at}", [0]) for at in range(9_000)]


def save(world, rows):
    return world.call(lambda reducer: reducer.ingest.save("", b"".join(rows), ()), "n1/0")


@pytest.mark.slow
def test_a_batch_of_many_unknown_jobs_is_judged_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        most = most_calls_at_one_instant(monkeypatch, Judge, "_look_up")
        await save(world, UNKNOWN)
        assert most() < 2_000

    run(scenario)


@pytest.mark.slow
def test_its_receipt_names_each_report_by_its_place_in_the_whole_batch():
    async def scenario(world):
        await submit(world, "known")
        row = rows_of("known", [0])
        rival = row[:-8] + struct.pack("<d", 7)  # another n
        first, second = await asyncio.gather(*(save(world, [row, *UNKNOWN, rival]) for _ in range(2)))
        for receipt in first, second:
            assert [one.index for one in receipt.refused] == list(range(1, 9_001))
            assert receipt.saved == 2 and 9_001 in receipt.conflicting
        assert world.processes["n1/0"].reducer.ingest.backlog_bytes == 0
        assert await finish(world, "small")

    run(scenario)


KINDS = {(f"metric {at}",): rows_of("known", [0]) for at in range(1000)}


def save_kinds(world, kinds, presence=PRESENT):
    return world.call(lambda reducer: reducer.ingest.save_kinds("first", kinds, 0, presence), "n1/0")


def test_a_batch_with_many_sets_of_metrics_is_sent_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        await submit(world, "known")
        most = most_calls_at_one_instant(monkeypatch, Batch, "frames")
        receipts = await save_kinds(world, KINDS)
        assert [one.refused[0].code for one in receipts] == ["invalid"] * len(KINDS)
        assert most() < 200

    run(scenario)


def test_its_last_report_is_still_earlier_than_a_rival_that_overtakes_it():
    async def scenario(world):
        await submit(world, "known")
        row = rows_of("known", [0])
        slow = asyncio.ensure_future(save_kinds(world, KINDS | {(): row}))
        await asyncio.sleep(0.001)
        await save(world, [row[:-8] + struct.pack("<d", 7)])
        assert not slow.done()
        assert (await slow)[-1].conflicting == [0]
        await save(world, [rows_of("known", [1])])
        closed = await world.call(lambda reducer: reducer.jobs.wait("known", 2), "n1/0")
        assert closed.job.result.rollouts == 2

    run(scenario)


def test_the_rest_of_it_is_not_sent_once_its_caller_has_gone():
    class Gone(Presence):
        def check(self):
            raise Unavailable("gone")

    async def scenario(world):
        assert str(await save_kinds(world, KINDS, Gone())) == "gone"
        assert world.processes["n1/0"].reducer.ingest.reports_received < 200

    run(scenario)
