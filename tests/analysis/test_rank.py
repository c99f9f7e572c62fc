import numpy as np
import pytest
from scipy import stats
from statsmodels.stats.multitest import multipletests

from benchmarks.sweeps import SETUPS, evaluation, sweep
from clippool.analysis import rank as ranking
from clippool.analysis.compare import compare
from clippool.analysis.evaluation import Evaluation
from clippool.analysis.rank import rank
from clippool.analysis.screen import screen
from clippool.analysis.significance import Evidence, holm, t_tails
from clippool.model.errors import Conflict, Invalid
from tests.commands import as_csv, run


def wins(found):
    return {
        (title, one.job, other) for title, table in found.tables() for one in table for other in one.beats
    }


@pytest.mark.slow
def test_students_tails_and_holms_correction_are_the_usual_ones():
    t, freedom = (one.ravel() for one in np.meshgrid([0, 0.3, 1.7, 1.8, 4, 9, 1e9], [1, 2.5, 30, 2e3, 1e6]))
    assert t_tails(t, freedom) == pytest.approx(2 * stats.t.sf(t, freedom), rel=1e-6, abs=1e-250)
    p = np.random.default_rng(0).random(300) ** 6
    assert holm(p) == pytest.approx(multipletests(p, method="holm")[1])


def test_with_no_doubts_the_wins_are_those_of_paired_t_tests():
    rng = np.random.default_rng(1)
    scores = rng.normal(0, 1, (500, 1)) + rng.normal(np.arange(8)[:, None, None] / 20, 1, (8, 500, 4))
    jobs = [evaluation(f"m{at}", own, value_range=None, own_scores=True) for at, own in enumerate(scores)]
    a, b = np.triu_indices(8, 1)
    p = stats.ttest_rel(scores.mean(2)[b], scores.mean(2)[a], axis=1).pvalue
    assert Evidence.of([compare(*jobs[:2])]).p_values() == pytest.approx(p[0], rel=0.05)
    shown = multipletests(p, method="holm")[0]
    assert 5 < shown.sum() < 25
    assert wins(rank(jobs)) == {
        ("overall", f"m{y}", f"m{x}") for x, y in zip(a[shown], b[shown], strict=True)
    }


@pytest.mark.slow
@pytest.mark.parametrize("setup", SETUPS)
def test_many_jobs_rank_as_if_each_pair_were_compared(setup, monkeypatch):
    jobs = sweep(np.random.default_rng(2), np.linspace(0, 0.3, 12), 500, setup)
    monkeypatch.setattr(ranking, "FEW_JOBS", 2)
    quick, found = screen(jobs, None, list(jobs[0].result.by_group)), wins(rank(jobs))
    for later in 1, 5, 11:
        whole = compare(jobs[0], jobs[later])
        full = Evidence.of([*whole.by_group.values(), whole])
        assert np.array(quick)[:3, 0, later] == pytest.approx(np.array(full)[:3])
    monkeypatch.setattr(ranking, "FEW_JOBS", 12)
    in_full = wins(rank(jobs))
    assert len(in_full) > 30 and len(in_full - found) <= len(in_full) / 50
    for title, winner, loser in found - in_full:  # a doubt of one pair's alone moves Holm's later thresholds
        whole = compare(jobs[int(loser[1:])], jobs[int(winner[1:])])
        assert whole.by_group.get(title.removeprefix("group "), whole).interval[0] > 0


@pytest.mark.slow
def test_equal_models_seldom_have_a_winner_in_any_table():
    sweeps = (sweep(np.random.default_rng([3, seed]), [0] * 4, 100, "groups") for seed in range(40))
    assert sum(bool(wins(rank(jobs))) for jobs in sweeps) <= 3


@pytest.mark.slow
def test_in_a_large_sweep_no_job_wins_by_workers_that_only_its_pairs_show_to_be_off():
    rng = np.random.default_rng(7)
    scores, workers = (
        rng.normal(rng.normal(10, 3, (1000, 1)), 1, (20, 1000, 20)),
        rng.integers(50, size=(20, 1000)),
    )
    scores[[3, 4]] += 0.8 * (workers[[3, 4], :, None] < 5)
    assert stats.ttest_rel(scores[3].mean(1), scores[0].mean(1)).pvalue < 1e-5
    assert not wins(
        rank([evaluation(f"m{at:02}", scores[at], workers[at], value_range=None) for at in range(20)])
    )


def test_a_lead_that_missing_shards_could_explain_is_no_win():
    scores = 1.0 * (
        np.random.default_rng(4).random((3, 400, 20)) < np.array([0.5, 0.55, 0.55])[:, None, None]
    )
    scores[2, :40] = np.nan
    jobs = list(map(evaluation, ["base", "whole", "gappy"], scores))
    assert wins(rank(jobs)) == {("overall", "whole", "base")}
    assert wins(rank(jobs, lower_is_better=True)) == {("overall", "base", "whole")}
    assert rank(jobs[::-1]) == rank(jobs)


def test_shuffled_names_pair_and_a_job_with_no_reports_is_ranked_unpaired():
    rng = np.random.default_rng(5)
    level, jobs = rng.normal(0, 1, (100, 1)), []
    for at, gain in enumerate([*np.arange(11) / 50, 5]):
        order = rng.permutation(100)
        scores, names = (level + rng.normal(gain, 0.01, (100, 4)))[order], [f"t{task}" for task in order]
        jobs.append(evaluation(f"m{at:02}", scores, value_range=None, shard_names=names))
    jobs[-1] = Evaluation(jobs[-1].job, None)
    assert [one.ranks for one in rank(jobs).overall] == [str(at) for at in range(1, 13)]


def test_jobs_of_other_tasks_meet_only_within_a_label():
    rng = np.random.default_rng(6)
    jobs = [
        evaluation(
            f"{suite}-{rate}",
            1.0 * (rng.random((50, 10)) < rate),
            labels={"suite": suite},
            shard_names=[f"{suite}{at}" for at in range(50)],
        )
        for suite in ("math", "swe")
        for rate in (0.3, 0.6)
    ]
    assert wins(rank(jobs, within="suite")) == {(at, f"{at}-0.6", f"{at}-0.3") for at in ("math", "swe")}
    with pytest.raises(Conflict, match="different tasks"):
        rank(jobs)
    for given, options, why in [
        (jobs[:1], {}, "2 to 500"),
        (jobs * 2, {}, "2 times"),
        (jobs, {"within": "size"}, "no label"),
        (jobs, {"metric": "cost"}, "no metric"),
    ]:
        with pytest.raises(Invalid, match=why):
            rank(given, **options)


@pytest.mark.integration
def test_split_paths_are_read_together_and_unlike_jobs_are_pointed_out(tmp_path):
    for suite in "xy":
        rows = [
            (model, suite, at, int(model == "b" or at < 5))
            for model in "ab"
            for at in range(model == "a", 30)
        ]
        (tmp_path / suite).write_text(as_csv("model,suite,task_id,score", rows))
    out = run("rank", tmp_path / "x", tmp_path / "y", "--split-by", "model")[1]
    assert "overall: no leader" in out and "have 58 to 60 tasks" in out
