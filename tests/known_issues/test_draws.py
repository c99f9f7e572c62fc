"""The correction for age in large jobs of small shards."""

import pytest

from benchmarks.lost_draws import World, measure


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other tasks fill in a task's longest rollout")
def test_waves_leave_little_bias_in_many_shards_of_four_rollouts():
    assert abs(measure(World(fault="waves", shards=10_000, rollouts=4), trials=8, seed=0)[1]) < 0.25
