"""What is listed while a decision is on its way."""

import asyncio

from clippool.protocol.messages import Accepted
from clippool.protocol.reports.values import Search
from tests.reducer.staging import finish, run


def test_a_listing_has_a_job_that_is_being_restored_or_says_that_it_is_partial():
    backup = []

    async def before(world):
        backup.append(await finish(world, "job"))
        backup.append(await world.call(lambda reducer: reducer.jobs.counted(backup[0]), "n1/0"))

    async def after(world):
        for process in world.processes.values():
            process.reducer.peers.handle(Accepted, lambda *_: None)
        world.spawn(world.call(lambda reducer: reducer.jobs.restore(*backup), "n1/0"))
        await asyncio.sleep(0.1)
        page = await world.call(lambda reducer: reducer.listing.page(Search(10)), "n1/0")
        assert page.partial or page.jobs

    run(before)
    run(after)
