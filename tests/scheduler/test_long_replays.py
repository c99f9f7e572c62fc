"""Probation with the real workers' logic, whose replays are heard of between their rollouts."""

from random import Random

import pytest

from tests.scheduler.agents import AgentFleet


@pytest.mark.slow
@pytest.mark.parametrize("function", ["rollout", "generator"])
@pytest.mark.parametrize("is_mended", [False, True])
def test_only_a_mended_worker_returns(function, is_mended):
    def draw(worker, *_):
        is_broken = not worker and not (is_mended and fleet.convictions)
        return 0.0 if is_broken else random.uniform(0.3, 1), 2

    random, fleet = Random(0), AgentFleet([4] * 4, function, draw)
    fleet.submit(shards=1500, rollouts_per_shard=2, value_range=(0, 1))
    fleet.run(until=1000)
    assert fleet.convictions and ("0" in fleet.verdicts) != is_mended
