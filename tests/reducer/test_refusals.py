"""A 429 says that the job does not exist, and that this submit will never make it."""

import asyncio
from itertools import count, islice

import pytest

from clippool.model.cluster import Tuning
from clippool.model.errors import Overloaded, Unavailable
from clippool.model.spec import key_of
from tests.reducer.staging import links_of, run, submit, until


def ids_on(world, *reducers):
    names = (f"job-{number}" for number in count())
    return (one for one in names if world.map.placement_of(key_of(one)).reducers == reducers)


def refuse_all(world, *, is_full=False):
    for process in world.processes.values():
        admission = process.reducer.admission
        admission._why_too_fast = lambda *_: "too fast"
        admission._tuning = Tuning(max_open_jobs=1 if is_full else 5000)


def is_anywhere(world, job_id):
    return any(key_of(job_id) in process.reducer.state.jobs for process in world.processes.values())


@pytest.mark.slow
@pytest.mark.parametrize("served_by", ["n0/0", "n2/0", "n3/0"])
@pytest.mark.parametrize("is_in_rounds", [False, True])
def test_a_repeat_is_not_refused_though_the_first_replica_missed_the_job(served_by, is_in_rounds):
    async def scenario(world):
        old, new = islice(ids_on(world, "n0/0", "n1/0", "n2/0"), 2)
        world.cuts.update(links_of(world, "n0"))
        await asyncio.sleep(0.3)
        assert (await submit(world, old))[0]
        for process in world.processes.values():
            process.reducer.driver.gaps.tell = process.reducer.driver.gaps.pull_wanted = lambda *_, **__: None
        await asyncio.sleep(0.1)
        world.cuts.clear()
        await until(lambda: world.processes[served_by].reducer.peers.is_live("n0/0"))
        await asyncio.sleep(0.1)
        refuse_all(world)
        if is_in_rounds:
            assert isinstance(await submit(world, new, served_by), Overloaded)
        assert key_of(old) not in world.processes["n0/0"].reducer.state.jobs
        is_created, found = await submit(world, old, served_by)
        assert (is_created, found.id) == (False, old)
        assert not is_anywhere(world, new)

    run(scenario, nodes=4)


@pytest.mark.parametrize("is_full", [False, True])
def test_a_submit_that_a_killed_replica_may_have_taken_is_never_refused(is_full):
    async def scenario(world):
        first, second, doubtful, later = islice(ids_on(world, "n0/0", "n1/0", "n2/0"), 4)
        for job_id in first, second:
            await submit(world, job_id)
        refuse_all(world, is_full=is_full)
        world.cuts.update([("n2", "n0")])
        answer = asyncio.ensure_future(submit(world, doubtful, "n2/0"))
        await asyncio.sleep(0.01)
        world.kill("n0/0", is_noticed=True)
        if is_full:
            assert type(await answer) is Unavailable
        else:
            assert (await answer)[0]
        assert isinstance(await submit(world, later, "n2/0"), Overloaded)
        assert not is_anywhere(world, later)

    run(scenario)


def test_refusals_share_their_frames_and_take_one_trip():
    async def scenario(world):
        first, *ids = islice(ids_on(world, "n0/0", "n1/0", "n2/0"), 21)
        refuse_all(world)
        assert isinstance(await submit(world, first, "n3/0"), Overloaded)
        sent = []
        world.on_activity = lambda process, kind: sent.append((world.now, kind))
        answers = []
        for job_id in ids:
            answers.append(asyncio.ensure_future(submit(world, job_id, "n3/0")))
            await asyncio.sleep(0.002)
        assert all(isinstance(one, Overloaded) for one in await asyncio.gather(*answers))
        submits, reads = ([at for at, kind in sent if kind == wanted] for wanted in ("Submit", "ReadJob"))
        assert len(submits) == len(ids)
        assert reads == submits
        assert len(set(submits)) <= 2

    run(scenario, nodes=4)
