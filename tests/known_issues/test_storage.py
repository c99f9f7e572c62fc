"""Open bugs of disks and recovery."""

import asyncio

import pytest

from tests.protocol.cluster import A, B, C
from tests.protocol.test_newcomers import moved_twice, verdict
from tests.protocol.test_recovery import BLANK, SURE, VOTE
from tests.reducer.staging import report, restart, run, submit


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a restarted node cannot tell its disk from an old copy, so it waits for the one that is down")
def test_jobs_go_on_when_a_node_restarts_while_another_is_down():
    async def scenario(world):
        await submit(world, "open")
        world.shut_down(world.machines["n2"])
        restart(world, "n0")
        await asyncio.sleep(10)
        assert await report(world, "open", 0) == []

    run(scenario)


@known("a blank holder in between cannot say that it never voted, so the first cannot stand for the slot")
def test_one_wiped_disk_needs_no_operator_after_a_slot_has_changed_hands_twice():
    assert verdict(moved_twice(4), {A: SURE, "d/0": BLANK, B: BLANK, C: SURE}, 0) == VOTE
