"""A batch that names many jobs holds up no other work, and is answered as one."""

import asyncio
import struct

from clippool.protocol.judging import Judge
from tests.reducer.staging import finish, run, submit
from tests.reducer.test_no_long_stalls import rows_of
from tests.reducer.test_parcels import most_calls_at_one_instant

UNKNOWN = [rows_of(f"job{at}", [0]) for at in range(9_000)]


def save(world, rows):
    return world.call(lambda reducer: reducer.ingest.save("", b"".join(rows), ()), "n1/0")


def test_a_batch_of_many_unknown_jobs_is_judged_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        most = most_calls_at_one_instant(monkeypatch, Judge, "_look_up")
        await save(world, UNKNOWN)
        assert most() < 2_000

    run(scenario)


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
