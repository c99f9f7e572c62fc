"""What a scheduler that starts is told of a job's reports."""

import asyncio

import pytest

from clippool.dispatch.scheduled_jobs import ScheduledJobs
from clippool.model.errors import Unavailable
from clippool.model.note import Note, Tenure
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


def test_replicas_refuse_the_checkpoints_of_a_scheduler_that_has_missed_anothers():
    def write(tenure, text):
        note = Note(checkpoints={0: (tenure.latest, text)}, checkpoints_version=tenure.latest, tenure=tenure)
        return lambda reducer: ScheduledJobs(reducer).note("job", note)

    async def scenario(world):
        await submit(world, "job")
        await world.call(write(Tenure(0, 10, 11), b"first"), "n0/0")
        await world.call(write(Tenure(11, 20, 21), b"second"), "n1/0")

        async def refused(reducer):
            for stale in Tenure(11, 10, 12), Tenure(11, 30, 31):
                with pytest.raises(Unavailable):
                    await write(stale, b"stale")(reducer)

        await world.call(refused, "n0/0")
        seen = await world.call(lambda reducer: ScheduledJobs(reducer).so_far("job"), "n2/0")
        assert (seen.checkpoints, seen.checkpoints_version) == ({0: (21, b"second")}, 21)

    run(scenario)
