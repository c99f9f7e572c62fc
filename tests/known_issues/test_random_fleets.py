"""A limit that random fleets kept in 0.15, and now miss."""

import pytest

from tests.known_issues.test_bounds import known
from tests.scheduler.test_random_fleets import troubles_of


@known("an instant worker's allowance follows the others' pace, and not a job's size")
@pytest.mark.slow
def test_no_instant_worker_wins_more_than_its_share_of_a_job_unnoticed():
    assert not any(troubles_of(seed, lambda share: share) for seed in range(200))
