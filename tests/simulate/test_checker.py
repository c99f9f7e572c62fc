"""The checker passes a right history, and names the rule that each wrong one breaks."""

import json
from dataclasses import replace as edit

import pytest
from msgspec.structs import replace

from clippool import Invalid, Result, ShardSet
from clippool.analysis.audit import pool_reports
from clippool.model.codec import to_json
from clippool.model.job import Job, Progress
from clippool.model.provenance import RETRIED
from clippool.model.report import CountedReport
from clippool.model.spec import Spec
from clippool.simulate.checker import forgeries, rules
from clippool.simulate.checker.history import Call, History, read_calls
from clippool.simulate.checker.recorder import Record

ASKED = {"shards": 10, "deadline_s": 60, "min_coverage": 0.8, "rollouts_per_shard": 20}
SPEC = Spec(**ASKED, close="auto", seed=1)
REPORTS = [CountedReport(shard, 1, 0.3 + shard / 100, 50, 20, "w", lost=()) for shard in range(9)]
LAST = CountedReport(9, 0, 0.5, 50, 20, "w")
PROGRESS = Progress(coverage=1, counted=ShardSet([[0, 9]]), missing=ShardSet())
RUNNING = Job(id="j", status="running", spec=SPEC, accepted_at="then", progress=PROGRESS)
RESULT = replace(pool_reports(SPEC, REPORTS), closed_by="map_ended", closed_at="later", rollout_coverage=0.9)
SEVEN = Result(
    coverage=0.7,
    rollout_coverage=0.7,
    counted=ShardSet([[0, 6]]),
    missing=ShardSet([[7, 9]]),
    closed_by="deadline",
)


def closed(status="final", result=RESULT, **changes):
    return replace(RUNNING, status=status, progress=None, result=replace(result, **changes))


def call(op, at, status, body=None, sent=None):
    sent = sent or (ASKED if op == "put" else None)
    return Call(op, "j", "n1", at, at + 0.5, status, to_json(body).decode(), sent, retry_after="1")


def report(at, one, refused=None, status=200):
    receipt = (
        {"saved": 0, "refused": [{"index": 0, "code": refused}]} if refused else {"saved": 1, "refused": []}
    )
    return call(
        "report", at, status, receipt, {"worker": "w", "reports": [json.loads(to_json(one)) | {"job": "j"}]}
    )


def broken(*more, end=None, at=10, sent=REPORTS, counted=REPORTS):
    calls = [call("put", 0, 201, RUNNING), call("get", 5, 200, RUNNING), call("close", 6, 202)]
    calls += [report(2, one) for one in sent] + [call("get", at, 200, end or closed()), *more]
    calls += [call("counted", 100, 200, {"reports": counted})] if counted else []
    calls += [
        edit(
            call("sweep", 200, 0, sent={"nodes": "abc", "jobs": [], "listed": [], "partial": False}), job=None
        )
    ]
    return {violation.rule for violation in rules.violations(History(calls))}


def test_a_rule_that_was_judged_without_a_jobs_reports_says_so():
    history = History([call("put", 0, 201, RUNNING), call("get", 10, 200, closed())])
    details = [violation.detail for violation in rules.violations(history) if violation.job]
    assert details and all("without the counted reports of j" in detail for detail in details)


def submit(at, status, client):
    return edit(call("put", at, status, RUNNING), client=client)


@pytest.mark.parametrize(
    ("submits", "rule"),
    [
        ([submit(0, 201, 1), submit(6, 429, 2)], None),
        ([submit(0, 201, 1), submit(6, 429, 1)], None),
        ([submit(0, 0, 1), submit(1, 429, 2)], None),
        ([submit(0, 429, 1), submit(1, 201, 1)], None),
        ([submit(0, 429, 1), submit(1, 0, 1), submit(2, 200, 1)], None),
        ([submit(0, 0, 1), submit(6, 429, 1), submit(7, 200, 1)], "never_lost"),
        ([submit(0, 429, 1)], "refusal_leaves_no_trace"),
        ([submit(0, 0, 1), submit(1, 429, 1)], "refusal_leaves_no_trace"),
        ([submit(0, 429, 1), submit(6, 200, 1)], "refusal_leaves_no_trace"),
        ([submit(0, 429, 1), submit(6, 0, 2)], "refusal_leaves_no_trace"),
    ],
)
def test_a_429_to_the_sdk_speaks_for_that_clients_own_tries(submits, rule):
    found = {one.rule for one in rules.violations(History([*submits, call("get", 5, 200, RUNNING)]))}
    assert found & {"never_lost", "refusal_leaves_no_trace"} == {rule} - {None}


def test_right_histories_pass():
    assert broken() == set()
    assert broken(call("get", 10.2, 200, RUNNING), call("get", 0.2, 404), call("cancel", 7, 0)) == set()
    assert broken(report(0.2, LAST, "unknown_job"), report(11, LAST, "closed")) == set()
    assert broken(report(11, replace(REPORTS[0], attempt=0, estimate=0.9))) == set()
    assert broken(report(3, LAST, "unavailable", 503)) == set()
    assert broken(end=closed("incomplete", SEVEN), at=60, sent=REPORTS[:7], counted=REPORTS[:7]) == set()


@pytest.mark.parametrize(
    ("wrong", "rule"),
    [
        (call("get", 11, 200, closed(closed_at="another time")), "same_bytes"),
        (call("get", 11, 200, RUNNING), "never_running_again"),
        (call("counted", 11, 409), "never_running_again"),
        (report(3, LAST, "closed"), "never_running_again"),
        (call("get", 1, 404), "never_lost"),
        (call("put", 1, 429), "never_lost"),
        (report(1, LAST, "unknown_job"), "refusals_are_right"),
        (call("put", 1, 200, RUNNING, ASKED | {"shards": 11}), "one_spec"),
        (call("put", 1, 409, sent=ASKED), "one_spec"),
        (call("get", 1, 200, replace(RUNNING, accepted_at="again")), "one_spec"),
        (report(7, LAST), "saved_is_counted"),
        (report(7, LAST, status=503), {"saved_is_counted", "receipts_add_up"}),
        (report(3, LAST, "unavailable"), "receipts_add_up"),
        (report(3, replace(REPORTS[0], attempt=0)), "lowest_attempt_counts"),
        (report(3, replace(REPORTS[0], estimate=0.9)), "conflicts_are_flagged"),
        (report(11, REPORTS[0], "closed"), "saved_is_counted"),
        (report(3, LAST, "invalid"), "refusals_are_right"),
        (call("get", 1, 500), "answers_are_documented"),
    ],
)
def test_one_wrong_answer_is_caught(wrong, rule):
    assert broken(wrong) == ({rule} if isinstance(rule, str) else rule)


@pytest.mark.parametrize(
    ("ending", "rule"),
    [
        ({"end": RUNNING}, "closes_in_the_end"),
        ({"counted": None}, "one_report_a_shard"),
        ({"counted": [*REPORTS, REPORTS[0]]}, "one_report_a_shard"),
        ({"sent": REPORTS[1:]}, "counted_was_sent"),
        ({"sent": [replace(one, others=("x",)) for one in REPORTS]}, "counted_was_sent"),
        ({"sent": [replace(one, lost=None) for one in REPORTS]}, "reruns_are_stand_ins"),
        ({"counted": [replace(one, lost=(RETRIED,)) for one in REPORTS]}, "stand_ins_are_allowed_for"),
        ({"counted": [replace(one, n=10) for one in REPORTS]}, "status_fits_coverage"),
        ({"end": closed(estimate=RESULT.estimate + 1e-12)}, "figures_follow_from_reports"),
        ({"end": closed(clip_bound=1e-9)}, "bound_holds"),
        ({"end": closed(missing=ShardSet(), unused=RESULT.missing)}, "stop_is_at_a_planned_look"),
        ({"end": closed(closed_by="deadline")}, "closed_for_a_reason"),
        ({"end": closed(closed_by="all_shards")}, "closed_for_a_reason"),
        ({"end": closed("cancelled", closed_by="cancelled", estimate=None)}, "closed_for_a_reason"),
        (
            {"end": closed("incomplete", closed_by="deadline", estimate=None), "at": 60},
            "status_fits_coverage",
        ),
        (
            {"end": closed("final", SEVEN, estimate=0.3), "at": 60, "sent": REPORTS[:7]},
            "status_fits_coverage",
        ),
    ],
)
def test_a_wrong_ending_is_caught(ending, rule):
    assert rule in broken(**ending)


@pytest.mark.parametrize(
    ("asked", "status", "generation", "is_excused"),
    [
        ({"shards": [[0, 1]]}, 0, 1, True),
        ({"shards": [], "workers": ["w"]}, 503, 1, True),
        ({"shards": [[0, 1]]}, 0, 0, False),
        ({"shards": [[0, 1]]}, 409, 1, False),
        ({"shards": [[1, 2]], "workers": ["another"]}, 0, 1, False),
    ],
)
def test_an_open_job_may_lack_only_what_an_unanswered_redo_took(asked, status, generation, is_excused):
    progress = replace(PROGRESS, counted=ShardSet([[2, 9]]), generation=generation)
    redo = call("redo", 7, status, sent=asked | {"request": "r"})
    found = broken(redo, end=replace(RUNNING, progress=progress), counted=None)
    assert ("progress_holds_saved" not in found) == is_excused


def test_counted_reports_that_read_differently_are_caught():
    assert "same_bytes" in broken(call("counted", 101, 200, {"reports": REPORTS[::-1]}))


def test_every_rule_has_a_forgery():
    assert {name for name, _, _ in forgeries.FORGERIES} == set(rules.NAMES)


def test_a_record_reads_back_whole_and_one_cut_short_is_refused(tmp_path):
    path, calls = tmp_path / "load.gz", [call("get", 1, 404), report(2, LAST), report(3, LAST)]
    record = Record(path)
    for one in calls:
        record.write(one)
    record.close()
    assert list(read_calls([path])) == calls
    path.write_bytes(path.read_bytes()[:-12])
    with pytest.raises(Invalid, match="not the whole record"):
        list(read_calls([path]))
