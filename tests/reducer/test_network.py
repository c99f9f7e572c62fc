"""Links between reducers, over real sockets."""

import asyncio

import pytest

from clippool.model.cluster import Node
from clippool.node.ports import reserve_free_block
from clippool.server.network import TcpNetwork

pytestmark = pytest.mark.integration


class End:
    def __init__(self, node, secret):
        self.node, self.network = node, TcpNetwork(f"{node.name}/0", secret, None)
        self.frames, self.lost = [], []
        self.network.listen(
            lambda sender, frame: self.frames.append((sender, bytes(frame))), self.lost.append
        )


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


async def pair(secrets):
    port, reservation = reserve_free_block()
    with reservation:
        nodes = [
            Node(name=name, host="127.0.0.1", port=port + 16 * at, reducers=1, ledger=False)
            for at, name in enumerate("ab")
        ]
        ends = list(map(End, nodes, secrets))
        for end in ends:
            await end.network.serve(end.node.host, end.node.reducer_port(0))
            end.network.set_nodes(nodes)
    return ends


def test_both_ends_send_and_both_hear_of_a_lost_link_which_is_made_again():
    async def scenario():
        a, b = await pair(["secret", "secret"])
        for count in 1, 2:
            await until(lambda: a.network.send("b/0", b"ask"))
            assert b.network.send("a/0", b"answer")
            await until(lambda count=count: len(a.frames) == len(b.frames) == count)
            b.network._links["a/0"].abort()
            await until(lambda count=count: len(a.lost) == len(b.lost) == count)
        assert a.frames == [("b/0", b"answer")] * 2 and b.frames == [("a/0", b"ask")] * 2

    asyncio.run(scenario())


def test_ends_with_different_secrets_get_no_link():
    async def scenario():
        a, b = await pair(["one", "another"])
        await asyncio.sleep(0.3)
        assert not a.network.send("b/0", b"ask") and not b.network.send("a/0", b"ask")

    asyncio.run(scenario())
