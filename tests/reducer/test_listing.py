import asyncio

from clippool.model.spec import key_of
from clippool.protocol.state import Unarchived
from clippool.protocol.values import Search
from tests.reducer.staging import finish, run, until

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
        page = await reducers[0].reading.page(Search(limit=3))
        assert (len(page.jobs), bool(page.next), page.partial) == (3, True, False)

    run(scenario)
