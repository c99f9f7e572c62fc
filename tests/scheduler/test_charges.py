"""A resumed job's workers are judged by the scores that they ran."""

from random import Random

import pytest

from tests.scheduler.agents import AgentFleet, result_of
from tests.scheduler.test_paying_once import resume

pytestmark = pytest.mark.slow


def resumed_on_a_new_fleet(rate_of, at):
    """`rate_of` gives each worker's pass rate. Failures take three times as long."""

    def draw(worker, *_):
        passes = random.random() < rate_of(4)
        return float(passes and rate_of(worker) > 0), random.uniform(0.8, 1.2) * (1 if passes else 3)

    random, spec = Random(0), {"redundancy": "none", "value_range": (0, 1)}
    fleet = AgentFleet([30] * 5, "rollout", draw)
    fleet.CHECK_COST, old = 1000, fleet.submit(shards=300, rollouts_per_shard=1, **spec)
    job = resume(fleet.run(until=at), old, from_job=old.id, **spec)
    for worker in range(5):
        fleet.kill(worker)
    return result_of(fleet.run() and job)


def test_the_stand_ins_for_a_broken_workers_running_draws_do_not_hide_it():
    assert resumed_on_a_new_fleet(lambda worker: 0.8 * (worker > 0), at=1.5).suspect_workers == ["0"]
