"""Every member's disk is empty, and a former member remembers the lost ledger."""

import pytest

from clippool.node.guard import MemberReport, Start, decide
from tests.node.test_guard import BLANK, reports, roster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/2270: rosters outlive their ledger")
def test_an_operator_founds_a_new_ledger_after_a_seat_has_moved():
    heard = reports(BLANK, BLANK, BLANK, index=1) | {"n3": MemberReport(roster=roster(3), has_data=True)}
    assert decide("n0", heard, [], heard) is Start.FOUND
