"""The correction for age in very large jobs of small shards, and draws with no stand-in."""

import pytest

from benchmarks import unknown_draws
from benchmarks.lost_draws import World, measure


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other tasks fill in a task's longest rollout")
def test_steady_preemption_leaves_little_bias_in_many_shards_of_two_rollouts():
    assert abs(measure(World(shards=50_000, rollouts=2, tail=1.0), trials=12, seed=0)[1]) < 0.25


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="missing scores add no sampling error")
def test_intervals_cover_when_every_missing_score_was_the_worst():
    world = unknown_draws.Crashes("cost", 4, 0.1, "gathered", has_stand_ins=False)
    assert unknown_draws.measure(world, trials=100, seed=0)[0].min() >= 0.93
