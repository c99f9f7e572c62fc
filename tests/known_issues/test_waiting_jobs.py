"""What is still wrong with a job that waits for a slow worker."""

import math
from random import Random

import pytest
from tests.scheduler.agents import AgentFleet


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its own draws are the standard that it is tested against"
)
def test_a_slow_worker_that_takes_nearly_all_of_each_job_is_found():
    def draw(worker, *_):
        return float(random.random() < 0.5), random.lognormvariate(0, 0.5) * (1 if worker else 20)

    random, fleet = Random(0), AgentFleet([128, 4, 4], "rollout", draw)
    fleet.CHECK_COST = math.inf
    for _ in range(4):
        fleet.submit(at=max(fleet.now, 0), shards=100, rollouts_per_shard=1, value_range=(0, 1))
        fleet.run()
    assert fleet.standing("slow") == [0]
