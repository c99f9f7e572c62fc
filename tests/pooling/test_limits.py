"""The statistical limits in `docs/limits.md`. Each test asks for more than its reports can show."""

from collections import Counter
from fractions import Fraction
from itertools import product

import numpy as np
import pytest

from benchmarks.shared_shards import Fleet, SharedJob
from clippool import pool
from clippool.model.stop import Goal
from tests.pooling.worlds import Run, compare, holds

IDS = np.arange(2000)


def limit(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def rng():
    return np.random.default_rng(0)


@limit("anonymous lies with no gap look like a skewed score")
def test_a_tenth_of_anonymous_reports_lying_by_four_deviations(rng):
    assert holds(pool(rng.standard_normal(2000) + 4 * (rng.random(2000) < 0.1), 1.0, 20).interval, 0)


@limit("a group's few workers that agree look like a hard suite")
def test_three_liars_that_run_one_group(rng):
    is_theirs = IDS < 60
    worker = np.where(is_theirs, IDS % 3, 3 + IDS % 100)
    result = pool(rng.standard_normal(2000) + 20 * is_theirs, 1.0, 20, workers=worker, groups=IDS // 60)
    assert holds(result.interval, 0)


@limit("slow machines look like broken workers")
def test_a_first_metric_that_depends_on_the_machine(rng):
    seconds = rng.normal(10, 1, 2000) + 10 * (IDS % 100 < 10)
    assert holds(pool(seconds, 1.0, 20, workers=IDS % 100, assignment="random").interval, seconds.mean())


@limit("with no range, nothing limits a missing score")
def test_the_costliest_shards_missing_with_no_range(rng):
    costs = np.sort(rng.lognormal(0, 2, 2000))
    assert holds(pool(costs[:1960], 1.0, 20, total_shards=2000).interval, costs.mean())


@limit("a few plausible lies look like chance")
def test_plausible_zeros_from_workers_that_ran_one_shard_each(rng):
    rates = rng.beta(0.5, 0.5, 2000)
    run = Run.of_passes(rng, rates, 20, IDS).sending(IDS < 60, x=0.0, precision=np.inf)
    assert holds(run.pool().interval_these_tasks, rates.mean())


@limit("sandboxes that fail a tenth of the passes look like a model that passes a tenth less often")
def test_a_tenth_of_sandboxes_with_their_own_names_scoring_zero(rng):
    job = SharedJob.on(Fleet("sandboxes", "zeros", shards=500), rng)
    assert holds(job.pool().interval, job.first.mean())


@limit("a vast honest score looks like a lie")
def test_an_honest_score_a_million_times_the_rest(rng):
    x = np.where(IDS == 0, 1e6, rng.normal(1, 0.1, 2000))
    assert holds(pool(x, 100.0, 20, workers=IDS % 600).interval, x.mean())


@limit("a queue of two workers looks like two broken ones")
def test_an_undeclared_suite_that_two_workers_ran(rng):
    is_hard = IDS < 100
    worker = np.where(is_hard, rng.integers(2, size=2000), rng.integers(2, 40, size=2000))
    assert not Run.of_passes(rng, np.where(is_hard, 0.1, 0.7), 20, worker).pool().suspect_workers


@limit("with no names, nothing shows that the tasks differ")
def test_jobs_of_one_size_that_ran_other_tasks(rng):
    assert not compare(*(Run.of_passes(rng, rng.random(100), 20, -1) for _ in "ab")).paired


@limit("one report can make the job run on, into shards that may have any score")
def test_a_stopped_jobs_bound_is_closer_than_the_range(rng):
    result = Run.of_passes(rng, 0.5, 20, IDS % 600).pool(stop=Goal(0.05), rollouts_per_shard=20)
    assert result.clip_bound < 0.25


@limit("where honest scores thicken toward an end, more reports there look like more such tasks")
def test_a_tenth_of_one_shard_workers_sending_zeros_where_many_tasks_score_zero(rng):
    run = Run.of_passes(rng, rng.beta(0.5, 0.5, 2000), 20, IDS)
    assert holds(run.sending(IDS % 10 == 0, x=0.0, precision=np.inf).pool().interval, 0.5)


@limit("a wrong unit that no worker sends twice looks like rare costly tasks")
def test_ten_workers_that_each_send_one_shard_in_the_wrong_unit(rng):
    x = rng.normal(120, 10, 2000) * np.where(IDS < 10, 1000, 1)
    assert pool(x, 0.01, 20, workers=IDS % 500).estimate == pytest.approx(120, abs=2)


@limit("a small sample need not show how heavy its tail is")
def test_thirty_costs_whose_mean_rests_on_rare_tasks():
    def covers(rng):
        return holds(pool(rng.lognormal(0, 2, 30), None, 1, own_scores=True).interval, np.exp(2))

    assert sum(covers(np.random.default_rng(seed)) for seed in range(200)) >= 186


@limit("a vast n with no score looks like a large shard whose judge timed out")
def test_one_report_with_a_false_n_and_no_score_costs_no_width(rng):
    x = rng.normal(0.6, 0.1, 2000)
    n = {"pass": np.where(IDS == 0, 30000, 20), "safe": np.where(IDS == 0, 0, 20)}
    assert np.ptp(pool({"pass": x, "safe": x}, 100.0, n).metrics["safe"].interval) < 0.2


@limit("a group far from the rest has no yardstick but its own two workers")
@pytest.mark.parametrize("lie", [3, -50])
def test_the_liar_of_two_workers_is_cut_in_a_group_far_from_the_rest(lie):
    workers, groups = IDS // 200, IDS // 400
    honest = np.random.default_rng(0).standard_normal(2000) + np.sign(lie) * 20 * (groups == 2)
    result = pool(honest + 21 * lie * (workers == 4), 1, 20, workers=workers, groups=groups)
    assert result.suspect_workers == ["4"]
    assert abs(result.estimate - honest.mean()) < 2 * result.stderr < 0.06


@limit("a worker that got the shards that others left over looks like a broken one")
def test_a_cut_worker_does_not_widen_the_interval_of_a_job_with_a_task(rng):
    costs = rng.lognormal(0, 0.5, (72, 20)) * np.where(IDS[:72] % 12, 1, 1000)[:, None]
    low, high = Run.of_rollouts(costs, IDS[:72] % 12).pool(value_range=None, task="t:f").interval
    assert high < 2 * low


def after_a_wave(rollouts, tasks, passing):
    """The chance of each report, and the pass rate, if a wave preempts each task's first long draw.

    `tasks` has the share of the tasks with each chance of running long. Short draws fail, and long ones pass
    on the kinds of task in `passing`.
    """
    reports, rate = Counter(), 0
    for long, share in tasks.items():
        rate += share * long * (long in passing)
        for *draws, stand_in in product((False, True), repeat=rollouts + 1):
            chance = share * np.prod([long if one else 1 - long for one in (*draws, stand_in)])
            if (lost := draws.index(True) if any(draws) else None) is not None:
                draws[lost] = stand_in
            reports[lost, *((is_long, is_long and long in passing) for is_long in draws)] += chance
    return +reports, rate


@pytest.mark.parametrize(
    ("twentieths", "rates"), [((5, 10, 20), (0.2, 0.1333)), ((2, 6, 12, 18, 20), (0.1285, 0.0993))]
)
def test_two_models_that_differ_send_the_same_reports_after_a_wave(twentieths, rates):
    """The weights of a divided difference cancel every power of the chance that reports can show."""
    kinds = [Fraction(each, 20) for each in twentieths]
    weights = {
        one: abs(1 / (one**2 * np.prod([one - other for other in kinds if other != one]))) for one in kinds
    }
    tasks = {one: weight / sum(weights.values()) for one, weight in weights.items()}
    (first, high), (second, low) = (after_a_wave(len(kinds) - 1, tasks, kinds[at::2]) for at in (0, 1))
    assert first == second and (round(float(high), 4), round(float(low), 4)) == rates
