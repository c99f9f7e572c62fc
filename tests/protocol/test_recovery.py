import itertools

import pytest

from clippool.protocol.placement.partitions import PARTITIONS, Placement, Run, Slot
from clippool.protocol.placement.recovery import Disk, DiskHistory, Readiness, judge
from tests.protocol.cluster import NAMES, A, B, C, first_map

INCOMPLETE, MAYBE_STALE, CURRENT = Disk
WAIT, ASK_OPERATOR, VOTE = Readiness
NEW = "new/0"


def verdict(own, copied, partition_map=None, name=A):
    partition_map = partition_map or first_map()
    return judge(partition_map, partition_map.placement(0), name, own, copied)


def moved(leaver_settled=True):
    """A's slot has just gone to a newcomer."""
    before = first_map().claim(NEW, 1)
    slot = Slot(NEW, before.version + 1, settled=False, leaver=A, leaver_settled=leaver_settled)
    return before.place(dict.fromkeys(range(PARTITIONS), Placement((slot, Slot(B), Slot(C)), (NEW, B, C))))


def test_a_majority_of_sure_disks_is_enough():
    assert verdict(CURRENT, {B: CURRENT}) == verdict(INCOMPLETE, {B: CURRENT, C: CURRENT}) == VOTE


@pytest.mark.parametrize(
    ("own", "other"), [(MAYBE_STALE, CURRENT), (CURRENT, MAYBE_STALE), (INCOMPLETE, CURRENT)]
)
def test_a_disk_that_may_be_old_needs_the_third_one(own, other):
    assert verdict(own, {B: other}) == WAIT


def test_a_total_power_loss_does_not_deadlock():
    assert (
        verdict(MAYBE_STALE, {B: MAYBE_STALE, C: MAYBE_STALE})
        == verdict(INCOMPLETE, {B: MAYBE_STALE, C: MAYBE_STALE})
        == VOTE
    )


def test_two_lost_disks_wait_for_an_operator():
    assert verdict(INCOMPLETE, {B: INCOMPLETE, C: CURRENT}) == ASK_OPERATOR
    assert verdict(INCOMPLETE, {B: INCOMPLETE, C: CURRENT}, first_map().accept_loss()) == VOTE


def test_accepting_loss_covers_no_later_epoch_and_no_disk_that_has_not_answered():
    assert (
        verdict(INCOMPLETE, {B: INCOMPLETE, C: CURRENT}, first_map().accept_loss().claim(B, 2))
        == ASK_OPERATOR
    )
    assert verdict(INCOMPLETE, {B: INCOMPLETE}, first_map().accept_loss()) == WAIT


def test_a_reducer_that_is_given_up_counts_as_a_lost_disk_until_it_claims_again():
    given_up = first_map().give_up([C])
    assert verdict(MAYBE_STALE, {B: MAYBE_STALE}, given_up) == VOTE
    assert verdict(INCOMPLETE, {B: CURRENT}, given_up) == ASK_OPERATOR
    assert verdict(MAYBE_STALE, {B: MAYBE_STALE}, given_up.claim(C, 2)) == WAIT


def test_five_replicas_outlive_two_lost_disks():
    five = first_map([*NAMES, "d/0", "e/0"])
    assert verdict(INCOMPLETE, {B: INCOMPLETE, C: CURRENT, "d/0": CURRENT}, five) == WAIT
    assert verdict(INCOMPLETE, {B: INCOMPLETE, C: CURRENT, "d/0": CURRENT, "e/0": CURRENT}, five) == VOTE


@pytest.mark.parametrize(("slots", "may_be_bad"), [(3, 1), (4, 1), (5, 2)])
def test_a_replica_votes_only_once_it_has_copied_a_good_disk_of_every_quorum(slots, may_be_bad):
    names = [*NAMES, "d/0", "e/0"][:slots]
    partition_map = first_map(names)
    for disks in itertools.product(
        [INCOMPLETE, MAYBE_STALE, CURRENT], *[[None, INCOMPLETE, MAYBE_STALE, CURRENT]] * (slots - 1)
    ):
        heard = {name: disk for name, disk in zip(names, disks, strict=True) if disk is not None}
        blank, unsure = disks.count(INCOMPLETE), disks.count(MAYBE_STALE)
        may_lack = disks.count(None) + blank + min(unsure, max(may_be_bad - blank, 0))
        given = verdict(heard.pop(A), heard, partition_map)
        assert given != VOTE or may_lack < partition_map.placement(0).quorum, disks
        assert given == VOTE or None in disks or blank > may_be_bad, disks


def test_the_leaver_stands_for_its_slot_only_until_the_newcomer_restarts():
    assert verdict(INCOMPLETE, {A: CURRENT, C: CURRENT}, moved(), NEW) == VOTE
    assert verdict(INCOMPLETE, {A: CURRENT, C: CURRENT}, moved().claim(NEW, 2), NEW) == WAIT


def test_a_newcomer_that_has_not_recovered_has_not_answered():
    assert verdict(MAYBE_STALE, {NEW: INCOMPLETE, C: CURRENT}, moved(), B) == WAIT


def test_a_newcomer_with_an_unsure_donor_waits_for_its_leaver():
    restarted = moved().claim(NEW, 2)
    assert verdict(INCOMPLETE, {B: MAYBE_STALE, C: CURRENT}, restarted, NEW) == WAIT
    assert verdict(INCOMPLETE, {A: CURRENT, B: MAYBE_STALE, C: CURRENT}, restarted, NEW) == VOTE


def test_a_leaver_that_never_recovered_is_no_proof_that_nothing_is_missing():
    assert (
        verdict(INCOMPLETE, {A: INCOMPLETE, B: MAYBE_STALE, C: CURRENT}, moved(leaver_settled=False), NEW)
        == ASK_OPERATOR
    )


def test_a_disk_is_sure_only_under_its_supervision_id_and_whole_only_for_the_slot_that_it_recovered():
    history = DiskHistory(whole={7: (3, "supervision_id")})
    assert [history.disk(7, 3, "supervision_id"), history.disk(7, 3, "another")] == [CURRENT, MAYBE_STALE]
    assert history.disk(7, 9, "supervision_id") == history.disk(8, 3, "supervision_id") == INCOMPLETE


def test_a_disk_that_has_not_heard_of_the_last_run_is_blank():
    history = DiskHistory([11], {7: (3, "supervision_id")})
    history.check(Run(5, 11))
    assert history.disk(7, 3, "supervision_id") == CURRENT
    history.check(Run(6, 12))
    assert history.disk(7, 3, "supervision_id") == INCOMPLETE
