import pytest

from clippool.model.cluster import Node
from clippool.protocol.placement.zones import crowded_zone, ledger_successors, spread, why_no_room


def nodes_in(zones, reducers=1):
    """A node for each letter. A capital is a member of the ledger, and `-` has no zone."""
    return [
        Node(
            name=f"n{at}", host="h", port=1, reducers=reducers, ledger=z.isupper(), zone=z.lower().strip("-")
        )
        for at, z in enumerate(zones)
    ]


def names(nodes):
    return " ".join(node.name for node in nodes)


@pytest.mark.parametrize(
    ("zones", "crowded"), [("abc", None), ("aba", "a"), ("aabc", None), ("abbbc", "b"), ("---", None)]
)
def test_a_zone_is_crowded_if_it_holds_a_majority(zones, crowded):
    assert crowded_zone(nodes_in(zones)) == crowded


def test_the_earliest_nodes_that_keep_the_rule_are_chosen():
    assert names(spread(nodes_in("aaabbbccc"), 3)) == "n0 n3 n6"
    assert names(spread(nodes_in("aaabbbccc"), 5)) == "n0 n1 n3 n4 n6"
    assert names(spread(nodes_in("-----"), 3)) == "n0 n1 n2"


def test_a_ledger_member_is_succeeded_only_from_a_zone_with_room():
    assert names(ledger_successors(nodes_in("AaBbCcd"), "n0")) == "n1 n6"
    assert names(ledger_successors(nodes_in("ABbCc"), "n0")) == ""
    assert names(ledger_successors(nodes_in("AAaBBbCcd"), "n0")) == "n8 n2 n7"


def test_zones_without_room_are_refused_with_the_reason():
    assert why_no_room(nodes_in("abc"), 3) is why_no_room(nodes_in("---"), 3) is None
    assert "2 in a, 2 in b" in why_no_room(nodes_in("aabb"), 3)
    assert "room for only 4" in why_no_room(nodes_in("aaabc"), 5)
    assert "n3 would have none" in why_no_room(nodes_in("abc-"), 3)
