"""Reports for jobs that a reducer has not heard of, on the seeded simulation's reducers."""

import asyncio

from clippool.ledger.jobs import JobLedger
from clippool.reducer.directory import LOOKUPS_AT_ONCE, Directory

from clippool.model.report import PACKED
from clippool.model.spec import Spec, key_of
from tests.reducer.test_keeper import NAME, run

SLOW_READ_S = 0.3


def reports_for(*job_ids):
    return b"".join(PACKED.pack(key_of(job_id), 0, 0, 0.5, 50, 20) for job_id in job_ids)


def slow_down_look_ups(monkeypatch):
    """Each answers as of its start. Returns how many were out as each began."""
    look_up, out, counts = JobLedger.look_up, [], []

    async def slowly(ledger, key):
        out.append(key)
        counts.append(len(out))
        standing = await look_up(ledger, key)
        await asyncio.sleep(SLOW_READ_S)
        out.pop()
        return standing

    monkeypatch.setattr(JobLedger, "look_up", slowly)
    return counts


def test_a_fleet_that_reports_to_absent_jobs_does_not_flood_the_ledger(monkeypatch):
    absent = [f"absent-{number}" for number in range(2 * LOOKUPS_AT_ONCE)]

    async def scenario(world, _machine):
        async def send(delay_s):
            await asyncio.sleep(delay_s)
            return await world.call(lambda reducer: reducer.saver.save("w", reports_for(*absent)), NAME)

        counts = slow_down_look_ups(monkeypatch)
        for refused in await asyncio.gather(*(send(number * 0.04) for number in range(10))):
            assert [one.code for one in refused] == ["unknown_job"] * len(absent)
        assert max(counts) <= LOOKUPS_AT_ONCE and len(counts) <= 2 * len(absent)

    run(scenario)


def test_a_report_sent_after_acceptance_does_not_share_an_earlier_look_up(monkeypatch):
    async def scenario(world, _machine):
        def send():
            return world.call(lambda reducer: reducer.saver.save("w", reports_for("new")), NAME)

        slow_down_look_ups(monkeypatch)
        monkeypatch.setattr(Directory, "hear", lambda *_: None)  # the news of the job is lost
        early = asyncio.create_task(send())
        await asyncio.sleep(SLOW_READ_S / 3)
        await world.call(lambda reducer: reducer.desk.submit("new", Spec(shards=2, deadline_s=600)), "n1/0")
        assert not early.done() and key_of("new") not in world.processes[NAME].reducer.directory.open
        assert await send() == []
        assert [one.code for one in await early] == ["unknown_job"]

    run(scenario)
