"""A ledger of five members, two of which are down."""

import pytest

from clippool.node.guard import Start, decide
from tests.node.test_guard import changed, reports


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/2152: two of five are not fenced")
def test_a_member_restarts_while_two_of_five_are_down():
    heard = reports(*[(2, 9)] * 5, witnessed="n0", claimed="n1 n2")
    del heard["n3"], heard["n4"]
    assert isinstance(decide("n0", changed(heard, **{name: {"starts": {"n0": 7}} for name in heard})), Start)
