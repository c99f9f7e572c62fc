"""Open bugs in what fleets cost. The README's known issues describe each."""

import math

import pytest

from tests.scheduler.agents import AgentFleet
from tests.scheduler.labs import Lab


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each score is a row, however brief its rollout"
)
def test_a_shard_of_brief_rollouts_costs_its_replicas_few_rows():
    fleet, rows = AgentFleet([2] * 3, "generator", lambda *_: (1.0, 0.25)), []
    job = fleet.submit(shards=6)
    save = job.save
    job.save = lambda reports, rollouts: rows.extend([*reports, *rollouts]) or save(reports, rollouts)
    assert fleet.run() and len(rows) < 4 * 6


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each job compares only its own few draws")
def test_small_jobs_together_show_a_slow_worker(monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    lab = Lab(jobs=((12, 2),) * 12, slots=(4,) * 12, draw_s=4, slow=1, preempted=0, crashed=0)
    assert lab.run(702).last_time < 2
