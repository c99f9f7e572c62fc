"""Jobs that may stop early. The scripted store closes one as the real rule would."""

import numpy as np
import pytest

from clippool.model.report import summarize
from clippool.model.stop import Goal
from clippool.stopping import Rule, Scores, order_of
from tests.scheduler.fleet import Run, error
from tests.scheduler.world import World


def coin(held, random):
    return Run(random.uniform(0.1, 0.6), (random.randrange(2),))


def stop_of(job):
    """The look at which the saved scores meet the goal, if any."""
    by_shard, per_shard = {}, job.spec.rollouts_per_shard
    for rollout, score in job.scores().items():
        by_shard.setdefault(rollout // per_shard, []).append(score)
    shards = sorted(shard for shard, own in by_shard.items() if len(own) == per_shard and None not in own)
    values = np.array([summarize(by_shard[shard]) for shard in shards]).reshape(-1, 1, 3)
    return Rule(job.spec).met_at(
        Scores(
            np.array(shards, int), values, np.zeros(len(shards), np.uint64), np.zeros(len(shards), np.uint32)
        )
    )


def world_with_goal(half_width, task=coin):
    world = World(task, turn_s=0.05)
    world.fleet(4, 200)
    return world, world.submit(1000, 2, stop=Goal(half_width))


def test_an_idle_fleet_is_dealt_no_more_than_the_look_that_meets_the_goal():
    world, job = world_with_goal(0.052)
    assert world.until(lambda: stop_of(job)) < 3
    world.run(0.8)
    assert stop_of(job) == 225 and {one.shard for one in world.starts} == set(
        order_of(job.spec)[:225].tolist()
    )


def test_a_job_that_never_meets_its_goal_runs_whole():
    world, job = world_with_goal(0.001)
    assert world.finish() < 8 and len(world.starts) == job.size


def test_a_job_that_its_replicas_leave_open_goes_on_a_look_at_a_time():
    world, _ = world_with_goal(0.1)
    counts = []
    world.until(lambda: counts.append(len(world.starts)) or counts[-1] >= 450)
    world.run(0.5)
    assert all(counts.count(2 * look) > 20 for look in (100, 150)) and len(world.starts) == 450


@pytest.mark.parametrize("odd", [Run(1000), error()])
def test_a_look_is_not_held_up_for_long_by_one_rollout(odd):
    world, job = world_with_goal(
        0.052, lambda held, random: odd if held.rollout == first else coin(held, random)
    )
    first = 2 * order_of(job.spec)[0]
    assert world.until(lambda: stop_of(job)) < 15


def test_a_new_leader_goes_on_from_the_look_that_was_reached():
    world, job = world_with_goal(0.035)
    world.until(lambda: len(world.starts) > 300)
    world.new_leader()
    assert world.until(lambda: stop_of(job)) < 15 and len(world.starts) <= 2 * 759
    assert len({one.rollout for one in world.starts}) == len(world.starts)


def test_a_job_whose_rule_raises_is_dealt_whole(monkeypatch):
    monkeypatch.setattr(Rule, "advise", lambda *_: 1 / 0)
    world = World(coin, turn_s=0.05)
    world.fleet(4, 32)
    job = world.submit(2000, 1, stop=Goal(half_width=0.3))
    world.finish(most_s=12)
    assert len(job.counted()) == 2000


def test_a_new_leader_goes_on_past_whole_looks_that_the_replicas_left_open():
    """The first look seems to meet the goal, and nothing of the second is left to run."""
    world, job = world_with_goal(0.1)
    world.until(lambda: len(job.counted()) == 2 * 150)
    world.new_leader()
    world.run(5)
    assert len(job.counted()) >= 2 * 225
