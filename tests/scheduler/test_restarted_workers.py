"""A worker that starts again under its name does not vouch for the draws of its last run."""

import pytest
from msgspec.structs import replace

from tests.scheduler.agents import AgentFleet, losses_of

pytestmark = pytest.mark.slow


def test_the_draws_of_its_last_run_do_not_age_until_their_host_goes():
    def draw(_worker, given, rollout):
        began_at.setdefault((given.shard, rollout), fleet.now)
        return 1.0, 10

    fleet, began_at = AgentFleet([2] * 4, "rollout", draw), {}
    job = fleet.submit(shards=8, rollouts_per_shard=2, redundancy="none")
    fleet.run(until=14)
    for worker in range(4):
        fleet.kill(worker)
        uplink = fleet.workers[-1].machine._uplinks["t"]
        uplink.info = replace(uplink.info, name=str(worker), zone=str(worker), run_id="next")
    fleet.run(until=17.5).move_scheduler()
    assert fleet.run() and losses_of(job) == {"preempted": 8}
    for shard, report in job.reports.items():
        for loss in report.source.lost:
            assert -1.1 < loss.age_s - (14 - began_at[shard, loss.rollout]) < 0.1
