"""A `close` that is given up on costs its connection, unless the client has seen its job's result."""

import asyncio

import pytest

from clippool.wire import stream
from tests.client.fake_node import on_fakes, until
from tests.client.test_failover import client_of
from tests.reducer.staging import finish, run

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def final_job():
    async def scenario(world):
        bodies.append((await finish(world, "ended")).body)

    bodies = []
    run(scenario)
    return bodies[0]


@pytest.mark.parametrize(("job_id", "is_kept"), [("ended", True), ("open", False)])
@on_fakes(1)
async def test_only_a_close_that_could_still_act_is_hung_up_on(nodes, final_job, job_id, is_kept):
    (node,) = nodes
    node.hold = True
    async with client_of(nodes) as client:
        await client.connect()
        link = client._channel._current.link
        waiting = asyncio.create_task(client.job("ended").wait())
        closing = asyncio.create_task(client.call("POST", f"/v1/jobs/{job_id}/close"))
        await until(lambda: len(node.calls) >= 2)
        wait_id = next(one.id for one in node.calls if one.method == "GET")
        link.answered(stream.Answer(wait_id, 200, final_job))
        assert (await waiting).result
        closing.cancel()
        await asyncio.wait([closing])
        assert bool(link.transport) == is_kept
