"""The correction for age in very large jobs of small shards."""

import pytest

from benchmarks.lost_draws import World, measure


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other tasks fill in a task's longest rollout")
def test_steady_preemption_leaves_little_bias_in_many_shards_of_two_rollouts():
    assert abs(measure(World(shards=50_000, rollouts=2, tail=1.0), trials=12, seed=0)[1]) < 0.25
