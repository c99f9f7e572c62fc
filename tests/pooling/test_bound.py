"""`clip_bound`, and what must hold for every valid input."""

import hashlib
import math
import os
import pickle
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from numpy._core._multiarray_umath import __cpu_dispatch__

from clippool.model.codec import to_json
from clippool.pooling import ages
from clippool.pooling.trust import Judge
from tests.pooling.hostile import Case, Changes, brittle_case, extreme_case, hostile_case, largest_move
from tests.pooling.hostile_draws import LyingChanges, case_with_draws
from tests.pooling.steps import Proof

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")

ESTIMATES = (
    st.sampled_from([0.0, 1.0, 0.05, 0.5, 9e49, -9e49, 5e-324]) | st.floats(-9e49, 9e49) | st.floats(-3, 3)
)
PRECISIONS = st.sampled_from([100.0, 1e9, math.inf, 5e-324, 1e308]) | st.floats(min_value=5e-324)
NS = st.sampled_from([1.0, 20.0, 20.0, 1e9, 1e308]) | st.integers(1, 500).map(float)
REPORTS = st.tuples(ESTIMATES, PRECISIONS, NS, st.sampled_from(["", *"abcdefg"]))
SETTINGS = st.fixed_dictionaries(
    {
        "weighting": st.sampled_from(["auto", "precision"]),
        "rollouts_per_shard": st.sampled_from([None, 1, 20]),
    }
)
CASES = st.builds(
    Case, st.lists(REPORTS, min_size=1, max_size=8) | st.lists(REPORTS, min_size=20, max_size=40), SETTINGS
)
EXAMPLES = int(os.environ.get("CLIPPOOL_EXAMPLES", "150"))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_a_search_finds_no_report_that_moves_the_estimate_past_the_bound(seed):
    rng = np.random.default_rng(seed)
    closest = 0
    for _ in range(30):
        case = hostile_case(rng)
        if case.pool().clip_bound is None:  # a group has under three reports
            continue
        move, change = largest_move(case, rng, tries=50)
        assert move <= case.pool().clip_bound, (case, change)
        closest = max(closest, move / case.pool().clip_bound)
    assert closest > 0.5  # else the search, or the bound, says little


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("many", [ages.MANY_REPORTS, 4])
def test_a_search_finds_no_lie_about_draws_that_moves_the_estimate_past_the_bound(seed, many, monkeypatch):
    monkeypatch.setattr(ages, "MANY_REPORTS", many)
    rng, corrected = np.random.default_rng(seed), 0
    for _ in range(20):
        result = (case := case_with_draws(rng)).pool()
        move, change = largest_move(case, rng, 30, LyingChanges)
        assert move <= (result.clip_bound or math.inf), (case, change)
        assert all(map(math.isfinite, [*result.interval, result.stderr, result.clip_bound or 0])), case
        corrected += bool(result.age_correction)
    assert corrected >= 5


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_every_step_of_the_proof_holds_on_neighbours(seed):
    rng = np.random.default_rng(seed)
    for _ in range(40):
        case = hostile_case(rng) if seed % 2 else brittle_case(rng)
        proof, changes = Proof(case), Changes(case, rng)
        assert proof.limits or case.settings["own_scores"] or case.pool().clip_bound is None
        for _ in range(25):
            change = changes.any()
            assert not proof.broken_steps(*change), (case, change)


@pytest.mark.slow
@settings(max_examples=EXAMPLES, derandomize=True, deadline=None)
@given(CASES, st.integers(0, 39), st.none() | REPORTS)
def test_any_valid_reports_give_finite_figures_and_a_bound_that_holds(case, index, report):
    result = case.pool()
    estimates = [report[0] for report in case.reports]
    assert min(estimates) <= result.estimate <= max(estimates)
    assert result.interval[0] <= result.estimate <= result.interval[1]
    assert all(
        map(math.isfinite, [*result.interval, result.stderr, result.plain_mean, result.precision_cap or 0])
    )
    assert 0 <= result.precision_share <= 1
    if len(estimates) < 3:
        assert result.clip_bound is None
    else:
        changed = case.with_report(index % len(estimates), report).pool()
        assert abs(changed.estimate - result.estimate) <= result.clip_bound < math.inf


@pytest.mark.slow
def test_ties_and_the_ends_of_the_float_range_give_finite_figures_and_a_bound_that_holds():
    rng = np.random.default_rng(0)
    for _ in range(500):
        case, change = extreme_case(rng)
        result = case.pool()
        assert all(map(math.isfinite, [*result.interval, result.stderr, result.clip_bound or 0])), case
        assert result.clip_bound is not None or "groups" in case.settings or case.settings["own_scores"]
        move = abs(case.with_report(*change).pool().estimate - result.estimate)
        assert move <= (result.clip_bound or math.inf), case


@pytest.mark.slow
@pytest.mark.parametrize("workers", [10, 50, 600])
def test_the_bound_holds_as_one_report_tips_its_worker_in_and_out_of_suspicion(workers):
    rng = np.random.default_rng(workers)
    noise, owners = rng.standard_normal(2000), np.arange(2000) % workers
    was_named = set()
    for shift in np.linspace(0, 12 / math.sqrt(2000 / workers), 25):
        estimates = noise + shift * (owners == 0)
        case = Case([(x, 1.0, 20, f"w{w}") for x, w in zip(estimates.tolist(), owners, strict=True)], {})
        result = case.pool()
        was_named.add(result.suspect_workers == ["w0"])
        for report in [None, *((x, 1.0, 20, "w0") for x in (-8, 0, 8, 1000))]:
            assert abs(case.with_report(0, report).pool().estimate - result.estimate) <= result.clip_bound
    assert was_named == {False, True}


def test_the_bound_holds_when_a_worker_loses_its_one_ordinary_report_to_a_liar(monkeypatch):
    estimates = np.random.default_rng(0).standard_normal(2000)
    estimates[::600] = [0, 3.1, 3.1, 3.1]
    case = Case([(x, 1.0, 20, f"w{shard % 600}") for shard, x in enumerate(estimates.tolist())], {})
    change = 0, (-8.0, 1.0, 20, "w1")
    before, after = case.pool(), case.with_report(*change).pool()
    assert (before.suspect_workers, after.suspect_workers) == ([], ["w0"])
    move, by_the_two_reports_alone = before.estimate - after.estimate, 8 / 2000
    assert 2 * by_the_two_reports_alone < move <= before.clip_bound < before.stderr
    assert not Proof(case).broken_steps(*change)
    # The case must be sharp enough to need the allowance for the two touched workers.
    monkeypatch.setattr(Judge, "trust_if_touched", lambda judge: (1.0, 1.0))
    assert case.pool().clip_bound < move


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2))
def test_the_proof_holds_where_few_workers_ran_each_group(seed):
    rng = np.random.default_rng(seed)
    for _ in range(EXAMPLES // 10):
        groups, size, own = rng.integers(3, 9), rng.choice([4, 10, 30, 60]), rng.choice([2, 3, 5])
        shards = np.arange(groups * size)
        workers = (shards * own + rng.choice([0, size // 2])) // size
        estimates = rng.standard_normal(len(shards)) + rng.choice([0, 3, 30]) * (shards < size)
        estimates += rng.choice([-1, 1]) * 10 ** rng.uniform(0, rng.choice([1.3, 6])) * (workers == 1)
        estimates = estimates.round(rng.choice([0, 9]))
        reports = [(x, 1.0, 20, f"w{w}") for x, w in zip(estimates.tolist(), workers, strict=True)]
        declared = {f"g{one}": list(range(one * size, (one + 1) * size)) for one in range(groups)}
        case = Case(reports, {"groups": declared, "assignment": "random"})
        proof, changes = Proof(case), Changes(case, rng)
        for _ in range(20):
            change = changes.any()
            assert not proof.broken_steps(*change), (case, change)


def test_the_proof_holds_when_one_change_silences_two_voters():
    ordinary = [(math.sin(shard), 1.0, 20, f"w{shard % 30}") for shard in range(120)]
    voters = [(x, 1.0, 20, f"v{far}") for far in (50, 40, 30, 20, 10) for x in (0.0, far)]
    assert not Proof(Case(voters + ordinary, {})).broken_steps(0, (45.0, 1.0, 20, "v40"))


def test_the_proof_holds_when_a_worker_that_does_not_lean_loses_its_only_near_report():
    estimates = np.random.default_rng(0).standard_normal(2000).clip(-2, 2)
    ordinary = [(x, 1.0, 20, f"w{shard % 600}") for shard, x in enumerate(estimates.tolist())]
    case = Case([(0.0, 1.0, 20, "pair"), (3.2, 1.0, 20, "pair"), *ordinary], {})
    change = 0, (-3.2, 1.0, 20, "pair")
    assert case.with_report(*change).pool().flags["downweighted"] == [0, 1]
    assert not Proof(case).broken_steps(*change)


def test_the_proof_holds_when_a_report_larger_than_any_other_moves_the_centre():
    reports = [((-1.0) ** (shard // 100), 1.0, 1, f"w{shard % 100}") for shard in range(400)]
    assert not Proof(Case(reports, {"rollouts_per_shard": 1000})).broken_steps(100, (1.0, 1.0, 1000, "w0"))


def test_the_bound_holds_when_one_report_turns_liars_into_a_suite():
    estimates, workers = np.random.default_rng(0).standard_normal(2000), np.arange(2000) // 3
    estimates[:7] += 20
    case = Case([(x, 1.0, 20, f"w{w}") for x, w in zip(estimates.tolist(), workers, strict=True)], {})
    before, after = case.pool(), case.with_report(7, (20.0, 1.0, 20, "w2")).pool()
    assert (before.suspect_workers, after.suspect_workers) == (["w0", "w1"], [])
    assert 2 * before.stderr < after.estimate - before.estimate <= min(before.clip_bound, after.clip_bound)


def test_naming_one_report_does_not_make_a_suite_of_anonymous_ones():
    estimates = np.random.default_rng(0).standard_normal(2000) + 500 * (np.arange(2000) < 10)
    case = Case([(x, 1.0, 20, "") for x in estimates.tolist()], {})
    named = case.with_report(1000, (0.0, 1.0, 20, "w"))
    assert abs(named.pool().estimate - case.pool().estimate) <= case.pool().clip_bound < 0.1


@pytest.mark.slow
def test_no_figure_depends_on_the_order_of_the_reports():
    rng = np.random.default_rng(0)
    for make in [hostile_case] * 100 + [case_with_draws] * 40:
        case = make(rng)
        shards = rng.permutation(len(case.reports)).tolist()
        assert (
            replace(case, reports=[case.reports[shard] for shard in shards], ids=shards).pool() == case.pool()
        )


def test_a_change_to_any_figure_comes_with_a_new_estimator_version():
    """`clippool verify` recomputes stored results, and must know when it cannot."""
    shards = range(600)
    sigmas = [1 + shard * shard * 7 % 601 % 10 for shard in shards]
    estimates = [
        sigma * (shard * 37 % 101 - 50) / 29 + 60 * (shard % 150 * 7 % 150 < 3)
        for shard, sigma in enumerate(sigmas)
    ]
    reports = [(estimates[i], 1 / (sigmas[i] * sigmas[i]), 18 + i % 5, f"w{i % 150}") for i in shards]
    result = Case(reports, {"groups": {"a": range(400), "b": range(400, 610)}}).pool()
    assert result.precision_share > 0 and result.suspect_workers == ["w0", "w43", "w86"]
    figures = (
        result.estimate,
        result.stderr,
        result.interval,
        result.clip_bound,
        result.doubts,
        result.by_group,
        result.flags,
        result.other_reading,
        result.plain_mean,
        result.precision_cap,
        result.precision_share,
        result.rollouts,
    )
    assert (result.estimator_version, hashlib.sha256(to_json(figures)).hexdigest()[:16]) == (
        15,
        "7818a7a99882ea09",
    )


@pytest.mark.integration
def test_no_bit_depends_on_the_processors_vector_instructions(tmp_path):
    rng = np.random.default_rng(0)
    cases = [hostile_case(rng, counts=(30, 200, 2000)) for _ in range(40)]
    cases += [case_with_draws(rng) for _ in range(40)]
    (tmp_path / "cases").write_bytes(pickle.dumps(cases))
    script = (
        "import pickle, sys; from clippool.model.codec import to_json; "
        "sys.stdout.buffer.write(to_json([case.pool() for case in pickle.load(open(sys.argv[1], 'rb'))]))"
    )
    plain = subprocess.run(
        [sys.executable, "-c", script, tmp_path / "cases"],
        env=os.environ | {"NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__)},
        cwd=Path(__file__).parents[2],
        capture_output=True,
        check=True,
    )
    assert plain.stdout == to_json([case.pool() for case in cases])


def test_the_proof_holds_when_a_later_metric_gets_its_first_score():
    rng = np.random.default_rng(0)
    costs = rng.lognormal(0, 1, 450) * np.where(np.arange(450) % 30 == 0, 1e-3, 1)
    reports = [(x, 0.5, 20, f"w{shard % 30}") for shard, x in enumerate(costs.tolist())]
    case = Case(reports, {"metrics": {"first": {}, "second": {"judge": True}}})
    assert case.pool().metrics["second"].estimate is None
    assert not Proof(case).broken_steps(5, (1.0, 2.0, 20, "w5"))
    assert case.pool().suspect_workers == ["w0"]


@pytest.mark.slow
@pytest.mark.parametrize(("level", "own"), [(6, 30), (100, 30), (100, 3)])
def test_a_far_group_on_workers_of_its_own_has_a_close_bound(level, own):
    rng, shards = np.random.default_rng(level), np.arange(600)
    far = shards < 100
    workers = np.where(far, shards % own, own + shards % (5 * own))
    reports = zip((rng.standard_normal(600) + level * far).tolist(), workers.tolist(), strict=True)
    case = Case(
        [(x, 1.0, 20, f"w{w}") for x, w in reports], {"groups": {"a": range(100), "b": range(100, 600)}}
    )
    result, proof, changes = case.pool(), Proof(case), Changes(case, rng)
    assert largest_move(case, rng, 60)[0] <= result.clip_bound < level / 30 + 2 * result.stderr
    assert not any(proof.broken_steps(*changes.any()) for _ in range(60))
