"""Open bugs of scheduling. The README's known issues describe each."""

import pytest
from tests.scheduler.agents import AgentFleet


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each score is a row, however brief its rollout"
)
def test_a_shard_of_brief_rollouts_costs_its_replicas_few_rows():
    fleet, rows = AgentFleet([2] * 3, "generator", lambda *_: (1.0, 0.25)), []
    job = fleet.submit(shards=6)
    save = job.save
    job.save = lambda reports, rollouts: rows.extend([*reports, *rollouts]) or save(reports, rollouts)
    assert fleet.run() and len(rows) < 4 * 6
