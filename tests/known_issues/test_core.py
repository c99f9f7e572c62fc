"""Open bugs of closing and submitting."""

import asyncio

import pytest

from clippool.model.errors import NotFound
from clippool.protocol.messages import Append
from tests.reducer.staging import run
from tests.reducer.test_generations import Team
from tests.reducer.test_refused_ids import find, stranded_and_refused


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="with a replica down, a stranded proposal may have been chosen"
)
def test_a_refused_job_does_not_appear_after_a_second_fault():
    found = []

    async def scenario(world):
        job_id = await stranded_and_refused(world, "n0/0")
        world.shut_down(world.machines["n2"])
        world.cuts.clear()
        await asyncio.sleep(20)
        found.append(await find(world, job_id))

    run(scenario)
    assert isinstance(found[0], NotFound)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a close fences no frame that was sent before it"
)
def test_a_beaten_report_that_a_replica_reads_after_the_close_is_not_kept_as_late():
    late = []

    async def scenario(world):
        team, held = await Team(world).submit(close="hold"), []
        await team.report([0], worker="first")
        peers = world.processes["n2/0"].reducer.peers
        handle = peers._handlers[Append]
        peers.handle(Append, lambda *request: held.append(request))
        await team.report([0], worker="beaten")
        closed = await team.call("cancel")
        await asyncio.sleep(1)
        peers.handle(Append, handle)
        handle(*held[0])
        await asyncio.sleep(30)
        late.append((await world.call(lambda reducer: reducer.jobs.late(closed), "n2/0")).rows)

    run(scenario)
    assert late == [b""]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with no generation, a copy is like a new call")
def test_a_late_copy_of_a_close_with_no_generation_does_not_act_after_a_redo():
    ended = []

    async def scenario(world):
        team = await Team(world).submit(close="hold")
        for call in ("end_map",), ("redo", [0], []), ("end_map",):
            await team.call(*call)
        ended.append((await team.read()).progress.map_ended)

    run(scenario)
    assert ended == [False]
