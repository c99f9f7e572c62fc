"""What an interval, `compare` and a goal make of doubted workers. `benchmarks/record.py` has more seeds."""

import numpy as np
import pytest
from msgspec.structs import replace

import clippool
from benchmarks.record import pair
from clippool.analysis.audit import verify
from clippool.analysis.compare import compare_jobs
from tests.pooling.worlds import holds
from tests.record.fleets import Lab, closed, compared, goal_against

DOUBTED = [f"w{one}" for one in range(10)]


@pytest.fixture
def runs():
    lab = Lab(0, 100, 600)
    rates, sound = lab.tasks(), lab.keeps.copy()
    lab.keeps[:10] = 0.8
    return lab.job(rates, sound), lab.job(rates)


@pytest.mark.parametrize("groups", [None, 3, 600])
def test_a_doubt_only_widens_the_intervals(runs, groups):
    run = runs[1]
    spec = run.spec(None if groups is None else np.arange(600) % groups)
    plain, doubting = (closed(run, "j", doubted, spec)[0].result for doubted in ((), [*DOUBTED, "absent"]))
    for name in "estimate", "stderr", "clip_bound", "counted", "flags", "suspect_workers":
        assert getattr(doubting, name) == getattr(plain, name)
    assert doubting.doubted_workers == DOUBTED and "workers_doubted" in [one.cause for one in doubting.doubts]
    assert doubting.interval[0] <= plain.interval[0] and doubting.interval[1] > plain.interval[1]
    assert holds(doubting.interval_these_tasks, run.x[run.worker >= 10].mean())


def test_a_job_that_only_doubted_workers_ran_may_have_any_score(runs):
    everyone = [f"w{one}" for one in range(100)]
    assert closed(runs[1], "j", everyone)[0].result.interval == (0, 1)
    assert np.ptp(compared(*runs, everyone).interval) > 0.9


def test_a_job_of_own_scores_doubts_nobody(runs):
    spec = runs[1].spec(own_scores=True)
    assert closed(runs[1], "j", DOUBTED, spec) == closed(runs[1], "j", (), spec)


def test_pool_refuses_one_name_in_place_of_a_list():
    with pytest.raises(clippool.Invalid, match="doubted_workers"):
        clippool.pool([0.1, 0.2], None, 5, doubted_workers="w1")


def test_verify_recomputes_a_result_from_the_doubts_that_it_stores(runs):
    baseline = closed(runs[1], "a")
    for spec in None, goal_against(*baseline, DOUBTED[:5]):
        job, reports = closed(runs[1], "b", DOUBTED, spec)
        checked = verify(job, reports, spec and baseline)
        assert checked.matches and not checked.outdated
        assert not verify(replace(job, result=replace(job.result, doubted_workers=[])), reports).matches


def test_compare_repeats_the_verdict_of_a_goal_that_had_doubts(runs):
    baseline = closed(runs[0], "a", DOUBTED[:2])
    job, reports = closed(runs[1], "b", DOUBTED, goal_against(*baseline, DOUBTED[2:5]))
    assert job.spec.stop.baseline_doubted == tuple(DOUBTED[:5])
    found = compare_jobs(*baseline, job, reports)
    assert found.interval == job.result.stop.interval and found.doubted_workers == DOUBTED


@pytest.mark.slow
@pytest.mark.parametrize(
    "case",
    [
        "a tenth keep 80%, tasks vary",
        "two fifths keep 75%",
        "single rollouts, in both jobs",
        "a tenth keep 80%, in the baseline",
    ],
)
def test_compare_and_goals_cover_where_workers_are_a_little_off(case):
    trials = [pair(case, seed, ["ignored"]) for seed in range(20)]
    for way in trials[0]:
        assert sum(one[way][0] for one in trials) >= 18, way
