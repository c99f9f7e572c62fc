"""What a newcomer may conclude from a disk that shows no vote in its slot."""

import pytest
from msgspec.structs import replace

from clippool.protocol.placement.layout import next_step
from clippool.protocol.placement.partitions import PARTITIONS, Placement, Slot, node_of
from clippool.protocol.placement.recovery import Memory, donors, judge
from tests.protocol.cluster import A, B, C, first_map
from tests.protocol.test_recovery import (
    ASK_OPERATOR,
    CURRENT,
    INCOMPLETE,
    MAYBE_STALE,
    NEW,
    VOTE,
    WAIT,
    moved,
)


def verdict(partition_map, copied, remembers_from, memories=(), name=NEW):
    return judge(
        partition_map, partition_map.placement(0), name, INCOMPLETE, copied, remembers_from, dict(memories)
    )


def test_the_leaver_stands_in_after_a_restart_only_for_a_disk_from_before_the_move_and_is_not_sure():
    restarted = moved().claim(NEW, 2)
    since = restarted.placement(0).slots[0].since
    assert verdict(restarted, {A: CURRENT, B: INCOMPLETE, C: CURRENT}, since - 1) == VOTE
    assert verdict(restarted, {A: CURRENT, B: INCOMPLETE, C: CURRENT}, since) == ASK_OPERATOR
    assert verdict(restarted, {A: CURRENT, C: CURRENT}, since - 1) == WAIT


def moved_twice(known_format, newcomers=("d/0", NEW)):
    partition_map = first_map().claim("d/0", 1).claim(NEW, 1)
    for newcomer in newcomers:
        aimed = Placement(partition_map.placement(0).slots, (newcomer, B, C))
        step = next_step(aimed, newcomer, partition_map.version + 1, {B, C}.__contains__)
        if known_format < 5:  # a stored map may be from before slots had tenures
            step = replace(step, slots=tuple(replace(slot, tenures=()) for slot in step.slots))
        partition_map = partition_map.place(dict.fromkeys(range(PARTITIONS), step))
    return partition_map


def test_a_slot_that_changes_hands_twice_keeps_its_first_holder_and_asks_it():
    twice, others = moved_twice(4), {"d/0": INCOMPLETE, B: MAYBE_STALE, C: MAYBE_STALE}
    assert twice.placement(0).kept_since(A) == 0 and twice.holds(node_of(A))
    assert set(donors(twice.placement(0), NEW)) == {A, *others}
    assert verdict(twice, others | {A: MAYBE_STALE}, 0) == VOTE
    assert verdict(twice, others, 0) == WAIT
    assert verdict(twice.give_up([A]), others, 0) == VOTE


@pytest.mark.parametrize(("between", "expected"), [(0, VOTE), (100, ASK_OPERATOR), (None, ASK_OPERATOR)])
def test_the_first_holder_stands_in_just_if_the_one_between_remembers_never_voting(between, expected):
    copied, memories = (
        {A: CURRENT, "d/0": INCOMPLETE, B: INCOMPLETE, C: CURRENT},
        {A: Memory(0, 1), "d/0": Memory(-1, between)},
    )
    assert verdict(moved_twice(5), copied, 0, memories) == expected
    assert verdict(moved_twice(4), copied, 0, memories) == ASK_OPERATOR
    assert verdict(moved_twice(5), copied, 0, memories | {A: Memory(-1, 1)}) == ASK_OPERATOR
    assert verdict(moved_twice(5).claim(NEW, 2), copied, 100, memories) == ASK_OPERATOR
    assert verdict(moved_twice(5), {A: CURRENT, "d/0": INCOMPLETE, C: CURRENT}, 0, memories) == WAIT


def test_a_holder_that_gets_its_slot_back_stands_in_with_its_own_disk():
    back, copied = moved_twice(5, ("d/0", A)), {"d/0": INCOMPLETE, B: INCOMPLETE, C: CURRENT}
    assert verdict(back, copied, 1, {A: Memory(0, 1), "d/0": Memory(-1, 0)}, A) == VOTE
    assert verdict(back, copied, 1, {A: Memory(-1, 1), "d/0": Memory(-1, 0)}, A) == ASK_OPERATOR


def test_a_disk_that_was_wiped_between_two_tenures_speaks_only_for_the_second():
    moves = moved_twice(5, ("d/0", "f/0", "d/0", NEW))
    first = moves.placement(0).slots[0].tenures[2][1]
    copied = {A: CURRENT, "d/0": INCOMPLETE, "f/0": INCOMPLETE, B: INCOMPLETE, C: CURRENT}
    for remembers_from, expected in (first - 1, VOTE), (first, ASK_OPERATOR):
        memories = {A: Memory(0, 1), "f/0": Memory(-1, 0), "d/0": Memory(-1, remembers_from)}
        assert verdict(moves, copied, 0, memories) == expected


def test_an_added_slot_that_has_not_voted_is_no_lost_disk():
    before = first_map().claim(NEW, 1)
    slots = (*before.placement(0).slots, Slot(NEW, before.version + 1, settled=False))
    added = before.place(dict.fromkeys(range(PARTITIONS), Placement(slots, (A, B, C, NEW))))
    assert verdict(added, {A: INCOMPLETE, B: CURRENT, C: CURRENT}, before.version) == VOTE
    assert verdict(added, {B: CURRENT, C: CURRENT}, before.version) == WAIT
    assert verdict(added, {A: INCOMPLETE, B: INCOMPLETE, C: CURRENT}, before.version) == ASK_OPERATOR
    assert verdict(added, {A: INCOMPLETE, B: CURRENT, C: CURRENT}, added.version) == ASK_OPERATOR
