import numpy as np
import pytest
from msgspec.structs import replace

import clippool
from benchmarks.compare import (
    SCENARIOS,
    a_block_falls,
    final_job,
    graded,
    heavy_tailed_cost,
    job_of,
    measure,
    mixed_difficulty,
    rare_passes,
    same_seeds,
    some_workers_are_a_little_off,
)
from clippool.analysis.compare import compare_jobs
from clippool.model.report import Measure
from clippool.model.samples import sample_key
from clippool.model.spec import Metric


def changed(counted, change, **fields):
    """The job that these reports make once `change` has altered each."""
    job, reports = counted
    return job_of(replace(job.spec, **fields), sorted(map(change, reports), key=lambda one: one.shard))


@pytest.mark.slow
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_intervals_hold_the_true_difference(scenario):
    shards = 1000 if scenario is some_workers_are_a_little_off else 200  # two workers are too few to show it
    outcome = measure(scenario, shards, 150)
    assert min(outcome.coverage, outcome.unpaired_coverage) >= 0.89  # 95%, less three standard errors


@pytest.mark.slow
@pytest.mark.parametrize("scenario", [mixed_difficulty, rare_passes, same_seeds, graded, heavy_tailed_cost])
@pytest.mark.parametrize("shards", [5, 200])
def test_intervals_hold_in_plain_jobs_down_to_five_shards(scenario, shards):
    outcome = measure(scenario, shards, 300)
    assert min(outcome.coverage, outcome.unpaired_coverage) >= 0.91  # 95%, less three standard errors


def test_the_interval_holds_the_difference_by_task_where_passing_earns_more_rollouts():
    rng = np.random.default_rng(6)
    before = rng.beta(0.5, 0.5, (2000, 1))
    a, b = (
        np.where(np.arange(40) < 5 + 35 * rate, rng.random((2000, 40)) < rate, np.nan)
        for rate in (before, 0.9 * before)
    )
    first, second = (changed(final_job(scores), lambda one: replace(one, unscored=0)) for scores in (a, b))
    found, by_task = compare_jobs(*first, *second), -0.1 * before.mean()
    assert found.difference < by_task - 4 * found.stderr
    assert found.interval[0] < by_task < found.interval[1] < 0 and list(found.widened) == ["sizes"]


def test_pairing_cancels_the_difficulty_of_shards():
    assert measure(graded, 200, 10).width_to_unpaired < 0.2


@pytest.mark.slow
def test_groups_cancel_the_differences_between_suites():
    assert measure(a_block_falls, 200, 150, groups=True).width < 1.2


@pytest.mark.parametrize("weighting", ["auto", "precision", "shards"])
@pytest.mark.parametrize(
    "lie", [(1e9, 1e9, 20), (1e9, 1e-30, 20), (-1e40, 1.0, 10**12), (13.0, 20.0, 10**12)]
)
def test_one_lie_in_each_job_does_not_wreck_a_comparison(lie, weighting):
    def lying(counted, shard, claim):
        values = dict(zip(("estimate", "precision", "n"), claim, strict=True))
        return changed(counted, lambda one: replace(one, **values) if one.shard == shard else one)

    a, b = (final_job(scores, weighting=weighting) for scores in graded(np.random.default_rng(1), 500)[:2])
    honest = compare_jobs(*a, *b)
    for shard, claim in ((3, lie), (7, (10.0, 20.0, 10**12))):
        lied = compare_jobs(*lying(a, shard, claim), *lying(b, 7, lie))
        assert abs(lied.difference - honest.difference) < 2 * honest.stderr
        assert lied.stderr < 2 * honest.stderr
        assert (7 in lied.left_out) == (abs(lie[0]) > 100 or weighting != "shards")  # which ignores n


def test_only_shards_that_both_counted_are_paired():
    a, b = graded(np.random.default_rng(2), 100)[:2]

    def only(scores, first, end):
        return final_job(np.where(np.isin(np.arange(100), range(first, end))[:, None], scores, np.nan))

    found = compare_jobs(*only(a, 0, 95), *only(b, 2, 100))
    assert (found.paired_by, found.pairs, list(found.widened)) == ("shard", 93, ["missing"])
    assert found.difference == pytest.approx((b - a)[2:95].mean())
    assert not compare_jobs(*only(a, 0, 55), *only(b, 50, 100)).paired
    assert compare_jobs(*final_job(a[:50]), *final_job(b)).why_unpaired == "the jobs differ in size"


@pytest.mark.parametrize(("suites", "renamed"), [(1, ""), (1, "renamed"), (4, "")])
def test_samples_pair_wherever_their_shards_are(suites, renamed):
    def named(one, shard, scope):
        key = sample_key(str(one.shard // suites), f"{scope}{one.shard % suites}")
        return replace(one, shard=shard, sample=key)

    a, b = map(final_job, graded(np.random.default_rng(3), 100)[:2])
    found = compare_jobs(
        *changed(a, lambda one: named(one, one.shard, "")),
        *changed(b, lambda one: named(one, one.shard * 37 % 100, renamed)),
    )
    assert (found.paired_by, found.interval) == ("sample", pytest.approx(compare_jobs(*a, *b).interval))


def with_metrics(counted, *names):
    def measured(one):
        measures = {
            "pass": Measure(one.estimate, one.precision, one.n),
            "cost": Measure(3 * one.estimate, 1.0, one.n),
        }
        first = measures[names[0]]
        return replace(
            one,
            estimate=first.estimate,
            precision=first.precision,
            metrics={name: measures[name] for name in names},
        )

    groups = {"even": [[0, 98, 2]], "odd": [[1, 99, 2]]}
    return changed(counted, measured, metrics=dict.fromkeys(names, Metric()), groups=groups)


@pytest.mark.parametrize("paired", [True, False])
def test_each_metric_and_group_is_compared_by_its_name(paired):
    a, b = graded(np.random.default_rng(4), 100)[:2]
    (first, x), (second, y) = (
        with_metrics(final_job(a), "pass", "cost"),
        with_metrics(final_job(b), "cost", "pass"),
    )
    found = compare_jobs(first, x if paired else None, second, y)
    assert (found.paired, found.difference) == (paired, pytest.approx((b - a).mean()))
    assert found.metrics["cost"].by_group["odd"].difference == pytest.approx(3 * (b - a)[1::2].mean())
    with pytest.raises(clippool.Conflict, match="no metric in common"):
        compare_jobs(*with_metrics(final_job(a), "pass"), *with_metrics(final_job(b), "cost"))


def test_one_jobs_groups_serve_both():
    a, b = graded(np.random.default_rng(5), 100)[:2]
    found = compare_jobs(*final_job(a), *with_metrics(final_job(b), "pass"))
    assert found.by_group["even"].estimate_a == pytest.approx(a[::2].mean())
    assert found.by_group["even"].difference == pytest.approx((b - a)[::2].mean())
