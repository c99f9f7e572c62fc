from collections import Counter, defaultdict
from types import SimpleNamespace

import pytest
from clippool.reducer.admission import Admission
from clippool.reducer.messages import Heartbeat
from clippool.reducer.placement import Turns, node_of, reducers_of

from clippool.model.cluster import Node, Tuning


def held_by_node(turns, members):
    nodes = [Node(name=f"n{at}", host="h", port=1, reducers=1, ledger=at in members) for at in range(12)]
    held = Counter()
    for _ in range(1200):
        reducers = sorted(reducers_of(nodes), key=turns.holding.__getitem__)[:3]
        turns.take(reducers, 2000, nodes, ledger_leader="")
        held.update(map(node_of, reducers))
    return [held[node.name] for node in nodes]


def test_in_a_large_cluster_the_ledgers_nodes_hold_fewer_jobs_and_the_rest_share_evenly():
    held = held_by_node(Turns(), range(3))
    assert 0 < max(held[:3]) < min(held[3:]) / 2
    assert max(held[3:]) < 1.05 * min(held[3:])


def test_the_lighter_share_follows_the_ledger_when_it_moves():
    turns = Turns()
    held_by_node(turns, range(3))
    held = held_by_node(turns, range(9, 12))
    assert 0 < max(held[9:]) < min(held[:9]) / 2


class Acceptor:
    """Admission in a healthy cluster whose first three nodes hold the ledger."""

    def __init__(self, nodes, reducers=1, draining=()):
        self.leader, self.open_shards = "n0", Counter()
        self.nodes = [
            Node(name=f"n{at}", host="h", port=1, reducers=reducers, ledger=at < 3, draining=at in draining)
            for at in range(nodes)
        ]
        ledger = SimpleNamespace(store=SimpleNamespace(likely_leader=lambda: self.leader))
        directory = SimpleNamespace(open={}, open_shards=self.open_shards, ledger=ledger)
        peers = SimpleNamespace(
            nodes=self.nodes, heartbeats=defaultdict(Heartbeat), is_live=bool, is_started=bool
        )
        self._admission = Admission(directory, peers, Tuning())

    def place(self, jobs=1200):
        """By node: how many of the jobs it holds, and of how many it is the first replica."""
        held, first = Counter(), Counter()
        for key in range(jobs):
            with self._admission.admit(key, 2000) as slots:
                held.update(node_of(slot.reducer) for slot in slots)
                first[node_of(slots[0].reducer)] += 1
        return [[counts[node.name] for node in self.nodes] for counts in (held, first)]


@pytest.mark.parametrize("reducers", [1, 3])
@pytest.mark.parametrize("nodes", [6, 12])
def test_the_ledgers_leader_holds_and_pools_least_and_then_its_followers(nodes, reducers):
    acceptor = Acceptor(nodes, reducers)
    for leader in 0, 2:
        acceptor.leader = f"n{leader}"
        for counts in acceptor.place():
            members, others = counts[:3], counts[3:]
            assert members.pop(leader) < 0.7 * min(members)
            assert max(members) < 0.8 * min(others)
            assert max(others) < 1.1 * min(others)


@pytest.mark.parametrize(("nodes", "draining"), [(3, ()), (4, (3,))])
def test_three_nodes_that_each_hold_every_job_pool_equal_shares(nodes, draining):
    held, first = Acceptor(nodes, draining=draining).place()
    assert (held[:3], first[:3]) == ([1200] * 3, [400] * 3)


def test_the_ledgers_leader_takes_jobs_that_the_others_have_no_room_for():
    acceptor = Acceptor(12)
    acceptor.place()
    acceptor.open_shards.update({f"n{at}/0": Tuning().max_open_shards_per_reducer for at in range(1, 10)})
    held, _ = acceptor.place(10)
    assert held == [10, *[0] * 9, 10, 10]
