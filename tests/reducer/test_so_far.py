"""What a scheduler that starts is told of a job's reports."""

import asyncio

import pytest

from clippool.dispatch.scheduled_jobs import ScheduledJobs
from clippool.model.errors import Unavailable
from clippool.model.spec import key_of
from tests.reducer.staging import report, run, submit, until


def test_the_word_of_sealed_replicas_lets_no_worker_go():
    async def scenario(world):
        await submit(world, "job")
        assert await report(world, "job", 0) == []

        async def so_far(reducer):
            return list((await ScheduledJobs(reducer).so_far("job")).shards)

        async def seal(reducer):
            assert reducer.state.jobs[key_of("job")].register.promise((0, 1, 0))

        assert await world.call(so_far, "n1/0") == [0]
        for name in ("n0/0", "n2/0"):
            await world.call(seal, name)

        async def refused(reducer):
            with pytest.raises(Unavailable, match="being closed"):
                await so_far(reducer)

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
        seen = await world.call(lambda reducer: ScheduledJobs(reducer).so_far("job"), "n1/0")
        assert 0 < seen.age_s < 30

    run(scenario)
