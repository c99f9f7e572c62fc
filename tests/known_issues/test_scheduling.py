"""Open bugs in what fleets cost, and in the bias that they leave. The README's known issues describe each."""

import math

import pytest

from tests.known_issues.test_workers import known
from tests.scheduler.agents import AgentFleet
from tests.scheduler.labs import Lab


@pytest.mark.slow
@known("while a fleet is new, each job holds back its last shard")
def test_a_queue_of_jobs_on_a_new_fleet_keeps_near_the_ideal_schedule(monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    lab = Lab(jobs=((30, 1),) * 20, slots=(4,) * 12, slow=0, preempted=0, crashed=0)
    assert lab.run(0).mean_time < 1.25
