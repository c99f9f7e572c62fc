"""The order, the looks, and the result at a stop, with no cluster."""

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.analysis.audit import pool_reports, verify
from clippool.analysis.compare import compare_jobs
from clippool.model.job import Job
from clippool.model.report import CountedReport
from clippool.model.spec import Spec
from clippool.model.stop import Goal
from clippool.stopping import Rule, Scores, looks_of, order_of, pool_to_goal
from clippool.stopping.order import z_of

SPEC = Spec(2000, 60, value_range=(0, 1), rollouts_per_shard=20, seed=1, stop=Goal(0.03))
ORDER = order_of(SPEC)
X = np.random.default_rng(0).random(2000)


def scores(shards, x=X, workers=None):
    shards = np.sort(shards)
    values = np.stack([x[shards], np.full(len(shards), 100), np.full(len(shards), 20)], axis=1)[:, None]
    keys = np.zeros(len(shards)) if workers is None else workers[shards]
    return Scores(shards, values, keys.astype(np.uint64), np.zeros(len(shards), np.int64))


def closed(name, spec, x=X):
    reports = [CountedReport(shard, 0, float(x[shard]), 100, 20, "") for shard in range(spec.shards)]
    result = pool_reports(spec, reports)
    job = Job(id=name, status="final", spec=spec, accepted_at="", result=result)
    return job, [one for one in reports if one.shard in result.counted]


def test_the_order_never_changes():
    assert ORDER[:5].tolist() == [1804, 1503, 1269, 1986, 1613]
    assert sorted(ORDER) == list(range(2000)) and (order_of(replace(SPEC, seed=2)) != ORDER).any()


def test_each_look_has_every_groups_share():
    spec = replace(SPEC, groups={"a": [[0, 2]], "b": [[3, 499]], "c": [[500, 1999]]})
    for size in looks_of(spec):
        counts = np.bincount(spec.group_index()[order_of(spec)[:size]])
        assert counts.min() > 0 and np.abs(counts - np.array([3, 497, 1500]) * size / 2000).max() <= 2


@pytest.mark.parametrize("shards", [100, 120, 500, 2000, 100_000])
def test_with_no_difference_some_look_passes_z_in_5_percent_of_jobs(shards):
    spec = replace(SPEC, shards=shards, stop=Goal(baseline="old"))
    looks = np.array(looks_of(spec))
    steps = np.random.default_rng(0).normal(size=(40_000, len(looks))) * np.sqrt(np.diff(looks, prepend=0))
    assert 0.04 < (np.abs(steps.cumsum(1)) / np.sqrt(looks) > z_of(spec)).any(1).mean() < 0.056


def test_reports_past_the_stop_change_nothing_but_unused():
    exact, more = (pool_to_goal(SPEC, scores(ORDER[:size]), str) for size in (506, 2000))
    assert exact.stop.shards == 506 and more.unused == exact.skipped
    assert replace(more, skipped=more.unused, unused=more.skipped) == exact


def test_dealing_waits_only_at_a_look_that_may_stop():
    rule = Rule(SPEC)
    sizes = 0, 89, 95, 480, 506
    expected = (False, 100), (False, 100), (False, 150), (False, 506), (True, 506)
    assert tuple(rule.advise(scores(ORDER[:size])) for size in sizes) == expected
    assert rule.advise(scores(ORDER[:480]), lost=ORDER[480:506].tolist()) == (False, 759)


def test_a_look_with_no_pass_does_not_rule_out_rare_ones():
    result = pool_to_goal(replace(SPEC, stop=Goal(0.05)), scores(ORDER, np.zeros(2000)), str)
    assert result.stop.shards == 100 and result.interval[1] >= 0.04


def test_busy_workers_that_agree_widen_a_look():
    spec, x, workers = replace(SPEC, stop=Goal(0.2)), X.copy(), np.arange(1, 2001)
    x[ORDER[:24]] = 0.95
    apart = pool_to_goal(spec, scores(ORDER, x, workers), str)
    workers[ORDER[:24]] = 3000 + np.arange(24) // 2
    together = pool_to_goal(spec, scores(ORDER, x, workers), str)
    assert together.interval[0] < X[ORDER[24:100]].mean() - 0.05 < apart.interval[0]


def test_the_bound_covers_a_report_that_changes_the_look():
    changed = 0
    for seed in range(20):
        x = np.random.default_rng(seed).beta(4, 4, 2000)
        width = np.ptp(Rule(SPEC).look(ORDER[:150], scores(ORDER, x)).interval)
        spec = replace(SPEC, stop=Goal(width / 2 + 1e-9))
        before = pool_to_goal(spec, scores(ORDER, x), str)
        x[ORDER[0]] = 1.0
        after = pool_to_goal(spec, scores(ORDER, x), str)
        changed += after.stop.shards != before.stop.shards
        assert abs(after.estimate - before.estimate) <= min(before.clip_bound, after.clip_bound)
    assert changed >= 15


def test_the_bound_holds_when_one_report_makes_the_job_run_on_into_unlike_shards():
    x = np.random.default_rng(0).beta(4, 4, 2000)
    x[ORDER[150:]] = 1.0
    width = np.ptp(Rule(SPEC).look(ORDER[:150], scores(ORDER, x)).interval)
    spec = replace(SPEC, stop=Goal(width / 2 + 1e-9))
    before = pool_to_goal(spec, scores(ORDER, x), str)
    x[ORDER[0]] = 1.0
    after = pool_to_goal(spec, scores(ORDER, x), str)
    assert 2 * width < abs(after.estimate - before.estimate) <= before.clip_bound


def test_verify_notices_a_stop_that_the_reports_do_not_give():
    job, reports = closed("new", SPEC)
    assert verify(job, reports).matches
    assert not verify(replace(job, spec=replace(SPEC, stop=Goal(0.01))), reports).matches
    assert not verify(replace(job, spec=replace(SPEC, stop=Goal(0.1))), reports).matches
    forged = replace(job.result, stop=replace(job.result.stop, outcome="better"))
    assert [one.field for one in verify(replace(job, result=forged), reports).mismatches] == ["stop.outcome"]


def test_compare_does_not_count_skipped_shards_as_missing():
    old = closed("old", replace(SPEC, stop=None), X * 0.9)
    compared = compare_jobs(*old, *closed("new", SPEC))
    assert compared.pairs == 506 and 0.03 < compared.interval[0] < 0.05 < compared.interval[1] < 0.07
    assert "new stopped at 506 of 2,000" in str(compared)


def test_a_look_leaves_room_for_unmet_shards_as_large_as_the_declared_cap():
    spec, small = replace(SPEC, stop=Goal(0.08)), scores(ORDER[:100], X / 10)
    assert Rule(spec).met_at(small) == 100
    assert Rule(replace(spec, rollouts_per_shard=1000)).met_at(small) is None
