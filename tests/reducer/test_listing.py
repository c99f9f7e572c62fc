import asyncio

from msgspec.structs import replace

from clippool.model.spec import key_of
from clippool.protocol.register import Proposal
from clippool.protocol.state import Unarchived
from clippool.protocol.values import Search
from tests.reducer.staging import finish, run, submit, until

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
