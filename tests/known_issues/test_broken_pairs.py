"""Two workers check each other, so a fault that both have is not seen."""

import pytest

from tests.known_issues.test_bounds import known
from tests.scheduler.test_disputes import counted
from tests.scheduler.test_halves import fleet_with, sweep


@pytest.mark.slow
@known("the halves of a checkpoint agree if both of its workers are broken alike")
def test_two_broken_workers_in_two_zones_that_share_a_checkpoint_spoil_no_result():
    jobs = sweep(fleet_with(6, lambda worker, _: worker > 1), 8, 2, 50)
    assert all(counted([job], "w0") + counted([job], "w1") < job.size for job in jobs)
