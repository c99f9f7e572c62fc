"""A ledger with one slow disk, and one that is empty."""

import pytest

from clippool.node.guard import Start, decide
from tests.node.test_guard import BLANK, reports


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/1484: an empty disk may not vote")
def test_an_empty_member_starts_though_the_others_keep_no_leader():
    assert isinstance(decide("n1", reports((2, 7), BLANK, (3, 8), claimed="n0 n2", waiting="n1")), Start)
