"""Tests and intervals on ties, small groups, unequal rollouts and lost draws."""

import math
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import stats

from benchmarks.compare import final_job, job_of
from benchmarks.sweeps import evaluation, folded
from clippool import LostDraw, compare, compare_figures, figures, gate, plan, rank, read_files, regressed
from clippool.analysis import deals
from clippool.analysis.evaluation import Evaluation, Singles
from clippool.model.stop import Goal
from tests.commands import as_csv, as_json
from tests.pooling.worlds import Run


def own(name, scores, **fields):
    found, flat = evaluation(name, scores, **{"own_scores": True} | fields), scores.reshape(-1, 1)
    found.singles = Singles(
        np.indices(scores.shape)[0].ravel(), flat, flat[:, 0], np.full(len(flat), "", object)
    )
    return found


def with_draws(scores, seconds, ages):
    job, reports = final_job(scores, None, value_range=(0, 1))
    lost = [
        tuple(LostDraw(at, "preempted", age) for at, age in enumerate(row) if age) for row in ages.tolist()
    ]
    columns = zip(reports, scores.tolist(), seconds.tolist(), lost, strict=True)
    told = [replace(one, scores=x, seconds=lengths, lost=draws) for one, x, lengths, draws in columns]
    return Evaluation.of(*job_of(job.spec, told))


def test_other_tasks_preemptions_list_no_task_as_regressed():
    rng = np.random.default_rng(0)
    scores = np.repeat(rng.choice([0, 0.5, 1], (300, 1)), 20, axis=1)
    scores[::2] = rng.choice([0, 0.5, 1], (150, 20))
    seconds = rng.lognormal(0, 0.5, (2, 300, 20)) * (180 - 120 * scores)
    a, b = (with_draws(scores, one, 400 * (rng.random(one.shape) < 0.02)) for one in seconds)
    assert not regressed(a, b).listed


def test_passes_in_percent_are_no_surer_than_fishers_test_with_fewer_rollouts():
    before = 100.0 * (np.arange(20) < np.arange(10, 21)[:, None])
    found = regressed(own("a", before, value_range=None), own("b", 0 * before[:, :4], value_range=None))
    for task in found.tasks:
        passes = round(task.a / 5)
        exact = stats.fisher_exact([[0, 4], [passes, 20 - passes]], "less").pvalue
        assert task.p >= exact * (1 - 1e-9)
    assert found.tasks[0].p == pytest.approx(1 / math.comb(24, 4))


@pytest.mark.parametrize("seed", range(20))
def test_the_permutation_test_counts_every_deal(seed):
    rng = np.random.default_rng(seed)
    before, after = (rng.normal(mean, 1, rng.integers(2, 9)).round(seed % 3) for mean in (1, 0))
    sums = [sum(one) for one in combinations([*before, *after], len(after))]
    exact = np.mean(np.array(sums) <= after.sum() + 1e-9)
    assert deals.p_of_fall(before.tolist(), after.tolist()) == pytest.approx(exact)


def test_three_rollouts_below_all_of_twenty_five_are_as_sure_as_their_one_deal():
    rng = np.random.default_rng(0)
    a, b = rng.uniform(0.2, 1, (100, 25)), rng.uniform(0.2, 1, (100, 3))
    b[:3] = 0
    found = regressed(own("a", a), own("b", b))
    assert found.to_rerun == [0, 1, 2] and found.tasks[2].p == pytest.approx(1 / math.comb(28, 3))


def test_a_fall_to_partial_credit_is_listed_among_passes():
    rng = np.random.default_rng(0)
    a, b = 1.0 * (rng.random((2, 200, 20)) < rng.random((200, 1)))
    a[:5], b[:5] = 1, rng.choice([0, 0.1], (5, 20))
    assert regressed(evaluation("a", a), evaluation("b", b)).to_rerun == list(range(5))


def test_a_rerun_of_a_tasks_only_rollout_may_have_had_any_length():
    seconds = np.arange(1.0, 201)[:, None]
    job = with_draws(scores := seconds % 2, seconds, 500 * (seconds % 5 == 0))
    job.singles = Singles(np.arange(200), scores, seconds[:, 0], np.full(200, "", object))
    assert figures(job, "p90(seconds)")["p90(seconds)"].interval[1] == math.inf


def test_two_medians_on_either_side_of_a_tie_show_no_difference():
    ease = np.linspace(-2, 2, 400)[:, None] + np.linspace(-0.2, 0.2, 5)
    a, b = (own("run", np.rint(ease + middle).clip(1, 5), value_range=(1, 5)) for middle in (3.49, 3.51))
    found = compare_figures(a, b, "median")["median"]
    assert found.difference == 1 and found.interval[0] <= 0


@pytest.mark.parametrize("figure", ["pass^8", "pass@8"])
def test_a_figure_near_an_end_allows_for_an_unseen_task(figure):
    is_hard = figure == "pass^8"
    passes = (np.arange(16) < np.resize([0, 1, 8, 9, 2], 50)[:, None]) == is_hard
    assert 0.06 < np.ptp(figures(own("a", 1.0 * passes), figure)[figure].interval) < 0.08


@pytest.mark.parametrize("paired", [True, False])
def test_four_tasks_that_nearly_tie_show_no_win_among_many_tests(paired):
    scores = 0.05 * np.random.default_rng(0).random((6, 4, 1))
    scores[0] = 1 - scores[0]
    jobs = [own(f"m{at}", one, value_range=None) for at, one in enumerate(scores)]
    assert not any(one.beats for one in rank(jobs, paired=paired).overall)


def test_a_plan_for_single_rollouts_is_the_same_if_the_pilots_baseline_had_more():
    a, b = 1.0 * (np.random.default_rng(0).random((2, 2000, 10)) < 0.5)
    mixed, even = (plan(own("a", one), own("b", b[:, :1]), difference=0.03) for one in (a, a[:, :1]))
    assert mixed.designs[0].tasks == pytest.approx(even.designs[0].tasks, rel=0.1)


def test_one_report_may_move_a_stopped_jobs_figure_as_far_as_its_estimate():
    run = Run.of_passes(np.random.default_rng(0), np.full(400, 0.3), 4, -1)
    job = Evaluation.of(*run.closed(stop=Goal(half_width=0.2), rollouts_per_shard=4))
    assert figures(job, "pass@1")["pass@1"].clip_bound >= job.result.clip_bound


@pytest.mark.parametrize(
    ("figure", "tasks", "truth"), [("median", 3, 0), ("p90", 8, 1.283), ("p90", 12, 1.283)]
)
def test_a_quantile_of_a_few_tasks_allows_for_others_beyond_them(figure, tasks, truth):
    rng = np.random.default_rng(0)
    jobs = (rng.normal(size=(tasks, 1)) + 0.05 * rng.normal(size=(tasks, 10)) for _ in range(40))
    ends = [figures(own("a", one, value_range=None), figure)[figure].interval for one in jobs]
    assert sum(low <= truth <= high for low, high in ends) >= 38


def test_a_gate_takes_a_margin_from_numpy():
    a = 1.0 * (np.random.default_rng(0).random((200, 10)) < 0.5)
    found = compare(own("a", a, value_range=(0, 1)), own("b", a[:, :9], value_range=(0, 1)))
    verdict = gate(replace(found, absent_effect=1.0, absent_rollouts=200), np.float64(0.1))
    assert "could hide a loss (overall)" in verdict.text


@pytest.mark.integration
def test_a_tag_finds_tasks_with_long_names(tmp_path):
    ids = [f"t{at}" + "x" * 20 * at for at in range(10)]
    (scores := tmp_path / "scores.csv").write_text(as_csv("task_id,score", [(id, 1) for id in ids]))
    (tags := tmp_path / "tags.csv").write_text(as_csv("task,tag", [(id, "all") for id in ids]))
    assert figures(read_files(scores), tags={"all": ids})["mean"].by_tag["all"].tasks == 10
    assert as_json("figures", scores, "--tags", tags)[0]["mean"]["by_tag"]["all"]["tasks"] == 10


def test_a_ratio_of_rare_passes_allows_for_an_unseen_task(tmp_path):
    rows = [(f"t{at}", 0, 1 + at % 5 / 2) for at in range(60)]
    (tmp_path / "a.csv").write_text(as_csv("task_id,pass,cost", rows))
    found = figures(read_files(tmp_path / "a.csv", metrics=["pass", "cost"]), "pass", "pass/cost")
    assert found["pass/cost"].interval[1] >= 0.95 * found["pass"].interval[1] / 2


def test_a_tag_that_a_cut_helper_mostly_ran_holds_its_mean_with_and_without_that_worker():
    rng, shards = np.random.default_rng(0), np.arange(2000)
    workers = np.where((shards[:, None] < 100) & (np.arange(10) >= 2), 20, shards[:, None] % 20)
    passed = 1.0 * (rng.random(workers.shape) < np.where(workers == 20, 0.6, 0.8))
    job = folded(passed, passed, workers, passed < 0, shards)
    low, high = figures(job, tags={"some": shards[:100]})["mean"].by_tag["some"].interval
    assert low < passed[:100].mean() < passed[:100, :2].mean() < high


def test_deals_are_counted_for_few_of_many_tasks_with_many_rollouts(monkeypatch):
    rng, counted = np.random.default_rng(0), []
    monkeypatch.setattr(deals, "p_of_fall", lambda *both: counted.append(both))
    found = regressed(own("a", rng.uniform(0.2, 1, (500, 20))), own("b", rng.uniform(0, 0.7, (500, 10))))
    assert len(found.listed) > 250 and len(counted) < 50
