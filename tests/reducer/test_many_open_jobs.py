"""Periodic work on the open jobs comes in short steps, and their number has a limit."""

import asyncio
import math
from collections import Counter

import pytest

from clippool.model.errors import Overloaded
from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.admission import pacing
from clippool.protocol.consensus import proposer
from clippool.protocol.consensus.proposer import Proposer
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.messages import Ages, decode_record
from clippool.protocol.sync.anti_entropy import Gaps
from clippool.reducer import pooler, tasks
from clippool.reducer.process import UPKEEP_S
from tests.reducer.staging import report, restart, run, submit, until
from tests.reducer.test_blobs import most_calls_at_one_instant, spy_on
from tests.seeded import fakes

JOBS = 200


@pytest.mark.slow
def test_fingerprints_and_ages_go_a_few_jobs_at_a_time(monkeypatch):
    async def scenario(world):
        for number in range(JOBS):
            await submit(world, f"job{number}")
        most = most_calls_at_one_instant(monkeypatch, Gaps, "_fingerprint")
        records = spy_on(monkeypatch, fakes.Log, "append")
        await asyncio.sleep(2 * UPKEEP_S)
        ages = [one.ages_s for one in map(decode_record, records) if isinstance(one, Ages)]
        assert most() <= JOBS / 4 and max(map(len, ages)) <= JOBS / 4
        logged = Counter(key for some in ages for key in some)
        assert len(logged) == JOBS and min(logged.values()) >= 3

    monkeypatch.setattr(tasks, "SWEPT_JOBS", 10, raising=False)
    run(scenario)


@pytest.mark.slow
def test_a_restart_reaches_the_open_jobs_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        for number in range(100):
            await submit(world, f"job{number}", shards=1)
        touches = most_calls_at_one_instant(monkeypatch, Replica, "touch")
        reviews = most_calls_at_one_instant(monkeypatch, Proposer, "_turn")
        restart(world, "n0")
        await until(lambda: not world.waiting())
        world.shut_down(world.machines["n2"])  # so that each report needs the restarted replica's vote
        for number in range(100):
            assert await report(world, f"job{number}", 0) == []
            assert await world.call(lambda reducer, at=number: reducer.jobs.wait(f"job{at}", 5), "n1/0")
        assert touches() < 100 and reviews() < 100

    monkeypatch.setattr(proposer, "MAX_REVIEWS", 10, raising=False)
    run(scenario)


def test_past_a_reducers_limit_a_new_job_is_refused_and_told_why(monkeypatch):
    async def scenario(world):
        answers = [await submit(world, f"job{number}") for number in range(12)]
        assert all(isinstance(one, tuple) for one in answers[:10])
        assert isinstance(answers[-1], Overloaded) and "limit of 10 open jobs" in str(answers[-1])

    monkeypatch.setattr(pacing, "MAX_JOBS_PER_REDUCER", 10, raising=False)
    run(scenario)


@pytest.mark.slow
def test_a_job_does_not_wait_behind_another_teams_many_due_jobs(monkeypatch):
    def conclude(sealed, closed_ms):
        pooled.setdefault(asyncio.get_running_loop(), []).append(sealed.entry.owner)
        return real(sealed, closed_ms)

    async def open_as(world, job_id):
        asked = Submission.of(Spec(1, 600))
        await world.call(lambda reducer: reducer.jobs.submit(job_id, asked, owners[job_id]), "n1/0")

    async def scenario(world):
        for job_id in owners:
            await open_as(world, job_id)
        rows = b"".join(packed().pack(key_of(one), 0, 0, 0, 0, 0, 0.5, math.inf, 1) for one in owners)
        await world.call(lambda reducer: reducer.ingest.save("w", rows, ()), "n1/0")
        await until(lambda: not world.processes["n1/0"].reducer.state.jobs)
        assert sum(order[:30].count("quiet") for order in pooled.values()) == 10

    owners = {f"job{at}": "busy" if at % 30 else "quiet" for at in range(300)}
    pooled, real = {}, pooler.conclude
    monkeypatch.setattr(pooler, "conclude", conclude)
    monkeypatch.setattr(proposer, "MAX_SEALED_WORK_S", 0.003)
    run(scenario)


@pytest.mark.slow
def test_many_waits_on_one_job_end_with_other_work_in_between():
    async def scenario(world):
        async def wait(reducer):
            assert await reducer.jobs.wait("job", 10)
            ended_at.append(asyncio.get_running_loop().time())

        await submit(world, "job", shards=1)
        waits = asyncio.gather(*(world.call(wait, "n1/0") for _ in range(2000)))
        await asyncio.sleep(1)
        await report(world, "job", 0)
        await waits
        assert max(map(ended_at.count, set(ended_at))) <= 1000

    ended_at = []
    run(scenario)
