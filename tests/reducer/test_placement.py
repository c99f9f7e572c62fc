from collections import Counter

from clippool.model.cluster import Node
from clippool.reducer.placement import Turns, node_of, reducers_of


def held_by_node(count):
    nodes = [Node(name=f"n{at}", host="h", port=1, reducers=1, ledger=at < 3) for at in range(count)]
    turns, held = Turns(), Counter()
    for _ in range(1200):
        reducers = sorted(reducers_of(nodes), key=turns.holding.__getitem__)[:3]
        turns.take(reducers, 2000, nodes)
        held.update(map(node_of, reducers))
    return [held[node.name] for node in nodes]


def test_in_a_large_cluster_the_ledgers_nodes_hold_fewer_jobs_and_the_rest_share_evenly():
    held = held_by_node(12)
    assert 0 < max(held[:3]) < min(held[3:]) / 2
    assert max(held[3:]) < 1.05 * min(held[3:])
