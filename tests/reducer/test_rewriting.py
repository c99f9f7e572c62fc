"""Rewriting open jobs frees the log's old segments, and never makes the next rewrite due."""

import asyncio

import pytest

from clippool.model.job import Failure
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.reducer import archiver
from tests.reducer.staging import run
from tests.seeded import fakes

pytestmark = pytest.mark.slow

SEGMENT_BYTES, JOBS, TEXT = 4000, 40, "x" * 1000


@pytest.mark.parametrize("large", ["spec", "failures"])
def test_an_idle_reducer_stops_rewriting_its_open_jobs(large, monkeypatch):
    def append(log, record):
        log.filled = getattr(log, "filled", 0) + len(record)
        if log.filled > SEGMENT_BYTES and log.segment in log._disk.segments:
            log.segment, log.filled = log.segment + 1, 0
        real(log, record)

    async def scenario(world):
        world.segment_turnover = 0
        spec = Spec(shards=4, deadline_s=600, params=[TEXT] * 4 if large == "spec" else None)
        jobs = world.processes["n1/0"].reducer.jobs
        for job in map(str, range(JOBS)):
            await world.call(lambda _, job=job: jobs.submit(job, Submission.of(spec)), "n1/0")
            for shard in range(4 if large == "failures" else 0):
                failure = Failure(shard, TEXT, "w", 0)
                await world.call(lambda _, job=job, one=failure: jobs.record_failure(job, one), "n1/0")
        logs = [one.reducer.ports.log for one in world.processes.values()]
        await asyncio.sleep(3)
        before = [log.segment for log in logs]
        await asyncio.sleep(3)
        assert all(log.segment <= was + 1 for log, was in zip(logs, before, strict=True))

    real = fakes.Log.append
    monkeypatch.setattr(fakes.Log, "append", append)
    monkeypatch.setattr(archiver, "SEGMENT_BYTES", SEGMENT_BYTES, raising=False)
    monkeypatch.setattr("clippool.protocol.reports.values.SLICE_BYTES", SEGMENT_BYTES)
    run(scenario)
