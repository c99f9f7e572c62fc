"""When the ledger's leader takes a silent member out."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from clippool.ledger.members import MemberInfo
from clippool.model.cluster import Node, Tuning
from clippool.node.etcd import seats
from clippool.node.guard import MemberReport, Roster
from clippool.protocol.placement.layout import plan
from clippool.protocol.placement.partitions import PartitionMap

NODES = [Node(name=f"n{at}", host="h", port=16 * at, reducers=1, ledger=True) for at in range(5)]


@pytest.mark.parametrize(
    ("returned", "is_removed"),
    [({"waiting": True}, True), ({"waiting": False}, False), ({"waiting": True, "failing": True}, False)],
    ids=["ready to join", "its disk is full", "its etcd cannot run"],
)
def test_one_of_four_voters_leaves_only_if_another_node_can_join(returned, is_removed, monkeypatch):
    """n0 was taken out earlier, and its supervisor runs again. Now n4 is silent."""
    roster = Roster(9, NODES[1:])
    running = {node.name: MemberReport(roster=roster, claimed=True, led=True) for node in NODES[1:4]}
    running["n0"] = MemberReport(roster=roster, **returned)
    monkeypatch.setattr(seats, "Link", lambda _: mock.Mock(reports=mock.AsyncMock(return_value=running)))
    ledger = mock.AsyncMock()
    ledger.list_members.return_value = [MemberInfo(at, node, False) for at, node in enumerate(roster.voters)]
    keeper = seats.Seats(SimpleNamespace(known=SimpleNamespace(nodes=NODES, roster=roster)), None, Tuning())
    asyncio.run(keeper._unseat(ledger, {"n4"}, PartitionMap.first(plan(NODES, 5))))
    assert ledger.remove.called == is_removed
