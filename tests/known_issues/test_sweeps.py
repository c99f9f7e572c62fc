"""Open bugs of sweeps, and of their rankings."""

from itertools import combinations, product

import pytest

from tests.analysis.test_choosing import job, split
from tests.known_issues.test_bounds import known
from tests.scheduler.test_broken_sweeps import sweep_of


@known("only a `from_job` takes the place of an incomplete job")
def test_a_plain_rerun_of_an_incomplete_job_leaves_no_rival_awaited():
    found = [job("again", model="a"), job("first", "incomplete", model="a"), job("other", model="b")]
    [part] = split(found).parts.values()
    assert not part.absent


@known("an outage's trials go to workers by chance, and ever less often")
@pytest.mark.slow
def test_a_checkpoint_that_only_one_worker_can_run_at_most_doubles_a_sweeps_time():
    def time_of(model, on):
        return sweep_of(lambda one, _: one == model, models=9, on=on)[0].finish()

    most_s = 2 * time_of(0, ())
    assert all(time_of(*case) <= most_s for case in product(range(9), combinations(range(3), 2)))
