"""In a surge, a submit that a later copy's refusal overtook gets 429 like that copy, and not 503."""

import asyncio

from clippool.model.cluster import Tuning
from clippool.model.errors import NotFound, Overloaded
from clippool.model.spec import key_of
from clippool.protocol.messages import Submit
from tests.reducer.staging import run, submit


def test_both_copies_of_a_refused_submit_are_refused():
    async def scenario(world):
        await submit(world, "large", shards=100)
        for process in world.processes.values():
            process.reducer.admission._tuning = Tuning(max_open_shards_per_reducer=100)
        first, via, _ = world.map.placement_of(key_of("job")).reducers
        peers, held = world.processes[first].reducer.peers, []
        handle = peers._handlers[Submit]
        assert isinstance(await submit(world, "other", via), Overloaded)
        peers.handle(Submit, lambda *request: held.append(request))
        slow = asyncio.ensure_future(submit(world, "job", via))
        while not held:
            await asyncio.sleep(0.002)
        await asyncio.sleep(0.002)
        peers.handle(Submit, handle)
        assert isinstance(await submit(world, "job", first), Overloaded)
        handle(*held[0])
        assert type(await slow) is Overloaded
        assert isinstance(await world.call(lambda reducer: reducer.jobs.find("job"), via), NotFound)

    run(scenario)
