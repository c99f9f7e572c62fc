import random
from collections import Counter

import pytest

from clippool.model.cluster import Node
from clippool.protocol.placement.balance import most_siblings
from clippool.protocol.placement.layout import moves, next_step, plan, reducers_of, settle
from clippool.protocol.placement.partitions import PARTITIONS, Placement, Slot, node_of
from clippool.protocol.placement.recovery import Disk, Readiness, donors, judge
from clippool.protocol.placement.roster import Roster
from clippool.protocol.placement.zones import (
    crowded_zone,
    ledger_steps,
    ledger_successors,
    spread,
    why_no_room,
    zones_by_node,
)
from tests.protocol.cluster import first_map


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


def keeps_the_rule(nodes, reducers):
    homes = reducers_of(nodes)
    holders = [homes[name][0] for name in reducers]
    return not crowded_zone(holders) and len(set(holders)) == len(holders)


@pytest.mark.parametrize(
    ("zones", "reducers", "replicas", "busiest"),  # the least share that the busiest node can have
    [
        ("aaabbbccc", 4, 3, 1 / 3),
        ("aaaabbbcc", 2, 3, 1 / 2),
        ("aabbccdd", 1, 3, 3 / 8),
        ("aaaaaabbccd", 1, 3, 2 / 5),
        ("aaabbbccc", 1, 5, 5 / 9),
        ("aaaaabbbcc", 2, 5, 3 / 5),
    ],
)
def test_a_plan_keeps_the_rule_with_shares_as_even_as_it_allows(zones, reducers, replicas, busiest):
    nodes = nodes_in(zones, reducers)
    before_zones = plan(nodes_in("-" * len(zones), reducers), 3)
    for targets in plan(nodes, replicas), plan(nodes, replicas, before_zones):
        assert all(len(target) == replicas and keeps_the_rule(nodes, target) for target in set(targets))
        loads = Counter(name for target in targets for name in target)
        assert loads.keys() == reducers_of(nodes).keys()
        assert max(loads.values()) < 1.1 * busiest * PARTITIONS / reducers


def test_even_zones_make_a_ring_with_four_siblings():
    targets = plan(nodes_in("a" * 8 + "b" * 8 + "c" * 8, 2), 3)
    firsts = Counter(target[0] for target in targets).values()
    assert most_siblings(targets) == 4 and max(firsts) - min(firsts) <= 1


def test_a_node_that_leaves_a_large_zone_and_returns_moves_few_slots():
    nodes = nodes_in("abc" * 16)
    before = plan(nodes, 3)
    without = plan(nodes[1:], 3, before)
    back = plan(nodes, 3, without)
    assert max(moves(before, without), moves(without, back)) < 2.5 * PARTITIONS / 16
    assert most_siblings(without) <= 16 and most_siblings(back) == 4


def draw_two_sets(draw):
    nodes = nodes_in(draw.choice(("aaabbbccc", "aaabbccdd", "aaaabbc")), 2)
    return nodes, *(spread(draw.sample(nodes, len(nodes)), draw.choice((3, 5))) for _ in "ab")


@pytest.mark.parametrize("start", ["spread", "one dead", "crowded"])
def test_steps_reach_any_target_and_none_gives_a_zone_a_majority(start):
    for draw in map(random.Random, range(300)):
        nodes, old, new = draw_two_sets(draw)
        old = draw.sample(nodes, len(old)) if start == "crowded" else old
        holders, target = ([f"{node.name}/{draw.randrange(2)}" for node in some] for some in (old, new))
        dead = [node.name for node in old if node not in new][: start == "one dead"]
        placement, zones = Placement(tuple(map(Slot, holders)), tuple(target)), zones_by_node(nodes)

        def can_vote(name, dead=dead):
            return node_of(name) not in dead

        while steps := [
            one for name in target if (one := next_step(placement, name, 9, can_vote, (), zones))
        ]:
            before, placement = placement, draw.choice(steps)
            assert keeps_the_rule(nodes, placement.reducers) >= keeps_the_rule(nodes, before.reducers)
            for name in placement.reducers:
                placement = settle(placement, name)
        assert set(placement.reducers) == set(target)


def test_the_ledger_keeps_the_rule_after_each_member_that_joins_or_leaves():
    for draw in map(random.Random, range(300)):
        _, members, wanted = draw_two_sets(draw)
        for after in ledger_steps(members, wanted):
            assert len({*after} - {*members}) <= 1 >= len({*members} - {*after})
            assert not crowded_zone([*{*members, *after}]) and not crowded_zone(after)
            members = after
        assert set(members) == set(wanted)


def layouts_over_time(zones, is_down, given_up=()):
    """Each new choice of nodes in ten minutes, as the numbers of those that are left out."""
    nodes, roster, seen = nodes_in(zones), Roster(30), []
    planned, heard_at = nodes, dict.fromkeys(nodes, 0)
    for now in range(600):
        heard_at |= {node: now for at, node in enumerate(nodes) if not is_down(at, now)}
        started = {node.name for at, node in enumerate(nodes) if not is_down(at, now)}
        roster.observe(nodes, started, {node.name: now - at for node, at in heard_at.items()}, given_up, now)
        if (wanted := roster.wanted(nodes, {node.name for node in planned}, 3)) != planned:
            planned = wanted
            seen.append([at for at, node in enumerate(nodes) if node not in wanted])
    return seen


def test_a_silent_node_is_replaced_only_where_the_zones_have_room():
    for zones, layouts in ("aabbcc", [[5], []]), ("aabbcd", [[5], []]), ("aaabbc", []):
        assert layouts_over_time(zones, lambda at, now: at == 5 and 10 < now < 100) == layouts


@pytest.mark.parametrize("zones", ["aaabbbccc", "aabbccddd"])
def test_a_zone_that_is_lost_and_returns_node_by_node_moves_nothing(zones):
    assert layouts_over_time(zones, lambda at, now: at > 5 and at < now < 100 + 20 * at) == []


def test_a_zone_that_is_given_up_is_replaced_if_other_zones_have_room():
    for zones, layouts in ("aaabbbccc", []), ("aabbccddd", [[6, 7, 8]]):
        assert layouts_over_time(zones, lambda at, now: at > 5 and now > 9, ["n6", "n7", "n8"]) == layouts


@pytest.mark.parametrize("zones", ["-" * 24, "abc" * 8])
def test_a_slow_start_replaces_only_the_node_that_never_comes(zones):
    assert layouts_over_time(zones, lambda at, now: now < 20 * at or at == 23) == [[23]]


ZONES = zones_by_node(nodes_in("abcabab"))
FIVE = tuple(f"n{at}/0" for at in range(5))


def step_of(placement, name, dead=(), **options):
    return next_step(placement, name, 9, lambda other: other not in dead, zones=ZONES, **options)


@pytest.mark.parametrize("lost", "abc")
@pytest.mark.parametrize(("holders", "target"), [(FIVE[:3], FIVE), (FIVE, FIVE[:3])])
def test_a_quorum_recovers_if_a_zone_is_lost_just_as_the_replicas_change_in_number(holders, target, lost):
    before = Placement(tuple(map(Slot, holders)), target)
    after = next(filter(None, (step_of(before, name) for name in target)))
    assert set(after.reducers) == set(target) and all(after.kept_since(name) == 0 for name in holders)
    left = [name for name in FIVE if ZONES[node_of(name)] != lost]
    disks = {name: Disk.CURRENT if name in holders else Disk.INCOMPLETE for name in left}

    def votes(name):
        copied = {donor: disks[donor] for donor in donors(after, name) if donor in disks}
        return judge(first_map(), after, name, disks[name], copied) == Readiness.VOTE

    assert sum(after.slot_of(name).settled or votes(name) for name in target if name in left) >= after.quorum


def test_three_slots_need_a_majority_of_the_five_until_two_of_them_are_settled():
    three = step_of(Placement(tuple(map(Slot, FIVE)), FIVE[:3]), FIVE[0])
    for settled, verdict in zip(FIVE[1:3], [Readiness.WAIT, Readiness.VOTE], strict=True):
        three = settle(three, settled)
        assert judge(first_map(), three, FIVE[0], Disk.CURRENT, {FIVE[1]: Disk.CURRENT}) == verdict
        assert (three.kept_since(FIVE[3]) is None) == (verdict == Readiness.VOTE)


def test_a_pair_that_dies_before_it_is_settled_is_replaced_or_dropped_once_it_is_given_up():
    slots, dead = step_of(Placement(tuple(map(Slot, FIVE[:3])), FIVE), FIVE[3]).slots, FIVE[3:]
    moving = Placement(slots, (*FIVE[:3], "n5/0", "n6/0"))
    assert step_of(moving, "n5/0", dead) is None  # or two blank newcomers could wait for each other
    assert "n5/0" in step_of(moving, "n5/0", dead, given_up=dead).reducers
    assert step_of(Placement(slots, FIVE[:3]), FIVE[0], dead, given_up=dead).reducers == FIVE[:3]


def test_a_partition_goes_on_if_two_of_three_are_given_up_just_after_a_drop():
    three = settle(step_of(Placement(tuple(map(Slot, FIVE)), FIVE[:3]), FIVE[0]), FIVE[2])
    moving, dead = Placement(three.slots, FIVE[2:]), FIVE[:2]
    assert step_of(moving, FIVE[3], dead) is None
    for name in FIVE[3:]:
        moving = settle(step_of(moving, name, dead, given_up=dead), name)
    assert set(moving.reducers) == set(FIVE[2:]) and len(moving.joint) == 1
