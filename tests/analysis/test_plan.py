import numpy as np
import pytest
from statsmodels.stats.power import TTestPower

from benchmarks.sweeps import evaluation
from clippool import Invalid, plan


def pilot(rollouts, tasks=4000):
    """Differences have a variance of 0.25 between tasks, and each rollout has one of 1."""
    rng = np.random.default_rng(0)
    level = rng.normal(0, 3, (tasks, 1))
    scores = (
        own + rng.normal(0, 1, (tasks, rollouts)) for own in (level, level + rng.normal(0, 0.5, (tasks, 1)))
    )
    return [evaluation("job", own, value_range=None, own_scores=True) for own in scores]


@pytest.mark.parametrize("power", [0.8, 0.95])
def test_a_plan_is_the_usual_one_for_a_paired_t_test(power):
    found = plan(*pilot(4), difference=0.1, power=power)
    assert (found.between, found.within) == pytest.approx((0.25, 2), abs=0.04) and not found.notes
    for one in found.designs:
        spread = np.sqrt(found.between + found.within / one.rollouts)
        assert TTestPower().power(0.1 / spread, one.tasks, 0.05) == pytest.approx(power, abs=0.003)
        assert TTestPower().power(one.detectable / spread, 4000, 0.05) == pytest.approx(power, abs=0.003)


def test_a_plan_says_what_its_pilot_cannot_show():
    alone, single = plan(pilot(4)[0], difference=0.1), plan(*pilot(1), difference=0.1)
    assert (alone.between, alone.within) == pytest.approx((0, 2), abs=0.06) and "One job" in alone.notes[0]
    assert [one.rollouts for one in single.designs] == [1] and "one rollout" in single.notes[0]
    assert single.within == pytest.approx(2.25, abs=0.1)


@pytest.mark.parametrize(
    "options",
    [{"difference": 0}, {"difference": np.nan}, {"power": 80}, {"rollouts": [0]}, {"metric": "seconds"}],
)
def test_bad_options_are_refused(options):
    with pytest.raises(Invalid):
        plan(*pilot(2, 20), **{"difference": 0.1} | options)
