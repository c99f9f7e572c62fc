"""The intervals of small samples, and of small or tied groups."""

import numpy as np
import pytest
from scipy import stats

from clippool import pool
from tests.pooling.worlds import Run, compare, holds

IDS = np.arange(2000)


@pytest.fixture
def rng():
    return np.random.default_rng(0)


@pytest.mark.slow
@pytest.mark.parametrize("tasks", [5, 20, 89])
def test_single_passes_get_clopper_and_pearsons_interval(tasks):
    for passes in range(tasks + 1):
        exact = stats.binomtest(passes, tasks).proportion_ci()
        assert pool(1.0 * (IDS[:tasks] < passes), None, 1).interval == pytest.approx(
            exact, abs=0.04 * np.ptp(exact)
        )


def test_three_moments_give_the_quantile_that_random_weights_do(rng):
    for x in rng.beta(0.3, 2, 12), rng.beta(5, 5, 40), rng.beta(4, 0.5, 300):
        weights = rng.dirichlet(np.ones(len(x) + 1), 20_000)
        drawn = [np.quantile(weights @ np.append(x, end), level) for end, level in ((0, 0.025), (1, 0.975))]
        found = pool(x, None, 1, value_range=(0, 1), own_scores=True).interval
        assert found == pytest.approx(drawn, abs=0.03 * np.ptp(drawn))


def test_a_range_far_wider_than_the_scores_costs_no_width(rng):
    costs = rng.lognormal(0, 0.5, 200)
    assert pool(costs, None, 1, value_range=(0, 1000)).interval == pool(costs, None, 1).interval


def test_scores_that_only_come_near_1_are_not_taken_for_pass_rates():
    assert np.ptp(pool(0.99999991 + IDS % 2 * 1.5e-8, 1e16, 20).interval) < 1e-8


def test_a_costly_suite_does_not_widen_the_comparison_of_a_cheap_one_whose_tasks_are_alike(rng):
    costs = np.repeat([1, 100], 5)[:, None]
    a, b = (Run.of_rollouts(by * costs * rng.gamma(100, 0.01, (10, 10)), IDS[:10]) for by in (1, 0.8))
    found = compare(a, b, group=IDS[:10] // 5, value_range=None, own_scores=True)
    assert np.ptp(found.by_group["g0"].interval) < 0.2


@pytest.mark.slow
@pytest.mark.parametrize(("sigma", "by", "others", "shape"), [(1.5, 1.1, 1.1, 10), (1, 0.8, 2, 100)])
def test_a_comparison_of_groups_of_five_skewed_costs(sigma, by, others, shape):
    def covered(rng):
        costs, group = rng.lognormal(0, sigma, 100), IDS[:100] // 5
        a, b = (
            Run.of_rollouts((own * costs)[:, None] * rng.gamma(shape, 1 / shape, (100, 10)), group)
            for own in (1, np.where(group % 2, by, others))
        )
        found = compare(a, b, group=group, value_range=None, own_scores=True).by_group
        return [holds(found[f"g{at}"].interval, (by - 1) * np.exp(sigma**2 / 2)) for at in range(1, 20, 2)]

    assert np.mean([covered(np.random.default_rng(seed)) for seed in range(200)]) >= 0.93


def test_groups_of_one_task_with_many_rollouts():
    def covers(rng):
        return holds(Run.of_passes(rng, rng.beta(2, 2, 20), 500, -1).pool(group=IDS[:20]).interval, 0.5)

    assert sum(covers(np.random.default_rng(seed)) for seed in range(20)) >= 16


@pytest.mark.slow
def test_an_equal_group_of_two_skewed_tasks_beside_tasks_that_are_alike():
    def covers(rng):
        run = Run.of_passes(rng, np.append(rng.beta(20, 20, 300), rng.beta(0.3, 1, 2)), 20, IDS[:302] % 8)
        return holds(run.pool(group=IDS[:302] >= 300, equal_groups=True).interval, (0.5 + 0.3 / 1.3) / 2)

    assert sum(covers(np.random.default_rng(seed)) for seed in range(200)) >= 186


@pytest.mark.slow
def test_a_worker_that_halves_its_passes_on_fifteen_tasks_of_one_suite():
    def covers(rng):
        worker, group = rng.integers(4, size=180), IDS[:180] // 60
        run = Run.of_passes(rng, np.where((worker == 0) & (group == 0), 0.3, 0.6), 2, worker)
        return holds(run.pool(group=group).by_group["g0"].interval, 0.6)

    assert sum(covers(np.random.default_rng(seed)) for seed in range(200)) >= 186


def test_rare_tasks_that_always_pass_beside_a_rollout_that_passed_by_luck():
    x = np.where(IDS[:100] == 0, 0.05, 0.0)  # a fifth of samples meet none of the 1.5% of tasks that pass
    assert holds(pool(x, np.where(x, 400, np.inf), 20, value_range=(0, 1)).interval, 0.015)


def test_rare_tasks_that_always_pass_beside_a_suite_whose_rollouts_do_not_go_together(rng):
    is_quiz = IDS[:530] >= 30  # two fifths of samples meet none of the 3% of the other tasks that pass
    run = Run.of_passes(rng, 0.7 * is_quiz, np.where(is_quiz, 2, 20), IDS[:530] % 8)
    assert holds(run.pool(group=is_quiz).by_group["g0"].interval, 0.03)


@pytest.mark.parametrize("rollouts", [8, 20, 89])
def test_the_passes_of_a_jobs_only_shard_get_clopper_and_pearsons_interval(rollouts):
    for passes in range(rollouts + 1):
        exact, x = stats.binomtest(passes, rollouts).proportion_ci(), passes / rollouts
        result = pool([x], (rollouts - 1) / (x * (1 - x)) if 0 < x < 1 else None, rollouts)
        assert (
            result.interval == result.interval_these_tasks == pytest.approx(exact, abs=0.04 * np.ptp(exact))
        )


def test_an_only_shard_whose_mean_just_looks_like_a_pass_rate_keeps_its_claimed_error():
    assert pool([0.5], 10_000, 100).interval == pytest.approx((0.48, 0.52), abs=0.001)


@pytest.mark.parametrize("far", [100, 37.5, -37.5])
@pytest.mark.parametrize("groups", [None, IDS[:40] % 2])
def test_scores_that_look_like_passes_once_the_far_ones_are_cut_do_not_bound_those(far, groups):
    result = pool(far * (IDS[:40] < 2), None, 1, groups=groups)
    assert (result.estimate, result.other_reading) == (0, pytest.approx(far / 20))
    assert holds(result.interval, far / 10)


def test_costly_tasks_that_both_jobs_cut_still_show_what_a_cheap_group_may_lack(rng):
    costs = np.where(IDS[:30] % 15 == 14, 15, rng.gamma(20, 0.05, 30))[:, None]
    a, b = (Run.of_rollouts(by * costs * rng.gamma(100, 0.01, (30, 6)), IDS[:30] % 4) for by in (1, 0.7))
    assert a.pool(group=IDS[:30] // 5, value_range=None).doubts[0].cause == "far_cut"
    assert holds(compare(a, b, group=IDS[:30] // 5, value_range=None).by_group["g0"].interval, -0.3 * 2.4)
