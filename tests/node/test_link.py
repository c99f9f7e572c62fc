"""A link that keeps its connections shakes hands once, and outlasts a restart of the other end."""

import asyncio

import pytest

from clippool.model.errors import Unavailable
from clippool.node import link
from clippool.node.local import LocalCluster
from clippool.wire.peer_names import PeerNames

pytestmark = pytest.mark.integration


def test_it_reuses_a_connection_only_while_the_same_supervisor_serves(tmp_path):
    config = (cluster := LocalCluster(tmp_path)).config
    node, tls, connections = config.nodes[0], config.tls(), set()

    class Names(PeerNames):
        def admits(self, transport):
            connections.add(transport)
            return super().admits(transport)

    async def serve(name):
        async def answer(request):
            return [name]

        return await link.serve(node, tls, Names(tls, lambda: config.nodes), answer)

    async def scenario():
        caller, first = link.Link(tls, 30, keeps=True), await serve("first")
        for _ in range(3):
            assert await caller.call(node, link.AskNodes(), list[str]) == ["first"]
        assert len(connections) == 1
        first.close()
        second = await serve("second")
        assert await caller.call(node, link.AskNodes(), list[str]) == ["second"]
        second.close()
        with pytest.raises(Unavailable):
            await caller.call(node, link.AskNodes(), list[str])

    asyncio.run(scenario())
    cluster.close()
