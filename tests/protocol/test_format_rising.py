"""The format rises only when every member runs this release, also those that hold no partition."""

import pytest
from msgspec.structs import replace

from clippool.model.spec import FORMAT
from clippool.protocol.placement import partitions
from clippool.protocol.placement.partitions import Run
from clippool.protocol.placement.recovery import DiskHistory
from tests.protocol.cluster import NAMES, first_map

SPARE = "d/0"


@pytest.fixture(autouse=True)
def upgrades_roll_from_the_format_before(monkeypatch):
    monkeypatch.setattr(partitions, "OLDEST_PEER_FORMAT", FORMAT - 1)


def upgraded_but_for_a_spare():
    runs = {name: Run(1, 1, FORMAT - 1) for name in (*NAMES, SPARE)}
    partition_map = replace(first_map(), runs=runs, known_format=FORMAT - 1)
    for name in NAMES:
        partition_map = partition_map.claim(name, 2)
    return partition_map


def test_a_member_with_no_partition_holds_the_upgrade_open_until_it_is_upgraded():
    partition_map = upgraded_but_for_a_spare()
    assert partition_map.known_format == FORMAT - 1
    assert partition_map.excuse_all_but([*NAMES, SPARE]) is None
    assert partition_map.claim(SPARE, 2).known_format == FORMAT


def test_one_that_missed_the_upgrade_before_is_named_as_holding_this_one_open():
    partition_map = upgraded_but_for_a_spare()
    partition_map = replace(partition_map, runs=partition_map.runs | {SPARE: Run(1, -1, FORMAT - 2)})
    assert (partition_map.upgrade, partition_map.outdated) == ("rolling", [SPARE])
    assert replace(partition_map, known_format=FORMAT).upgrade is None


def test_one_that_was_removed_or_given_up_does_not():
    assert upgraded_but_for_a_spare().excuse_all_but(NAMES).known_format == FORMAT
    assert upgraded_but_for_a_spare().give_up([SPARE]).known_format == FORMAT


def test_an_old_process_that_was_given_up_loses_its_claim_but_its_disk_stays_good():
    before = upgraded_but_for_a_spare()
    after = before.give_up([SPARE]).accept_loss()
    assert [after.run_of(name).id == before.run_of(name).id for name in (SPARE, NAMES[0])] == [False, True]
    for runs, is_old in ([1], False), ([7], True):
        assert DiskHistory(runs, {0: (0, "")}).check(after.run_of(SPARE)) == is_old
