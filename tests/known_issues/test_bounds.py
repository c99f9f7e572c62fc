"""Open bugs of overload and of very large requests."""

import asyncio

import pytest

from clippool.model.errors import Overloaded
from tests.protocol.test_admission import USUAL_CAPACITY, Reducer
from tests.reducer.staging import run, submit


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
