"""What one worker, or a few, can do to a result without sending anything absurd."""

import numpy as np
import pytest

from clippool import pool

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")


@pytest.mark.parametrize(("others", "claim"), [(18, 1e6), (600, 1e6), (0, 1e9)])
def test_a_twentieth_of_the_reports_from_one_worker_do_not_set_the_cap(others, claim):
    shards, x = np.arange(2850), np.random.default_rng(0).normal(0.5, 0.1, 2850)
    lying = shards % 19 == 0
    workers = np.where(lying | (not others), 0, 1 + shards % max(others, 1))
    result = pool(x, np.where(lying, claim, 100), 20, workers=workers, weighting="precision")
    assert list(result.flags["precision_clipped"]) == shards[lying].tolist()
    assert result.stderr > 0.9 * 0.1 / np.sqrt(2850)


def test_a_worker_with_ten_cheap_reports_of_300_is_named():
    costs, workers = np.random.default_rng(0).lognormal(0, 1, 300), np.arange(300) % 30
    result = pool(np.where(workers == 0, costs / 1000, costs), None, 1, workers=workers, assignment="random")
    assert result.suspect_workers == ["0"]
    assert result.estimate == pytest.approx(costs[workers > 0].mean(), rel=0.01)


@pytest.mark.parametrize("seed", range(5))
def test_workers_that_lie_on_half_their_shards_are_a_doubt_in_small_groups(seed):
    rng, shards = np.random.default_rng(seed), np.arange(2000)
    x, workers = rng.standard_normal(2000), rng.permutation(600)[shards * 600 // 2000]
    lying = (workers < 60) & (rng.random(2000) < 0.5)
    result = pool(x + 50 * lying, 1, 20, workers=workers, groups=shards // 10)
    assert result.interval[0] < x[~lying].mean() < result.interval[1]


def test_small_groups_whose_shards_tie_are_not_certain():
    result = pool([0] * 5 + [1] * 5, None, 2, groups=[0] * 5 + [1] * 5)
    assert result.by_group["0"].interval[1] > 0.15 and np.ptp(result.interval) > 0.1
