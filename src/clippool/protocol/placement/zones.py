"""The rule on zones: no zone holds a majority of a partition's replicas, or of the ledger's members.

A zone is a group of nodes that may fail together, such as a cloud's availability zone. Either every node of
a cluster has one, or none has. In a cluster without zones, each node counts as a zone of its own.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from clippool.model.cluster import Node

ZONES_FORMAT = 8  # an earlier release would plan and move partitions with no regard to zones


def zone_of(node: Node) -> str:
    return node.zone or node.name


def zones_by_node(nodes: Iterable[Node]) -> dict[str, str]:
    """Empty for a cluster without zones."""
    return {node.name: node.zone for node in nodes if node.zone}


def most_in_a_zone(count: int) -> int:
    """How many of `count` replicas or members one zone may hold: one of three, and two of four or five."""
    return max(count // 2, 1)


def crowded_zone(members: Sequence[Node]) -> str | None:
    """The zone that holds a majority of these nodes, or None if they keep the rule."""
    held = Counter(map(zone_of, members))
    return next((zone for zone, count in held.items() if count > most_in_a_zone(len(members))), None)


def room_in(nodes: Iterable[Node], count: int) -> int:
    """How many of `count` replicas these nodes can hold within the rule, with at most one on each node."""
    sizes = Counter(map(zone_of, nodes)).values()
    return min(count, sum(min(size, most_in_a_zone(count)) for size in sizes))


def spread(candidates: Iterable[Node], count: int) -> list[Node]:
    """The earliest `count` candidates that keep the rule together, or fewer if there is no room for all."""
    chosen: list[Node] = []
    for node in candidates:
        if room_in([*chosen, node], count) > len(chosen):
            chosen.append(node)
    return chosen


def ledger_successors(nodes: Sequence[Node], leaver: str) -> list[Node]:
    """The spare nodes that may take the place of that member of the ledger, those of emptier zones first."""
    held = Counter(zone_of(node) for node in nodes if node.ledger and node.name != leaver)
    spares = (node for node in nodes if not (node.ledger or node.draining or node.name == leaver))
    allowed = (node for node in spares if held[zone_of(node)] < most_in_a_zone(held.total() + 1))
    return sorted(allowed, key=lambda node: held[zone_of(node)])


def ledger_steps(members: Sequence[Node], wanted: Sequence[Node]) -> Iterator[list[Node]]:
    """The ledger's members after each step towards `wanted`. A step adds one, drops one, or both."""
    members = list(members)

    def share(node: Node) -> int:
        return sum(zone_of(member) == zone_of(node) for member in members)

    def less_one() -> list[Node]:
        leaver = max((node for node in members if node not in wanted), key=share)
        return [node for node in members if node != leaver]

    while newcomers := [node for node in wanted if node not in members]:
        if len(members) <= len(wanted) or (crowded_zone(less_one()) and not crowded_zone(members)):
            members = [*members, min(newcomers, key=share)]
        if len(members) > len(wanted):
            members = less_one()
        yield members
    while len(members) > len(wanted):
        yield (members := less_one())


def why_no_room(nodes: Sequence[Node], replicas: int) -> str | None:
    """Why these nodes' zones cannot hold that many replicas of a partition, or None if they can."""
    if not any(node.zone for node in nodes):
        return None
    if bare := [node.name for node in nodes if not node.zone]:
        return f"either every node has a zone or none has, and {', '.join(bare)} would have none"
    if room_in(nodes, replicas) == replicas:
        return None
    sizes = ", ".join(f"{size} in {zone}" for zone, size in sorted(Counter(map(zone_of, nodes)).items()))
    return (
        f"a zone may hold at most {most_in_a_zone(replicas)} of a job's {replicas} replicas, so that a "
        f"majority outlasts its loss. The nodes to hold them would be {sizes}, which have room for only "
        f"{room_in(nodes, replicas)}"
    )
