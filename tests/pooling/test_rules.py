"""Each rule of trust holds on random jobs, and its check notices an estimator that breaks it."""

import numpy as np
import pytest
from msgspec import structs

from clippool import pool
from clippool.pooling import counted, doubts, estimator, trust
from tests.pooling import rules

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")

JOBS = 150
RULES = [
    rules.proof_comes_first,
    rules.the_unproved_stay_in_the_interval,
    rules.own_scores_are_facts,
    rules.each_metric_stands_alone,
]


@pytest.mark.slow
@pytest.mark.parametrize("rule", RULES)
def test_the_rule_holds(rule):
    for seed in range(JOBS):
        rule(np.random.default_rng(seed))


def no_proof_within_groups(patch):
    def proof(survey, real=trust.proof):
        absurd, sharp = real(survey)
        return [None] * 3 if survey.reports.groups.several else absurd, sharp

    patch.setattr(trust, "proof", proof)


def proof_for_one_metric_only(patch):
    verdict_of = counted.verdict_of
    patch.setattr(
        counted, "verdict_of", lambda *given: (one := verdict_of(*given))._replace(absurd=one.false & False)
    )


def cut_reports_are_beyond_doubt(patch):
    patch.setattr(doubts, "_if_cut_are_honest", lambda interval: None)


def a_group_proves_its_worker_right(patch):
    patch.setattr(doubts, "_if_excused_are_broken", lambda interval: None)
    patch.setattr(doubts, "_if_sole_sources_are_broken", lambda interval: None)


def own_scores_are_judged(patch):
    def judges_of(reports, settings, is_tested):
        return estimator.judges_of(reports, structs.replace(settings, own_scores=False), is_tested)

    patch.setattr(counted, "judges_of", judges_of)


def every_metric_tests_workers(patch):
    pool_metrics = counted._pool_metrics

    def judging(*given):
        *columns, plan, settings = given
        return pool_metrics(*columns, structs.replace(plan, judged=set(plan.metrics)), settings)

    patch.setattr(counted, "_pool_metrics", judging)


@pytest.mark.parametrize(
    ("rule", "breach"),
    [
        (RULES[0], no_proof_within_groups),
        (RULES[0], proof_for_one_metric_only),
        (RULES[1], cut_reports_are_beyond_doubt),
        (RULES[1], a_group_proves_its_worker_right),
        (RULES[2], own_scores_are_judged),
        (RULES[3], every_metric_tests_workers),
    ],
)
def test_the_check_fails_on_a_planted_breach(rule, breach, monkeypatch):
    breach(monkeypatch)
    with pytest.raises(AssertionError):
        test_the_rule_holds(rule)


SHARDS = np.arange(2000)


def passes(rng, rates):
    x = rng.binomial(20, rates) / 20
    return x, np.divide(19, x * (1 - x), out=np.full(len(x), np.inf), where=x * (1 - x) > 0)


@pytest.mark.parametrize("lie", [(1e9, None), (None, 1e9)])
def test_a_liar_that_ran_a_group_alone_is_cut_and_named(lie):
    rng = np.random.default_rng(0)
    rates = rng.beta(6, 4, 200)[SHARDS // 10]
    columns = [
        np.where(SHARDS < 10, told or true, true) for told, true in zip(lie, passes(rng, rates), strict=True)
    ]
    result = pool(*columns, 20, workers=SHARDS // 10, groups=SHARDS // 10)
    assert result.suspect_workers == ["0"] and result.by_group["0"].estimate is None
    assert rates.mean() - 0.03 < result.interval[0] < rates.mean() < result.interval[1] < rates.mean() + 0.03


@pytest.mark.slow
@pytest.mark.parametrize("value", [None, 0.75, 50])
@pytest.mark.parametrize("size", [2000, 400, 20])
@pytest.mark.parametrize("by_task", [False, True])
def test_a_hundredth_of_the_workers_claiming_1e9_cost_no_width(value, size, by_task):
    rng = np.random.default_rng(size)
    for _ in range(10):
        x, p = passes(rng, rng.beta(0.6, 0.5, 2000) if by_task else np.full(2000, 0.6))
        settings = {"workers": (workers := rng.integers(600, size=2000)), "groups": SHARDS // size}
        clean, lying = pool(x, p, 20, **settings), workers < 6
        result = pool(np.where(lying, value or x, x), np.where(lying, 1e9, p), 20, **settings)
        assert set(result.flags["downweighted"]) >= set(SHARDS[lying])
        assert np.ptp(result.interval) < 1.2 * np.ptp(clean.interval)


def test_a_suite_that_one_worker_ran_may_be_its_fault():
    rates = np.linspace(0.5, 0.9, 10)[SHARDS // 200]
    x, p = passes(np.random.default_rng(0), rates * (SHARDS < 1800))
    result = pool(x, p, 20, workers=SHARDS // 200, groups=SHARDS // 200)
    assert rules.holds(result, 0.7) and result.doubts[0].cause == "workers_counted"


def test_two_runaway_tasks_stay_in_the_interval_and_accuse_nobody():
    rng = np.random.default_rng(0)
    x, p = rng.lognormal(0, 0.3, 2000), np.full(2000, 200.0)
    x[[5, 900]], p[[5, 900]] = 128, np.inf
    result = pool(x, p, 20, workers=rng.integers(600, size=2000), assignment="random")
    assert rules.holds(result, x.mean()) and not result.suspect_workers


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["pass", "cost"])
def test_many_honest_groups_name_nobody(kind):
    rng, named = np.random.default_rng(0), 0
    for _ in range(60):
        x, p = passes(rng, rng.beta(2, 1.2, 100)[SHARDS // 20])
        if kind == "cost":
            mean = rng.lognormal(0, 1, 100)[SHARDS // 20] * rng.lognormal(0, 1, 2000)
            x, p = mean * rng.gamma(80, 1 / 80, 2000), 80 / mean**2
        result = pool(x, p, 20, workers=rng.integers(600, size=2000), groups=SHARDS // 20)
        named += bool(result.suspect_workers)
        assert kind == "cost" or result.clip_bound < 0.1
    assert named <= 3


@pytest.mark.parametrize(("spread", "most"), [(0.1, 0.95), (0.3, 1.1), (1, 1.05)])
def test_precision_weights_do_not_raise_the_error_where_tasks_differ(spread, most):
    rng, errors = np.random.default_rng(0), []
    for _ in range(100):
        sigma, means = rng.lognormal(0, 0.6, 2000), rng.normal(0, spread, 2000)
        x = means + sigma * rng.standard_normal(2000) / 20**0.5
        estimate = pool(x, 20 * 19 / sigma**2 / rng.chisquare(19, 2000), 20).estimate
        errors.append((estimate - means.mean(), x.mean() - means.mean()))
    ours, plain = np.sqrt(np.mean(np.square(errors), axis=0))
    assert ours < most * plain


@pytest.mark.parametrize(("n", "largest_error"), [(1, 0.5), (3, 0.3)])
def test_a_few_passes_have_the_error_of_a_pass_rate(n, largest_error):
    for result in (pool([1], None, n), pool([1] * n, None, 1)):
        assert 0.1 < result.stderr <= largest_error and 0 <= result.interval[0] < 0.5
