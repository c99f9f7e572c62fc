"""Under `none`, a stopped attempt's shard waits for its clean-up, but only while its worker lives."""

import pytest

from tests.scheduler.agents import AgentFleet
from tests.scheduler.spread import SpreadFleet


def redo_all(fleet, job):
    job.redo(range(job.spec.shards))
    fleet.announce(job)


@pytest.mark.parametrize("matcher_dies", [False, True])
def test_a_redo_does_not_wait_for_a_dead_worker(matcher_dies):
    fleet = SpreadFleet([1], lambda *_: (1.0, 3))
    job = fleet.submit(shards=1, rollouts_per_shard=1, redundancy="none")
    fleet.scheduler.pinned[job.id] = next(at for at in "45" if at != fleet.scheduler.matcher_at)
    fleet.run(until=1).kill(0)
    redo_all(fleet.run(until=2.5), job)
    if matcher_dies:
        fleet.run(until=3).kill_reducers(fleet.scheduler.matcher_at)
    assert fleet.run() and job.closed_at < 20


@pytest.mark.parametrize("other", ["is quick", "is dead"])
def test_a_shard_waits_for_the_last_of_its_workers_to_clean_up(other):
    def draw(_worker, given, _rollout):
        starts.append(fleet.now)
        return 1.0, 1 if given.attempt > 1 else 100

    starts, fleet = [], AgentFleet([1, 1], "rollout", draw)
    job = fleet.submit(shards=1, rollouts_per_shard=2, redundancy="none")
    runner = fleet.run(until=1).workers[0].runner
    runner.obey = lambda command, obey=runner.obey: fleet.at(max(fleet.now, 30), lambda: obey(command))
    if other == "is dead":
        fleet.kill(1)
    redo_all(fleet, job)
    assert fleet.run() and job.closed_at < 35 and min(starts[2:]) >= 30
