"""A restore brings back a result over the same job's open copy, and over no other job."""

import pytest
from msgspec.structs import replace

from tests.protocol.cluster import NAMES, A, Cluster
from tests.reducer.staging import report, run, submit


def backed_up():
    cluster = Cluster.with_job(shards=2)
    for shard in 0, 1:
        cluster.report(NAMES, shard, estimate=0.25)
    cluster.run()
    (kept,) = cluster.replicas[A].state.unarchived.values()
    return kept.closed, kept.reports


@pytest.mark.slow
@pytest.mark.parametrize("through", ["n0/0", "n1/0", "n2/0"])
@pytest.mark.parametrize("is_same", [True, False])
def test_over_an_open_job(through, is_same):
    async def scenario(world):
        await submit(world, "job")
        await report(world, "job", 0)
        entry = await world.call(lambda reducer: reducer.jobs.find("job"), through)
        closed, reports = backed_up()
        closed = replace(closed, nonce=entry.nonce + (not is_same), accepted_ms=entry.accepted_ms)
        closed = replace(closed, closed_ms=entry.accepted_ms)
        standing = await world.call(lambda reducer: reducer.jobs.restore(closed, reports), through)
        assert standing == (closed if is_same else entry)
        for name in world.processes if is_same else ():
            assert await world.call(lambda reducer: reducer.jobs.wait("job", 1), name) == closed
            assert (await world.call(lambda reducer: reducer.jobs.counted(closed), name)).rows == reports.rows

    run(scenario)


def test_what_the_open_job_had_saved_besides_becomes_late():
    async def scenario(world):
        await submit(world, "job", shards=3)
        assert await report(world, "job", 2) == []
        entry = await world.call(lambda reducer: reducer.jobs.find("job"))
        closed, reports = backed_up()
        closed = replace(
            closed, nonce=entry.nonce, accepted_ms=entry.accepted_ms, closed_ms=entry.accepted_ms
        )
        assert await world.call(lambda reducer: reducer.jobs.restore(closed, reports)) == closed
        for name in world.processes:
            late = await world.call(lambda reducer: reducer.jobs.late(closed), name)
            assert late.array["shard"].tolist() == [2]

    run(scenario)
