"""Workers that outlive their cluster's return to old disks, as after `accept-loss`.

The interval allows for their reruns, but the estimate leans to slow outcomes.
"""

import pytest

from clippool.model.draws import Stage
from tests.scheduler.fleet import Run
from tests.scheduler.world import World


def quick_or_slow(held, random):
    return Run(1, scores=(1,)) if held.rollout % 2 else Run(30, scores=(0,))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a leader cannot tell that its table went back")
def test_a_draw_whose_saved_score_was_lost_with_the_disks_is_not_denied():
    world = World(quick_or_slow)
    worker, job = world.worker(slots=8), world.submit(4, redundancy="none")
    world.until(lambda: worker.running == 8)
    old_rows = dict(job.rows)
    world.until(lambda: len(worker.seats) == 4)  # it has been told to forget the quick ones
    job.rows, job.ages = old_rows, {}
    world.new_leader()
    world.until(lambda: job.over_at)
    assert [row.rollout for row in job.at_stage(Stage.DENIED)] == []
