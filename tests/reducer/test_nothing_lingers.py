"""What is deleted or has expired stays neither in a scheduler, nor in the log or another job's record."""

import asyncio
import math

import pytest

from clippool.model.fleet import Evidence, Ruling, Verdict
from clippool.model.provenance import Provenance
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.reducer.jobs import place_of
from clippool.scheduler.jobs.job import TaskJob
from clippool.storage.late import LateReports
from tests.reducer import staging
from tests.reducer.staging import run
from tests.reducer.test_late_gaps import set_clocks
from tests.reducer.test_verdicts import route, submit

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_deleted", [False, True])
def test_probation_replays_no_deleted_job(is_deleted):
    async def scenario(world):
        await submit(world, "leak", params="secret")
        closed = await world.call(lambda one: one.jobs.cancel("leak"), "n0/0")
        evidence = Evidence(
            "leak", TaskJob("leak", closed.spec, 0, None, world.random, 0, 0).params_digest, (0,), ()
        )
        verdict = Verdict(worker="w", kind="convicted", reason="", task="t:f", exhibit=evidence)
        for process in world.processes.values():
            process.reducer.replica.rulings.merge([Ruling("w", (0, 1), 0, verdict)])
        await submit(world, "later")
        worker = {"name": "w", "task": "t:f", "zone": "z"}
        for _ in range(12):  # until its probation is due
            await route(world, "/v1/work/tell", {"worker": worker})
            await asyncio.sleep(1)
        if is_deleted:
            await world.call(lambda one: one.amender.delete(place_of(closed)), "n0/0")
        assert (
            "secret" in str(await route(world, "/v1/work/tell", {"worker": worker, "wants": 1}))
        ) != is_deleted

    run(scenario)


def test_a_quiet_log_loses_the_reports_that_have_expired():
    async def scenario(world):
        def is_logged():
            logs = (one.reducer.ports.log for one in world.processes.values())
            return any(b"short-lived" in record for log in logs for record in log.replay()[0])

        await staging.finish(world, "short-lived")
        await asyncio.sleep(5)
        assert is_logged()
        await set_clocks(world, world.machines, world.tuning.keep_reports_s + 60)
        await asyncio.sleep(5)
        assert not is_logged()

    run(scenario)


def test_late_reports_that_come_together_are_stored_apart(monkeypatch):
    records, links = [], LateReports._links

    async def scenario(world):
        def send(job):
            rows = b"".join(
                packed().pack(key_of(job), shard, 0, 0, 0, 0, 0.5, math.inf, 1) for shard in range(4)
            )
            return lambda one: one.ingest.save(Provenance("w", (f"helper-of-{job}",)), rows, ())

        async def send_both(reducer):
            await asyncio.gather(send("a")(reducer), send("b")(reducer))

        for job in "ab":
            await staging.submit(world, job, shards=4)
            await world.call(lambda one, job=job: one.jobs.cancel(job), "n0/0")
        await asyncio.sleep(2)
        await world.call(send_both, "n0/0")
        await asyncio.sleep(2)

    monkeypatch.setattr(LateReports, "_links", lambda *given: records.extend(made := links(*given)) or made)
    run(scenario)
    assert {record.count(b"helper-of-") for record in records} == {1}
