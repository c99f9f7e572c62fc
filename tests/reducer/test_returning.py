"""A reducer that comes back holds up no other work."""

import asyncio

import pytest

from clippool.model.spec import key_of
from clippool.protocol.job.job import JobReplica
from clippool.reducer import tasks
from clippool.reducer.pacer import Pacer
from clippool.reducer.rejoin import Rejoin
from tests.reducer.staging import report, restart, run, submit, until
from tests.reducer.test_blobs import most_calls_at_one_instant


@pytest.mark.slow
def test_a_restarted_replica_resumes_its_jobs_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        for number in range(100):
            await submit(world, f"job{number}")
        most = most_calls_at_one_instant(monkeypatch, JobReplica, "resume")
        restart(world, "n0")
        await until(lambda: not world.waiting())
        assert most() <= 10

    monkeypatch.setattr(tasks, "SWEPT_JOBS", 10)
    run(scenario)


def test_reports_that_came_during_a_paced_copy_are_fetched_before_their_job_is_due(monkeypatch):
    async def finish(*arguments):
        copied.append(True)
        await until(lambda: reported)
        await real(*arguments)

    async def scenario(world):
        await submit(world, "job", shards=10)
        monkeypatch.setattr(Rejoin, "_finish", finish)
        restart(world, "n0")
        await until(lambda: copied)
        await asyncio.sleep(1)
        assert await report(world, "job", 0) == []
        reported.append(True)
        reducer = world.processes["n0/0"].reducer
        await until(lambda: not reducer.replica.abstains)
        await asyncio.sleep(0.1)
        assert reducer.state.jobs[key_of("job")].table.count == 1

    copied, reported, real = [], [], Rejoin._finish
    monkeypatch.setattr(Pacer, "is_busy", lambda *_: True)
    run(scenario)
