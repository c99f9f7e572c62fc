"""Workers that are only a few times too slow can finish their quick outcomes before they are found."""

import math

import pytest

from tests.scheduler.agents import AgentFleet, World, losses_of


def counted_and_lost(score, monkeypatch):
    """Of 150 draws on ten slow workers. Any mix of many of each favours the quick outcomes."""
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    _, job, _ = World(score, shards=750, rollouts=1, slots=(16,) * 50, slow=10, slowness=5).run(0)
    counted = sum(int(each.source.worker) >= 40 and not each.source.lost for each in job.reports.values())
    return counted, losses_of(job).total() + 750 - len(job.reports)


@pytest.mark.slow
def test_they_are_found_together_before_their_quick_draws_count(monkeypatch):
    counted, lost = counted_and_lost("slow failures", monkeypatch)
    assert counted <= 12 and lost > 130


@pytest.mark.slow
def test_once_many_of_their_quick_draws_have_counted_the_rest_are_waited_for(monkeypatch):
    counted, lost = counted_and_lost("slow passes", monkeypatch)
    assert counted > 110 and lost <= 32  # two workers may be found before that
