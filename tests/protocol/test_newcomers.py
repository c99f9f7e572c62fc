"""What a newcomer may conclude from a disk that shows no vote in its slot."""

from clippool.protocol.partitions import PARTITIONS, Placement, Slot
from clippool.protocol.recovery import judge
from tests.protocol.cluster import A, B, C, first_map
from tests.protocol.test_recovery import ASK_OPERATOR, BLANK, NEW, SURE, VOTE, WAIT, moved


def verdict(partition_map, copied, remembers_from):
    return judge(partition_map, partition_map.placement(0), NEW, BLANK, copied, remembers_from)


def test_the_leaver_stands_in_after_a_restart_only_for_a_disk_from_before_the_move_and_is_not_sure():
    restarted = moved().claim(NEW, 2)
    since = restarted.placement(0).slots[0].since
    assert verdict(restarted, {A: SURE, B: BLANK, C: SURE}, since - 1) == VOTE
    assert verdict(restarted, {A: SURE, B: BLANK, C: SURE}, since) == ASK_OPERATOR
    assert verdict(restarted, {A: SURE, C: SURE}, since - 1) == WAIT


def test_an_added_slot_that_has_not_voted_is_no_lost_disk():
    before = first_map().claim(NEW, 1)
    slots = (*before.placement(0).slots, Slot(NEW, before.version + 1, settled=False))
    added = before.place(dict.fromkeys(range(PARTITIONS), Placement(slots, (A, B, C, NEW))))
    assert verdict(added, {A: BLANK, B: SURE, C: SURE}, before.version) == VOTE
    assert verdict(added, {B: SURE, C: SURE}, before.version) == WAIT
    assert verdict(added, {A: BLANK, B: BLANK, C: SURE}, before.version) == ASK_OPERATOR
    assert verdict(added, {A: BLANK, B: SURE, C: SURE}, added.version) == ASK_OPERATOR
