"""Single figures that an earlier estimator got wrong."""

import base64
import zlib
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from clippool import Conflict, pool
from clippool.analysis.audit import verify
from clippool.analysis.compare import compare_jobs
from clippool.model.stop import Goal
from clippool.stopping import earlier_results
from tests.pooling.hostile import Case, largest_move
from tests.pooling.worlds import Run, compare, difference, goal_against, holds, stop

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")


def test_rollouts_with_no_score_add_no_inverse_variance():
    is_short = np.arange(100) < 2
    x, precision, n = (np.where(is_short, *own) for own in ((0.1, 0.5), (20, 200), (2, 20)))
    result = pool(x, precision, n, unscored=20 - n, weighting="precision", own_scores=True)
    assert (result.estimate, result.stderr) == pytest.approx(
        (np.average(x, weights=precision), precision.sum() ** -0.5)
    )


def test_a_claim_that_is_lowered_for_its_distance_is_flagged():
    rng = np.random.default_rng(0)
    sigma = rng.choice([1, 6], 2000)
    x, precision = sigma * rng.standard_normal(2000), 1 / sigma**2
    x[7], precision[7] = 8, 1
    result = pool(x, precision, 20)
    assert result.precision_share > 0 and precision[7] / 20 < result.precision_cap
    assert 7 in result.flags["precision_clipped"] and len(result.flags["precision_clipped"]) < 5


def test_a_suite_dealt_at_random_to_its_own_workers_counts():
    rng, is_hard = np.random.default_rng(0), np.arange(1000) < 100
    worker = np.where(is_hard, rng.integers(4, size=1000), rng.integers(4, 50, size=1000))
    run = Run.of_passes(rng, np.where(is_hard, 0.3, 0.7), 20, worker)
    result = run.sending(worker == 9, x=0.0).pool(group=is_hard, assignment="random")
    assert result.suspect_workers == ["w9"] and abs(result.estimate - run.mean) < result.stderr


def in_the_wrong_unit(rng, shards=2000, fleet=500):
    x, worker = rng.normal(120, 10, shards), rng.integers(fleet, size=shards)
    return x * np.where((worker < rng.integers(3, 6)) & (rng.random(shards) < 0.5), 1000, 1), worker


def test_a_few_workers_that_sometimes_send_the_wrong_unit_do_not_vouch_for_each_other():
    jobs = map(in_the_wrong_unit, map(np.random.default_rng, range(60)))
    assert sum(abs(pool(x, 0.01, 20, workers=worker).estimate - 120) > 2 for x, worker in jobs) <= 2


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_the_bound_holds_where_far_reports_gather_and_where_sizes_differ_within_groups(seed):
    rng = np.random.default_rng(seed)
    x, worker = in_the_wrong_unit(rng, 400, 130)
    n, is_far = np.full(400, 20), np.arange(400) < 100
    settings = {}
    if seed % 2:  # a worker near its limit has its group's large shards
        x = rng.standard_normal(400) + 3 * is_far + rng.uniform(2, 5) * (worker < 4)
        n = np.where(worker < 4, 200, 200 - 195 * is_far)
        settings = {"groups": {"a": range(100), "b": range(100, 400)}, "rollouts_per_shard": 200}
    case = Case([(one, 1.0, size, f"w{w}") for one, size, w in zip(x, n, worker, strict=True)], settings)
    assert largest_move(case, rng, 60)[0] <= case.pool().clip_bound


def test_two_rollouts_that_agree_near_an_end_accuse_nobody():
    x, precision, n = np.random.default_rng(0).random(200), np.full(200, 40.0), np.full(200, 10)
    x[0], precision[0], n[0] = 1.3e-8, 8e18, 2
    assert not pool(x, precision, n, workers=np.arange(200)).suspect_workers


def test_a_table_of_whole_suites_keeps_their_claimed_errors_for_these_tasks():
    result = pool([0.2, 0.4, 0.5, 0.7, 0.9], 2500, 500, groups=list("abcde"))
    assert np.ptp(result.interval_these_tasks) < 0.05 < 0.5 < np.ptp(result.interval)


@pytest.mark.parametrize(("suite", "is_grouped"), [("swe", True), ("math", True), ("math", False)])
def test_only_the_same_suites_tasks_pair(suite, is_grouped):
    run = Run.of_passes(np.random.default_rng(0), 0.5, 20, np.arange(50) % 8)
    a, b = (
        run.closed(
            shard_names=[f"{one}/{at}" for at in range(50)], groups={one: [[0, 49]]} if grouped else None
        )
        for one, grouped in (("math", True), (suite, is_grouped))
    )
    if suite == "math":
        assert compare_jobs(*a, *b).pairs == 50
    else:
        with pytest.raises(Conflict, match="ran different tasks"):
            compare_jobs(*a, *b)


def test_a_report_that_names_no_sample_does_not_unpair_the_rest():
    rng = np.random.default_rng(0)
    a, order = Run.of_passes(rng, rng.random(200), 20, -1), rng.permutation(200)
    a = replace(a, sample=np.arange(1, 201) << 20)
    b = Run(*(one[order] for one in vars(a).values() if one is not None)).sending(
        np.arange(200) == 5, sample=0
    )
    found = compare(a, b)
    assert (found.paired_by, found.pairs, found.difference, found.only_in_a) == ("sample", 199, 0, 0)


def slow_large_shards():
    rng, is_large = np.random.default_rng(0), np.arange(2000) % 70 == 0
    worker, n = np.where(is_large, 0, rng.integers(1, 100, size=2000)), np.where(is_large, 200, 10)
    return *(Run.of_passes(rng, one, n, worker) for one in (0.6, np.where(is_large, 0.1, 0.7))), is_large


def test_release_0_5_reads_our_baseline_and_we_read_its():
    a, b, is_large = slow_large_shards()
    spec = goal_against(a)
    rows = zlib.decompress(base64.b64decode(spec.stop.baseline_scores))  # as that release does
    assert len(rows) == 2000 * 38
    older = structs.replace(spec.stop, baseline_scores=base64.b64encode(zlib.compress(rows)).decode())
    for own in spec, structs.replace(spec, stop=older):
        assert holds(b.without(is_large).pool(spec=own).stop.interval, difference(a, b))


def test_compare_does_not_repeat_an_earlier_estimators_false_verdict():
    a, b, is_large = slow_large_shards()
    job, reports = b.without(is_large).closed("b", goal_against(a, rollouts_per_shard=200))
    false = structs.replace(job.result.stop, outcome="better", interval=(0.08, 0.12))
    job = structs.replace(job, result=structs.replace(job.result, estimator_version=4, stop=false))
    assert holds(
        compare_jobs(*a.closed("a", rollouts_per_shard=200), job, reports).interval, difference(a, b)
    )


@pytest.mark.parametrize("field", ["estimate", "plain_mean", "rollouts"])
def test_verify_checks_what_it_can_of_a_result_of_0_5(field):
    job, reports = Run.of_passes(np.random.default_rng(0), 0.5, 20, np.arange(50) % 8).closed()
    older = structs.replace(job.result, estimator_version=3)
    assert verify(structs.replace(job, result=older), reports).matches
    forged = structs.replace(job, result=structs.replace(older, **{field: 1}))
    assert [one.field for one in verify(forged, reports).mismatches] == [field]


@pytest.mark.parametrize("change", [{"without_workers": ["w0"]}, {"rollouts_per_shard": 40, "top_ups": 1}])
def test_a_goal_that_is_tried_again_on_other_reports_counts_the_answer_seen(change):
    old, _ = Run.of_passes(np.random.default_rng(0), 0.5, 20, np.arange(200) % 8).closed(stop=Goal(0.1))
    assert earlier_results(structs.replace(old.spec, from_job="job", **change), old) == 1


@pytest.mark.parametrize(("ends", "level"), [((-1, 1), 0), ((0, 2), 1), ((-100, 5), 0)])
def test_scores_that_saturate_at_0_or_1_inside_a_wider_range_count(ends, level):
    rng, is_quiet = np.random.default_rng(0), np.arange(20) % 10 == 0
    x, precision = np.where(is_quiet, level + 5e-6, rng.uniform(0.5, 0.8, 20)), np.where(is_quiet, 2e12, 1500)
    result = pool(x, precision, 20, workers=np.arange(20), value_range=ends)
    assert not result.suspect_workers and holds(result.interval, x.mean())


@pytest.mark.parametrize("equal_groups", [False, True])
def test_suites_that_one_worker_each_ran_give_a_verdict_only_if_they_agree(equal_groups):
    rng, suite = np.random.default_rng(0), np.arange(600) // 200
    rates = np.array([0.25, 0.45, 0.55])[suite] + rng.uniform(-0.2, 0.2, 600)
    a, same, better = (Run.of_passes(rng, rates + gain, 20, suite) for gain in (0, 0, 0.2))
    found = compare(a, better, group=suite, equal_groups=equal_groups)
    assert 0.15 < found.interval[0] < found.interval[1] < 0.25 and "missing" not in found.widened
    broken = compare(
        a, same.sending(suite == 2, x=0.0, precision=np.inf), group=suite, equal_groups=equal_groups
    )
    assert holds(broken.interval, 0) and holds(broken.by_group["g2"].interval, 0)


def test_who_ran_a_teams_own_scores_does_not_bear_on_a_comparison():
    rng, worker = np.random.default_rng(0), np.arange(400) % 20
    a, b = (Run.of_passes(rng, 0.5 + gain, 20, worker) for gain in (0, 0.3 * (worker < 2)))
    shuffled = [replace(one, worker=rng.permutation(worker)) for one in (a, b)]
    for find in compare, stop:
        assert find(a, b, own_scores=True).interval == find(*shuffled, own_scores=True).interval


def test_one_large_report_with_no_score_does_not_make_every_missing_shard_as_large():
    x, is_odd = np.random.default_rng(0).normal(0.6, 0.1, 1980), np.arange(1980) == 0
    n = {"pass": np.where(is_odd, 2000, 20), "safe": np.where(is_odd, 0, 20)}
    result = pool({"pass": x, "safe": x}, 100.0, n, total_shards=2000)
    assert np.ptp(result.metrics["safe"].interval) < 0.1
