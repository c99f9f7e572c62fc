"""A node that has just restarted gives no labels that have since changed."""

import asyncio
import json

from clippool.server.routing import Response
from tests.reducer.staging import restart, run
from tests.reducer.test_generations import Team
from tests.reducer.test_steering_after_faults import call


def test_a_restarted_node_gives_a_jobs_new_labels_or_none():
    async def scenario(world):
        await Team(world).submit(labels={"sweep": "old"})
        await call(world, "n0/0", "POST /v1/jobs/{id}/labels", b'{"labels": {"sweep": "new"}}')
        await asyncio.sleep(3)
        restart(world, "n1")
        seen = set()
        for _ in range(400):
            await asyncio.sleep(0.01)
            if isinstance(answer := await call(world, "n1/0", "GET /v1/jobs/{id}/labels"), Response):
                seen.add(json.loads(answer.body)["labels"]["sweep"])
        assert seen == {"new"}

    run(scenario)
