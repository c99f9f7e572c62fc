"""The scheduler's last call before a deadline, however short that is."""

import pytest

from tests.scheduler.agents import AgentFleet

pytestmark = pytest.mark.slow


def test_half_run_shards_are_reported_before_a_short_deadline():
    for deadline_s in range(100, 105):
        fleet = AgentFleet([80], "rollout", lambda _, __, rollout: (1.0, 1000 if rollout == 7 else 80))
        job = fleet.submit(shards=4, deadline_s=deadline_s, min_coverage=0.9)
        fleet.run(until=deadline_s - 0.1)
        assert len(job.reports) == 4
