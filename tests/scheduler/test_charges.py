"""A shard is charged to the worker that was dealt it at random, or sound workers would seem to differ."""

from random import Random

import pytest

from tests.scheduler.agents import AgentFleet, losses_of, result_of
from tests.scheduler.test_paying_once import resume

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("cause", ["retried", "unaccounted"])
def test_a_new_fleet_does_not_answer_for_the_slow_outcomes_that_the_old_one_left(cause):
    def draw(*_):
        score = float(random.random() < 0.5)
        return score, random.uniform(0.8, 1.2) * (1 if score else 5)

    random, fleet = Random(0), AgentFleet([25] * 2, "rollout", draw)
    job = fleet.submit(
        shards=100, rollouts_per_shard=1, **(spec := {"redundancy": "none", "value_range": (0, 1)})
    )
    fleet.run(until=6)
    if cause == "retried":
        job = resume(fleet, job, from_job=job.id, **spec)
    fleet.kill(0), fleet.kill(1), fleet.move_scheduler()
    assert fleet.run() and losses_of(job)[cause] > 10
    for report in job.reports.values():
        assert not report.source.lost or report.source.worker in ("0", "1")
    assert [doubt.cause for doubt in result_of(job).doubts] == ["redrawn"]
