"""Jobs on which an earlier estimator's intervals missed. Each draws its sizes, shares and rates anew.

A case returns an interval and the truth. CLIPPOOL_TRIALS sets the number of jobs.
"""

import os
from dataclasses import replace

import numpy as np
import pytest

from clippool import pool
from clippool.analysis.compare import compare_jobs
from clippool.model.stop import Goal
from tests.pooling.worlds import Run, compare, difference, holds, stop

pytestmark = pytest.mark.slow

TRIALS = int(os.environ.get("CLIPPOOL_TRIALS", "30"))
CASES = []


def case(function):
    CASES.append(function)
    return function


def two_sizes(rng, shards, most):
    """A few shards are far larger, and score otherwise."""
    is_large = rng.permutation(shards) < rng.uniform(0.4, 1) * most * shards
    return is_large, np.where(is_large, rng.choice([100, 200, 400]), rng.choice([5, 10]))


@case
def a_suite_whose_n_is_clipped(rng):
    is_large, n = two_sizes(rng, 300, 0.08)
    rates = np.where(is_large, rng.uniform(0.1, 0.5), 0.7)
    run = Run.of_passes(rng, rates, n, np.where(is_large, rng.integers(2, size=300), 2 + np.arange(300) % 30))
    return run.pool(group=is_large).interval, run.mean


@case
def a_suite_whose_large_shards_are_missing(rng):
    is_large, n = two_sizes(rng, 500, 0.04)
    run = Run.of_passes(rng, np.where(is_large, rng.uniform(0, 0.4), 0.7), n, rng.integers(50, size=500))
    group = is_large | (rng.random(500) < rng.uniform(0.02, 0.3))
    return run.without(is_large).pool(group=group, rollouts_per_shard=400).interval, run.mean


@case
def a_liar_that_inflates_its_n_among_groups(rng):
    is_large, n = two_sizes(rng, 1000, 0.1)
    rates = np.where(is_large, 0.2, 0.8)
    run = Run.of_passes(rng, rates, n, rng.integers(50, size=1000))
    fields = {"rollouts_per_shard": [400, None][rng.integers(2)], "assignment": "random"}
    result = run.sending(run.worker == 0, x=0.5, precision=1e12, n=10**9).pool(group=is_large, **fields)
    return result.interval, np.average(rates, weights=n)


@case
def a_group_with_hardly_a_pass_and_no_range(rng):
    rate, top, is_hardest = rng.uniform(0.002, 0.01), rng.choice([1, 100]), np.arange(200) < 10
    run = Run.of_passes(rng, np.where(is_hardest, rate, rng.uniform(0.04, 0.2)), 20, np.arange(200) % 20)
    return run.scaled(top).pool(group=is_hardest, value_range=None).by_group["g1"].interval, top * rate


@case
def scores_that_saturate_on_another_scale(rng):
    is_quiet, (low, high) = (
        rng.random(500) < rng.uniform(0.015, 0.12),
        [(0, 100), (1, 5), (-1, 1)][rng.integers(3)],
    )
    mean, error = np.where(is_quiet, rng.choice([0.001, 0.999]), 0.6), np.where(is_quiet, 4e-5, 0.04)
    x, precision = rng.normal(mean, error), 19 / rng.chisquare(19, 500) / error**2
    run = Run(x, precision, np.full(500, 20), np.arange(500), np.ones(500, bool)).scaled(high - low, low)
    return run.pool(value_range=(low, high), assignment="random").interval, run.mean


@case
def a_suite_dealt_at_random_to_its_own_workers(rng):
    is_hard, rate = np.arange(1000) < rng.integers(50, 200), rng.uniform(0.2, 0.5)
    level = np.where(is_hard, rate, 0.7)
    worker = np.where(
        is_hard, rng.integers(rng.choice([3, 10, 30]), size=1000), 30 + rng.integers(90, size=1000)
    )
    result = Run.of_passes(rng, rng.beta(10 * level, 10 - 10 * level), 20, worker).pool(
        group=is_hard, assignment="random"
    )
    return result.by_group["g1"].interval or (1, 0), rate


@case
def groups_of_one_shard(rng):
    ids = np.arange(rng.choice([10, 40, 200]))
    group = np.minimum(ids, len(ids) // rng.choice([1, 2]))
    run = Run.of_passes(rng, rng.beta(2, 2, len(ids)), 50, ids % 7)
    return run.pool(group=group, equal_groups=bool(rng.integers(2))).interval, 0.5


@case
def percent_scores_whose_failures_are_missing(rng):
    rates = np.where(np.arange(1000) < 18, 0, rng.uniform(0.7, 0.95))
    run = Run.of_passes(rng, rates, 20, rng.integers(100, size=1000)).scaled(100)
    return run.without(rates == 0).pool(value_range=None).interval, 100 * rates.mean()


@case
def a_comparison_with_suspects_both_cut_and_counted(rng):
    rates, worker = rng.beta(14, 6, 2000), rng.integers(600, size=2000)
    harm = np.where(worker < 60, rng.uniform(0.35, 0.45), 1)
    return compare(*(Run.of_passes(rng, rates * one, 20, worker) for one in (1, harm))).interval, 0


@case
def a_comparison_with_a_clipped_n(rng):
    is_large, n = two_sizes(rng, 200, 0.08)
    worker = np.where(is_large, rng.integers(2, size=200), 2 + np.arange(200) % 30)
    a, b = (Run.of_passes(rng, rates, n, worker) for rates in (0.6, np.where(is_large, 0.4, 0.68)))
    return compare(a, b, group=[None, is_large][rng.integers(2)]).interval, difference(a, b)


@case
def a_comparison_that_lacks_the_large_shards(rng):
    is_large, n = two_sizes(rng, 500, 0.02)
    a, b = (
        Run.of_passes(rng, one, n, rng.integers(50, size=500)) for one in (0.6, np.where(is_large, 0.3, 0.66))
    )
    fields = {
        "rollouts_per_shard": [400, None][rng.integers(2)],
        "group": [None, np.arange(500) % 3][rng.integers(2)],
    }
    return compare(a, b.without(is_large), **fields).interval, difference(a, b)


@case
def a_comparison_of_plans_that_differ_by_a_few_tasks(rng):
    passes, extra = 1.0 * (rng.random(1000) < 0.6), rng.integers(1, 6)
    gains, hangs = (passes == 0) & (rng.random(1000) < 0.03), (passes == 1) & (rng.random(1000) < 0.04)
    hangs[:extra] = gains[:extra] = False
    a, b = (Run.of_passes(rng, one, 1, np.arange(1000) % 50) for one in (passes, passes + gains - hangs))
    names = np.arange(1, 1001) << 20
    swapped = np.where(np.arange(1000) < extra, names << 12, names)
    found = compare(replace(a, sample=names), replace(b, sample=swapped).without(hangs))
    return found.interval, difference(a, b)


@case
def a_comparison_whose_pairs_agree_on_another_scale(rng):
    top, rate = rng.choice([10, 100]), rng.uniform(0.002, 0.02)
    a = Run.of_passes(rng, 0.5, 1, np.arange(100) % 8)
    b = a.sending(rng.random(100) < 2 * rate, x=1.0)
    return compare(
        a.scaled(top), b.scaled(top), value_range=[(0, top), None][rng.integers(2)]
    ).interval, top * rate


@case
def a_comparison_with_a_tiny_group_that_weighs_half(rng):
    rates = rng.beta(2, 2, (2, 200))
    a, b = (Run.of_passes(rng, one, 50, np.arange(200) % 20) for one in rates)
    return compare(a, b, group=np.arange(200) < rng.choice([2, 3]), equal_groups=True).interval, 0


@case
def a_look_whose_stragglers_are_large(rng):
    is_large, n = two_sizes(rng, 3000, 0.018)
    worker = np.where(is_large & (rng.random() < 0.5), np.arange(3000) % 2, 2 + rng.integers(100, size=3000))
    a, b = (
        Run.of_passes(rng, one, n, worker) for one in (0.6, np.where(is_large, 0.1, rng.uniform(0.66, 0.72)))
    )
    found = stop(a, b.without(is_large), rollouts_per_shard=[int(n.max()), None][rng.integers(2)])
    return found.interval, difference(a, b)


@case
def a_look_with_one_shard_of_each_small_group(rng):
    size, small = [(10, 100), (20, 57), (4, 150), (30, 5)][rng.integers(4)]
    group = np.minimum(np.arange(size * small + 1500) // size, small)
    run = Run.of_passes(rng, rng.uniform(0.1, 0.9, len(group)), 500, rng.integers(8, size=len(group)))
    fields = {"rollouts_per_shard": 500, "equal_groups": True, "own_scores": bool(rng.integers(2))}
    result = run.pool(group=group, stop=Goal(rng.choice([0.03, 0.06])), **fields)
    return result.interval, np.mean(np.bincount(group, run.x) / np.bincount(group))


@case
def a_tenth_of_the_workers_lying_on_some_shards(rng):
    x, worker = rng.standard_normal(2000), rng.integers(600, size=2000)
    x += rng.uniform(5, 9) * (worker < 60) * (rng.random(2000) < rng.uniform(0.25, 0.5))
    return pool(x, 1.0, 20, workers=worker).interval, 0


@case
def workers_that_send_plausible_zeros(rng):
    shards, fleet, broken = [(2000, 600, 30), (2000, 200, 2), (200, 30, 1), (500, 50, 1)][rng.integers(4)]
    rates = rng.beta(0.5, rng.uniform(0.5, 1.5), shards)
    run = Run.of_passes(rng, rates, 20, rng.integers(fleet, size=shards))
    return run.sending(run.worker < broken, x=0.0, precision=np.inf).pool().interval_these_tasks, rates.mean()


def uneven_shards_in_far_groups(rng):
    group, n = np.arange(1500) % 2, rng.choice([rng.integers(1, 30), 100], 1500)
    rates, fields = np.where(group, 0.03, 0.97), {"group": group, "rollouts_per_shard": 100}
    return *(Run.of_passes(rng, one, n, rng.integers(300, size=1500)) for one in (rates, 1 - rates)), fields


@case
def a_look_that_must_estimate_its_groups_shares(rng):
    run, _, fields = uneven_shards_in_far_groups(rng)
    return run.pool(stop=Goal(rng.uniform(0.05, 0.1)), **fields).interval, run.mean


@case
def a_verdict_that_must_estimate_its_groups_shares(rng):
    a, b, fields = uneven_shards_in_far_groups(rng)
    return stop(a, b, **fields).interval, difference(a, b)


@case
def a_lie_in_a_metric_that_tests_no_worker(rng):
    worker, cost = rng.integers(rng.choice([4, 12, 40]), size=400), rng.normal(2, 0.3, 400)
    x = {"score": rng.standard_normal(400), "cost": np.where(worker == 0, rng.choice([10, 1000]), cost)}
    return pool(x, 1.0, 20, workers=worker).metrics["cost"].interval, 2


def large_shards_with_no_score(rng, shards):
    """Two runs, and the second as it was reported. The large shards may be a group, or in several."""
    is_large, n = two_sizes(rng, shards, 0.02)
    worker = np.where(is_large & (rng.random() < 0.3), 0, rng.integers(50, size=shards))
    a, b = (Run.of_passes(rng, one, n, worker) for one in (0.6, np.where(is_large, 0.05, 0.68)))
    lacking = replace(b, blank=is_large).without(
        is_large & (rng.random(shards) < rng.choice([0, 0.3])) & (is_large.cumsum() > 1)
    )
    group = [None, is_large, np.arange(shards) % 3][rng.integers(3)]
    return replace(a, blank=n < 0), b, lacking, {"group": group, "own_scores": bool(rng.integers(2))}


@case
def a_job_whose_large_shards_have_no_score(rng):
    _, b, lacking, fields = large_shards_with_no_score(rng, 600)
    return lacking.pool(**fields).interval, b.mean


@case
def a_comparison_whose_large_shards_have_no_score(rng):
    a, b, lacking, fields = large_shards_with_no_score(rng, 600)
    return compare(a, lacking, **fields).interval, difference(a, b)


@case
def a_look_whose_large_shards_have_no_score(rng):
    a, b, lacking, fields = large_shards_with_no_score(rng, 1500)
    return stop(a, lacking, **fields).interval, difference(a, b)


@case
def an_unpaired_comparison_whose_missing_shards_scored_the_least(rng):
    is_large = rng.permutation(300) < rng.integers(40, 120)
    n, is_missing = (
        np.where(is_large, 400, rng.choice([2, 10])),
        is_large & (is_large.cumsum() > rng.integers(3, 6)),
    )
    a = Run.of_passes(rng, rng.beta(3, 2, 300), n, np.arange(300) % 50)
    b = Run.of_passes(rng, rng.beta(3, 2, 300) * ~is_missing, n, np.arange(300) % 50)
    jobs = [one.closed(rollouts_per_shard=400)[0] for one in (a, b.without(is_missing))]
    return compare_jobs(jobs[0], None, jobs[1], None).interval, -0.6 * np.average(is_missing, weights=n)


def a_quiet_suite(rng):
    """On workers of its own, beside a noisy one. Its tasks may differ, and its scores may be whole."""
    shards, n, noise = rng.choice([200, 1000]), rng.choice([5, 20]), rng.choice([0.3, 2, 10])
    is_quiet = np.arange(shards) < rng.choice([0.015, 0.05, 0.2, 0.4]) * shards
    steady = rng.normal(500, rng.choice([0, 50]), (shards, 1)) + rng.normal(0, noise, (shards, n))
    scores = np.where(is_quiet[:, None], steady, rng.lognormal(11, 0.5, (shards, n)))
    worker = np.where(is_quiet, np.arange(shards) % rng.choice([1, 3, 20]), rng.integers(20, 100, shards))
    return Run.of_rollouts(np.round(scores, rng.choice([0, 6])), worker), is_quiet


@case
def a_quiet_group_on_its_own_workers(rng):
    run, is_quiet = a_quiet_suite(rng)
    result = run.pool(group=is_quiet, value_range=None, assignment=str(rng.choice(["unknown", "random"])))
    return result.interval, run.mean


@case
def a_quiet_suite_that_is_not_declared(rng):
    run, is_quiet = a_quiet_suite(rng)
    is_small = is_quiet.mean() <= 0.02  # as one worker's fault may be
    return run.pool(group=is_quiet if is_small else None, value_range=None).interval, run.mean


@case
def tasks_that_run_into_a_time_limit(rng):
    shards, n = rng.choice([200, 1000]), rng.choice([4, 20])
    is_hung = rng.random((shards, 1)) < rng.choice([0.002, 0.015, 0.1])
    limit = (
        600
        + rng.choice([0, 1]) * rng.random((shards, 1))
        + rng.choice([0.001, 0.01]) * rng.random((shards, n))
    )
    scores = np.where(is_hung, np.round(limit, rng.choice([3, 9])), rng.uniform(10, 50, (shards, n)))
    run = Run.of_rollouts(scores, rng.integers(rng.choice([shards // 3, 10**6]), size=shards))
    fields = {
        "value_range": [(0, 3600), None][rng.integers(2)],
        "assignment": str(rng.choice(["unknown", "random"])),
    }
    return run.pool(**fields).interval, 30 + (scores[:, 0] - 30)[is_hung[:, 0]].sum() / shards


def tasks_whose_rollouts_agree(rng):
    shards = rng.choice([30, 100, 500])
    rate, n = rng.uniform(0.3, 5) / shards, [5, 20, rng.integers(2, 40, shards)][rng.integers(3)]
    fields = {"own_scores": bool(rng.integers(2)), "group": [None, np.arange(shards) % 3][rng.integers(2)]}
    return rng.random(shards), rate, n, fields


@case
def rare_tasks_whose_rollouts_all_pass(rng):
    levels, rate, n, fields = tasks_whose_rollouts_agree(rng)
    return Run.of_passes(rng, 1.0 * (levels < rate), n, np.arange(len(levels)) % 8).pool(
        **fields
    ).interval, rate


@case
def rare_tasks_among_many_small_groups(rng):
    levels, rate, n, _ = tasks_whose_rollouts_agree(rng)
    ids = np.arange(len(levels))
    return Run.of_passes(rng, 1.0 * (levels < rate), n, 0).pool(
        group=ids // rng.choice([1, 2, 5])
    ).interval, rate


@case
def rare_tasks_whose_rollouts_all_flip(rng):
    levels, rate, n, fields = tasks_whose_rollouts_agree(rng)
    a, b = (
        Run.of_passes(rng, 1.0 * (levels < 0.6 + one), n, np.arange(len(levels)) % 8) for one in (0, rate)
    )
    return compare(a, b, **fields).interval, rate


@case
def a_fixed_benchmark_in_small_groups(rng):
    ids, size = np.arange(rng.choice([60, 300])), rng.choice([1, 2, 3, 5])
    rates = rng.uniform(0.3, 0.7, len(ids))[ids // size]
    run = Run.of_passes(rng, rates, np.where(rng.random(len(ids)) < rng.choice([0, 0.3]), 4, 1), ids % 7)
    return run.pool(group=ids // size, own_scores=True).interval_these_tasks, np.average(rates, weights=run.n)


def skewed_scores(rng, shards):
    """With their mean."""
    sigma = rng.uniform(0.7, 1.3)
    return [
        (rng.beta(0.3, 2.7, shards), 0.1),
        (1 - rng.beta(0.5, 4.5, shards), 0.9),
        (rng.exponential(1, shards), 1),
        (rng.lognormal(0, sigma, shards), np.exp(sigma**2 / 2)),
    ][rng.integers(4)]


@case
def a_small_group_of_skewed_scores(rng):
    size, groups = rng.choice([2, 3, 5, 10, 20, 50]), rng.choice([10, 50])
    (x, mean), group = skewed_scores(rng, size * groups), np.arange(size * groups) // size
    scale = rng.lognormal(0, rng.choice([0, 0.7]) * (x.max() > 1), groups)
    return pool(x * scale[group], None, 1, groups=group, own_scores=True).by_group[
        "0"
    ].interval, mean * scale[0]


@case
def a_small_job_of_heavy_tailed_costs(rng):
    sigma = rng.uniform(1, 1.4)
    x, mean = rng.lognormal(0, sigma, rng.choice([30, 60, 200])), np.exp(sigma**2 / 2)
    return pool(x, None, 1, workers=np.arange(len(x)) % 10, own_scores=bool(rng.integers(2))).interval, mean


@case
def a_small_job_of_costs_in_groups_of_three(rng):
    result = pool(rng.lognormal(0, 1, 30), None, 1, groups=np.arange(30) // 3, own_scores=True)
    return result.interval, np.exp(0.5)


@case
def one_shard_workers_that_pile_up_at_an_end(rng):
    shards, mean = rng.choice([500, 2000]), rng.uniform(0.35, 0.65)
    sharpness = rng.choice([6, 20, 1000])
    run = Run.of_passes(
        rng, rng.beta(sharpness * mean, sharpness * (1 - mean), shards), 20, np.arange(shards)
    )
    is_broken = rng.random(shards) < rng.uniform(0.05, 0.12)
    return run.sending(is_broken, x=rng.integers(2), precision=np.inf).pool().interval, mean


# These missed in only a tenth of their jobs or so, which few trials would not show.
SUBTLE = {
    a_small_job_of_costs_in_groups_of_three,
    an_unpaired_comparison_whose_missing_shards_scored_the_least,
    rare_tasks_whose_rollouts_all_flip,
    a_small_group_of_skewed_scores,
    a_small_job_of_heavy_tailed_costs,
}


@pytest.mark.parametrize("draw", CASES)
def test_the_interval_covers(draw):
    trials = max(TRIALS, 400) if draw in SUBTLE else TRIALS
    covered = np.mean([holds(*draw(np.random.default_rng([trials, seed]))) for seed in range(trials)])
    print(f"{draw.__name__}: {covered:.1%}")
    assert covered >= 0.95 - 2.5 * (0.95 * 0.05 / trials) ** 0.5
