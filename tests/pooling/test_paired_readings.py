"""A comparison and a goal hold what each job's own interval holds."""

import numpy as np
import pytest

from clippool.analysis.audit import scores_and_names
from clippool.analysis.compare import compare_jobs
from clippool.pooling.pairs import Pairs
from clippool.stopping import Rule
from clippool.stopping.shifted import margins_for_shifts
from tests.pooling.test_fleets import rngs
from tests.pooling.worlds import Run, compare, goal_against, holds, no_room_for_shifts, no_unseen_task, stop

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")
BY_A_FACTOR = {"without": lambda *_: [np.nan] * 2, "with": Pairs._if_changed_by_a_factor}


def with_shifted_workers(rng, *factors):
    """One model's runs, in each of which a tenth of the workers pass so many times as often."""
    rates = rng.beta(12, 8, 1000)
    for factor in factors:
        worker = rng.integers(300, size=1000)
        yield Run.of_passes(rng, np.minimum(rates * np.where(worker < 30, factor, 1), 1), 20, worker)


@pytest.mark.slow
@pytest.mark.parametrize("factors", [(1, 0.6), (0.6, 1), (1.4, 0.6)])
def test_workers_that_differ_in_their_job_give_no_false_verdict(factors):
    assert sum(holds(compare(*with_shifted_workers(rng, *factors)).interval, 0) for rng in rngs(30)) >= 28


@pytest.mark.parametrize("factors", [(1, 0.6), (0.6, 1)])
def test_a_goals_last_look_holds_that_either_jobs_workers_differ(factors):
    for rng in rngs(5):
        a, b = with_shifted_workers(rng, *factors)
        rule = Rule(spec := goal_against(a, rollouts_per_shard=20))
        ended = rule.look(rule.order, *scores_and_names(spec, b.reports())).difference
        assert all(holds(ended.interval, value) for value in (0, *compare(a, b).interval))
        assert ended.widened.get("undecided", 0) > 0.03  # the workers move it by 0.024, either way


@pytest.mark.slow
@pytest.mark.parametrize(("shards", "fleet", "kept"), [(1000, 300, 0.6), (2000, 200, 0.75)])
def test_two_jobs_of_one_layout_in_which_other_workers_are_shifted(shards, fleet, kept):
    def covers(rng):
        rates, worker = rng.beta(12, 8, shards), np.arange(shards) % fleet
        a = Run.of_passes(rng, np.where(worker >= 0.9 * fleet, 1 - kept * (1 - rates), rates), 20, worker)
        b = Run.of_passes(rng, np.where(worker < 0.1 * fleet, kept * rates, rates), 20, worker)
        found = compare(a, b).interval
        assert compare(b, a).interval == pytest.approx(-np.flip(found))
        return holds(found, 0)

    assert sum(map(covers, rngs(20))) >= 18


@pytest.mark.slow
@pytest.mark.parametrize(("shards", "rollouts", "fleet", "kept"), [(800, 10, 200, 0.6), (2000, 20, 600, 0.7)])
def test_two_jobs_dealt_at_random_in_which_other_workers_are_shifted(shards, rollouts, fleet, kept):
    def covers(rng):
        rates, (i, j) = rng.beta(12, 8, shards), (rng.permutation(shards) % fleet for _ in "ab")
        a = Run.of_passes(rng, np.where(i >= 0.9 * fleet, 1 - kept * (1 - rates), rates), rollouts, i)
        b = Run.of_passes(rng, np.where(j < 0.1 * fleet, kept * rates, rates), rollouts, j)
        found = compare(a, b).interval
        assert compare(b, a).interval == pytest.approx(-np.flip(found))
        return holds(found, 0)

    assert sum(map(covers, rngs(40))) >= 35


def test_a_goal_does_not_wait_to_compare_workers_where_each_runs_one_shard():
    for rng in rngs(5):
        rates = rng.beta(14, 6, 2000)
        a, b = (Run.of_passes(rng, kept * rates, 20, np.arange(2000) % 1990) for kept in (1, 0.97))
        spec = goal_against(a, rollouts_per_shard=20)
        assert b.pool(spec=spec).stop.shards == b.closed_by_0_8("b", spec)[0].result.stop.shards < 2000


@pytest.mark.slow
def test_a_baseline_with_a_worker_for_each_shard_does_not_excuse_a_fleet_that_repeats():
    def covers(rng):
        rates, worker = rng.beta(14, 6, 2000), rng.integers(600, size=2000)
        a = Run.of_passes(rng, rates, 20, np.arange(2000))
        b = Run.of_passes(rng, rates * np.where(worker < 60, 0.43, 1), 20, worker)
        return holds(stop(a, b, rollouts_per_shard=20).interval, 0)

    assert sum(map(covers, rngs(10))) >= 9


def goal_on_a_fleet(rng, fleet, off, kept):
    """The first `off` workers of the second job keep only a share of their passes."""
    rates, worker = rng.beta(14, 6, 2000), rng.integers(fleet, size=2000)
    a, b = (Run.of_passes(rng, rates * np.where(worker < off, own, 1), 20, worker) for own in (1, kept))
    return stop(a, b, rollouts_per_shard=20)


@pytest.mark.slow
@pytest.mark.parametrize("kept", [0.43, 0.8])
def test_a_goal_where_a_tenth_of_many_workers_are_off(kept):
    assert sum(holds(goal_on_a_fleet(rng, 600, 60, kept).interval, 0) for rng in rngs(10)) >= 9


@pytest.mark.slow
@pytest.mark.parametrize("fleet", [20, 600])
def test_a_goal_still_stops_early_where_the_model_is_worse_on_every_worker(fleet):
    stops = [goal_on_a_fleet(rng, fleet, fleet, 0.93) for rng in rngs(10)]
    assert {one.outcome for one in stops} == {"worse"} and np.median([one.shards for one in stops]) <= 225


def test_a_few_outright_liars_cost_a_last_look_no_more_width_than_they_did():
    def widths(rng):
        rates, worker = rng.random(2000), rng.permutation(2000) % 600
        a, b = (Run.of_passes(rng, rates, 20, own) for own in (rng.permutation(worker), worker))
        spec = goal_against(a, rollouts_per_shard=20, assignment="random")
        scores = scores_and_names(spec, b.sending(worker < 6, x=1.0, precision=np.inf).reports())
        with no_room_for_shifts():
            before = Rule(spec).look(np.arange(2000), *scores).difference
        return np.ptp(before.interval), np.ptp(Rule(spec).look(np.arange(2000), *scores).difference.interval)

    assert np.median([now / before for before, now in map(widths, rngs(9))]) < 1.05


def test_room_for_a_few_liars_does_not_hide_a_shifted_tenth_from_a_last_look():
    rng, others = np.random.default_rng(0), np.arange(2000) // 4
    found = []
    for _ in range(200):
        apart = rng.standard_normal(2000) - 0.8 * (others < 50)
        margins = margins_for_shifts(
            apart - apart.mean(), np.ones(2000), 1 + others.astype(np.uint64), 0, False
        )
        found.append(min(margins) > 0)
    assert np.mean(found) > 0.6


def test_workers_that_only_ran_other_tasks_cost_a_comparison_no_width():
    worker = np.arange(1000) // 5
    for rng in rngs(10):
        rates = rng.uniform(0.3, 0.7, 200)[worker]
        a, b = (Run.of_passes(rng, rates, 20, worker) for _ in "ab")
        assert "workers_differ" in [doubt.cause for doubt in b.pool().doubts]
        assert np.ptp((found := compare(a, b)).interval) < 4.5 * found.stderr


def test_compare_does_not_repeat_an_earlier_releases_false_within():
    rng, is_large = np.random.default_rng(1), np.arange(2000) < 1800
    a, b = (
        Run.of_passes(rng, np.where(is_large, *rates), 20, np.arange(2000) % 100)
        for rates in ((0.6, 0.7), (0.655, 0.2))
    )
    fields = {"group": is_large, "rollouts_per_shard": 20}
    second = b.closed("b", goal_against(a, 0.08, **fields))  # 0.7 held no baseline's way to weigh
    assert second[0].result.stop.outcome == "within"
    found = compare_jobs(*a.closed("a", equal_groups=True, **fields), *second)
    assert holds(found.interval, -0.2225) and found.difference < -0.15


@pytest.mark.slow
def test_compare_does_not_repeat_a_verdict_that_shifted_workers_gave_to_0_8():
    false = 0
    for rng in rngs(5):
        rates, worker = rng.beta(14, 6, 2000), rng.integers(600, size=2000)
        a, b = (Run.of_passes(rng, rates * np.where(worker < 60, own, 1), 20, worker) for own in (1, 0.43))
        old = b.closed_by_0_8("b", goal_against(a, rollouts_per_shard=20))
        baseline = a.closed("a", rollouts_per_shard=20)
        false += old[0].result.stop.outcome == "worse"
        assert holds(found := compare_jobs(*baseline, *old).interval, 0)
        assert compare_jobs(*old, *baseline).interval == pytest.approx(-np.flip(found))
    assert false >= 2


def test_a_comparison_mirrors_where_every_pair_ties():
    group = np.arange(60) // 10
    run = Run.of_passes(np.random.default_rng(0), 0.5, 1, group)
    low, high = compare(run, run, group=group).interval
    assert low == pytest.approx(-high)


@pytest.mark.parametrize(("rate", "rollouts"), [(0.3, 1), (0.7, 1), (0.7, 2)])
def test_a_suite_of_small_tasks_does_not_narrow_a_tied_suite(rate, rollouts):
    rng, is_quiz = np.random.default_rng(1), np.arange(530) >= 30
    n, worker = np.where(is_quiz, rollouts, 20), np.arange(530) % 8
    a, b = (Run.of_passes(rng, 1.0 * (is_quiz & (rng.random(530) < rate)), n, worker) for _ in "ab")
    assert b.pool(group=is_quiz).by_group["g0"].interval[1] > 0.1
    assert compare(a, b, group=is_quiz).by_group["g0"].interval[1] > 0.1


@pytest.mark.slow
def test_a_comparison_of_skewed_costs_has_room_on_the_long_side():
    fields, held = {"group": np.arange(100) // 5, "value_range": None, "own_scores": True}, 0
    for rng in rngs(20):
        costs = rng.lognormal(0, 1, (100, 1))
        a, b = (
            Run.of_rollouts(factor * costs * rng.gamma(10, 0.1, (100, 10)), np.zeros(100, int))
            for factor in (1, 2)
        )
        found = compare(a, b, **fields)
        held += sum(holds(one.interval, np.exp(0.5)) for one in found.by_group.values())
        assert compare(b, a, **fields).interval == pytest.approx(-np.flip(found.interval))
        assert not found.widened
    assert held >= 0.93 * 400


@pytest.mark.slow
def test_small_groups_of_skewed_costs_that_rose_by_a_tenth():
    ids = np.arange(100)

    def covered(rng):
        costs = rng.lognormal(0, 1, (100, 1))
        a, b = (Run.of_rollouts(by * costs * rng.gamma(10, 0.1, (100, 10)), ids % 4) for by in (1, 1.1))
        found = compare(a, b, group=ids // 5, value_range=None, own_scores=True)
        return [holds(one.interval, 0.1 * np.exp(0.5)) for one in found.by_group.values()]

    assert np.mean([covered(np.random.default_rng(seed)) for seed in range(100)]) >= 0.93


@pytest.mark.parametrize("suites", [2, 10])
@pytest.mark.slow
def test_a_costly_suite_that_doubles_hides_no_saving_in_the_others(monkeypatch, suites):
    group = np.arange(20 * suites) // 20
    for rng in rngs(4):
        costs = rng.lognormal(0, 1, len(group)) * np.where(group, 1, 10)
        a, b = (
            Run.of_rollouts((by * costs)[:, None] * rng.gamma(100, 0.01, (len(group), 10)), group)
            for by in (1, np.where(group, 0.8, 2))
        )
        highs = []
        for reading in BY_A_FACTOR.values():
            monkeypatch.setattr(Pairs, "_if_changed_by_a_factor", reading)
            found = compare(a, b, group=group, value_range=None, own_scores=True).by_group
            highs.append([found[f"g{at}"].interval[1] for at in range(1, suites)])
        assert highs[1] == pytest.approx(highs[0])


def test_rare_passes_that_rise_fivefold_cost_their_groups_little_width(monkeypatch):
    group, widths = np.arange(200) // 10, {"without": [], "with": []}
    for rng in rngs(5):
        rates = rng.beta(0.3, 60, 200)
        a, b = (Run.of_passes(rng, by * rates, 20, group) for by in (1, 5))
        for name, own in widths.items():
            monkeypatch.setattr(Pairs, "_if_changed_by_a_factor", BY_A_FACTOR[name])
            own += [
                np.ptp(one.interval) for one in compare(a, b, group=group, own_scores=True).by_group.values()
            ]
    assert np.mean(widths["with"]) < 1.4 * np.mean(widths["without"])


@no_unseen_task()
def test_an_easy_suite_beside_a_small_hard_one_costs_the_job_no_width():
    is_hard = np.arange(530) >= 500
    for rng in rngs(5):
        run = Run.of_passes(rng, np.where(is_hard, 0.3, 0.9), np.where(is_hard, 32, 1), np.arange(530) % 8)
        assert np.ptp(run.pool(group=is_hard, own_scores=True).interval) < 0.07


def test_a_suite_that_neither_model_solves_hides_no_clear_drop():
    is_hard = np.arange(530) >= 500
    for rng in rngs(5):
        n, worker = np.where(is_hard, 64, 4), np.arange(530) % 8
        a, b = (Run.of_passes(rng, rate * ~is_hard, n, worker) for rate in (0.7, 0.62))
        assert compare(a, b, group=is_hard, own_scores=True).interval[1] < 0
