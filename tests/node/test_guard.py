"""The guard's rules, against every small cluster and against supervisors that race."""

import itertools
import random

import pytest
from msgspec.structs import replace

from clippool.model.cluster import Node
from clippool.node.guard import (
    MemberReport,
    Roster,
    Start,
    Wait,
    decide,
    has_spare_voter,
    is_announced,
    is_in_the_way,
    may_be_promoted,
)
from clippool.node.seating import reseated

BLANK = (0, 0)


def roster(size, index=9):
    return Roster(
        index, [Node(name=f"n{at}", host="h", port=1, reducers=1, ledger=True) for at in range(size)]
    )


def reports(*positions, index=9, **flags):
    """A flag names the members for which it is true, as in `claimed="n0 n2"`."""
    return {
        f"n{at}": MemberReport(
            roster=roster(len(positions), index),
            position=position,
            **{flag: f"n{at}" in names for flag, names in flags.items()},
        )
        for at, position in enumerate(positions)
    }


def race(positions, draw, polls):
    """Supervisors poll one peer at a time, in any order, and may die. Yields who runs after each start."""
    names = list(reports(*positions))
    claimed, running, seen = set(), set(), {name: {} for name in names}
    while len(running) <= len(names) // 2:
        me = draw.choice([name for name in names if name not in running])
        if draw.random() < 0.01:
            seen[me], claimed = {}, claimed - {me}
        peer = draw.choice([name for name in names if name not in seen[me]])
        seen[me][peer] = reports(*positions, claimed=claimed)[peer]
        if len(seen[me]) == len(names):
            start, seen[me] = decide(me, seen[me]), {}
            if isinstance(start, Wait):
                claimed.discard(me)
            elif me in claimed or polls == 1:
                claimed.add(me)
                running.add(me)
                yield running
            else:
                claimed.add(me)


def loses_a_write(size, polls):
    draw = random.Random(size)
    for positions in itertools.combinations_with_replacement([BLANK, (2, 5), (2, 9), (3, 7)], size):
        if positions.count(BLANK) <= size // 2:
            for _ in range(20):
                *_, quorum = race(positions, draw, polls)
                if all(positions[int(name[1:])] < max(positions) for name in quorum):
                    return True
    return False


@pytest.mark.slow
@pytest.mark.parametrize("size", [2, 3, 4, 5])
def test_a_quorum_always_forms_and_always_includes_the_furthest_log(size):
    assert not loses_a_write(size, polls=2)


def test_without_the_claim_and_second_poll_the_race_is_lost():
    assert loses_a_write(3, polls=1)


def test_a_member_joins_a_ledger_that_has_a_leader_whatever_its_disk():
    assert decide("n0", reports(BLANK, BLANK, BLANK, led="n1")) is Start.JOIN


def test_a_silent_voter_is_waited_for_unless_an_operator_forces_a_start():
    heard = reports((2, 9), (2, 9), (2, 9))
    del heard["n2"]
    assert "n2 must answer" in decide("n0", heard).reason
    assert decide("n0", heard, forced_without=["n2"]) is Start.RESUME


def test_the_newest_roster_says_who_must_answer():
    heard = reports((2, 9), (2, 9), (2, 9)) | {
        "n1": MemberReport(roster=roster(5, index=10), position=(2, 9))
    }
    assert "n3, n4 must answer" in decide("n0", heard).reason


def test_one_founder_goes_first_and_only_if_all_are_new():
    assert decide("n0", reports(BLANK, BLANK, BLANK, index=0)) is Start.FOUND
    assert isinstance(decide("n2", reports(BLANK, BLANK, BLANK, index=0)), Wait)
    assert decide("n1", reports((1, 3), BLANK, BLANK, index=0)) is Start.FOUND
    for used in (
        reports(BLANK, BLANK, (2, 4), index=0),
        reports(BLANK, BLANK, BLANK, index=1),
        reports(BLANK, BLANK, BLANK, index=0, damaged="n1"),
    ):
        assert "recover" in decide("n0", used).reason


def test_only_an_operator_founds_a_ledger_that_a_former_member_remembers():
    lost = roster(3, 57)
    heard = reports(BLANK, BLANK, BLANK, index=1) | {"n3": MemberReport(roster=lost, has_data=True)}
    assert "recover" in decide("n0", heard, None, heard).reason
    assert decide("n0", heard, [], heard) is Start.FOUND
    new = lost.founded_again(1000)
    assert new.founded_again(1001) == new
    assert lost.order < new.order < (later := new.followed_by(5, 5, new.voters, [])).order
    assert later.order < later.founded_again(0).order


def test_an_empty_member_does_not_vote_in_place_of_a_slow_one():
    assert isinstance(decide("n1", reports((2, 7), BLANK, (3, 8), claimed="n0 n2", waiting="n1")), Wait)


def test_two_bad_disks_of_three_wait_for_an_operator():
    heard = reports((2, 9), (2, 3), BLANK, damaged="n1")
    assert all("recover" in decide(name, heard).reason for name in heard)
    assert decide("n0", heard, forced_without=[]) is Start.RESUME


def test_a_member_that_cannot_run_counts_as_the_one_bad_disk():
    assert decide("n1", reports((2, 9), (2, 8), (2, 7), failing="n0")) is Start.RESUME
    assert isinstance(decide("n1", reports((2, 9), (2, 8), BLANK, failing="n0")), Wait)


def test_members_that_all_fail_keep_trying():
    assert decide("n0", reports((2, 9), (2, 8), (2, 7), failing="n0 n1 n2")) is Start.RESUME


def in_the_way(given):
    return [name for name, one in given.items() if one.claimed and is_in_the_way(name, given)]


def test_with_no_leader_only_a_member_that_is_behind_can_be_in_the_way():
    logs, flags = [(2, 7), (2, 7), (3, 8)], {"claimed": "n0 n2", "waiting": "n1"}
    assert isinstance(decide("n1", stuck := reports(*logs, **flags)), Wait)
    assert in_the_way(stuck) == ["n0"]
    assert not in_the_way({name: stuck[name] for name in ("n0", "n1")})
    assert not in_the_way(reports(*logs, claimed="n0 n2"))
    assert not in_the_way(reports((2, 7), BLANK, (3, 8), **flags))
    assert not in_the_way(reports(*logs, **flags, failing="n1"))


def test_with_a_leader_nobody_is_in_the_way():
    assert not in_the_way(reports((2, 7), (2, 7), (3, 8), claimed="n0 n2", led="n2", waiting="n1"))


@pytest.mark.parametrize(
    ("size", "before", "after", "has_spare"),
    [(3, "n0", "n0", False), (5, "n0", "n0", True), (5, "n0 n1", "n0 n1", False), (5, "n0 n1", "n0", True)],
)
def test_a_commit_vouches_for_all_running_voters_only_if_it_needs_each(size, before, after, has_spare):
    polls = [reports(*[BLANK] * size, waiting=names) for names in (before, after)]
    assert has_spare_voter(roster(size).voters, *polls) == has_spare
    assert has_spare_voter(roster(5).voters, {"n0": polls[0]["n0"]})


def changed(heard, **by_name):
    return {name: replace(one, **by_name.get(name, {})) for name, one in heard.items()}


def test_a_witness_counts_only_if_another_member_confirms_its_start():
    heard = reports((2, 5), (2, 9), (2, 9), witnessed="n0")
    del heard["n2"]
    mine = {"starts": {"n0": 7}}
    assert decide("n0", changed(heard, n0=mine, n1=mine)) is Start.CARRY_ON
    for starts in None, {}, {"n0": 8}:
        assert "n2 must answer" in decide("n0", changed(heard, n0=mine, n1={"starts": starts})).reason
    assert "n2 must answer" in decide("n0", changed(heard, n0=mine | {"witnessed": False}, n1=mine)).reason


def test_a_fenced_member_is_awaited_by_a_log_from_before_its_removal_and_again_once_it_is_a_learner():
    fenced, nodes = roster(3, 4).followed_by(5, 6, roster(2).voters, []), ["n0", "n1", "n2"]
    learning = fenced.followed_by(8, 8, fenced.voters, ["n2"])

    def verdict(index, committed, known=fenced, nodes=nodes):
        heard = changed(
            reports((2, index), (2, 9), index=4), n0={"committed": committed}, n1={"roster": known}
        )
        return decide("n0", heard, None, nodes)

    assert verdict(7, 6) is verdict(3, 3, nodes=nodes[:2]) is Start.RESUME
    for waits in verdict(6, 6), verdict(7, 5), verdict(9, 9, learning):
        assert "n2 must answer" in waits.reason
    told = {"roster": learning, "starts": {}}
    assert may_be_promoted("n2", changed(reports(BLANK, BLANK, index=4), n0=told, n1=told))
    assert not may_be_promoted("n2", changed(reports(BLANK, BLANK, index=4), n0=told, n1={"starts": {}}))


def test_a_log_from_before_a_fence_catches_up_only_from_a_sound_one_that_goes_past_it():
    fenced, nodes = roster(3, 4).followed_by(5, 6, roster(2).voters, []), ["n0", "n1", "n2"]

    def verdict(own=(2, 3), **other):
        heard = changed(reports(own, (2, 9), index=4), n1={"roster": fenced, "committed": 9} | other)
        return decide("n0", heard, None, nodes)

    assert verdict() is verdict(claimed=True) is Start.CATCH_UP
    learning = fenced.followed_by(8, 8, fenced.voters, ["n2"])
    for other in {"committed": 5}, {"damaged": True}, {"failing": True}, {"roster": learning}:
        assert "n2 must answer" in verdict(**other).reason
    for own in BLANK, (3, 4):
        assert "n2 must answer" in verdict(own).reason


def test_a_seat_goes_only_to_a_running_spare_that_keeps_the_rule_on_zones():
    nodes = [
        Node(name=f"{zone}{at}", host="h", port=1, reducers=1, ledger=at == 0, zone=zone)
        for zone in "abc"
        for at in range(2)
    ]

    def members(running):
        return [node.name for node in reseated(nodes, ["c0"], running) if node.ledger]

    assert members(["a1", "b1", "c1"]) == ["a0", "b0", "c1"]
    assert members(["a1", "b1"]) == ["a0", "b0", "c0"]


def test_no_witness_counts_beside_a_member_of_an_earlier_release():
    """One that was given up may return after the upgrade. It would resume on an old disk, and tell nobody."""
    mine = {"starts": {"n0": 7}}
    heard = changed(reports((2, 5), (2, 9), (2, 3), witnessed="n0", claimed="n2"), n0=mine, n1=mine)
    assert "a quorum with n1 must form first" in decide("n0", heard).reason


def test_a_member_restarts_while_two_of_five_are_down():
    heard = reports(*[(2, 9)] * 5, witnessed="n0", claimed="n1 n2")
    del heard["n3"], heard["n4"]
    heard = changed(heard, **{name: {"starts": {"n0": 7}} for name in heard})
    assert decide("n0", heard) is Start.CARRY_ON
    for doubt in {"n2": {"starts": {"n0": 8}}}, {"n2": {"starts": {}}}, {"n0": {"witnessed": False}}:
        assert "n3, n4 must answer" in decide("n0", changed(heard, **doubt)).reason
    assert isinstance(decide("n0", changed(heard, n0={"roster": roster(3, 4)})), Wait)


def test_among_five_a_stopped_member_confirms_a_start_only_if_its_own_is_confirmed():
    heard = reports(*[(2, 9)] * 5, witnessed="n0 n1", claimed="n1 n2", waiting="n0 n1")
    del heard["n3"], heard["n4"]
    heard = changed(heard, **{name: {"starts": {"n0": 7, "n1": 3}} for name in heard})
    assert decide("n0", heard) is decide("n1", heard) is Start.CARRY_ON
    heard = changed(heard, n2={"starts": {"n0": 7, "n1": 4}})
    assert all(isinstance(decide(name, heard), Wait) for name in ("n0", "n1"))


def test_among_five_three_running_members_must_hear_of_a_join():
    logs = [(2, 9)] * 5
    assert is_announced("n0", reports(*logs, claimed="n0 n1 n2 n3", waiting="n0"))
    assert not is_announced("n0", reports(*logs, claimed="n0 n1 n2 n3", waiting="n3"))


def test_a_fifth_voter_is_promoted_only_once_all_four_hold_posts():
    told = {"roster": replace(roster(4, 10), joining=["n4"]), "starts": {}}
    heard = changed(reports(*[BLANK] * 4), n0=told, n1=told, n2=told)
    assert may_be_promoted("n4", heard)
    assert not may_be_promoted("n4", changed(heard, n3={"roster": roster(3, 4)}))
