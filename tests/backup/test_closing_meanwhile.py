"""A job may close, or its replicas fall silent, while a restore tops it up."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from clippool.model.errors import Unavailable
from clippool.model.spec import FORMAT
from clippool.node.backup.copying import Summary
from clippool.node.backup.restoring import Restorer
from clippool.node.backup.topping_up import top_up
from clippool.server.open_jobs import MergeOpen
from clippool.server.supervised import Export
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


@pytest.mark.parametrize(("answering", "outcome"), [("", "short"), ("a", "short"), ("ab", "displaced")])
@pytest.mark.parametrize("silent_about", [MergeOpen, Export])
def test_only_a_quorum_shows_that_the_cluster_has_no_such_job(silent_about, answering, outcome):
    async def call(node, request, _type):
        if node not in answering and isinstance(request, silent_about):
            raise Unavailable("silent")
        return [None] if isinstance(request, Export) else None

    now = mock.Mock(map=mock.Mock(known_format=FORMAT, accept_loss_before=2))
    now.map.placement_of.return_value.quorum, now.holders_of = 2, lambda _: [(node, 0) for node in "abc"]
    restorer = Restorer(SimpleNamespace(link=SimpleNamespace(call=call)), Summary(), None)
    assert asyncio.run(restorer._add_to_its_own(now, entry_of(), [])) == outcome
