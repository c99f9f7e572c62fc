"""Workers that are only a few times too slow can finish their quick outcomes before they are found."""

import math

import pytest

from tests.scheduler.agents import AgentFleet, World, losses_of


def quick_draws_counted(score, monkeypatch):
    """Of 150 draws on ten slow workers. Each leaves a bias of about half a deviation."""
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    _, job, _ = World(score, shards=750, rollouts=1, slots=(16,) * 50, slow=10, slowness=5).run(0)
    assert losses_of(job)["slow_worker"] > 20
    return sum(int(each.source.worker) >= 40 and not each.source.lost for each in job.reports.values())


@pytest.mark.slow
def test_they_are_found_together_before_their_quick_draws_count(monkeypatch):
    assert quick_draws_counted("slow failures", monkeypatch) <= 12
