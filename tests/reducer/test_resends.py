"""When a node dies, its clients resend reports that closed jobs have counted. Those cost little."""

import asyncio
import struct
from collections import Counter

import pytest

from clippool.model.spec import key_of
from clippool.reducer import duplicates
from clippool.storage.archive import Archive
from tests.reducer.staging import run, submit
from tests.reducer.test_no_long_stalls import rows_of

JOBS = [f"job{at}" for at in range(duplicates.JOBS_AT_ONCE + 4)]
ROWS = [rows_of(job, [shard]) for shard in (3, 1) for job in JOBS]


def save(world, rows, name="n1/0", worker="w"):
    return world.call(lambda reducer: reducer.ingest.save(worker, b"".join(rows), ()), name)


async def close_and_archive(world):
    for job in JOBS:
        await submit(world, job, shards=5)
    await save(world, ROWS)
    for job in JOBS:
        await world.call(lambda reducer, job=job: reducer.jobs.cancel(job), "n1/0")
    await asyncio.sleep(2)


async def late_shards(world, job):
    late = await world.call(lambda reducer: reducer.ports.archive.late(key_of(job)), "n0/0")
    return late.array["shard"].tolist() if late else []


@pytest.mark.slow
def test_resends_through_every_reducer_share_one_read_of_each_job(monkeypatch):
    reads, compared, read = Counter(), [], Archive.counted

    def counted(archive, key):
        reads[id(archive), key] += 1
        return read(archive, key)

    async def scenario(world):
        await close_and_archive(world)
        monkeypatch.setattr(Archive, "counted", counted)
        monkeypatch.setattr(duplicates, "take_rivals", lambda *call: compared.append(call))
        for name in "n0/0", "n1/0", "n2/0":
            receipt = await save(world, ROWS, name)
            assert (receipt.saved, receipt.conflicting) == (len(ROWS), [])
        assert set(reads.values()) == {1} and not compared

    run(scenario)


@pytest.mark.slow
def test_another_score_or_worker_among_resends_is_kept():
    async def scenario(world):
        await close_and_archive(world)
        other_n = ROWS[-1][:-8] + struct.pack("<d", 7)
        receipt, _ = await asyncio.gather(save(world, [*ROWS, other_n]), save(world, ROWS[:1], worker="v"))
        assert (receipt.refused, receipt.conflicting) == ([], [len(ROWS)])
        await asyncio.sleep(2)
        kept = {job: shards for job in JOBS if (shards := await late_shards(world, job))}
        assert kept == {JOBS[0]: [3], JOBS[-1]: [1]}

    run(scenario)
