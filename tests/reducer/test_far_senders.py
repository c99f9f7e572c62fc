"""A report that reached a node before a `close` is in flight while the node waits for its sender."""

import asyncio
import json
import math

import pytest

from clippool.model.presence import Presence
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.job.closing import MAX_DRAIN_S
from clippool.server import reports
from clippool.server.packed import routes as packed_routes
from clippool.server.routing import Request
from clippool.wire.stream import Records, encode
from tests.reducer.staging import run
from tests.reducer.test_generations import Team

REPORT = {"job": "job", "shard": 9, "estimate": 0.5, "precision": None, "n": 1}
ROW = packed().pack(key_of("job"), 9, 0, 0, 0, 0, 0.5, math.inf, 1)
REQUESTS = {
    "plain": ("/v1/reports", json.dumps({"worker": "far", "reports": [REPORT]}).encode()),
    "flawed": ("/v1/reports", json.dumps({"worker": "far", "reports": [REPORT, {}]}).encode()),
    "packed": ("/v1/records", encode(Records(1, "far", ROW))),
}


class Far(Presence):
    def __init__(self, trip_s):
        self._trip_s = trip_s

    async def confirm(self, *, is_thorough=True):
        await asyncio.sleep(self._trip_s)


async def close_beside(world, kind, trip_s, via="n1/0"):
    """How many shards the job has counted, once the longest drain is over."""
    team, (path, body) = await Team(world).submit(close="hold", min_coverage=0.5), REQUESTS[kind]
    await team.report(range(8))

    def post(reducer):
        routes = *reports.routes(reducer), *packed_routes(reducer)
        (route,) = (one for one in routes if one.pattern == path)
        return route.handler(Request({}, {}, body, presence=Far(trip_s)))

    posting = asyncio.ensure_future(world.call(post, via))
    await team.call("end_map")
    await asyncio.sleep(MAX_DRAIN_S + 0.2)
    result = (await team.read()).result
    await posting
    return len(result.counted)


@pytest.mark.slow
@pytest.mark.parametrize("trip_s", [0.15, 0.6])
@pytest.mark.parametrize("kind", REQUESTS)
def test_a_close_waits_for_it(kind, trip_s):
    async def scenario(world):
        assert await close_beside(world, kind, trip_s) == 9

    run(scenario)


def test_so_it_does_if_that_node_is_no_replica_of_the_job():
    async def scenario(world):
        replicas = world.processes["n0/0"].reducer.maps.current.placement_of(key_of("job")).reducers
        assert await close_beside(world, "plain", 0.3, min(world.processes.keys() - set(replicas))) == 9

    run(scenario, nodes=4)


def test_a_sender_that_does_not_answer_holds_the_job_no_longer_than_a_drain():
    async def scenario(world):
        assert await close_beside(world, "plain", 1.5) == 8

    run(scenario)
