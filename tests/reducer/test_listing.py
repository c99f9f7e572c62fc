import asyncio
import math

import pytest
from msgspec.structs import replace

from clippool.model.codec import to_json
from clippool.model.fleet import WorkerList, WorkerStatus
from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.model.tokens import Caller
from clippool.protocol.consensus.state import Unarchived
from clippool.protocol.register import Proposal
from clippool.protocol.reports.values import Search
from clippool.reducer import listing
from clippool.server.access import Access
from clippool.storage import results
from tests.reducer.staging import as_assigned, finish, run, submit, until
from tests.reducer.test_blobs import most_calls_at_one_instant
from tests.reducer.test_generations import Team

JOBS = [f"job-{number}" for number in range(6)]


def test_a_job_that_is_being_archived_does_not_end_a_listing_early():
    async def scenario(world):
        reducers = [process.reducer for process in world.processes.values()]
        for job_id in JOBS:
            await finish(world, job_id)
        await until(lambda: all(key_of(job) in one.ports.archive for job in JOBS for one in reducers))
        await asyncio.sleep(1)
        for reducer in reducers:  # as in the moment between the archive's write and its return
            reducer.archiver._portions = lambda: iter(())
            for key in map(key_of, JOBS):
                reducer.state.unarchived[key] = Unarchived(reducer.ports.archive.lookup(key), None, 0)
        page = await reducers[0].listing.page(Search(limit=3))
        assert (len(page.jobs), bool(page.next), page.partial) == (3, True, False)

    run(scenario)


@pytest.mark.slow
def test_a_vote_for_a_submit_that_lost_is_not_listed_beside_the_job():
    async def scenario(world):
        _, entry = await submit(world, "job")
        await asyncio.sleep(0.1)
        reader, stale, _ = (process.reducer for process in world.processes.values())
        stale.state.drop(stale.state.jobs[key_of("job")])
        rival = replace(entry, accepted_ms=entry.accepted_ms + 5, nonce=0)
        stale.state.job(key_of("job"), 0).register.accept((0, 0, 0), Proposal(rival))
        pages = [await stale.listing.page(Search(limit=1))]
        pages.append(await reader.listing.page(Search(limit=1, before=(rival.accepted_ms, 0))))
        assert [[job.id for job in page.jobs] for page in pages] == [[], ["job"]]

    run(scenario)


@pytest.mark.slow
def test_a_page_of_jobs_with_many_labels_is_decoded_and_encoded_between_other_work(monkeypatch):
    async def scenario(world):
        labels = {f"key{number}": "value" for number in range(3000)}
        for number in range(20):
            team = await Team(world, f"job-{number}").submit(labels=labels)
            await team.call("cancel")
        most = [most_calls_at_one_instant(monkeypatch, listing, name) for name in ("_summary", "to_json")]
        page = await world.call(lambda reducer: reducer.listing.page(Search(limit=500)), "n1/0")
        assert [job.labels for job in page.jobs] == [labels] * 20
        assert await listing.page_json(page) == to_json(page)
        assert max(one() for one in most) <= 6

    run(scenario)


@pytest.mark.parametrize("limit", [3, 500])
def test_the_jobs_of_many_workers_are_found_with_one_reading_of_each(limit, monkeypatch):
    """Worker n is in the first n + 1 jobs, and one more is in none."""

    async def scenario(world):
        for at, job_id in enumerate(JOBS):
            submission = Submission.of(Spec(shards=len(JOBS) - at, deadline_s=600, task="t:run"))
            await world.call(lambda one, own=(job_id, submission): one.jobs.submit(*own), "n1/0")
            for shard in range(len(JOBS) - at):
                row = packed().pack(key_of(job_id), shard, 0, 0, 0, 0, 0.5, math.inf, 1)
                saved = f"w{at + shard}", row, ()
                await world.call(lambda one, own=saved: as_assigned(one, one.ingest.save(*own)), "n1/0")
            await world.call(lambda one, own=job_id: one.jobs.wait(own, 1), "n1/0")
        await asyncio.sleep(5)
        keys = [key_of(f"w{at}") for at in range(len(JOBS) + 1)]
        read.clear()
        found = await world.call(lambda one: one.listing.counting(Search(limit, workers=keys)), "n0/0")
        expected = [JOBS[at::-1][:limit] for at in range(len(JOBS))]
        assert found == (dict(zip(keys, [*expected, []], strict=True)), False)
        assert 0 < len(read) <= 3 * (len(JOBS) + 1)
        banned = WorkerStatus(name="w1", task=None, standing="banned", closed_jobs=["job-1", "another's"])
        caller, fleet = Caller(frozenset(["read"]), "red"), WorkerList([banned], False)
        seen = await world.call(lambda one: Access(one).workers(caller, fleet), "n0/0")
        assert [one.closed_jobs for one in seen.workers] == [["job-1"]] and not seen.partial

    read, real = [], results.listed_closed
    monkeypatch.setattr(results, "listed_closed", lambda *facts: read.append(facts) or real(*facts))
    run(scenario)
