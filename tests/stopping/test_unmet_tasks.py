"""A look must leave room for tasks that it has not met, however much one of them can weigh."""

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.analysis.audit import pool_reports, verify
from clippool.analysis.compare import compare_jobs
from clippool.model.report import CountedReport
from clippool.model.spec import Spec
from clippool.model.stop import Goal
from clippool.stopping import order_of, with_baseline
from tests.stopping.test_any_job import closed, scores_of

SHARDS = 1000
SPEC = Spec(SHARDS, 60, value_range=(0, 1), seed=1)
USUAL = np.where(np.arange(SHARDS) % 2, 0.25, 0.5)
IS_RARE = np.isin(np.arange(SHARDS), order_of(SPEC)[-10:])  # no early look meets these
UNEVEN, EVEN = np.where(IS_RARE, 200, 4), np.full(SHARDS, 200)


def reports(x, n):
    return [CountedReport(shard, 0, float(x[shard]), None, int(n[shard]), "") for shard in range(SHARDS)]


def against(spec, old, new, margin=0.02):
    baseline = closed("old", spec, old)
    goal = replace(spec, stop=Goal(baseline="old", margin=margin))
    return pool_reports(with_baseline(goal, baseline[0], scores_of(spec, old)), new)


def holds(interval, value):
    return interval[0] <= value <= interval[1]


@pytest.mark.parametrize("cap", [None, 200])
def test_a_width_goal_allows_for_a_few_very_large_shards(cap):
    """With no cap the service refuses the job, but release 0.5.0 may have accepted it."""
    x = np.where(IS_RARE, 1, USUAL)
    result = pool_reports(replace(SPEC, rollouts_per_shard=cap, stop=Goal(0.06)), reports(x, UNEVEN))
    assert result.stop.shards == SHARDS and holds(result.interval, np.average(x, weights=UNEVEN))


def test_by_shard_a_width_goal_needs_no_cap():
    x = np.where(IS_RARE, 1, USUAL)
    result = pool_reports(replace(SPEC, weighting="shards", stop=Goal(0.06)), reports(x, UNEVEN))
    assert result.stop.shards == 100 and holds(result.interval, x.mean())


def test_with_no_cap_a_verdict_stands_but_says_nothing_of_the_jobs_own_mean():
    result = against(SPEC, reports(USUAL - 0.25, np.full(SHARDS, 4)), reports(USUAL, UNEVEN))
    assert (result.stop.outcome, result.stop.shards, result.interval) == ("better", 100, (0, 1))


def test_a_verdict_allows_for_shards_that_are_large_only_in_the_baseline():
    old, new = np.where(IS_RARE, 1, USUAL - 0.25), np.where(IS_RARE, 0, USUAL)
    result = against(replace(SPEC, rollouts_per_shard=200), reports(old, UNEVEN), reports(new, EVEN))
    assert result.stop.outcome != "better" and holds(
        result.stop.interval, np.average(new - old, weights=UNEVEN)
    )


def test_compare_allows_for_large_shards_past_a_stop():
    spec = replace(SPEC, rollouts_per_shard=200)
    old, new = np.where(IS_RARE, 1, USUAL - 0.25), np.where(IS_RARE, 0, USUAL)
    stopped = closed("new", replace(spec, stop=Goal(0.06)), reports(new, EVEN))
    compared = compare_jobs(*closed("old", spec, reports(old, UNEVEN)), *stopped)
    assert compared.pairs == 100 and holds(compared.interval, np.average(new - old, weights=UNEVEN))


@pytest.mark.parametrize("has_baseline", [False, True])
def test_a_small_group_that_weighs_as_much_as_a_large_one_is_not_judged_by_a_few_shards(has_baseline):
    groups = {"small": [[0, 49]], "large": [[50, SHARDS - 1]]}
    spec, n = replace(SPEC, rollouts_per_shard=20, groups=groups, equal_groups=True), np.full(SHARDS, 20)
    order, x = order_of(spec), np.zeros(SHARDS)
    x[order[order < 50][10::4]] = 1  # a fifth of that group, but none of its first ten
    if has_baseline:
        interval = against(spec, reports(0 * x, n), reports(x, n), margin=0.06).stop.interval
    else:
        interval = pool_reports(replace(spec, stop=Goal(0.05)), reports(x, n)).interval
    assert holds(interval, 0.1)


def test_verify_names_the_release_whose_looks_were_narrower():
    job, counted = closed("new", replace(SPEC, rollouts_per_shard=200, stop=Goal(0.06)), reports(USUAL, EVEN))
    assert (job.result.estimator_version, verify(job, counted).recompute_with) == (15, None)
    narrow = job.result.estimate - 0.005, job.result.estimate + 0.005
    older = replace(job, result=replace(job.result, estimator_version=3, interval=narrow))
    assert [one.field for one in verify(older, counted).outdated] == ["interval"]
    assert verify(older, counted).matches and verify(older, counted).recompute_with == "clippool 0.5.0"
    assert not verify(older, counted[1:]).matches
    forged = replace(older, result=replace(older.result, estimate=older.result.estimate + 0.01))
    assert [one.field for one in verify(forged, counted).mismatches] == ["estimate"]
