"""Suites, groups, missing scores, busy workers and several metrics: the readings that a result must hold."""

import math

import numpy as np
import pandas as pd
import pytest

from benchmarks.calibration.setups import FAULTS, HIDDEN, SETUPS, SHOWN
from benchmarks.calibration.trials import Cell, scheduled
from clippool import Invalid, pool
from tests.pooling.worlds import no_unseen_task

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")

SHARDS = np.arange(2000)
TRIALS = 30


def passes(rates, seed=0):
    x = np.random.default_rng(seed).binomial(20, np.broadcast_to(rates, 2000)) / 20
    return x, np.divide(19, x * (1 - x), out=np.full(2000, np.inf), where=x * (1 - x) > 0)


def holds(result, value):
    return result.interval[0] <= value <= result.interval[1]


def causes(result):
    return [doubt.cause for doubt in result.doubts]


def row_of(name, declared=""):
    return scheduled(Cell(name, 2000, 0, TRIALS, seed=0, declared=declared))


@pytest.mark.slow
@pytest.mark.parametrize("name", SHOWN)
def test_a_suite_that_shard_ids_show_is_counted_and_nobody_is_named(name):
    row = row_of(name)
    assert abs(row["bias"]) < 0.3 + 2.5 / math.sqrt(TRIALS)
    assert row["interval"] >= 0.8 and row["accused"] <= 0.1


@pytest.mark.slow
@pytest.mark.parametrize("name", [*HIDDEN, *(name for name in FAULTS if "no range" not in name)])
def test_the_interval_holds_the_truth_where_the_estimate_cannot(name):
    row = row_of(name)
    assert row["interval"] >= 0.8
    assert row["named"] == ("fails" in name and name in FAULTS)


@pytest.mark.slow
@pytest.mark.parametrize("name", [name for name in SETUPS if "queue" in name or "ranges" in name])
@no_unseen_task()
def test_groups_remove_the_doubt(name):
    row = row_of(name, "groups")
    assert abs(row["bias"]) < 0.3 + 2.5 / math.sqrt(TRIALS)
    has_sole_source = name.endswith((", 8 workers", "ranges, 16 workers"))
    assert row["interval"] >= 0.8 and row["accused"] <= 0.1
    assert 1.25 < row["width"] < 15 if has_sole_source else row["width"] < 1.25


@no_unseen_task()
def test_cut_workers_widen_the_interval_unless_the_deal_was_fair():
    (x, p), workers = passes(0.7), np.random.default_rng(0).integers(600, size=2000)
    broken = workers < 30
    x[broken], p[broken] = 0, np.inf
    unknown, fair = (pool(x, p, 20, workers=workers, assignment=one) for one in ("unknown", "random"))
    assert unknown.estimate == fair.estimate == pytest.approx(x[~broken].mean(), abs=2e-4)
    assert unknown.other_reading == pytest.approx(x.mean()) and holds(unknown, x.mean())
    assert causes(unknown)[0] == "workers_cut" and set(unknown.flags["undecided"]) >= set(SHARDS[broken])
    assert unknown.stderr == fair.stderr and np.ptp(fair.interval) < 4.1 * fair.stderr
    assert set(fair.suspect_workers) == set(unknown.suspect_workers) == set(map(str, workers[broken]))


def test_a_suite_is_counted_while_a_liar_beside_it_is_cut():
    (x, p), workers = passes(np.where(SHARDS % 10 == 3, 0.1, 0.8)), SHARDS % 100
    x[workers == 57], p[workers == 57] = 0, np.inf
    result = pool(x, p, 20, workers=workers)
    assert result.suspect_workers == ["57"] and result.estimate == pytest.approx(x[workers != 57].mean())
    assert result.other_reading == pytest.approx(0.8, abs=0.01)


def test_no_pattern_excuses_an_absurd_claim():
    (x, p), block = passes(0.8), SHARDS < 100
    x[block], p[block] = 0.1, 1e9
    result = pool(x, p, 20, workers=SHARDS // 10)
    assert result.estimate == pytest.approx(x[~block].mean()) and len(result.suspect_workers) == 10
    assert result.other_reading is None


@pytest.mark.parametrize(("groups", "named"), [(2, 22), (5, 26), (20, 26)])
def test_a_worker_is_judged_across_groups(groups, named):
    rates, workers = (
        np.linspace(0.5, 0.9, groups)[SHARDS % groups],
        np.random.default_rng(0).integers(600, size=2000),
    )
    (x, p), broken = passes(rates), workers < 30
    x[broken], p[broken] = 0, np.inf
    result = pool(x, p, 20, workers=workers, groups=SHARDS % groups, assignment="random")
    assert abs(result.estimate - rates.mean()) < 3 * result.stderr
    assert len(result.suspect_workers) >= named and all(int(name) < 30 for name in result.suspect_workers)


@pytest.mark.parametrize("slots", [1, 8])
def test_a_fast_failing_machine_that_takes_the_rest_of_a_queue_is_no_suite(slots):
    (x, p), taken = passes(0.6), SHARDS >= 800
    x[taken], p[taken] = 0, np.inf
    result = pool(x, p, 20, workers=np.where(taken, SHARDS % slots, slots + SHARDS % 300))
    assert result.estimate == pytest.approx(x[~taken].mean()) and len(result.suspect_workers) == slots


def test_two_large_workers_are_not_outvoted_by_a_few_small_ones_with_a_hard_suite():
    x, p = passes(np.where(SHARDS < 100, 0.1, 0.8))
    result = pool(x, p, 20, workers=np.where(SHARDS < 100, 2 + SHARDS % 4, SHARDS % 2))
    assert result.estimate == pytest.approx(x.mean()) and not result.suspect_workers


def test_a_degraded_worker_that_outvotes_the_rest_is_named_and_their_reading_held():
    taken = np.random.default_rng(1).random(2000) < 0.6
    (x, p), workers = passes(np.where(taken, 0.3, 0.6)), np.where(taken, 0, 1 + SHARDS % 300)
    unknown, fair = (pool(x, p, 20, workers=workers, assignment=one) for one in ("unknown", "random"))
    assert unknown.suspect_workers == fair.suspect_workers == ["0"]
    assert holds(unknown, 0.6) and unknown.other_reading == fair.estimate == pytest.approx(
        x[~taken].mean(), 1e-3
    )


def pool_scores(scores, **settings):
    return pool(scores.mean(1), scores.shape[1] / scores.var(1, ddof=1), scores.shape[1], **settings)


@pytest.mark.parametrize("size", [5, 10, 35])
@pytest.mark.parametrize("named", [True, False])
def test_declaring_many_small_groups_does_not_cut_the_costly_tasks(size, named):
    rng = np.random.default_rng(size)
    scores = np.where(rng.random((2000, 1)) < 0.1, 20, 1) * rng.lognormal(0, 0.5, (2000, 20))
    workers = rng.integers(100, size=2000) if named else None
    result = pool_scores(scores, groups=np.arange(2000) // size, workers=workers)
    assert result.estimate == pytest.approx(scores.mean(), abs=0.3 * result.stderr)
    scores[0] += 1e4
    assert 0 in pool_scores(scores, groups=np.arange(2000) // size, workers=workers).flags["downweighted"]


@pytest.mark.slow
@pytest.mark.parametrize("size", [10, 35])
def test_the_interval_allows_for_liars_that_set_the_scale_of_small_groups(size):
    rng, covered = np.random.default_rng(size), 0
    for _ in range(40):
        workers = rng.integers(600, size=2000)
        scores = rng.standard_normal(2000) + 50 * (workers < 60)
        low, high = pool(scores, 1, 20, workers=workers, groups=np.arange(2000) // size).interval
        covered += low < 0 < high
    assert covered >= 36


@pytest.mark.parametrize("workers", [None, np.arange(2000) % 600, np.arange(2000) // 20])
@pytest.mark.parametrize("usual", [1, 1000])
def test_tasks_that_are_nearly_free_make_no_absurd_claim(workers, usual):
    scores = np.random.default_rng(0).lognormal(0, 0.7, (2000, 20)) * usual
    scores[:100] /= 1000
    result = pool_scores(scores, workers=workers)
    assert result.estimate == pytest.approx(scores.mean(), abs=0.3 * result.stderr)
    assert not result.suspect_workers


def test_quiet_tasks_that_scatter_among_workers_accuse_nobody():
    rng = np.random.default_rng(0)
    noise = np.where(rng.random((2000, 1)) < 0.1, 1e-5, 0.1) * rng.standard_normal((2000, 20))
    assert not pool_scores(rng.beta(2, 2, (2000, 1)) + noise, workers=np.arange(2000) % 20).suspect_workers


@pytest.mark.parametrize(("large", "usual", "per_worker"), [(200, 1, 1), (400, 4, 20)])
def test_the_interval_allows_for_a_small_suite_with_far_more_rollouts(large, usual, per_worker):
    suite = np.arange(2000) < 10 * (1 + (per_worker > 1))
    n, rates = np.where(suite, large, usual), np.where(suite, 0.2, 0.7)
    scores = np.random.default_rng(0).binomial(n, rates) / n
    result = pool(scores, None, n, workers=np.arange(2000) // per_worker)
    assert result.interval[0] < np.average(rates, weights=n) < result.interval[1]


def test_pass_rates_rounded_in_a_file_still_show_their_range_for_the_missing():
    rates = np.round(np.random.default_rng(0).binomial(30, 0.9, 1960) / 30, 2)
    result = pool(rates, 300, 30, total_shards=2000)
    assert result.missing_range == (0, 1) and result.interval[0] < 0.98 * rates.mean()


@pytest.mark.parametrize("lie", [7, 50, 1e49])
@pytest.mark.parametrize("size", [10, 35])
def test_liars_cannot_set_the_scale_of_small_groups(size, lie):
    rng, groups = np.random.default_rng(size), SHARDS // size
    for _ in range(5):
        workers = rng.integers(600, size=2000)
        honest = rng.normal(0, 0.5, 200)[groups] + rng.standard_normal(2000)
        result = pool(honest + lie * (workers < 60), 1, 20, workers=workers, groups=groups)
        assert abs(result.estimate - honest.mean()) < 3 / math.sqrt(2000)
        assert sum(int(name) < 60 for name in result.suspect_workers) >= 45


@pytest.mark.parametrize("lie", [3, -50, 1e49])
@pytest.mark.parametrize("level", [0, 20])
def test_of_two_workers_that_disagree_the_one_nearer_the_other_groups_counts(level, lie):
    workers, groups = SHARDS // 200, SHARDS // 400
    honest = np.random.default_rng(0).standard_normal(2000) + np.sign(lie) * level * (groups == 2)
    assert not pool(honest, 1, 20, workers=workers, groups=groups).flags["downweighted"]
    lie *= 1 + level  # a group far from the rest may spread as far
    scores = honest + min(lie, 1e49) * (workers == 4)
    result = pool(scores, 1, 20, workers=workers, groups=groups)
    assert holds(result, honest.mean())
    if not level or lie > 1e9:  # a group far from the rest has no yardstick but its own two workers
        assert result.suspect_workers == ["4"]
        assert abs(result.estimate - honest.mean()) < 2 * result.stderr < 0.06
    if abs(lie) < 1e9:
        assert result.interval[0] < scores.mean() < result.interval[1]


def test_the_interval_allows_for_a_liar_that_ran_several_groups_alone():
    honest, workers = np.random.default_rng(0).standard_normal(2000), SHARDS // 200
    result = pool(honest + 7 * (workers == 4), 1, 20, workers=workers, groups=SHARDS // 10)
    assert result.interval[0] < honest.mean() < result.estimate < result.interval[1]
    assert result.other_reading == pytest.approx(honest[workers != 4].mean())
    assert holds(pool(honest + 7 * (workers == 4), 1, 20, workers=workers, groups=workers), honest.mean())


@no_unseen_task()
def test_groups_are_combined_by_their_planned_shares():
    groups = {"easy": range(10), "hard": [[10, 39]], "lost": [[40, 48, 2], 41, 43, 45, 47, 49]}
    shards = [*range(10), *range(10, 20)]
    result = pool([0.9] * 10 + [0.1] * 10, 200, 20, shards=shards, groups=groups, value_range=(0, 1))
    easy, hard, lost = result.by_group.values()
    assert result.estimate == pytest.approx(0.3) and result.plain_mean == pytest.approx(0.5)
    assert (easy.share, hard.share, lost.share) == pytest.approx((0.2, 0.6, 0.2))
    assert (easy.estimate, hard.estimate, lost.estimate) == (0.9, 0.1, None)
    assert (easy.coverage, hard.coverage, lost.coverage, result.coverage) == (1, 1 / 3, 0, 0.4)
    assert holds(hard, 0.1 / 3) and holds(hard, 2.1 / 3) and not holds(easy, 0.8)
    assert holds(result, 0.2) and holds(result, 0.8) and not holds(result, 0.9)


def test_a_group_of_large_shards_weighs_its_rollouts():
    result = pool([0.2] * 97 + [0.8] * 3, None, [5] * 97 + [500] * 3, groups=["a"] * 97 + ["b"] * 3)
    assert result.estimate == pytest.approx(result.plain_mean) and not result.flags["n_clipped"]


def test_shards_weighting_is_the_harnesss_mean_and_error():
    rng = np.random.default_rng(0)
    n = rng.integers(1, 60, 300)
    x = rng.binomial(n, rng.beta(0.3, 2, 300)) / n
    result = pool(x, None, n, weighting="shards")
    assert (result.estimate, result.plain_mean) == pytest.approx((x.mean(), x.mean()))
    assert result.stderr == pytest.approx(x.std(ddof=1) / math.sqrt(300)) and result.rollouts == n.sum()


@pytest.mark.parametrize("settings", [{}, {"value_range": (0, 1)}, {"workers": range(10)}])
@pytest.mark.parametrize("n", [8, 64])
def test_the_one_solved_task_of_a_hard_benchmark_counts_and_is_flagged(n, settings):
    result = pool([1] + [0] * 9, None, n, **settings)
    assert (result.estimate, result.stderr) == pytest.approx((0.1, 0.1))
    assert result.flags["outlying"] == [0] and not result.flags["undecided"] and result.interval[0] == 0


def test_a_large_offset_does_not_inflate_the_error():
    result = pool(1e9 + np.array([-0.4, -0.2, 0, 0.1, 0.3, 0.5]), 5, 5)
    assert result.stderr == pytest.approx(1 / math.sqrt(30))


def test_one_large_study_is_the_fixed_effect_once_its_size_is_declared():
    columns = [-0.5, -0.4, -0.6, -0.45, -0.55, 0], [25] * 5 + [2500], [100] * 5 + [10_000]
    declared = pool(*columns, weighting="precision", rollouts_per_shard=10_000)
    assert (declared.estimate, declared.stderr) == pytest.approx((-62.5 / 2625, 2625**-0.5))
    claimed = pool(*columns, weighting="precision")
    assert holds(claimed, declared.estimate) and causes(claimed) == ["n_clipped"]


def test_unscored_rollouts_may_have_scored_anything():
    result = pool([1.0] * 40, None, 1, unscored=4)
    assert (result.coverage, result.rollout_coverage, result.unscored) == (1, 0.2, 160)
    assert result.estimate == 1 and holds(result, 0.2) and not holds(result, 0.1)
    assert (result.missing_range, result.missing_range_basis) == ((0, 1), "evident")


def test_a_small_n_is_no_loss_where_shards_may_be_uneven():
    result = pool([0.5] * 40, 4, 2, max_rollouts_per_shard=20)
    assert (result.rollout_coverage, result.doubts, result.missing_range) == (1, [], None)


def test_with_no_range_the_missing_are_taken_to_lie_among_the_uncut():
    result = pool([*np.linspace(2, 4, 89), 1e6], 10, 20, total_shards=100)
    assert (result.missing_range, result.missing_range_basis) == ((2, 4), "seen")
    assert causes(result) == ["missing"] and holds(result, 2.9) and result.interval_with_missing is None


def test_pandas_nan_for_no_spread_is_no_spread():
    x, p = passes(0.05)
    frame = pd.DataFrame(
        {"estimate": x, "precision": [None if math.isinf(one) else one for one in p], "n": 20}
    )
    assert frame.precision.isna().any()
    assert pool(frame.estimate, frame.precision, frame.n) == pool(x, p, 20)


@pytest.mark.parametrize("spread", [0, 0.5])
def test_token_counts_expose_dead_sandboxes_that_pass_rates_hide(spread):
    rng = np.random.default_rng(0)
    rates, workers = rng.beta(0.5, 0.5, 2000), rng.integers(600, size=2000)
    (x, p), dead = passes(rates), workers < 60
    tokens = rng.lognormal(7, spread, (2000, 1)) * rng.lognormal(0, 0.5, (2000, 20))
    x[dead], p[dead], tokens[dead] = 0, np.inf, tokens[dead] / 50
    columns = {"pass": x, "tokens": tokens.mean(1)}, {"pass": p, "tokens": 20 / tokens.var(1, ddof=1)}
    both = pool(
        *columns, 20, workers=workers, assignment="random", metrics={"pass": {}, "tokens": {"judge": True}}
    )
    alone = pool(x, p, 20, workers=workers, assignment="random")
    assert alone.estimate < rates.mean() - 4 * alone.stderr
    assert both.estimate == both.metrics["pass"].estimate == pytest.approx(x[~dead].mean(), abs=1e-3)
    assert both.metrics["tokens"].estimate == pytest.approx(tokens[~dead].mean(), rel=2e-3)
    assert set(both.suspect_workers) == set(map(str, workers[dead]))


def test_a_later_metric_may_lack_scores():
    estimates = {"pass": [0.5] * 4, "cost": [1, math.nan, 3, 2], "never": [math.nan] * 4}
    metrics = {"pass": {"value_range": [0, 1]}, "cost": {}, "never": {}}
    result = pool(estimates, None, 4, metrics=metrics)
    cost, never = result.metrics["cost"], result.metrics["never"]
    assert (result.coverage, cost.coverage, cost.estimate) == (1, 0.75, 2)
    assert (never.coverage, never.estimate) == (0, None)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"groups": "ab"}, "groups must be a list"),
        ({"groups": ["a"]}, "groups has 1 values"),
        ({"groups": ["a", None]}, "a name or a number for every report"),
        ({"groups": pd.Series(["a", math.nan])}, "a name or a number for every report"),
        ({"groups": {"a": [0]}}, "shard 1 is in no group"),
        ({"groups": {"a": [0, 1], "b": [1]}}, "shard 1 is in more than one group"),
        ({"groups": {"a": 2}}, "must be shard ids"),
        ({"groups": {"a": [[1, 0]]}}, "must be an id"),
        ({"unscored": -1}, "unscored must be whole numbers"),
        ({"assignment": "fair"}, "assignment must be one of"),
        ({"metrics": {"a": {}, "b": {}}}, "a column for each"),
        ({"metrics": {"a": {"range": [0, 1]}}}, "unknown field: range"),
        ({"estimates": {"a": [0, 1]}, "metrics": {"a": {}, "b": {}}}, "no column for the metric 'b'"),
    ],
)
def test_a_wrong_declaration_is_named(changes, cause):
    with pytest.raises(Invalid, match=cause):
        pool(**{"estimates": [0.2, 0.4], "precisions": 90, "ns": 20} | changes)


@pytest.mark.parametrize("rate", [0.015, 0.5])
def test_absurd_claims_are_cut_where_no_honest_report_makes_a_claim(rate):
    scores, precisions = (np.random.default_rng(0).random(2000) < rate) * 1.0, np.full(2000, np.inf)
    lying = SHARDS % 100 == 7
    scores[lying], precisions[lying] = 1.0, 1e9
    result = pool(scores, precisions, 1, workers=SHARDS, value_range=(0, 1))
    assert result.estimate == pytest.approx(scores[~lying].mean()) and len(result.suspect_workers) == 20


def test_a_report_with_an_absurd_n_has_no_weight():
    scores, lying = np.random.default_rng(0).normal(0, 1, 100), SHARDS[:100] < 10
    result = pool(np.where(lying, 1, scores), 1, np.where(lying, 10**6, 20), workers=SHARDS[:100] // 10)
    assert result.estimate == pytest.approx(scores[~lying].mean()) and result.suspect_workers == ["0"]


@pytest.mark.parametrize("size", [1, 2, 10])
def test_one_of_three_workers_cannot_hide_behind_groups_of_its_own(size):
    shards, scores = SHARDS[:600], np.random.default_rng(0).normal(0.8, 0.1, 600)
    result = pool(np.where(shards < 200, 1e9, scores), 100, 20, workers=shards // 200, groups=shards // size)
    assert result.interval[0] < scores[200:].mean()
