"""A partition goes from three replicas to five, in three zones."""

from collections import Counter

import pytest

from clippool.protocol.placement.layout import next_step
from clippool.protocol.placement.partitions import Placement, Slot, node_of
from clippool.protocol.placement.zones import zones_by_node
from tests.protocol.test_zones import nodes_in


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/2651: slots are added one at a time")
def test_a_growing_partition_keeps_a_quorum_without_any_one_zone():
    zones, target = zones_by_node(nodes_in("abcab")), tuple(f"n{at}/0" for at in range(5))
    grown = next_step(Placement(tuple(map(Slot, target[:3])), target), "n3/0", 9, lambda _: True, (), zones)
    held = Counter(zones[node_of(name)] for name in grown.reducers)
    assert held.total() - max(held.values()) >= grown.quorum
