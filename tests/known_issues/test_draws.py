"""The correction for age, where preemption picks tasks by their scores."""

import pytest

from benchmarks.lost_draws import World, measure


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a short stand-in gives way to other tasks' draws"
)
def test_a_wave_on_the_cheapest_tasks_leaves_little_bias_with_one_rollout_a_shard():
    assert abs(measure(World("cost", "hardest", rollouts=1), trials=10, seed=0)[1]) < 0.25
