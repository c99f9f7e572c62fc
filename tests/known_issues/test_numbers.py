"""Wrong figures that remain. Most of these reports could also come from a world where the figure is right."""

import numpy as np
import pytest

from clippool import pool
from clippool.model.stop import Goal
from tests.pooling.worlds import Run, compare, holds

IDS = np.arange(2000)


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def rng():
    return np.random.default_rng(0)


@known("anonymous lies with no gap look like a skewed score")
def test_a_tenth_of_anonymous_reports_lying_by_four_deviations(rng):
    assert holds(pool(rng.standard_normal(2000) + 4 * (rng.random(2000) < 0.1), 1.0, 20).interval, 0)


@known("a group's few workers that agree look like a hard suite")
def test_three_liars_that_run_one_group(rng):
    is_theirs = IDS < 60
    worker = np.where(is_theirs, IDS % 3, 3 + IDS % 100)
    result = pool(rng.standard_normal(2000) + 20 * is_theirs, 1.0, 20, workers=worker, groups=IDS // 60)
    assert holds(result.interval, 0)


@known("slow machines look like broken workers")
def test_a_first_metric_that_depends_on_the_machine(rng):
    seconds = rng.normal(10, 1, 2000) + 10 * (IDS % 100 < 10)
    assert holds(pool(seconds, 1.0, 20, workers=IDS % 100, assignment="random").interval, seconds.mean())


@known("with no range, nothing limits a missing score")
def test_the_costliest_shards_missing_with_no_range(rng):
    costs = np.sort(rng.lognormal(0, 2, 2000))
    assert holds(pool(costs[:1960], 1.0, 20, total_shards=2000).interval, costs.mean())


@known("a few plausible lies look like chance")
def test_plausible_zeros_from_workers_that_ran_one_shard_each(rng):
    rates = rng.beta(0.5, 0.5, 2000)
    run = Run.of_passes(rng, rates, 20, IDS).sending(IDS < 60, x=0.0, precision=np.inf)
    assert holds(run.pool().interval_these_tasks, rates.mean())


@known("five skewed costs show neither their tail nor how they changed")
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


@known("a vast honest score looks like a lie")
def test_an_honest_score_a_million_times_the_rest(rng):
    x = np.where(IDS == 0, 1e6, rng.normal(1, 0.1, 2000))
    assert holds(pool(x, 100.0, 20, workers=IDS % 600).interval, x.mean())


@known("one task with many rollouts looks like a whole suite")
def test_groups_of_one_task_with_many_rollouts():
    def covers(rng):
        return holds(Run.of_passes(rng, rng.beta(2, 2, 20), 500, -1).pool(group=IDS[:20]).interval, 0.5)

    assert sum(covers(np.random.default_rng(seed)) for seed in range(20)) >= 16


@known("a queue of two workers looks like two broken ones")
def test_an_undeclared_suite_that_two_workers_ran(rng):
    is_hard = IDS < 100
    worker = np.where(is_hard, rng.integers(2, size=2000), rng.integers(2, 40, size=2000))
    assert not Run.of_passes(rng, np.where(is_hard, 0.1, 0.7), 20, worker).pool().suspect_workers


@known("with no names, nothing shows that the tasks differ")
def test_jobs_of_one_size_that_ran_other_tasks(rng):
    assert not compare(*(Run.of_passes(rng, rng.random(100), 20, -1) for _ in "ab")).paired


@known("one report can make the job run on, into shards that may have any score")
def test_a_stopped_jobs_bound_is_closer_than_the_range(rng):
    result = Run.of_passes(rng, 0.5, 20, IDS % 600).pool(stop=Goal(0.05), rollouts_per_shard=20)
    assert result.clip_bound < 0.25


@known("where honest scores thicken toward an end, more reports there look like more such tasks")
def test_a_tenth_of_one_shard_workers_sending_zeros_where_many_tasks_score_zero(rng):
    run = Run.of_passes(rng, rng.beta(0.5, 0.5, 2000), 20, IDS)
    assert holds(run.sending(IDS % 10 == 0, x=0.0, precision=np.inf).pool().interval, 0.5)


@known("a wrong unit that no worker sends twice looks like rare costly tasks")
def test_ten_workers_that_each_send_one_shard_in_the_wrong_unit(rng):
    x = rng.normal(120, 10, 2000) * np.where(IDS < 10, 1000, 1)
    assert pool(x, 0.01, 20, workers=IDS % 500).estimate == pytest.approx(120, abs=2)


@known("a small sample need not show how heavy its tail is")
def test_thirty_costs_whose_mean_rests_on_rare_tasks():
    def covers(rng):
        return holds(pool(rng.lognormal(0, 2, 30), None, 1, own_scores=True).interval, np.exp(2))

    assert sum(covers(np.random.default_rng(seed)) for seed in range(200)) >= 186


@known("two tasks that agree look like a group whose tasks are alike")
def test_an_equal_group_of_two_skewed_tasks_beside_tasks_that_are_alike():
    def covers(rng):
        run = Run.of_passes(rng, np.append(rng.beta(20, 20, 300), rng.beta(0.3, 1, 2)), 20, IDS[:302] % 8)
        return holds(run.pool(group=IDS[:302] >= 300, equal_groups=True).interval, (0.5 + 0.3 / 1.3) / 2)

    assert sum(covers(np.random.default_rng(seed)) for seed in range(200)) >= 186


@known("a few failures in one suite look like chance")
def test_a_worker_that_halves_its_passes_on_fifteen_tasks_of_one_suite():
    def covers(rng):
        worker, group = rng.integers(4, size=180), IDS[:180] // 60
        run = Run.of_passes(rng, np.where((worker == 0) & (group == 0), 0.3, 0.6), 2, worker)
        return holds(run.pool(group=group).by_group["g0"].interval, 0.6)

    assert sum(covers(np.random.default_rng(seed)) for seed in range(200)) >= 186


@known("an odd rollout or two suggest that rollouts differ one by one")
def test_rare_tasks_that_always_pass_beside_a_rollout_that_passed_by_luck():
    x = np.where(IDS[:100] == 0, 0.05, 0.0)  # a fifth of samples meet none of the 1.5% of tasks that pass
    assert holds(pool(x, np.where(x, 400, np.inf), 20, value_range=(0, 1)).interval, 0.015)


@known("a vast n with no score looks like a large shard whose judge timed out")
def test_one_report_with_a_false_n_and_no_score_costs_no_width(rng):
    x = rng.normal(0.6, 0.1, 2000)
    n = {"pass": np.where(IDS == 0, 30000, 20), "safe": np.where(IDS == 0, 0, 20)}
    assert np.ptp(pool({"pass": x, "safe": x}, 100.0, n).metrics["safe"].interval) < 0.2


@known("one suite's rollouts that differ one by one suggest that another's do")
def test_rare_tasks_that_always_pass_beside_a_suite_whose_rollouts_do_not_go_together(rng):
    is_quiz = IDS[:530] >= 30  # two fifths of samples meet none of the 3% of the other tasks that pass
    run = Run.of_passes(rng, 0.7 * is_quiz, np.where(is_quiz, 2, 20), IDS[:530] % 8)
    assert holds(run.pool(group=is_quiz).by_group["g0"].interval, 0.03)
