"""An open bug in finding broken workers. The README's known issues describe it."""

from random import Random

from tests.known_issues.test_workers import known
from tests.scheduler.agents import AgentFleet


@known("workers are tested on whole shards, however many rollouts those have")
def test_a_worker_that_fails_half_its_passes_is_convicted_within_400_rollouts():
    random = Random(0)
    fleet = AgentFleet(
        [1] * 8, "generator", lambda worker, *_: (float(random.random() < (0.6 if worker else 0.3)), 0.2)
    )
    fleet.submit(shards=32, rollouts_per_shard=100, value_range=(0, 1))
    assert [worker for worker, *_ in fleet.run().convictions] == [0]
