"""The correction for age, where preemption hits some of a group's tasks more than their lengths explain."""

import pytest

from benchmarks.lost_draws import World, measure


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a group's tasks share one set of weights")
@pytest.mark.parametrize(
    "world", [World(fault="waves", shards=600), World(fault="block", tasks="sorted")], ids=str
)
def test_a_wave_that_hits_tasks_unevenly_leaves_little_bias(world):
    assert abs(measure(world, trials=10, seed=0)[1]) < 0.25
