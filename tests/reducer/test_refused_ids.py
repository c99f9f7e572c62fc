"""A submit that got 503 does not make its job after a repeat has got 429."""

import asyncio

import pytest

from clippool.model.errors import NotFound, Overloaded, Unavailable
from clippool.model.spec import key_of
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


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_the_stranded_submit_is_withdrawn_for_good_and_its_id_is_free(restarts):
    async def scenario(world):
        job_id = await stranded_and_refused(world, "n0/0")
        if restarts:
            restart(world, "n0")
        world.cuts.clear()
        await asyncio.sleep(20)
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


@pytest.mark.slow
def test_the_fence_outlasts_a_restart_of_a_replica_that_confirmed_the_refusal():
    async def scenario(world):
        job_id = await stranded_and_refused(world, "n0/0")
        world.kill("n2/0", is_noticed=True)
        world.boot(world.machines["n2"])
        await asyncio.sleep(5)
        world.cuts.clear()
        await asyncio.sleep(20)
        assert isinstance(await find(world, job_id), NotFound)

    run(scenario)


def one_is_down(world):
    world.shut_down(world.machines["n2"])


def the_witnesses_restart(world):
    for node in "n1", "n2":
        world.kill(f"{node}/0", is_noticed=True)
        world.boot(world.machines[node])


def all_lose_power(world):
    for node in world.machines:
        restart(world, node)


@pytest.mark.slow
@pytest.mark.parametrize("second_fault", [one_is_down, the_witnesses_restart, all_lose_power])
@pytest.mark.parametrize("skew_s", [0, 100])
def test_a_refused_job_does_not_appear_after_a_second_fault(second_fault, skew_s):
    async def scenario(world):
        world.machines["n0"].skew_s = skew_s
        restart(world, "n0")
        await asyncio.sleep(5)
        job_id = await stranded_and_refused(world, "n0/0")
        second_fault(world)
        await asyncio.sleep(5)
        world.cuts.clear()
        await asyncio.sleep(20)
        assert isinstance(await find(world, job_id), NotFound) and not is_anywhere(world, job_id)
        admit_all(world)
        assert (await submit(world, job_id, shards=7))[1].spec.shards == 7

    run(scenario)


async def voted_for_by_n2_alone(world):
    """Its proposer, n0, never hears of that vote."""
    job_id = next(ids_on(world, "n0/0", "n1/0", "n2/0"))
    world.cuts.update([("n0", "n1"), *(link for link in links_of(world, "n2") if link[0] == "n2")])
    asked = asyncio.ensure_future(submit(world, job_id, "n0/0"))
    await until(lambda: key_of(job_id) in world.processes["n2/0"].reducer.state.jobs)
    world.cuts.update(links_of(world, "n2"))
    world.kill("n0/0", is_noticed=True)
    assert type(await asked) is Unavailable
    del world.cuts["n0", "n1"]
    world.boot(world.machines["n0"])
    await asyncio.sleep(5)
    return job_id


def test_no_429_is_given_while_a_silent_replica_may_hold_a_proposal_that_the_others_forgot():
    async def scenario(world):
        job_id = await voted_for_by_n2_alone(world)
        refuse_all(world)
        assert type(await submit(world, job_id)) is Unavailable
        world.cuts.clear()
        await asyncio.sleep(5)
        world.cuts.update(links_of(world, "n2"))
        await asyncio.sleep(1)
        assert isinstance(await submit(world, "another"), Overloaded)

    run(scenario)


def test_a_proposal_that_has_a_vote_is_finished_with_a_replica_down():
    async def scenario(world):
        job_id = await voted_for_by_n2_alone(world)
        world.shut_down(world.machines["n1"])
        world.cuts.clear()
        await asyncio.sleep(5)
        assert [one.reducer.state.jobs[key_of(job_id)].step for one in world.processes.values()] == [1, 1]

    run(scenario)


def test_a_node_whose_clock_is_behind_can_submit_an_id_that_was_refused():
    async def scenario(world):
        world.machines["n1"].skew_s = 100
        refuse_all(world)
        assert isinstance(await submit(world, "job", "n1/0"), Overloaded)
        admit_all(world)
        assert (await submit(world, "job", "n2/0"))[0]

    run(scenario)
