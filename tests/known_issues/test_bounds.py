"""Open bugs of overload and of very large requests."""

import asyncio

import pytest

from clippool.model.errors import Overloaded
from clippool.protocol.judging import Judge
from tests.protocol.test_admission import USUAL_CAPACITY, Reducer
from tests.reducer.staging import run, submit
from tests.reducer.test_no_long_stalls import rows_of
from tests.reducer.test_parcels import most_calls_at_one_instant


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a refusal needs a quorum, so it waits in the same queues as all other work")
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


@known("a frame is judged in one step, and each of its jobs is looked up in the archive")
def test_a_batch_of_many_unknown_jobs_is_judged_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        most = most_calls_at_one_instant(monkeypatch, Judge, "_look_up")
        rows = b"".join(rows_of(f"job{at}", [0]) for at in range(9_000))
        await world.call(lambda reducer: reducer.ingest.save("", rows, ()), "n1/0")
        assert most() < 2_000

    run(scenario)
