import math

import numpy as np
import pytest
from scipy import stats

from benchmarks.sweeps import MAX_COST, evaluation, folded, groups_of, rollouts, with_rollouts
from clippool import Invalid, compare, compare_figures, figures


def job_of(passed, cost, workers=0, shards=None, **fields):
    shards, fields = (
        np.arange(len(passed)) if shards is None else shards,
        {"own_scores": np.ndim(workers) == 0} | fields,
    )
    return folded(passed, cost, workers + np.zeros(passed.shape, int), passed < 0, shards, **fields)


@pytest.fixture(scope="module")
def scores():
    return [own for _, *own in rollouts(np.random.default_rng(0), [0, 0.05], 400, 0)]


@pytest.mark.slow
def test_passes_of_k_are_inspects(scores):
    from inspect_ai import scorer

    passed = scores[0][0]
    for name, reducer in (
        ("pass@5", scorer.pass_at(5)),
        ("pass^3", scorer.pass_k(3)),
        ("pass@1", scorer.mean_score()),
    ):
        by_task = [reducer([scorer.Score(value=one) for one in row]).value for row in passed.tolist()]
        found = figures(evaluation("a", passed), name)[name]
        assert (found.estimate, found.stderr) == pytest.approx((np.mean(by_task), stats.sem(by_task)))


@pytest.mark.slow
def test_a_ratio_and_its_difference_agree_with_the_bootstrap(scores):
    jobs, columns = [job_of(*own) for own in scores], [one.mean(1) for own in scores for one in own]

    def ratios(passed, cost, later_passed, later_cost, axis):
        before = cost.mean(axis) / passed.mean(axis)
        return np.array([before, later_cost.mean(axis) / later_passed.mean(axis) - before])

    usual = np.array(stats.bootstrap(columns, ratios, paired=True, rng=0).confidence_interval).T
    found = figures(jobs[0], "cost/pass")["cost/pass"], compare_figures(*jobs, "cost/pass")["cost/pass"]
    for one, ends in zip(found, usual, strict=True):
        assert one.interval == pytest.approx(ends, abs=0.06 * np.ptp(ends))


def test_a_quantile_of_one_rollout_a_task_has_the_exact_interval(scores):
    passed, cost = (own[:, :1] for own in scores[0])
    found = figures(job_of(passed, cost), "p90(cost)")["p90(cost)"]
    assert found.estimate == np.quantile(cost, 0.9, method="inverted_cdf")
    ranks = np.sort(cost[:, 0]).searchsorted
    assert ranks(found.interval) == pytest.approx(
        ranks(stats.quantile_test(cost[:, 0], p=0.9).confidence_interval()), abs=1
    )


def test_a_quantiles_end_has_the_scatter_that_its_lost_draws_may_have(scores, monkeypatch):
    monkeypatch.setattr("clippool.analysis.columns.RANK_STEP", 1.0002)  # so that no end is rounded outward
    passed, cost = scores[0]
    lost = cost > np.quantile(cost, 0.97)
    rerun = folded(
        passed, np.where(lost, 1, cost), np.zeros(cost.shape, int), lost, np.arange(400), own_scores=True
    )
    found, true = (figures(job, "p95(cost)")["p95(cost)"] for job in (rerun, job_of(passed, cost)))
    assert found.interval[1] == true.interval[1]


def test_an_end_that_the_tasks_cannot_show_is_open(scores):
    passed, cost = (own[:12].copy() for own in scores[0])
    passed[1:] = 0
    found = figures(job_of(passed, cost), "cost/pass", "p99(seconds)", "p99(cost)")
    assert [one.interval[1] for one in found.values()] == [math.inf, math.inf, MAX_COST]


def test_a_mean_and_its_slices_agree_with_the_job_and_with_compare():
    a, b = with_rollouts(np.random.default_rng(1), [0, 0.05], 400, "missing")
    tags = {"third": range(2, 400, 5)}
    mean, change, usual = (
        figures(a, tags=tags)["mean"],
        compare_figures(a, b, tags=tags)["mean"],
        compare(a, b),
    )
    assert mean.estimate == pytest.approx(a.result.estimate) and change.interval == usual.interval
    assert mean.interval == pytest.approx(a.result.interval, abs=0.003)
    assert mean.by_tag["third"] == mean.by_group["s2"]
    assert change.by_tag["third"].interval == pytest.approx(usual.by_group["s2"].interval, abs=0.002)


def test_lost_draws_and_a_cut_workers_rollouts_may_have_had_any_score():
    rng, shards = np.random.default_rng(2), np.arange(400)
    passed, cost = 1.0 * (rng.random((400, 10)) < 0.9), 1 + rng.random((400, 10))
    workers, names = rng.integers(20, size=(400, 10)), ("pass^3", "p3(cost)")
    true = figures(job_of(passed, cost), *names)
    spoiled = passed * (workers > 0), cost * (workers > 0)
    cut = figures(job_of(*spoiled, workers), *names)
    lost = figures(folded(*spoiled, 0 * workers, workers == 0, shards, own_scores=True), *names)
    for name, one in true.items():
        assert cut[name].estimate == pytest.approx(one.estimate, abs=0.02)
        assert lost[name].estimate < one.interval[0] < one.estimate < lost[name].interval[1]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_no_one_report_moves_a_figure_past_its_bound(seed):
    rng, tasks, suites = np.random.default_rng(seed), 150, seed % 2 * 3
    [(_, passed, cost)] = rollouts(rng, [0.3], tasks, suites)
    workers = rng.integers([10, 100][seed // 2 % 2], size=(tasks, 1))
    passed *= workers > 0

    def of(*columns):
        job, names = job_of(*columns, groups=groups_of(tasks, suites)), ("pass^3", "p80(cost)", "mean")
        found = figures(job, *names, tags={"half": range(75)}, by_group=False)
        return [
            *found.values(),
            found["mean"].by_tag["half"],
            *figures(job, "cost/pass", by_group=False).values(),
        ]

    here = of(passed, cost, workers)
    assert here[0].clip_bound < 0.5
    for trial in range(6):
        at, other = (
            rng.choice(np.flatnonzero(workers <= rng.choice([1, 100]))),
            [passed.copy(), cost.copy(), workers.copy()],
        )
        other[0][at], other[1][at], other[2][at] = trial % 2, rng.choice([0, 8, MAX_COST]), rng.integers(3)
        for one, moved in zip(
            here, of(*other, None if trial else np.delete(np.arange(tasks), at)), strict=True
        ):
            assert one.clip_bound is None or abs(moved.estimate - one.estimate) <= one.clip_bound


@pytest.mark.parametrize(
    ("name", "tags", "why"),
    [
        ("pass@11", None, "k from 1 to 10"),
        ("pass@0", None, "k from 1 to 10"),
        ("pass@2(cost)", None, "scores of 0 or 1"),
        ("p0", None, "is no figure"),
        ("p95/pass", None, "is no figure"),
        ("p95(tokens)", None, "no metric named 'tokens'"),
        ("mean(seconds)", None, "no metric named 'seconds'"),
        ("mean", {"x": [400]}, "no task 400"),
        ("mean", {"x": ["t1"]}, "no task 't1'"),
    ],
)
def test_a_bad_question_gets_a_clear_error(scores, name, tags, why):
    with pytest.raises(Invalid, match=why):
        figures(job_of(*scores[0]), name, tags=tags)


def test_the_room_for_one_wrong_worker_is_in_each_figures_own_unit():
    random = np.random.default_rng(0)
    workers, cost = random.integers(1, 3, (400, 8)), random.uniform(0.4, 0.6, (400, 8)) * MAX_COST
    passed = 1.0 * (random.random((400, 8)) < np.where(workers == 1, 0.07, 0.1))
    job = job_of(passed, cost, workers, task="t:run")
    found = figures(job, "pass@4", "cost/pass", "p50(cost)", by_group=False)
    assert found["pass@4"].interval[1] > 1 - 0.9**4 and found["cost/pass"].interval[0] < 5 * MAX_COST
    assert np.ptp(found["p50(cost)"].interval) < 0.03 * MAX_COST
