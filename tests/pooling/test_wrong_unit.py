"""Costs from sandboxes that each have a name of their own, of which some lie far out."""

import numpy as np
import pytest

from tests.pooling.test_replaced_workers import pooled
from tests.pooling.worlds import holds

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")


def costs(seed, shape=(400, 10), sigma=0.5):
    rng = np.random.default_rng(seed)
    return rng, rng.lognormal(0, 0.5, (shape[0], 1)) * rng.lognormal(0, sigma, shape)


def from_sandboxes(scores, seconds=None):
    return pooled(
        scores, np.arange(scores.size).reshape(scores.shape).astype(str), None, seconds, value_range=None
    )


@pytest.mark.parametrize("unit", [1000, 1024, 1e6])
@pytest.mark.parametrize(("shape", "share"), [((400, 10), 0.01), ((400, 10), 0.05), ((2000, 3), 0.01)])
def test_a_wrong_unit_does_not_move_the_estimate(shape, share, unit):
    rng, true = costs(0, shape)
    result = from_sandboxes(true * np.where(rng.random(shape) < share, unit, 1))
    assert result.estimate == pytest.approx(true.mean(), rel=0.03) and holds(result.interval, true.mean())


def test_the_interval_also_holds_the_mean_if_those_scores_are_true():
    rng, true = costs(0)
    result = from_sandboxes(true := true * np.where(rng.random(true.shape) < 0.01, 1000, 1))
    assert holds(result.interval, true.mean()) and not result.suspect_workers


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", ["heavy tail", "a limit", "another factor", "any factor", "longer"])
def test_honest_far_costs_count(kind, seed):
    rng, true = costs(seed, sigma=2.5 if kind == "heavy tail" else 0.5)
    far = {
        "heavy tail": true,
        "a limit": 1000.0,
        "another factor": 300 * true,
        "any factor": true * 10 ** rng.uniform(1, 4, true.shape),
        "longer": 1000 * true,
    }[kind]
    true = np.where(rng.random(true.shape) < 0.02, far, true)
    result = from_sandboxes(true, true if kind == "longer" else None)
    assert result.estimate > 0.7 * true.mean() and holds(result.interval, true.mean())


@pytest.mark.parametrize("is_timed", [False, True])
@pytest.mark.parametrize(("exits", "long_tasks"), [(0.3, 1), (0.7, 1), (0.3, 0.1)])
def test_full_runs_beside_early_exits_count(exits, long_tasks, is_timed):
    rng, true = costs(0, (4000, 4), sigma=0.3)
    true *= np.where((rng.random(true.shape) > exits) & (rng.random((4000, 1)) < long_tasks), 1000, 1)
    assert from_sandboxes(true, true if is_timed else None).estimate > 0.97 * true.mean()


def test_rare_full_runs_count_if_they_took_longer_than_the_exits():
    rng, true = costs(0, (4000, 4), sigma=0.3)
    true *= np.where(rng.random(true.shape) < 0.08, 1000, 1)
    assert from_sandboxes(true, true**0.5).estimate > 0.97 * true.mean()


def test_rare_passes_among_scores_near_0_count():
    rng, true = costs(0, (1000, 4), sigma=0.3)
    true = np.where(rng.random(true.shape) < 0.06, rng.uniform(0.8, 1, true.shape), true / 1000)
    assert from_sandboxes(true).estimate == pytest.approx(true.mean(), rel=0.03)


@pytest.mark.parametrize("rollouts", [2, 4])
def test_far_scores_come_back_at_their_full_weight_in_small_tasks(rollouts):
    rng, true = costs(0, (8000, rollouts), sigma=0.3)
    true *= np.where(rng.random(true.shape) < 0.03, 1000, 1)
    assert holds(from_sandboxes(true).interval, true.mean())
