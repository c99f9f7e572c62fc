"""A submit that got 503 does not make its job after a repeat has got 429."""

import asyncio

import pytest

from clippool.model.errors import NotFound, Overloaded, Unavailable
from clippool.model.spec import key_of
from clippool.protocol.proposer import INSIST_AFTER_S
from tests.reducer.staging import links_of, restart, run, submit, until
from tests.reducer.test_refusals import ids_on, is_anywhere, refuse_all


def admit_all(world):
    for process in world.processes.values():
        process.reducer.admission._why_too_fast = lambda *_: None


async def stranded_and_refused(world, first):
    job_id = next(ids_on(world, first, *sorted(set(world.processes) - {first})))
    world.cuts.update(links_of(world, "n0"))
    assert type(await submit(world, job_id, "n0/0")) is Unavailable
    assert is_anywhere(world, job_id)
    refuse_all(world)
    assert isinstance(await submit(world, job_id, "n1/0"), Overloaded)
    return job_id


async def find(world, job_id):
    return await world.call(lambda reducer: reducer.jobs.find(job_id), "n1/0")


@pytest.mark.parametrize("restarts", [False, True])
def test_the_stranded_submit_is_withdrawn_for_good_and_its_id_is_free(restarts):
    async def scenario(world):
        job_id = await stranded_and_refused(world, "n0/0")
        if restarts:
            restart(world, "n0")
        world.cuts.clear()
        await asyncio.sleep(2 * INSIST_AFTER_S)
        assert isinstance(await find(world, job_id), NotFound) and not is_anywhere(world, job_id)
        for node in ("n1", "n2", "n0") if restarts else ():
            restart(world, node)
            await asyncio.sleep(0.1)
            await until(lambda: not world.waiting())
        await asyncio.sleep(1)
        assert not is_anywhere(world, job_id)
        admit_all(world)
        is_created, found = await submit(world, job_id, shards=7)
        assert is_created and found.spec.shards == 7

    run(scenario)


def test_the_fence_outlasts_a_restart_of_a_replica_that_confirmed_the_refusal():
    async def scenario(world):
        job_id = await stranded_and_refused(world, "n0/0")
        world.kill("n2/0", is_noticed=True)
        world.boot(world.machines["n2"])
        await asyncio.sleep(5)
        world.cuts.clear()
        await asyncio.sleep(2 * INSIST_AFTER_S)
        assert isinstance(await find(world, job_id), NotFound)

    run(scenario)


def test_a_proposal_that_can_be_neither_won_nor_withdrawn_is_finished_in_the_end():
    async def scenario(world):
        job_id = await stranded_and_refused(world, "n0/0")
        world.shut_down(world.machines["n2"])
        world.cuts.clear()
        await asyncio.sleep(2 * INSIST_AFTER_S)
        assert not any(one.reducer.state.jobs[key_of(job_id)].is_sealed for one in world.processes.values())

    run(scenario)


def test_a_node_whose_clock_is_behind_can_submit_an_id_that_was_refused():
    async def scenario(world):
        world.machines["n1"].skew_s = 100
        refuse_all(world)
        assert isinstance(await submit(world, "job", "n1/0"), Overloaded)
        admit_all(world)
        assert (await submit(world, "job", "n2/0"))[0]

    run(scenario)
