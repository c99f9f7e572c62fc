"""Open bugs of scheduling. The README's known issues describe each."""

import pytest

from tests.scheduler.agents import AgentFleet
from tests.scheduler.test_crossed_faults import losses_if_questions_are_lost


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each score is a row, however brief its rollout"
)
def test_a_shard_of_brief_rollouts_costs_its_replicas_few_rows():
    fleet, rows = AgentFleet([2] * 3, "generator", lambda *_: (1.0, 0.25)), []
    job = fleet.submit(shards=6)
    save = job.save
    job.save = lambda reports, rollouts: rows.extend([*reports, *rollouts]) or save(reports, rollouts)
    assert fleet.run() and len(rows) < 4 * 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a worker never says that it lacks an attempt")
def test_a_draw_that_began_just_before_its_host_died_is_listed_though_every_question_is_lost(monkeypatch):
    assert losses_if_questions_are_lost(monkeypatch, host_dies_at=1.5) == ["unaccounted"]
