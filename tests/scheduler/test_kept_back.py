"""A worker says that a draw has ended, and keeps back how."""

import pytest

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from clippool.wire.fleet import Happened
from tests.scheduler.test_frames import send_instead, started
from tests.scheduler.world import steady


@pytest.mark.parametrize(
    "cause, stage, score", [(Cause.ERROR, Stage.SCORED, 0), (Cause.PREEMPTED, Stage.LOST, 1)]
)
def test_it_ages_no_more_and_a_failure_stands_if_its_worker_is_lost(cause, stage, score):
    world, job, worker, _ = started(steady(40), score_on_error=0)
    world.run(2)
    one = next(iter(worker.seats.values()))
    key, seconds = (one.rollout, one.draw), world.now - one.began_at
    send_instead(worker, [(one.seat, seconds, Happened.STARTED, (), b"", b"", cause)])
    world.run(4)
    assert job.ages[key] == pytest.approx(seconds)
    worker.die()
    world.finish()
    assert (job.rows[key].stage, job.rows[key].seconds) == (stage, pytest.approx(seconds))
    assert job.scores()[one.rollout] == score
