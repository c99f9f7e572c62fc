"""The fleets of `clippool simulate agents`."""

import random
import statistics
from typing import get_args

import pytest

from clippool.model.errors import Invalid
from clippool.simulate.agents import TRUTH, Fleet, World, run_fleet
from clippool.simulate.sleeping import Function


@pytest.mark.slow
@pytest.mark.parametrize(("world", "sign"), [("slow-passes", 1), ("slow-failures", -1), ("cost", 1)])
def test_a_worlds_lengths_depend_on_its_scores(world, sign):
    random.seed(1)
    fleet = Fleet(world, rollout_s=1)
    scores, seconds = zip(*(fleet.rollout(TRUTH) for _ in range(20_000)), strict=True)
    assert (statistics.fmean(scores), statistics.fmean(seconds)) == pytest.approx((TRUTH, 1), rel=0.03)
    assert sign * statistics.correlation(scores, seconds) > 0.7


def test_the_ideal_schedule_fills_only_the_sound_slots():
    random.seed(1)
    fleet = Fleet(
        jobs=20, shards=50, rollouts=8, rollout_s=1, workers=10, slots=1, slow=0.2, preempted=0, crashed=0
    )
    assert max(fleet.ideal_times_s()) == pytest.approx(fleet.planned / 8, rel=0.03)


@pytest.mark.parametrize(("world", "function"), list(zip(get_args(World), get_args(Function), strict=True)))
def test_a_small_fleet_finishes_through_preemption_and_says_what_it_lost(cluster, world, function):
    fleet = Fleet(world, function, 3, 20, 3, workers=4, slots=4, rollout_s=0.2, in_waves=0, crashed=0, seed=1)
    figures = run_fleet(cluster.urls, cluster.token, fleet)
    assert figures.final_jobs == 3 and figures.interrupted > 0 and figures.redrawn["preempted"] > 0
    assert any(line.startswith("Truth") for line in figures.lines())


def test_a_fleet_that_cannot_run_is_refused():
    for wrong in ({"world": "flat"}, {"function": "map"}, {"preempted": 0.9}, {"rollout_s": 0}):
        with pytest.raises(Invalid):
            Fleet(**wrong)
