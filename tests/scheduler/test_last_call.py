"""The scheduler's last call before a deadline, however short that is."""

import pytest

from tests.scheduler.agents import AgentFleet
from tests.scheduler.test_paying_once import resume, saved_of

pytestmark = pytest.mark.slow


def just_before(deadline_s, takes_rollouts):
    """In each of four shards, one rollout of twenty still runs."""
    fleet = AgentFleet([80], "rollout", lambda _, __, rollout: (1.0, 1000 if rollout == 7 else 80))
    job = fleet.submit(shards=4, deadline_s=deadline_s, min_coverage=0.9)
    job.takes_rollouts = takes_rollouts
    return fleet.run(until=deadline_s - 0.1), job


def test_half_run_shards_are_reported_before_a_short_deadline():
    for deadline_s in range(100, 105):
        assert len(just_before(deadline_s, takes_rollouts=False)[1].reports) == 4


@pytest.mark.parametrize("deadline_s", range(100, 105))
def test_shards_whose_scores_are_saved_stay_open_for_a_from_job(deadline_s):
    fleet, old = just_before(deadline_s, takes_rollouts=True)
    assert len(saved := saved_of(old)) >= 0.9 * 80 and all(one.scores for one in saved.values())
    assert [own[7].lost[0].cause for own in old.pending.values()] == ["overdue"] * 4
    fleet.draw = lambda *_: (1.0, 1)
    job = resume(fleet, old, from_job=old.id)
    assert fleet.run() and [report.unscored for report in job.reports.values()] == [0] * 4


def test_a_finished_copy_stands_in_and_its_shard_stays_open():
    """Rollout 7 hangs in every copy, and rollout 3 only in its first draw."""

    def draw(_worker, given, rollout):
        is_first = (given.shard, rollout) not in begun
        begun.add((given.shard, rollout))
        return 1.0, 1000 if rollout == 7 or (rollout == 3 and is_first) else 1

    begun, fleet = set(), AgentFleet([8] * 2, "rollout", draw)
    spec = {"shards": 2, "rollouts_per_shard": 8, "redundancy": "replicate:2"}
    old = fleet.submit(deadline_s=30, min_coverage=0.85, **spec)
    saved = saved_of(fleet.run(until=29.9) and old)
    assert sorted(saved) == [(shard, rollout) for shard in range(2) for rollout in range(7)]
    assert [saved[shard, 3].lost[0].cause for shard in range(2)] == ["overdue"] * 2
    fleet.draw = lambda *_: (1.0, 1)
    job = resume(fleet, old, from_job=old.id, **spec)
    assert fleet.run() and [report.unscored for report in job.reports.values()] == [0] * 2
