"""Until an upgrade from 0.9 has ended, a report names one worker. So only that one may have run it."""

import pytest

from tests.scheduler.agents import AgentFleet, losses_of

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("redundancy", ["none", "hedge", "replicate:2"])
@pytest.mark.parametrize("function", ["rollout", "generator", "list"])
@pytest.mark.parametrize("dies", [False, True])
def test_each_report_has_the_scores_of_the_worker_that_it_names(dies, function, redundancy):
    fleet = AgentFleet([4] * 3, function, lambda worker, *_: (float(worker), 1 + worker % 3))
    fleet.SAVES_SINGLY = False
    job = fleet.submit(shards=10, rollouts_per_shard=8, redundancy=redundancy)
    job.format = 7
    if dies:
        fleet.at(5, lambda: fleet.kill(1))
    assert fleet.run(until=300) and job.closed_at
    for report in job.reports.values():
        assert (report.values[0], report.values[2], report.source.others) == (
            int(report.source.worker),
            8,
            (),
        )
    if redundancy == "none":
        assert bool(losses_of(job)) == dies
