import random
from collections import Counter

import pytest

from clippool.model.cluster import Node
from clippool.protocol.placement.layout import next_step, plan, reducers_of, settle
from clippool.protocol.placement.partitions import PARTITIONS, Placement, Slot, node_of
from tests.protocol.cluster import NAMES, A, B, C, first_map

D, E = "d/0", "e/0"


def nodes_of(count, reducers=1):
    return [Node(name=f"n{at}", host="h", port=1, reducers=reducers, ledger=at < 3) for at in range(count)]


def placed(holders, target):
    return Placement(tuple(map(Slot, holders)), tuple(target))


def step(placement, name, missed=(), given_up=()):
    return next_step(placement, name, 9, lambda other: other not in missed, given_up)


def test_a_restart_starts_an_epoch_only_where_the_reducer_has_a_slot():
    before = first_map()
    assert before.claim(D, 1).epoch(before.placement(0)) == before.version
    assert before.claim(B, 2).epoch(before.placement(0)) == before.version + 1


@pytest.mark.parametrize(("count", "reducers", "replicas"), [(3, 1, 3), (3, 4, 3), (48, 3, 3), (7, 2, 5)])
def test_reducers_get_equal_shares_and_a_partition_is_on_distinct_nodes(count, reducers, replicas):
    targets = plan(nodes_of(count, reducers), replicas)
    assert all(len(set(map(node_of, target))) == replicas for target in targets)
    for shares in Counter(name for one in targets for name in one), Counter(one[0] for one in targets):
        assert shares.keys() == reducers_of(nodes_of(count, reducers)).keys()
        assert max(shares.values()) - min(shares.values()) <= 1


def test_a_new_node_moves_a_small_share_of_the_slots():
    before = plan(nodes_of(12), 3)
    moved = sum(
        len(set(new) - set(old)) for old, new in zip(before, plan(nodes_of(13), 3, before), strict=True)
    )
    assert moved < 2 * (3 * PARTITIONS / 13)


def test_a_slot_moves_only_while_the_others_are_settled_and_can_vote():
    placement = placed(NAMES, [A, D, E])
    moving = step(placement, D)
    assert [slot.leaver for slot in moving.slots] == ["", B, ""]
    assert step(placement, D, missed=[A]) is None and step(moving, E) is None
    assert step(settle(moving, D), E).reducers == (A, D, E)


def test_a_dead_replica_is_replaced_before_a_live_one():
    assert step(placed(NAMES, [A, D, E]), D, missed=[C]).reducers == (A, B, D)


def test_an_unsettled_slot_is_replaced_once_its_holder_is_dead_whether_given_up_or_not():
    moving = Placement(step(placed(NAMES, [A, D, C]), D).slots, (A, E, C))
    assert step(moving, E) is None
    assert step(moving, E, [D]).reducers == step(moving, E, [D], given_up=[D]).reducers == (A, E, C)


def test_a_dead_slot_that_is_one_too_many_is_dropped_before_any_other_step():
    assert step(placed([*NAMES, D, E], ["a/1", B, C]), B, missed=[E]).reducers == (*NAMES, D)


def test_beside_a_dead_slot_only_a_dead_one_moves_and_only_while_a_quorum_votes():
    five = placed([*NAMES, D, E], [*NAMES, D, "f/0"])
    assert step(five, "f/0", missed=[D, E]).reducers == (*NAMES, D, "f/0")
    assert step(five, "f/0", missed=[D]) is None and step(five, "f/0", missed=[C, D, E]) is None
    assert step(placed(NAMES, [A, B, D]), D, missed=[B, C]) is None


def test_a_leaver_keeps_its_data_until_the_slot_is_settled():
    moving = step(placed(NAMES, [A, D, C]), D)
    assert moving.kept_since(B) == 0 and settle(moving, D).kept_since(B) is None


def test_a_replica_that_becomes_the_first_recovers_again():
    first, *others = step(placed(NAMES, [C, A, B]), C).slots
    assert (first.reducer, first.renewed) == (C, 9) and not any(slot.renewed for slot in others)


def test_dropping_a_slot_makes_all_the_others_recover_again_before_the_next():
    four = step(placed([*NAMES, D, E], NAMES), A)
    assert [(slot.renewed, slot.settled) for slot in four.slots] == [(9, False)] * 4
    assert step(four, A) is None


@pytest.mark.parametrize("seed", range(50))
def test_steps_reach_any_target_one_slot_at_a_time_with_no_node_holding_two(seed):
    rng = random.Random(seed)
    holders, target = (
        [f"n{at}/{rng.randrange(2)}" for at in rng.sample(range(7), rng.choice((3, 5)))] for _ in "ab"
    )
    placement = placed(holders, target)
    while steps := [one for name in target if (one := step(placement, name))]:
        changed = rng.choice(steps)
        assert (
            len({*changed.reducers} - {*placement.reducers})
            <= 1
            >= len({*placement.reducers} - {*changed.reducers})
        )
        assert len(set(map(node_of, changed.reducers))) == len(changed.slots) >= 3
        placement = changed
        for name in placement.reducers:
            placement = settle(placement, name)
    assert placement.reducers[0] == target[0] and set(placement.reducers) == set(target)
