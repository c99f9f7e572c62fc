"""Open bugs of overload and of very large requests."""

import asyncio

import pytest

from clippool.model.errors import Overloaded
from clippool.protocol import values
from clippool.protocol.job import JobReplica
from clippool.protocol.tables import Table
from clippool.reducer import tasks
from tests.protocol.test_admission import USUAL_CAPACITY, Reducer
from tests.reducer.staging import restart, run, submit, until
from tests.reducer.test_large_jobs import ROW_BYTES, SHARDS, report
from tests.reducer.test_parcels import most_calls_at_one_instant, spy_on
from tests.seeded import fakes


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a refusal needs a quorum, and two replicas that stand still without warning look cut off")
def test_every_submit_is_accepted_or_refused_while_the_replicas_queues_are_seconds_long():
    async def scenario(world):
        for name in "n0/0", "n2/0":
            world.processes[name].loop.call_soon(world.processes[name].loop.spend, 3)
        answers = await asyncio.gather(*(submit(world, f"job{at}") for at in range(10)))
        assert all(isinstance(one, tuple | Overloaded) for one in answers)

    run(scenario)


@known("a reducer goes by a fixed guess of its speed until it has been busy")
def test_a_new_reducer_on_a_fast_machine_refuses_nothing_below_its_capacity():
    capacity = 2.5 * USUAL_CAPACITY
    assert Reducer(capacity).run(0.95 * capacity, 60)[1] == 0


@known("a result is one value, which is sent, logged and read whole")
def test_a_result_with_very_many_ranges_travels_a_slice_at_a_time(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, range(0, SHARDS, 2))
        frames = spy_on(monkeypatch, fakes.Network, "send")
        await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        assert max(map(len, frames)) < 2 * values.SLICE_BYTES

    monkeypatch.setattr(values, "SLICE_BYTES", 50 * ROW_BYTES)
    run(scenario)


@known("coverage is worked out from the whole table at once, if any report is short")
def test_a_large_job_with_an_unscored_rollout_is_searched_a_slice_at_a_time(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, [0], unscored=1)
        columns = spy_on(monkeypatch, Table, "column")
        await report(world, range(1, SHARDS))
        await world.call(lambda reducer: reducer.jobs.wait("job", 2), "n1/0")
        assert "values" not in columns

    monkeypatch.setattr(values, "SLICE_BYTES", 50 * ROW_BYTES)
    run(scenario)


@known("a restarted replica resumes the open jobs of its partitions in one step")
def test_a_restarted_replica_resumes_its_jobs_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        for number in range(100):
            await submit(world, f"job{number}")
        most = most_calls_at_one_instant(monkeypatch, JobReplica, "resume")
        restart(world, "n0")
        await until(lambda: not world.waiting())
        assert most() <= 10

    monkeypatch.setattr(tasks, "SWEPT_JOBS", 10)
    run(scenario)
