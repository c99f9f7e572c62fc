"""The lab's audit and figures pass a right result, and catch each kind of wrong one."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.analysis.audit import pool_reports
from clippool.model.errors import Invalid
from clippool.model.job import Job
from clippool.model.provenance import LostDraw
from clippool.model.report import CountedReport, summarize
from clippool.model.spec import Spec
from clippool.simulate.lab import figures
from clippool.simulate.lab.audit import Wrong, check, tally
from clippool.simulate.lab.draws import DRAW, INTERRUPTED, SCORED, STOPPED
from clippool.simulate.lab.ideal import Planned
from clippool.simulate.lab.load import Strain
from clippool.simulate.lab.record import Record, read_records
from clippool.simulate.lab.shape import Lab
from clippool.simulate.lab.teams import Seen, spec_of
from clippool.simulate.team import digest_of

LAB = Lab(scale=0.002, rollout_s=1, hold_s=10, preempted=0, crashed=0)  # machine 0 goes with its zone at 8 s
JOB = Planned(0, 0, 5, shards=100, rollouts=4, ends_at=20)
RERUN = -1  # of rollout 0 of shard 0, and the last draw to end


def logged():
    draws, random = np.zeros(401, DRAW), np.random.default_rng(0)
    draws["shard"], draws["rollout"] = np.divmod(np.arange(401) % 400, 4)
    draws["machine"], draws["seconds"] = draws["shard"] % 10, random.uniform(1, 2, 401)
    draws["true_score"] = draws["score"] = random.random(401) < 0.5
    draws["fate"][0], draws["machine"][RERUN] = INTERRUPTED, 1
    draws["starts_at"][RERUN], draws["seconds"][RERUN] = 19, 1
    draws["ends_at"] = draws["starts_at"] + draws["seconds"]
    return draws


def reports_of(draws):
    reports = []
    for shard in range(JOB.shards):
        own, scores, seconds = (
            draws[(draws["shard"] == shard) & (draws["fate"] == SCORED)],
            [None] * 4,
            [None] * 4,
        )
        for rollout, score, length in own[["rollout", "score", "seconds"]].tolist():
            scores[rollout], seconds[rollout] = float(score), length
        worker, *others = sorted({LAB.worker_name(machine, 0) for machine in own["machine"]})
        lost = (LostDraw(0, "preempted", 0.5),) if shard == 0 else ()
        about = {"others": tuple(others), "lost": lost, "seconds": seconds, "scores": scores}
        reports.append(CountedReport(shard, 0, *summarize(own["score"]), worker, 4 - len(own), **about))
    return reports


def audited(draws, reports, seen_at=20.1, **changes):
    spec = Spec(**spec_of(LAB, JOB))
    result = replace(pool_reports(spec, reports), **changes)
    read = Job(id="j", status="final", spec=spec, accepted_at="", result=result)
    audit = tally(LAB, Seen(JOB, "final", seen_at, digest_of(read)), draws)
    check(LAB, audit, read, reports, draws)
    return audit


def record_of(audits, **changes):
    fields = {"part": 0, "parts": 1, "start_at": None, "logs": {}, "teams": 1, "nodes": 3, "usage": None}
    fields |= {"strains": [Strain(0.5, 0.01, 0.4)], "seen": [audit.seen for audit in audits]}
    return Record(lab=LAB, **fields | changes)


def summary_of(audits, **changes):
    return figures.summarize([record_of(audits, **changes)], audits)


def test_a_right_result_passes_and_its_latency_runs_from_its_last_counted_draw():
    audit = audited(draws := logged(), reports_of(draws))
    assert (audit.draws["counted"], audit.draws["stand_ins"], audit.redrawn) == (400, 1, {"preempted": 1})
    summary = summary_of([audit])
    values = [summary.figures[name].value for name in ("latency_p99_s", "time", "extra_rollouts")]
    assert values == pytest.approx([0.1, 20.1 / 20, 0])
    assert summary.valid


@pytest.mark.parametrize(
    ("field", "value"),
    [("score", 2), ("seconds", 0.5), ("is_trial", True), ("fate", INTERRUPTED), ("machine", 7)],
)
def test_a_counted_score_must_be_a_finished_draw_of_a_worker_that_its_report_names(field, value):
    reports = reports_of(draws := logged())
    draws[field][9] = value
    with pytest.raises(Wrong, match="drew the counted score of rollout 1 of shard 2"):
        audited(draws, reports)


@pytest.mark.parametrize("fate", [INTERRUPTED, SCORED])
def test_a_rerun_that_passes_for_a_first_draw_is_caught(fate):
    first, *rest = reports_of(draws := logged())
    draws["fate"][0] = fate
    with pytest.raises(Wrong, match="1 reruns count as first draws, such as rollout 0 of shard 0"):
        audited(draws, [replace(first, lost=()), *rest])


def test_a_draw_that_began_just_before_its_worker_died_must_be_listed_too():
    first, *rest = reports_of(draws := logged())
    draws["starts_at"][0] = LAB.zone_lost_at - 0.01
    with pytest.raises(Wrong, match="1 reruns count as first draws"):
        audited(draws, [replace(first, lost=()), *rest])


def test_a_result_must_be_the_pool_of_its_reports_and_each_of_those_the_mean_of_its_scores():
    first, *rest = reports_of(draws := logged())
    with pytest.raises(Wrong, match="its reports pool to"):
        audited(draws, [first, *rest], estimate=0.5)
    with pytest.raises(Wrong, match="not the mean of its scores"):
        audited(draws, [replace(first, estimate=0.4), *rest])


def test_the_wait_for_a_draw_that_is_given_up_is_latency_only_once_it_is_overdue():
    draws = logged()
    draws["fate"][9], draws["starts_at"][9], draws["ends_at"][9] = STOPPED, 18, 30
    assert audited(draws, reports_of(draws), seen_at=30).latency_s == pytest.approx(30 - 18 - 2 * 2, abs=0.05)


def test_a_jobs_wait_is_split_by_its_causes():
    reports = reports_of(draws := logged())
    draws["fate"][0], draws["starts_at"][0], draws["ends_at"][0] = STOPPED, 18, 21
    trial = draws[5:6].copy()
    trial["is_trial"], trial["ends_at"] = True, 23
    waits_s = audited(np.r_[draws, trial], reports, seen_at=26).waits_s
    assert waits_s == pytest.approx({"first_draw": 1, "silent_worker": 0, "cross_check": 2, "service": 3})
    draws["fate"][0], draws["ends_at"][0] = INTERRUPTED, 18.5
    waits_s = audited(draws, reports, seen_at=26).waits_s
    assert waits_s == pytest.approx({"first_draw": 0, "silent_worker": 3.5, "cross_check": 0, "service": 2.5})


def test_false_scores_show_as_bias():
    draws = logged()
    draws["score"][::3] = 0
    audit = audited(draws, reports_of(draws))
    bias = summary_of([audit]).figures["bias_se_slow_passes"]
    assert audit.draws["false_scores"] > 50 and bias.value < -4 and not bias.met


def test_a_starved_load_or_a_refused_job_fails_the_run():
    audit = audited(draws := logged(), reports_of(draws))
    for strain in Strain(0.95, 0.01, 1), Strain(0.5, 2, 1):
        assert [gate.name for gate in summary_of([audit], strains=[strain]).gates if not gate.passed] == [
            "load"
        ]
    summary = summary_of([audit, tally(LAB, Seen(JOB, "refused", 1), draws[:0])])
    assert not summary.valid and summary.figures["latency_worst_s"].value == math.inf


def test_a_run_that_lacks_a_part_or_some_of_its_log_is_not_judged(tmp_path):
    record_of([], parts=2).write(tmp_path)
    with pytest.raises(Invalid, match="lacks part-1"):
        read_records(tmp_path)
    record_of([], part=1, parts=2, logs={"cut.draws": 100}).write(tmp_path)
    (tmp_path / "cut.draws").write_bytes(b"short")
    with pytest.raises(Invalid, match="not of the size"):
        read_records(tmp_path)
