"""Open bugs of rows that stand for several rollouts. See journal/6601 to 6605."""

from clippool.model import limits
from tests.known_issues.test_bounds import known
from tests.scheduler.agents import Agents


def in_blocks(monkeypatch, slots, draw, **spec):
    """Its 4 shards have 4 blocks of 25 rollouts each."""
    monkeypatch.setattr(limits, "MAX_SINGLE_ROLLOUTS", 100)
    monkeypatch.setattr(limits, "MAX_SHARDS", 16)
    world = Agents(slots, "rollout", draw, turn_s=0.05)
    world.audit = lambda: None
    return world, world.submit(4, 100, **spec)


@known("a budget recalls only grants that have not begun, and a block runs all of its rollouts")
def test_a_job_of_blocks_starts_no_rollout_after_its_budget_is_spent(monkeypatch):
    world, job = in_blocks(monkeypatch, [2], lambda *_: (1.0, 0.5), budget={"calls": 1})
    world.run(2)
    world.workers[0].machine._uplinks["t:run"].meters.add(job.token, {"calls": 1})
    world.run(2)
    begun = world.rollouts
    world.run(30)
    assert world.rollouts == begun
