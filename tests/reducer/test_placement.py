from collections import Counter

from clippool.model.cluster import Node
from clippool.reducer.placement import Turns, node_of, reducers_of


def held_by_node(turns, members):
    nodes = [Node(name=f"n{at}", host="h", port=1, reducers=1, ledger=at in members) for at in range(12)]
    held = Counter()
    for _ in range(1200):
        reducers = sorted(reducers_of(nodes), key=turns.holding.__getitem__)[:3]
        turns.take(reducers, 2000, nodes)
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
