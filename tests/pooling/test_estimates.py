"""What the estimator promises, on a few seeded jobs. `benchmarks/calibration` measures it in full."""

import math

import numpy as np
import pytest
from scipy import stats
from statsmodels.stats.meta_analysis import combine_effects

from benchmarks.calibration.trials import FAMILIES, Cell, attacked, honest
from clippool import pool
from clippool.pooling import t_975

WORKERS = np.arange(2000) % 600
COVERAGE_TRIALS = 500
# The promise is 93%. An estimator that just keeps it falls below this on 1 seed in 100.
LEAST_COVERAGE = stats.binom.ppf(0.01, COVERAGE_TRIALS, 0.93) / COVERAGE_TRIALS


def job(family, seed=0, shards=2000):
    reports = FAMILIES[family](np.random.default_rng(seed), shards)
    return reports.estimates, reports.precisions, reports.ns.astype(float), reports.truth


def flagged(result):
    return {name: list(shards) for name, shards in result.flags.items() if shards}


@pytest.mark.slow
@pytest.mark.parametrize(
    "family",
    ["pass 0.1%", "pass 99.9%", "lognormal 1.5", "rare costs, 0.1%", "5% hard tasks", "noise 10x, skew 1"],
)
@pytest.mark.parametrize("workers", [600, 0])
def test_honest_scores_are_pooled_as_well_as_by_the_plain_mean(family, workers):
    row = honest(Cell(family, 2000, workers, COVERAGE_TRIALS, seed=0))
    assert abs(row["ours"]["bias"] - row["plain"]["bias"]) < 0.3
    assert row["ours"]["rmse"] < 1.15
    assert row["interval"] >= min(row["plain"]["cover"], 0.95) - 0.01
    assert row["interval"] >= LEAST_COVERAGE > 0.9


@pytest.mark.slow
def test_noise_that_truly_differs_is_weighed_nearly_as_by_an_oracle():
    row = honest(Cell("noise 1 or 10", 2000, 600, trials=200, seed=0))
    assert row["over_oracle"] < 1.15 and row["ours"]["rmse"] < 0.3


@pytest.mark.slow
@pytest.mark.parametrize("workers", [10, 50, 600])
@pytest.mark.parametrize("lie", ["+7 sd", "+1e9 sd", "+20 sd, precision 1e9"])
def test_a_tenth_of_the_workers_lying_far_off_are_cut_and_named(lie, workers):
    row = attacked(Cell("pass 30.0%", 2000, workers, 30, 0, "10%", lie))
    assert row["error"] < 2 and row["named"] > 0.95 and row["wrongly_named"] < 0.1


def test_the_same_far_values_are_lies_hard_tasks_or_undecided_by_who_sent_them():
    x, p, n, truth = job("gaussian")
    far = WORKERS < 30
    x = x + 10 * far
    if_honest = truth + 10 * far.mean()

    clustered = pool(x, p, n, workers=WORKERS)
    assert abs(clustered.estimate - truth) < 3 * clustered.stderr < 0.02
    assert clustered.suspect_workers == sorted(map(str, range(30)))

    scattered = pool(x, p, n, workers=np.random.default_rng(0).permutation(WORKERS))
    assert scattered.estimate == pytest.approx(x.mean())
    assert truth < scattered.interval[0] < if_honest < scattered.interval[1]
    assert not scattered.suspect_workers

    unknown = pool(x, p, n)
    assert unknown.interval[0] < truth < if_honest < unknown.interval[1]
    assert unknown.flags["undecided"] == np.flatnonzero(far).tolist()


@pytest.mark.parametrize("workers", [10, 600])
def test_liars_that_claim_huge_noise_cannot_switch_on_precision_weights(workers):
    assert attacked(Cell("pass 85%", 2000, workers, 30, 0, "10%", "+50 sd, precision 1e-9"))["error"] < 1.25


def test_one_busy_worker_that_leans_a_little_is_cut():
    x, p, n, _ = job("gaussian")
    workers = np.arange(2000) % 10
    result = pool(x + x.std() * (workers == 3), p, n, workers=workers)
    assert result.suspect_workers == ["3"]
    assert result.estimate == pytest.approx(x[workers != 3].mean())


SHARDS = np.arange(2000)
BLOCK_LAYOUTS = {  # who runs each shard, and which shards are hard
    "one of 10 blocks": (SHARDS // 200, SHARDS < 200),
    "a block that ends mid-worker": (SHARDS // 100, SHARDS < 260),
    "30 of 600 blocks": (SHARDS * 600 // 2000, SHARDS < 100),
    "one block shared by 5 workers": (np.where(SHARDS < 100, SHARDS % 5, 5 + SHARDS % 45), SHARDS < 100),
    "chunks of 10": (SHARDS // 10 % 10, SHARDS // 10 % 10 == 0),
}


@pytest.mark.slow
@pytest.mark.parametrize("layout", BLOCK_LAYOUTS)
@pytest.mark.parametrize("hard_cost", [1.2, 30])
def test_the_interval_allows_for_a_worker_that_was_dealt_a_block_of_hard_shards(layout, hard_cost):
    (workers, hard), rng = BLOCK_LAYOUTS[layout], np.random.default_rng(0)
    costs, covered = np.where(hard, hard_cost, 1.0), []
    for _ in range(40):
        scores = costs[:, None] * rng.gamma(16, 1 / 16, (2000, 20))
        result = pool(scores.mean(1), 20 / scores.var(1, ddof=1), 20, workers=workers)
        covered.append(result.interval[0] <= costs.mean() <= result.interval[1])
        readings = result.estimate, result.other_reading or result.estimate
        assert min(abs(reading - scores.mean()) for reading in readings) < 4 * result.stderr
    assert np.mean(covered) >= 0.9


def test_a_liar_with_a_block_of_shards_is_still_cut_and_named():
    x, p, n, truth = job("gaussian")
    result = pool(x + 5 * (SHARDS < 200), p, n, workers=SHARDS // 200)
    assert result.estimate == pytest.approx(x[200:].mean()) and result.suspect_workers == ["0"]
    assert result.flags["undecided"] == [[0, 199]] and result.interval[0] < truth


@pytest.mark.parametrize(
    "workers", [SHARDS * 0, SHARDS % 10 == 0, SHARDS < 200], ids=["one", "uneven", "block"]
)
def test_one_or_two_workers_accuse_nobody(workers):
    x, p, n, truth = job("gaussian")
    result = pool(x + 5 * (SHARDS < 200), p, n, workers=workers)
    assert result.estimate == pytest.approx(result.plain_mean) and not result.suspect_workers
    assert result.interval[0] < truth + 0.5 < result.interval[1]


def test_workers_that_all_differ_are_not_accused():
    x, p, n, _ = job("gaussian")
    workers = np.arange(2000) // 40
    result = pool(x + workers / 10, p, n, workers=workers)
    assert result.estimate == pytest.approx(result.plain_mean) and not result.suspect_workers


def test_a_lone_catastrophe_is_cut_but_the_interval_allows_for_it():
    x, p, n, truth = job("gaussian")
    x[7], p[7] = x[7] - 500, 500.0**-2
    result = pool(x, p, n, workers=WORKERS)
    assert result.flags["undecided"] == [7] and not result.suspect_workers
    assert result.interval[0] < result.plain_mean < truth < result.interval[1]


@pytest.mark.parametrize("odd", [(0.6, 100, 20), (0.45, 400, 20)])
@pytest.mark.parametrize("precision", [100, 1e4, None])
def test_a_value_within_its_own_error_is_kept_though_all_others_tie(odd, precision):
    result = pool(*zip(*[(0.5, precision, 20)] * 99, odd, strict=True))
    assert result.estimate == pytest.approx(result.plain_mean) and not result.flags["downweighted"]


@pytest.mark.parametrize("precision", [1e9, math.inf])
def test_a_liar_stands_out_among_shards_with_no_spread(precision):
    x, p, n, _ = job("pass 0.1%")
    assert flagged(pool(x, p, n, workers=WORKERS)) == {}
    x[404], p[404] = 0.9, precision
    result = pool(x, p, n, workers=WORKERS)
    assert flagged(result).items() >= {"precision_clipped": [404], "downweighted": [404]}.items()
    assert {shard for shards in result.flags.values() for shard in shards} == {404}


@pytest.mark.parametrize("planned", [20, None])
def test_a_huge_n_is_clipped(planned):
    x, p, n, _ = job("gaussian")
    clean = pool(x, p, n)
    x[3], n[3] = x[3] + 0.4, 1e9
    result = pool(x, p, n, rollouts_per_shard=planned)
    assert result.flags["n_clipped"] == [3] and result.rollouts == 1999 * 20 + (planned or 32)
    assert abs(result.estimate - clean.estimate) < clean.stderr / 4
    assert result.plain_mean == pytest.approx(x[3], rel=1e-3)


@pytest.mark.parametrize("shards", [1, 2, 5, 50, 2000])
def test_precision_weighting_is_the_fixed_effect_model_when_nothing_is_clipped(shards):
    rng = np.random.default_rng(shards)
    precisions = rng.uniform(50, 200, shards)
    estimates = 0.3 + rng.standard_normal(shards) / np.sqrt(precisions)
    result = pool(estimates, precisions, 20, weighting="precision")
    with np.errstate(all="ignore"):
        expected = combine_effects(estimates, 1 / precisions, method_re="dl")
    assert flagged(result) == {} and result.precision_share == 1
    assert (result.estimate, result.stderr) == pytest.approx(
        (expected.mean_effect_fe, expected.sd_eff_w_fe), 1e-12
    )


@pytest.mark.parametrize("family", ["lognormal 1", "noise 10x"])
@pytest.mark.parametrize("scale", [-1, 1e-20, 1e20])
def test_the_unit_of_the_scores_does_not_matter(family, scale):
    x, p, n, _ = job(family)
    plain, scaled = pool(x, p, n, workers=WORKERS), pool(x * scale, p / scale**2, n, workers=WORKERS)
    assert (scaled.estimate / scale, scaled.stderr / abs(scale)) == pytest.approx(
        (plain.estimate, plain.stderr)
    )


def test_no_passes_at_all_is_not_certainty():
    """Were the same tasks run again, 600 rollouts count. As a sample of tasks, only 30 do."""
    result = pool([0] * 30, None, 20, value_range=(0, 1))
    assert result.interval == pytest.approx((0, 4 / 34), rel=0.05)
    assert result.interval_these_tasks == pytest.approx((0, 3 / 600), rel=0.05)
    assert pool([0], None, 600, value_range=(0, 1)).interval == pytest.approx((0, 3.68 / 600), rel=0.01)


def test_the_bound_is_under_a_standard_error_on_ordinary_jobs():
    for family in ("gaussian", "pass 2.0%", "pass 50.0%", "lognormal 1", "task pass rates"):
        result = pool(*job(family)[:3], workers=WORKERS)
        assert result.clip_bound < result.stderr


@pytest.mark.parametrize("freedom", [1, 2, 3, 5, 10, 100, 1e6])
def test_the_t_quantile_matches_scipys(freedom):
    assert t_975(freedom) == pytest.approx(stats.t.ppf(0.975, freedom), rel=2e-3)
