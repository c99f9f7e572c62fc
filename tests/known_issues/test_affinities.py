"""A worker that holds an affinity alone has nobody to be compared with, until it next has peers."""

import pytest

from tests.scheduler.test_vetting import counted, fleet_with, sweep

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


def test_a_worker_that_breaks_between_two_comparisons_spoils_no_result():
    """Its frames are those of a sound worker whose checkpoints fail every task."""
    world = fleet_with(4, lambda worker, _: worker > 0 or not world.loads)
    world.prove()
    assert not counted(sweep(world), "w0")
