"""Open bugs of the cell, with a scripted fleet and store."""

import pytest

from tests.cell.evaluations import Evaluation
from tests.cell.test_truth import MAX_EXTRA, SLOW, runs_of
from tests.known_issues.test_bounds import known

pytestmark = pytest.mark.slow


@known("a new fleet's slow workers fill their slots before they are found, and those draws run again")
def test_slow_workers_cost_a_small_job_few_extra_rollouts():
    assert runs_of(SLOW, 1).extra.mean() < MAX_EXTRA


@known("waves cost more than the draws that they interrupt, probably the scores that await a frame")
def test_waves_cost_no_more_extra_rollouts_than_they_did_the_old_scheduler():
    """That took 1.32 to 1.36% on this fleet, of which the slow worker's first draws are 1.28%."""
    slots = 128, 64, 32, 48, 96, 32, 64, 40, 72, 32, 56, 32
    fleet = Evaluation(shards=2500, rollouts=1, slots=slots, draw_s=5, slow=1, preempted=0.1, crashes=0.002)
    assert runs_of(fleet, 2).extra.mean() < 0.014
