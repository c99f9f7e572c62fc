"""The scheduler's own time limits give no declared score for a worker's set-up, which it cannot see."""

from functools import partial

import pytest

from tests.scheduler.agents import AgentFleet, losses_of, mean_of

pytestmark = pytest.mark.slow


def set_up_for(fleet, worker, seconds):
    """As when a new machine's first rollouts wait for an image."""
    runner, ready_at = fleet.workers[worker].runner, fleet.now + seconds
    begin = runner._begin_rollout

    def once_ready(sleeper):
        if sleeper.start.id in runner.running:
            if progress := sleeper.cursor.note_set_up(fleet.now < ready_at):
                runner._hear(progress)
            fleet.at(ready_at, partial(once_ready, sleeper)) if fleet.now < ready_at else begin(sleeper)

    runner._begin_rollout = once_ready


def test_a_set_up_and_a_rollout_may_each_take_nearly_all_of_their_time():
    fleet = AgentFleet([4], "rollout", lambda *_: (1.0, 25))
    set_up_for(fleet, 0, 85)
    job = fleet.submit(shards=8, rollouts_per_shard=1, rollout_timeout_s=30, score_on_timeout=0)
    assert fleet.run() and mean_of(job) == 1 and not losses_of(job)


def test_a_learnt_limit_gives_no_declared_score_on_a_worker_that_has_ended_no_draw():
    fleet = AgentFleet([2, 2], "rollout", lambda *_: (1.0, 1))
    set_up_for(fleet, 1, 1_000)
    job = fleet.submit(shards=400, rollouts_per_shard=1, score_on_timeout=0, value_range=(0, 1))
    assert fleet.run() and mean_of(job) == 1 and losses_of(job)["timeout"]
