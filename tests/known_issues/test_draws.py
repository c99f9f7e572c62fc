"""The correction for age, where preemption hits tasks unevenly, or a worker misreports its draws."""

import numpy as np
import pytest

from benchmarks.lost_draws import Job, World, measure


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a group's tasks share one set of weights")
@pytest.mark.parametrize(
    "world", [World(fault="waves", shards=600), World(fault="block", tasks="sorted")], ids=str
)
def test_a_wave_that_hits_tasks_unevenly_leaves_little_bias(world):
    assert abs(measure(world, trials=10, seed=0)[1]) < 0.25


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no worker is tested on its lengths or losses")
def test_workers_that_give_milliseconds_do_not_make_a_costs_interval_miss():
    job = Job.run(World("cost", rollouts=4, tasks="alike"), np.random.default_rng(0))
    job.seconds[::5] *= 1000
    low, high = job.pool().interval
    assert low <= job.world.truth <= high
