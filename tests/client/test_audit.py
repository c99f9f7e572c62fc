import lzma
import re
from pathlib import Path
from unittest.mock import MagicMock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.compare import final_job, graded
from clippool.analysis.audit import pool_reports, scores_and_names, verify
from clippool.cli import audit as verbs
from clippool.model.codec import from_json
from clippool.model.errors import Expired, Unavailable
from clippool.model.job import Job
from clippool.model.report import CountedReport
from clippool.model.spec import Spec
from clippool.stopping import Rule
from tests.client.test_compare import changed, with_metrics
from tests.pooling.worlds import Run, goal_against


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


def results_of_0_6():
    """Release 0.6.0 pooled these, and each has figures that today's estimator makes otherwise."""
    stored = lzma.decompress((Path(__file__).parents[1] / "fixtures" / "results-0.6.json.xz").read_bytes())
    return from_json(stored, dict[str, tuple[Job, list[CountedReport]]])


@pytest.mark.parametrize("name", results_of_0_6())
def test_verify_checks_what_it_can_of_a_result_of_0_6_and_names_that_release(name):
    job, reports = results_of_0_6()[name]
    assert verify(job, reports).matches and verify(job, reports).recompute_with == "clippool 0.6"
    assert wrong(forged(job, plain_mean=job.result.plain_mean + 0.01), reports) == {"plain_mean"}
    assert wrong(job, reports[1:]) >= {"counted", "reports"}


@pytest.mark.parametrize(
    ("name", "field"),
    [("false verdict", "stop.outcome"), ("quiet group", "interval"), ("no passes", "interval")],
)
def test_verify_says_which_figures_of_0_6_were_wrong(name, field):
    assert field in {one.field for one in verify(*results_of_0_6()[name]).outdated}


@pytest.mark.parametrize("version", range(1, 10))
def test_verify_checks_the_interval_of_an_earlier_estimator(version):
    job, reports = final_job(graded(np.random.default_rng(3), 50).a)
    job, mean = forged(job, estimator_version=version), job.result.estimate
    assert verify(job, reports).matches and not verify(job, reports).outdated
    assert wrong(forged(job, interval=(mean - 0.2, mean - 0.1)), reports) == {"interval"}
    narrow = verify(forged(job, interval=(mean - 1e-3, mean + 1e-3)), reports)
    assert [(one.field, one.recomputed) for one in narrow.outdated] == [("interval", job.result.interval)]


def test_verify_accepts_an_earlier_estimators_other_correction_for_preemption():
    job, reports = final_job(graded(np.random.default_rng(3), 50).a)
    moved = forged(job, estimator_version=9, estimate=job.result.estimate + 0.01)
    assert wrong(moved, reports) == {"estimate"}
    assert verify(forged(moved, age_correction=0.01), reports).matches


def test_the_verb_says_plainly_that_a_stored_verdict_is_not_borne_out(monkeypatch, capsys):
    job, reports = results_of_0_6()["false verdict"]
    client = MagicMock()
    handle = client.return_value.__enter__.return_value.job.return_value
    handle.status.return_value, handle.reports.return_value = job, reports
    monkeypatch.setattr("clippool.Client", client)
    verbs.verify(job.id)
    printed = capsys.readouterr().out
    assert "does not bear out" in printed and re.search(r'stop.outcome +"better" +"unmet"', printed)


def stop_of_0_8(seed):
    """An honest drop on a large fleet, and today's interval at the look where it stopped."""
    rng = np.random.default_rng(seed)
    rates, worker = rng.random(2000), rng.integers(600, size=2000)
    a, b = (Run.of_passes(rng, kept * rates, 20, worker) for kept in (1, 0.93))
    job, reports = b.closed_by_0_8("b", spec := goal_against(a, rollouts_per_shard=20))
    shards = (rule := Rule(spec)).order[: job.result.stop.shards]
    return job, reports, rule.look(shards, *scores_and_names(spec, reports)).difference.interval


@pytest.mark.slow
def test_verify_lists_an_honest_stop_of_0_8_only_if_todays_interval_lacks_its_verdict():
    listed = set()
    for job, reports, today in map(stop_of_0_8, range(6)):
        stop = job.result.stop
        narrow = replace(stop, interval=(stop.difference - 1e-3, stop.difference + 1e-3))
        assert stop.outcome == "worse" and verify(job, reports).matches
        for one in job, forged(job, stop=narrow):
            assert bool(verify(one, reports).outdated) == (today[1] >= 0)
        listed.add(today[1] >= 0)
    assert listed == {True, False}


def test_an_interval_within_the_margin_that_excludes_no_change_bears_out_a_gain():
    rng, worker = np.random.default_rng(0), np.arange(2000) % 20
    a = Run.of_passes(rng, 0.4, 20, worker)
    b = Run.of_passes(rng, 0.5, 20, worker)
    job, reports = b.closed_by_0_8("b", goal_against(a, 0.3, rollouts_per_shard=20))
    assert job.result.stop.outcome == "within"
    for outcome in "better", "worse":
        said = forged(job, stop=replace(job.result.stop, outcome=outcome))
        assert bool(verify(said, reports).outdated) == (outcome == "worse")


def goal_and_baseline(grouped=True, **of_baseline):
    """The goal's spec lacks its baseline's way to weigh, as it does if release 0.7 accepted it."""
    rng, is_large = np.random.default_rng(1), np.arange(2000) < 1800
    a, b = (
        Run.of_passes(rng, np.where(is_large, *rates), 20, np.arange(2000) % 100)
        for rates in ((0.6, 0.7), (0.75, 0.2))
    )
    spec = goal_against(a, group=is_large if grouped else None, rollouts_per_shard=20)
    return b.closed("b", spec), a.closed("a", group=is_large, rollouts_per_shard=20, **of_baseline)


@pytest.mark.parametrize("grouped", [True, False])
def test_verify_lists_a_verdict_that_rests_on_a_misread_baseline(grouped):
    (job, reports), baseline = goal_and_baseline(grouped, equal_groups=True)
    verdict = verify(job, reports, baseline)
    assert verdict.matches and ("stop.outcome", "better") in [
        (one.field, one.stored) for one in verdict.outdated
    ]


def test_verify_lists_nothing_if_the_baseline_is_still_read_alike():
    (job, reports), baseline = goal_and_baseline()
    assert not verify(job, reports, baseline).outdated


@pytest.mark.parametrize("error", [None, Expired, Unavailable])
def test_the_verb_reads_a_goals_baseline_afresh_or_says_that_it_cannot(monkeypatch, capsys, error):
    handles, client = {}, MagicMock()
    for job, reports in goal_and_baseline(equal_groups=True):
        handles[job.id] = MagicMock(**{"status.return_value": job, "reports.return_value": reports})
    if error:
        handles["a"].reports.side_effect = error("its reports are gone")
    client.return_value.__enter__.return_value.job = handles.get
    monkeypatch.setattr("clippool.Client", client)
    verbs.verify("b")
    printed = capsys.readouterr()
    assert ("stop.outcome" in printed.out, "are gone" in printed.err) == (not error, bool(error))


def test_workers_that_got_only_a_tasks_hard_reruns_are_not_taken_for_proved_liars():
    rng = np.random.default_rng(0)
    _, reports = final_job(1.0 * (rng.random((400, 20)) < np.repeat([0.8, 0.1], [360, 40])[:, None]))
    reports = [
        replace(one, worker=f"old-{one.shard % 8}" if one.shard < 360 else f"new-{one.shard % 2}")
        for one in reports
    ]
    spec = Spec(shards=400, deadline_s=60, rollouts_per_shard=20, value_range=(0, 1), task="t:f")
    result = pool_reports(spec, reports)
    assert result.interval[0] < result.plain_mean
