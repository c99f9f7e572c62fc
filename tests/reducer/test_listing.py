import asyncio

import pytest
from msgspec.structs import replace

from clippool.model.codec import to_json
from clippool.model.spec import key_of
from clippool.protocol.consensus.state import Unarchived
from clippool.protocol.register import Proposal
from clippool.protocol.reports.values import Search
from clippool.reducer import listing
from tests.reducer.staging import finish, run, submit, until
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
