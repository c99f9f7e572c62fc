"""Open bugs of the ledger, of recovery and of upgrades. The README's known issues describe each."""

import pytest

from clippool.node import guard
from clippool.node.guard import MemberReport, Roster, Start
from tests.node.test_seats import NODES
from tests.node.test_stuck_ledger import spare  # noqa: F401

pytestmark = pytest.mark.integration


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("the ledger's fence comes some 15 s after the reducers'")
def test_a_copy_from_just_after_a_nodes_fence_does_not_wait_for_that_node():
    roster = Roster(20, NODES[:2], fenced={"n2": 15})
    reports = {
        name: MemberReport(roster=roster, position=(2, index), committed=index, claimed=name == "n0")
        for name, index in (("n0", 20), ("n1", 12))
    }
    assert guard.decide("n1", reports, None, ["n0", "n1", "n2"]) is Start.RESUME
