"""Just after a fault, a node steers by what was last saved, and not by what it has heard."""

import asyncio

import pytest

from clippool.model.tokens import Caller
from clippool.server import amending, steering
from clippool.server.access import Access
from clippool.server.routing import Request, Response
from tests.reducer.staging import links_of, restart, run
from tests.reducer.test_generations import Team

pytestmark = pytest.mark.slow


async def call(world, via, route, body=b""):
    def handle(reducer):
        routes = *steering.routes(reducer, None, None, Access(reducer)), *amending.routes(reducer)
        handler = next(one for one in routes if f"{one.method} {one.pattern}" == route).handler
        return handler(Request({"id": "job"}, {}, body, Caller(frozenset(["submit", "read", "admin"]))))

    return await world.call(handle, via)


@pytest.mark.parametrize("via", ["n0/0", "n1/0"])
def test_a_job_is_not_cancelled_by_a_label_that_it_has_lost(via):
    async def scenario(world):
        team = await Team(world).submit(labels={"sweep": "old"})
        world.cuts.update(links_of(world, "n1"))
        await asyncio.sleep(1)
        changed = await call(world, "n0/0", "POST /v1/jobs/{id}/labels", b'{"labels": {"sweep": "keep"}}')
        assert isinstance(changed, Response)
        world.cuts.clear()
        for _ in range(300):
            await call(world, via, "POST /v1/cancel", b'{"labels": {"sweep": "old"}}')
            await asyncio.sleep(0.02)
        assert (await team.read()).status == "running"

    run(scenario)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_changed_priority_reads_so_on_a_node_that_is_just_back(is_restarted):
    async def scenario(world):
        await Team(world).submit(task="evals:run", rollouts_per_shard=1)
        world.cuts.update([] if is_restarted else links_of(world, "n1"))
        await asyncio.sleep(1)
        changed = await call(world, "n0/0", "POST /v1/jobs/{id}/priority", b'{"priority": 7}')
        world.cuts.clear()
        if is_restarted:
            restart(world, "n1")
        read = set()
        for _ in range(3000):
            if isinstance(answer := await call(world, "n1/0", "GET /v1/jobs/{id}/priority"), Response):
                read.add(answer.body)
            await asyncio.sleep(0.002)
        assert read == {changed.body}

    run(scenario)
