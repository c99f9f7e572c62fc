"""Uneven fleets, small jobs and small groups, which estimator 6 got wrong."""

from functools import partial

import numpy as np
import pytest
from msgspec import structs

from clippool import Invalid, pool
from clippool.analysis.audit import pool_reports, scores_and_names
from clippool.analysis.compare import compare_jobs
from clippool.model.stop import Goal
from clippool.stopping import with_baseline
from tests.pooling.hostile import Case, largest_move
from tests.pooling.test_readings import SHARDS, passes
from tests.pooling.worlds import Run, compare, goal_against, holds, no_unseen_task

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")


def rngs(count):
    return map(np.random.default_rng, range(count))


def pooled(run, **settings):
    return pool(run.x, run.precision, run.n, workers=run.worker, value_range=(0, 1), **settings)


def test_large_workers_are_not_cut_where_ids_run_from_easy_to_hard():
    slots, rates = np.repeat([64, 1], [10, 100]), np.linspace(0.9, 0.2, 2000)
    for rng in rngs(10):
        run = Run.of_passes(rng, rates, 20, rng.choice(110, 2000, p=slots / slots.sum()))
        result = pooled(run, assignment="random")
        assert not result.suspect_workers and abs(result.estimate - run.mean) < result.stderr / 2


def test_the_honest_workers_mean_is_met_exactly_beside_a_degraded_worker_that_outvotes_them():
    taken = np.random.default_rng(1).random(2000) < 0.6
    (x, p), workers = passes(np.where(taken, 0.3, 0.6)), np.where(taken, 0, 1 + SHARDS % 300)
    assert pool(x, p, 20, workers=workers, assignment="random").estimate == pytest.approx(x[~taken].mean())


def ten_suites(rng, fleet, rollouts, if_broken):
    group, worker = SHARDS // 200, rng.integers(fleet, size=2000)
    rates = np.where(group, 0.25 + 0.05 * group, np.where(worker, 0.8, if_broken))
    return pooled(Run.of_passes(rng, rates, rollouts, worker), groups=group)


@pytest.mark.slow
@pytest.mark.parametrize(("fleet", "rollouts", "rate"), [(5, 1, 0.0), (12, 1, 0.0), (6, 20, 0.6)])
@no_unseen_task()
def test_a_worker_that_is_broken_on_one_suite_is_a_doubt_there(fleet, rollouts, rate):
    suites = [ten_suites(rng, fleet, rollouts, rate).by_group for rng in rngs(40)]
    assert sum(holds(own["0"].interval, 0.8) for own in suites) >= 37
    assert np.median([np.ptp(own["5"].interval) for own in suites]) < 0.18 / np.sqrt(rollouts)


@pytest.mark.slow
def test_a_worker_that_halves_its_passes_in_one_suite():
    def covers(rng):
        worker, group = rng.integers(8, size=1200), SHARDS[:1200] // 200
        run = Run.of_passes(rng, np.where((worker == 0) & (group == 0), 0.4, 0.8), 1, worker)
        return holds(run.pool(group=group).by_group["g0"].interval, 0.8)

    assert sum(map(covers, rngs(200))) >= 186


def test_sound_workers_are_seldom_in_doubt_within_a_suite():
    assert sum(bool(ten_suites(rng, 8, 1, 0.8).doubts) for rng in rngs(100)) <= 4


@pytest.mark.parametrize("rate", [0.02, 0.98])
def test_a_small_equal_group_whose_rollouts_all_tie_is_not_taken_for_exact(rate):
    rates = np.append(np.random.default_rng(0).beta(0.3, 0.3, 500), [rate] * 10)
    truth, group = (rates[:500].mean() + rate) / 2, np.arange(510) >= 500
    runs = (Run.of_passes(rng, rates, 4, rng.integers(8, size=510)) for rng in rngs(60))
    results = (pooled(run, groups=group, equal_groups=True) for run in runs)
    assert sum(holds(result.interval_these_tasks, truth) for result in results) >= 56


@pytest.mark.slow
@pytest.mark.parametrize("shards", [2, 3, 5])
def test_a_job_has_the_room_of_a_small_skewed_group_that_is_half_of_it(shards):
    group = np.arange(300 + shards) >= 300
    costs = (rng.lognormal(0, 1, len(group)) for rng in rngs(100))
    results = (pool(x, None, 1, groups=group, equal_groups=True, own_scores=True) for x in costs)
    assert sum(holds(result.interval, np.exp(0.5)) for result in results) >= 93


def test_small_groups_of_passes_pass_on_no_more_room_than_their_range_has():
    for rng in rngs(30):
        run = Run.of_passes(rng, 0.25, 1, -np.ones(20, int))
        spec, reports = run.spec(group=SHARDS[:20] // 10), run.reports()
        alike = run.spec(group=SHARDS[:20] // 10, equal_groups=True)
        assert pool_reports(alike, reports).interval == pytest.approx(pool_reports(spec, reports).interval)


@pytest.mark.slow
@pytest.mark.parametrize(("shards", "rate"), [(16, 0.8), (30, 0.9), (40, 0.07)])
def test_two_odd_scores_seldom_convict_a_worker_in_a_small_job(shards, rate):
    runs = (Run.of_passes(rng, rate, 1, np.arange(shards) // 2) for rng in rngs(200))
    assert sum(bool(pooled(run, assignment="random").suspect_workers) for run in runs) <= 4


@pytest.mark.parametrize("assignment", ["unknown", "random"])
def test_a_small_tied_job_cuts_two_broken_workers_and_doubts_one(assignment):
    worker = np.arange(30) // 2
    one, two = (
        pooled(Run.of_passes(next(rngs(1)), 1.0 * (worker >= broken), 20, worker), assignment=assignment)
        for broken in (1, 2)
    )
    assert len(two.suspect_workers) == 2 and two.estimate == 1
    assert not one.suspect_workers and one.other_reading == 1 and list(one.flags["undecided"]) == [0, 1]


def test_large_workers_do_not_hide_small_broken_ones():
    def named(rng):
        worker = np.where(rng.random(2000) < 0.8, rng.integers(600, 610, 2000), rng.integers(600, size=2000))
        run = Run.of_passes(rng, rng.beta(7, 3, 2000) * (worker >= 60), 10, worker)
        return len(pooled(run).suspect_workers)

    assert np.mean(list(map(named, rngs(20)))) > 7  # of about 9 that ran several shards


@pytest.mark.parametrize("seed", range(4))
def test_the_bound_holds_where_busy_workers_vote_from_a_sample(seed):
    rng = np.random.default_rng(seed)
    worker = rng.permutation(np.repeat(np.arange(23), [2] * 20 + [17] * 3))
    x = np.where(worker < 2, rng.normal(2.3, 0.1, len(worker)), rng.standard_normal(len(worker)))
    case = Case(
        [(one, 4.0, 1, f"w{at}") for one, at in zip(x, worker, strict=True)], {"assignment": "random"}
    )
    assert largest_move(case, rng, 60)[0] <= case.pool().clip_bound


@pytest.mark.slow
@pytest.mark.parametrize("second", [[], [20], [20, 21]])
@pytest.mark.parametrize("shards", [30, 32, 33, 64, 96])
def test_the_bound_holds_where_one_report_changes_the_votes_that_a_pair_must_pass(shards, second):
    rng = np.random.default_rng(shards)
    x = np.isin(np.arange(shards), [0, 1, *second, *range(2, 2 * (shards // 32), 2)])
    case = Case([(1.0 * one, np.inf, 1, f"w{at // 2}") for at, one in enumerate(x)], {"assignment": "random"})
    assert largest_move(case, rng, 60)[0] <= case.pool().clip_bound


def test_a_busy_worker_does_not_make_a_job_too_small_to_name_a_broken_one():
    worker = np.minimum(np.arange(116) // 2, 8)
    run = Run.of_passes(np.random.default_rng(0), 1.0 * (worker > 0), 20, worker)
    assert pooled(run).suspect_workers == ["0"]


@pytest.mark.slow
@pytest.mark.parametrize("busy", [15, 16, 17, 60])
def test_the_bound_holds_where_a_busy_worker_makes_a_job_large_enough(busy):
    reports = [(1.0 * (at < 2), np.inf, 1, f"w{min(at // 2, 8)}") for at in range(16 + busy)]
    case = Case(reports, {"assignment": "random"})
    assert largest_move(case, np.random.default_rng(busy), 60)[0] <= case.pool().clip_bound


def two_suites():
    """The second job gains on the large suite, whose shards are larger, and loses on the small one."""
    rng, is_large = np.random.default_rng(1), np.arange(110) < 70
    runs = (
        Run.of_passes(rng, np.where(is_large, *rates), np.where(is_large, 40, 10), np.arange(110) % 7)
        for rates in ((0.5, 0.9), (0.7, 0.1))
    )
    return *runs, is_large


@pytest.mark.parametrize("way", [{"equal_groups": True}, {"weighting": "shards"}])
def test_a_goal_weighs_as_its_baseline_does(way):
    a, b, group = two_suites()
    spec = goal_against(a, group=group, max_rollouts_per_shard=40, **way)
    second = b.closed("b", structs.replace(spec, equal_groups=False, weighting="auto"))
    found = compare_jobs(*a.closed("a", group=group, max_rollouts_per_shard=40, **way), *second)
    assert second[0].result.stop.outcome == "worse" and found.interval == second[0].result.stop.interval


def test_equal_groups_in_a_baseline_with_no_groups_does_nothing():
    a, b, group = two_suites()
    spec = goal_against(a, max_rollouts_per_shard=40, equal_groups=True)
    assert (
        b.pool(spec=structs.replace(spec, groups=b.spec(group).groups, equal_groups=False)).stop.outcome
        == "better"
    )


def test_a_goal_against_equal_groups_needs_the_groups():
    a, b, group = two_suites()
    job, reports = a.closed("a", group=group, equal_groups=True)
    with pytest.raises(Invalid, match="has equal_groups"):
        with_baseline(b.spec(stop=Goal(baseline="a")), job, scores_and_names(job.spec, reports)[0])


def test_compare_does_not_repeat_a_verdict_on_a_baseline_that_was_read_before_an_upgrade():
    a, b, group = two_suites()
    fields = {"group": group, "max_rollouts_per_shard": 40}
    second = b.closed("b", goal_against(a, **fields))  # as 0.7 held any baseline: without its way to weigh
    assert second[0].result.stop.outcome == "better"
    found = compare_jobs(*a.closed("a", equal_groups=True, **fields), *second)
    assert holds(found.interval, -0.3)


@pytest.mark.parametrize("scale", [1e-200, 1e-310])
def test_scores_near_the_least_float_compare_with_large_ones(scale):
    run = partial(Run, precision=np.full(100, np.inf), n=np.full(100, 20), counted=np.ones(100, bool))
    scores = np.random.default_rng(0).random(100) * scale, np.full(100, 1e9)
    found = compare(*(run(x=x, worker=np.arange(100) % 10) for x in scores), value_range=None)
    assert found.interval == pytest.approx((1e9, 1e9))
