"""Where partitions should live, and the steps that take them there, a slot or a pair at a time.

Reducers stand in a ring, and each is first in one replica set, with its nearest followers on other nodes. So
a reducer shares partitions with only a few others, however large the cluster is. With zones, the ring
takes the zones in turn, and a follower is passed over if its zone has no room left in the set.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import combinations
from types import MappingProxyType

from msgspec.structs import replace

from clippool.model.cluster import Node
from clippool.protocol.placement.balance import Target, balanced, most_siblings
from clippool.protocol.placement.partitions import PARTITIONS, Placement, Slot, node_of
from clippool.protocol.placement.zones import most_in_a_zone, zone_of, zones_by_node

# With zones, a change mends the layout, unless a new ring moves at most this many times the slots,
MOVES_FOR_A_RING = 1.5
# or mending would leave a reducer with this many times the siblings that it has in an even ring.
SIBLINGS_FOR_A_RING = 4


def reducers_of(nodes: Iterable[Node]) -> dict[str, tuple[Node, int]]:
    return {f"{node.name}/{index}": (node, index) for node in nodes for index in range(node.reducers)}


def replicas_for(nodes: Sequence[Node], current: int = 3) -> int:
    """Five replicas if the ledger has five members, and else three. Four members is a change under way."""
    members = sum(node.ledger for node in nodes)
    return 5 if members > 4 or (members == 4 and current == 5 and len(nodes) > 4) else 3


def ring_of(nodes: Iterable[Node]) -> list[str]:
    zones: dict[str, list[list[str]]] = defaultdict(list)
    for node in nodes:
        zones[zone_of(node)].append(list(reducers_of([node])))
    return _interleaved(map(_interleaved, zones.values()))


def _interleaved(groups: Iterable[Sequence[str]]) -> list[str]:
    places = {name: (at + 0.5) / len(group) for group in groups for at, name in enumerate(group)}
    return sorted(places, key=places.__getitem__)


def arcs_of(ring: Sequence[str]) -> list[Sequence[str]]:
    """The ring, cut into about sqrt(n) arcs of about sqrt(n) reducers each."""
    count = math.isqrt(len(ring))
    return [ring[len(ring) * at // count : len(ring) * (at + 1) // count] for at in range(count)]


def replica_sets(nodes: Sequence[Node], replicas: int) -> list[Target]:
    ring, homes, sets = ring_of(nodes), reducers_of(nodes), []
    for at in range(len(ring)):
        by_node: dict[str, str] = {}
        held = Counter[str]()
        for reducer in ring[at:] + ring[:at]:
            node = homes[reducer][0]
            if node.name not in by_node and held[zone_of(node)] < most_in_a_zone(replicas):
                by_node[node.name] = reducer
                held[zone_of(node)] += 1
            if len(by_node) == replicas:
                break
        sets.append(tuple(by_node.values()))
    return sets


def plan(nodes: Sequence[Node], replicas: int, current: Sequence[Target] = ()) -> list[Target]:
    """A target for each partition: shares as equal as the zones allow, and as near to `current` as those do.

    The nodes must have room for that many replicas. One node more or less shifts its whole zone along the
    ring, and so changes most replica sets. With zones, it is therefore often cheaper to mend `current`.
    """
    sets = replica_sets(nodes, replicas)
    # Neighbouring sets share reducers, so spread the leftover partitions over sets that are far apart.
    each, spare = divmod(PARTITIONS, len(sets))
    dealt = sets * each + [sets[at * len(sets) // spare] for at in range(spare)]
    if not zones_by_node(nodes):
        return _nearest(dealt, current)
    zones = {name: zone_of(node) for name, (node, _) in reducers_of(nodes).items()}
    ring = _nearest(balanced(dealt, zones, replicas), current)
    if not current:
        return ring
    mended = balanced(current, zones, replicas)
    is_tangled = most_siblings(mended) > max(SIBLINGS_FOR_A_RING * 2 * (replicas - 1), most_siblings(ring))
    return ring if is_tangled or moves(current, ring) <= MOVES_FOR_A_RING * moves(current, mended) else mended


def moves(before: Sequence[Target], after: Sequence[Target]) -> int:
    """How many slots change hands."""
    return sum(len(set(new).difference(old)) for old, new in zip(before, after, strict=True))


def _nearest(dealt: list[Target], current: Sequence[Target]) -> list[Target]:
    """The same targets, given to the partitions that already have most of their reducers."""
    if not current:
        return dealt
    room = Counter(dealt)
    waiting: dict[Target, list[int]] = defaultdict(list)
    for partition, held in enumerate(current):
        waiting[held].append(partition)
    pairs = [(held, target) for held in waiting for target in room]
    pairs.sort(key=lambda pair: (-len({*pair[0]}.intersection(pair[1])), pair[0][0] != pair[1][0]))
    targets = list(current)
    for held, target in pairs:
        while room[target] and waiting[held]:
            targets[waiting[held].pop()] = target
            room[target] -= 1
    return targets


def next_step(
    placement: Placement,
    reducer: str,
    version: int,
    can_vote: Callable[[str], bool],
    given_up: Collection[str] = (),
    zones: Mapping[str, str] = MappingProxyType({}),
) -> Placement | None:
    """What this reducer should change, in the map of that version, to bring a partition nearer its target.

    A slot that changes hands cannot vote for a while. So no slot changes while another is unsettled, or
    cannot vote and has not been given up. An unwanted slot in that state is therefore replaced first. That
    costs no vote, so it is enough for a quorum of the others to vote.

    `zones` has each node's zone. No step gives a zone a majority of the slots. One of three zones would have
    half of four slots, so with zones they are added and dropped in pairs.
    """
    slots, target = placement.slots, placement.target
    if reducer not in target:
        return None
    zone = {name: zones.get(node_of(name), node_of(name)) for name in (*placement.reducers, *target)}
    held = Counter(map(zone.get, {*placement.reducers, reducer}))  # as if this reducer had a slot already
    in_pairs = bool(zones) and len(slots) != 4 and _is_spread([zone[slot.reducer] for slot in slots])
    if in_pairs and (
        resized := _with_a_pair(placement, reducer, version, can_vote, zone)
        or _without_a_pair(placement, reducer, version, can_vote, zone, given_up)
    ):
        return Placement(resized, target)
    unwanted = [slot for slot in slots if slot.reducer not in target]
    unwanted.sort(key=lambda slot: (slot.settled, can_vote(slot.reducer), -held[zone[slot.reducer]]))
    has_all = set(target).issubset(placement.reducers)
    leaving = None
    if (
        len(slots) > len(target)
        and not in_pairs
        and (not can_vote(unwanted[0].reducer) or (has_all and reducer == target[0]))
        and (has_all or _is_spread([zone[slot.reducer] for slot in slots if slot is not unwanted[0]]))
    ):
        is_able = [can_vote(slot.reducer) for slot in slots if slot is not unwanted[0]]
        if can_vote(unwanted[0].reducer) and not all(
            is_able
        ):  # a good copy never leaves in place of a lost one
            return None
        leaving = unwanted[0]  # a majority of the old slots may be a minority now, so all recover again
        changed = [replace(slot, renewed=version, settled=False) for slot in slots if slot is not leaving]
    elif reducer not in placement.reducers:
        leaving = next((slot for slot in slots if node_of(slot.reducer) == node_of(reducer)), None)
        is_added = len(slots) < len(target) and all(can_vote(slot.reducer) for slot in unwanted)
        is_added &= not in_pairs
        if not leaving and held[zone[reducer]] > most_in_a_zone(len(slots) + is_added):
            if not (
                leaving := next((slot for slot in unwanted if zone[slot.reducer] == zone[reducer]), None)
            ):
                return None  # until a reducer of another zone has replaced the slot that cannot vote
        elif not leaving and not is_added:
            if not unwanted:
                return None  # until another reducer can be added with it
            leaving = unwanted[0]
        if leaving:
            if not leaving.settled and can_vote(leaving.reducer):
                return None
            new = Slot(reducer, version, 0, False, leaving.reducer, leaving.since, leaving.settled)
            if not leaving.settled and (leaving.leaver_settled or leaving.earlier is not None):
                earlier = (one for one in leaving.keepers.items() if one[0] not in (reducer, leaving.reducer))
                new = replace(new, earlier=tuple(earlier))
            if not leaving.settled:
                new = replace(new, tenures=((leaving.reducer, leaving.since), *leaving.past))
            changed = [new if slot is leaving else slot for slot in slots]
        else:
            changed = [*slots, Slot(reducer, version, settled=False)]
    elif reducer != target[0] or not has_all:
        return None
    elif slots[0].reducer != reducer:  # the first slot may skip prepare only after a recovery, so renew it
        changed = sorted(slots, key=lambda slot: slot.reducer != reducer)
        changed[0] = replace(changed[0], renewed=version, settled=False)
    else:
        return None
    staying = [slot for slot in slots if slot is not leaving]
    absent = {slot.reducer for slot in staying if not can_vote(slot.reducer)}
    is_free = leaving and not can_vote(leaving.reducer) and len(staying) - len(absent) >= placement.quorum
    # Slots that were added or renewed together may also be lost together, and would then never settle.
    gone = absent.intersection(given_up)
    if not all(one.settled or (one.reducer in gone and (one.is_added or not one.past)) for one in staying):
        return None
    return Placement(tuple(changed), target) if is_free or absent == gone else None


def _with_a_pair(
    placement: Placement, reducer: str, version: int, can_vote: Callable[[str], bool], zone: Mapping[str, str]
) -> tuple[Slot, ...] | None:
    """Five slots in place of three. One of the new ones is this reducer's."""
    nodes = set(map(node_of, placement.reducers))
    free = [name for name in placement.target if node_of(name) not in nodes]
    if len(placement.slots) >= len(placement.target) or reducer not in free:
        return None
    if all(slot.settled and can_vote(slot.reducer) for slot in placement.slots):
        for pair in ((reducer, other) for other in free if other != reducer and can_vote(other)):
            if _is_spread([zone[name] for name in (*placement.reducers, *pair)]):
                return *placement.slots, *(Slot(name, version, settled=False) for name in pair)
    return None


def _without_a_pair(
    placement: Placement,
    reducer: str,
    version: int,
    can_vote: Callable[[str], bool],
    zone: Mapping[str, str],
    given_up: Collection[str],
) -> tuple[Slot, ...] | None:
    """Three slots in place of five, once they are the target's, or sooner to drop one that cannot vote.

    An unsettled slot's disk may be blank, and would count as a lost one. So it stays, unless it is given up.
    """
    if len(placement.slots) <= len(placement.target):
        return None
    is_due = reducer == placement.target[0] and set(placement.target).issubset(placement.reducers)
    for pair in combinations((slot for slot in placement.slots if slot.reducer not in placement.target), 2):
        left = [slot for slot in placement.slots if slot not in pair]
        if (
            (is_due or not all(can_vote(slot.reducer) for slot in pair))
            and all(slot.settled or slot.reducer in given_up for slot in pair)
            and all(slot.settled and can_vote(slot.reducer) for slot in left)
            and _is_spread([zone[slot.reducer] for slot in left])
        ):
            dropped = tuple((slot.reducer, slot.since) for slot in pair)
            return tuple(replace(slot, renewed=version, settled=False, dropped=dropped) for slot in left)
    return None


def is_moving(placement: Placement) -> bool:
    return set(placement.reducers) != set(placement.target) or not all(
        slot.settled for slot in placement.slots
    )


def _is_spread(zones: Sequence[str]) -> bool:
    return max(Counter(zones).values()) <= most_in_a_zone(len(zones))


def settle(placement: Placement, reducer: str) -> Placement:
    slots = [
        Slot(one.reducer, one.since, one.renewed, dropped=one.dropped) if one.reducer == reducer else one
        for one in placement.slots
    ]
    if sum(slot.settled for slot in slots) >= placement.quorum:
        slots = [replace(slot, dropped=()) for slot in slots]
    return Placement(tuple(slots), placement.target)
