import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.compare import final_job, graded
from clippool.client.audit import verify
from tests.client.test_compare import changed, with_metrics


def wrong(job, reports):
    return {one.field for one in verify(job, reports).mismatches}


def forged(job, **changes):
    return replace(job, result=replace(job.result, **changes))


def test_verify_accepts_a_true_result_and_names_what_is_wrong_with_another():
    honest = final_job(graded(np.random.default_rng(3), 50).a)
    job, reports = changed(honest, lambda one: replace(one, estimate=1e6) if one.shard == 4 else one)
    assert verify(job, reports).matches
    assert wrong(forged(job, estimate=job.result.estimate * 1.000001), reports) == {"estimate"}
    assert "flags.downweighted" in wrong(forged(job, flags={}), reports)
    assert wrong(job, reports[1:]) >= {"estimate", "counted", "coverage"}
    assert wrong(job, reports + reports[:1]) == {"reports"}
    assert verify(forged(job, rollouts_run=1200), reports).matches  # only the scheduler knows that


@pytest.mark.parametrize(("version", "release"), [(1, "0.3"), (2, "0.4"), (999, "version 999")])
def test_verify_checks_the_reports_of_another_estimators_result_and_names_its_release(version, release):
    job, reports = final_job(graded(np.random.default_rng(3), 50).a)
    assert verify(job, reports).recompute_with is None
    job = forged(job, estimator_version=version, estimate=7.0)
    assert verify(job, reports).matches and release in verify(job, reports).recompute_with
    assert wrong(job, reports[1:]) >= {"counted", "coverage", "reports"}


def test_verify_checks_every_metric_and_group():
    job, reports = with_metrics(final_job(graded(np.random.default_rng(3), 100).a), "pass", "cost")
    assert verify(job, reports).matches
    cost = job.result.metrics["cost"]
    cost = replace(cost, by_group=cost.by_group | {"odd": replace(cost.by_group["odd"], estimate=0.0)})
    assert wrong(forged(job, metrics=job.result.metrics | {"cost": cost}), reports) == {
        "metrics.cost.by_group.odd.estimate"
    }


def test_a_final_result_needs_its_rollouts():
    job, reports = final_job(np.tile([1, 0, np.nan, np.nan], (10, 1)))
    assert verify(job, reports).matches
    assert wrong(replace(job, spec=replace(job.spec, min_coverage=0.9)), reports) == {"status"}
