import numpy as np
import pytest
from msgspec.structs import replace
from scipy import stats

from benchmarks.compare import final_job, job_of
from benchmarks.sweeps import evaluation
from clippool import EVERY_ROLLOUT, Conflict, LostDraw, regressed
from clippool.analysis.evaluation import Evaluation


def passes(rng, rollouts=20, tasks=300):
    """The first tenth of the tasks keep a fifth of their passes."""
    rates = rng.beta(2, 1, (tasks, 1))
    kept = np.where(np.arange(tasks) < tasks / 10, 0.2, 1)[:, None]
    return 1.0 * (rng.random((2, tasks, rollouts)) < [rates, rates * kept])


def test_passes_get_fishers_test_and_benjamini_and_hochbergs_rule():
    a, b = passes(np.random.default_rng(0))
    frame = regressed(evaluation("a", a), evaluation("b", b[:, :15])).to_pandas().sort_values("shard_a")
    tables = ([[y, 15 - y], [x, 20 - x]] for x, y in zip(a.sum(1), b[:, :15].sum(1), strict=True))
    p = [stats.fisher_exact(table, "less").pvalue for table in tables]
    assert frame.p.tolist() == pytest.approx(p)
    assert frame.q.tolist() == pytest.approx(stats.false_discovery_control(p))
    assert frame.regressed[:30].sum() > 10


def test_other_scores_get_welchs_test():
    a, b = np.random.default_rng(1).normal([[[5]], [[6]]], [[[1]], [[2]]], (2, 100, 20))
    jobs = evaluation("a", a, value_range=None), evaluation("b", b, value_range=None)
    for lower_is_better, side in (False, "less"), (True, "greater"):
        frame = regressed(*jobs, lower_is_better=lower_is_better).to_pandas().sort_values("shard_a")
        usual = stats.ttest_ind(b, a, axis=1, equal_var=False, alternative=side).pvalue
        assert frame.p.tolist() == pytest.approx(usual)


def test_no_task_is_listed_for_a_cut_worker_unscored_rollouts_or_lost_draws():
    a, b = 1.0 * (np.random.default_rng(2).random((2, 400, 30)) < 0.9)
    workers = np.random.default_rng(3).permutation(400) % 20
    broken, short, redrawn = np.flatnonzero(workers)[:3]
    b[workers == 0] = b[[broken, short, redrawn]] = 0
    b[short, 6:] = np.nan
    job, reports = final_job(b, workers, value_range=(0, 1))
    reports[redrawn] = replace(reports[redrawn], lost=(LostDraw(EVERY_ROLLOUT, "retried"),))
    found = regressed(evaluation("a", a), Evaluation.of(*job_of(job.spec, reports)))
    assert found.to_rerun == [broken]
    assert all(one.doubted for one in found.tasks if one.worker_b == "w0")
    facts = Evaluation.of(*job_of(replace(job.spec, own_scores=True), reports))
    assert regressed(evaluation("a", a), facts).to_rerun == sorted([broken, *np.flatnonzero(workers == 0)])


def test_it_says_when_it_cannot_see_or_cannot_pair():
    a, b = passes(np.random.default_rng(4), rollouts=3)
    assert "too few rollouts" in str(regressed(evaluation("a", a), evaluation("b", b)))
    with pytest.raises(Conflict, match="differ in size"):
        regressed(evaluation("a", a), evaluation("b", b[:100]))
