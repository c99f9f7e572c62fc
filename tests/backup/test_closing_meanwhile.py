"""A job may close while a restore tops it up."""

import asyncio
from types import SimpleNamespace

import pytest

from clippool.model.errors import Unavailable
from clippool.model.spec import FORMAT
from clippool.node.backup.topping_up import top_up
from tests.protocol.cluster import entry_of


@pytest.mark.parametrize(("later", "outcome"), [([], True), (None, None), (Unavailable("silent"), False)])
def test_it_lacks_nothing_unless_its_replicas_have_failed(later, outcome):
    async def call(node, _request, _type):
        if node not in asked:
            asked.add(node)
            return []
        if isinstance(later, Exception):
            raise later
        return later

    asked, cluster = (
        set(),
        SimpleNamespace(known_format=FORMAT, placement_of=lambda _: SimpleNamespace(quorum=2)),
    )
    now = SimpleNamespace(map=cluster, holders_of=lambda _: [(node, 0) for node in "abc"])
    assert (
        asyncio.run(top_up(SimpleNamespace(link=SimpleNamespace(call=call)), now, entry_of(), [])) is outcome
    )
