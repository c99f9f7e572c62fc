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

NODES = [Node(name=f"n{at}", host="h", port=16 * at, reducers=1, ledger=at < 5) for at in range(7)]


@pytest.mark.parametrize(
    ("states", "replicas", "removed"),
    [
        ("vote vote vote vote dead", 5, [4]),
        ("vote vote vote vote dead wait", 5, [4]),
        ("vote vote vote dead dead", 5, []),
        ("vote vote vote dead dead wait", 5, []),
        ("vote vote vote dead dead wait wait", 5, []),
        ("wait vote vote vote dead", 5, []),
        ("learn vote vote vote dead", 5, []),
        ("full vote vote vote dead", 5, []),
        ("fail vote vote vote dead", 5, []),
        ("vote vote dead", 3, [2]),
    ],
)
def test_a_silent_member_leaves_only_if_enough_voters_stay(states, replicas, removed, monkeypatch):
    """A node that waits is no member yet. One that is full or fails is a voter whose etcd cannot run."""
    state_of = dict(zip(NODES, states.split(), strict=False))
    nodes = list(state_of)
    roster = Roster(9, [node for node in nodes if state_of[node] not in ("wait", "learn")])
    running = {
        node.name: MemberReport(
            roster=roster,
            claimed=state in ("vote", "learn"),
            waiting=state in ("wait", "fail"),
            failing=state == "fail",
        )
        for node, state in state_of.items()
        if state != "dead"
    }
    monkeypatch.setattr(seats, "Link", lambda _: mock.Mock(reports=mock.AsyncMock(return_value=running)))
    ledger = mock.AsyncMock()
    ledger.list_members.return_value = [
        MemberInfo(at, node, state == "learn")
        for at, (node, state) in enumerate(state_of.items())
        if state != "wait"
    ]
    keeper = seats.Seats(SimpleNamespace(known=SimpleNamespace(nodes=nodes, roster=roster)), None, Tuning())
    dead = {node.name for node in nodes} - running.keys()
    asyncio.run(keeper._unseat(ledger, dead, PartitionMap.first(plan(nodes, replicas))))
    assert [call.args[0] for call in ledger.remove.call_args_list] == removed
