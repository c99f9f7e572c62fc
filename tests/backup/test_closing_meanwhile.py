"""A job may close, or its replicas fall silent, while a restore tops it up."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from clippool.model.errors import Unavailable
from clippool.model.spec import FORMAT
from clippool.node.backup.closed_early import add_late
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


@pytest.mark.parametrize(("give", "no_such_job"), [(top_up, None), (add_late, [None])])
@pytest.mark.parametrize(("answering", "outcome"), [("", False), ("a", False), ("ab", None)])
def test_only_a_quorum_shows_that_the_cluster_has_no_such_job(give, no_such_job, answering, outcome):
    async def call(node, _request, _type):
        if node not in answering:
            raise Unavailable("silent")
        return no_such_job

    now = mock.Mock(map=mock.Mock(known_format=FORMAT, accept_loss_before=2))
    now.map.placement_of.return_value.quorum, now.holders_of.return_value = 2, [(node, 0) for node in "abc"]
    assert asyncio.run(give(SimpleNamespace(link=SimpleNamespace(call=call)), now, entry_of(), [])) is outcome
