"""What a leader that starts is told of a job."""

import asyncio

import pytest

from clippool.dispatch.draw_store import DrawStore
from clippool.model.errors import Unavailable
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from tests.reducer.staging import run, submit, until


def test_the_word_of_sealed_replicas_lets_no_worker_go():
    async def scenario(world):
        asked = Submission.of(Spec(2, 600, rollouts_per_shard=1, task="t:f"))
        await world.call(lambda reducer: reducer.jobs.submit("job", asked), "n1/0")
        await asyncio.sleep(1)

        async def load(reducer):
            return await DrawStore(reducer, print, print).load(await reducer.jobs.find("job"))

        async def seal(reducer):
            assert reducer.state.jobs[key_of("job")].register.promise((0, 1, 0))

        assert (await world.call(load, "n1/0")).id == "job"
        for name in ("n0/0", "n2/0"):
            await world.call(seal, name)

        async def refused(reducer):
            with pytest.raises(Unavailable):
                await load(reducer)

        await world.call(refused, "n1/0")

    run(scenario)


def test_the_jobs_age_leaves_out_the_time_that_every_node_was_down():
    async def scenario(world):
        await submit(world, "job")
        await asyncio.sleep(8)
        for machine in world.machines.values():
            world.shut_down(machine)
        await asyncio.sleep(60)
        for machine in world.machines.values():
            world.boot(machine)
        await until(lambda: not world.waiting())
        seen = await world.call(lambda reducer: reducer.jobs.look(key_of("job"), "count"), "n1/0")
        assert 0 < max(one.age_s for one in seen) < 30

    run(scenario)
