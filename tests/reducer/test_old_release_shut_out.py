"""Once the format has risen, a process of an earlier release acts for no client."""

import asyncio

from msgspec import msgpack
from msgspec.structs import replace

from clippool.model.errors import Unavailable
from tests.reducer.staging import run


def test_its_requests_are_refused():
    async def scenario(world):
        peers = world.processes["n2/0"].reducer.peers
        beat = peers.beat

        def ask(reducer):
            return reducer.peers.call_extension("n1/0", "verdicts", msgpack.encode({"digest": b""}))

        assert isinstance(await world.call(ask, "n2/0"), bytes)
        peers.beat = lambda heartbeat, *more, **named: beat(replace(heartbeat, format=5), *more, **named)
        await asyncio.sleep(1)
        assert isinstance(await world.call(ask, "n2/0"), Unavailable)

    run(scenario)
