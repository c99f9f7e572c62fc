"""A close that takes long is left to its proposer, and holds up no other job."""

import asyncio
import math

import pytest

from clippool.model.codec import to_json
from clippool.model.report import packed
from clippool.model.result import Redone
from clippool.model.spec import key_of
from clippool.model.submission import Submission
from clippool.protocol.reports.values import Closed
from clippool.reducer import pooler
from tests.reducer.staging import finish, report, restart, run, submit, until
from tests.seeded.world import Process

POOLING_S = 10


@pytest.fixture
def poolings(monkeypatch):
    """Work beside the event loop takes `POOLING_S`. Gives the id of each job that was pooled."""
    ids, real = [], pooler.conclude

    async def offload(_, work):
        await asyncio.sleep(POOLING_S)
        return work()

    monkeypatch.setattr(Process, "_offload", offload)
    monkeypatch.setattr(
        pooler, "conclude", lambda sealed, at: ids.append(sealed.entry.id) or real(sealed, at)
    )
    return ids


async def fill(world, job_id, shards=12_000):
    """A job with 1,000 groups, and all of its reports."""
    size = shards // 1000
    groups = {f"g{at}": [[at * size, at * size + size - 1]] for at in range(1000)}
    submission = Submission.parse(to_json({"shards": shards, "deadline_s": 600, "groups": groups}))
    await world.call(lambda reducer: reducer.jobs.submit(job_id, submission), "n1/0")
    rows = b"".join(packed().pack(key_of(job_id), at, 0, 0, 0, 0, 0.5, math.inf, 1) for at in range(shards))
    await world.call(lambda reducer: reducer.ingest.save("w", rows, ()), "n1/0")


def closed(world, job_id):
    return any(one.reducer and one.reducer.state.closed(key_of(job_id)) for one in world.processes.values())


def proposer_of(world, job_id):
    return world.map.placement_of(key_of(job_id)).reducers[0].split("/")[0]


@pytest.mark.slow
def test_heavy_jobs_that_fall_due_together_are_each_pooled_once(poolings):
    async def scenario(world):
        for job_id in ids:
            await fill(world, job_id)
        await asyncio.sleep(len(ids) * POOLING_S + 1)
        assert all(closed(world, job_id) for job_id in ids) and sorted(poolings) == ids

    ids = ["a", "b", "c", "d"]
    run(scenario)


@pytest.mark.slow
def test_a_job_with_few_reports_and_many_groups_is_pooled_beside_the_event_loop(poolings):
    async def scenario(world):
        await fill(world, "heavy", shards=1000)
        assert isinstance(await finish(world, "small"), Closed) and not closed(world, "heavy")
        await asyncio.sleep(POOLING_S + 1)
        assert closed(world, "heavy")

    run(scenario)


def test_a_new_epoch_does_not_waste_a_pooling(poolings):
    async def scenario(world):
        await fill(world, "job")
        await asyncio.sleep(POOLING_S / 2)
        restart(world, next(node for node in world.machines if node != proposer_of(world, "job")))
        await asyncio.sleep(POOLING_S / 2 + 1)
        assert closed(world, "job") and poolings == ["job"]

    run(scenario)


def test_another_replica_takes_over_from_a_proposer_that_dies_while_it_pools(poolings):
    async def scenario(world):
        await fill(world, "job")
        await asyncio.sleep(POOLING_S / 2)
        world.shut_down(world.machines[proposer_of(world, "job")])
        await asyncio.sleep(POOLING_S + 1)
        assert closed(world, "job") and poolings == ["job"]

    run(scenario)


@pytest.mark.slow
def test_hundreds_of_redos_at_once_each_get_a_generation_of_their_own():
    async def scenario(world):
        world.weather.write_s = 0.01
        await submit(world, "job", shards=400)
        redos = await asyncio.gather(
            *(world.call(lambda one, shard=shard: one.jobs.redo("job", [shard], [])) for shard in range(300))
        )
        assert all(isinstance(redo, Redone) for redo in redos)
        assert [list(redo.shards) for redo in redos] == [[shard] for shard in range(300)]
        assert sorted(redo.generation for redo in redos) == list(range(1, 301))
        for node in world.machines:
            restart(world, node)
        await until(lambda: not world.waiting())
        assert (await world.call(lambda one: one.reading.read("job"))).progress.generation == 300
        assert await report(world, "job", 299) == ["void"] and await report(world, "job", 300) == []

    run(scenario)
