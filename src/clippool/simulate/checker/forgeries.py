"""Shows that every rule can fail: forges one job's calls in a real record, at least once for each rule."""

import json
from collections.abc import Callable, Iterator
from dataclasses import replace
from math import isclose
from typing import Any

from clippool.simulate.checker import rules
from clippool.simulate.checker.history import (
    DOOMED,
    NO_ANSWER,
    Call,
    History,
    JobHistory,
    Json,
    runs_of,
    shards_of,
)
from clippool.simulate.checker.recorder import digest_of
from clippool.simulate.checker.rules.figures import ABSURD_PRECISION

LATER_S = 10**6
CANDIDATES = 60

Forge = Callable[[list[Call], JobHistory], list[Call]]


def _edit(ops: str, change: Callable[[Any, JobHistory], object], *, running: bool = False) -> Forge:
    """Changes every 2xx body of that kind alike, so that only the rule in question can tell."""

    def edited(calls: list[Call], job: JobHistory) -> Iterator[Call]:
        for call in calls:
            if call.op in ops.split() and call.status in (200, 201) and call.job == job.id:
                body = json.loads(call.text)
                if (body.get("status") == "running") == running:
                    change(body, job)
                    call = replace(call, text=json.dumps(body))
            yield call

    return lambda calls, job: list(edited(calls, job))


def _result(**fields: Any) -> Forge:
    return _edit("put get cancel", lambda body, _: body["result"].update(fields))


def _progress(**fields: Any) -> Forge:
    return _edit("put get", lambda body, _: body["progress"].update(fields), running=True)


def _unflag(name: str) -> Forge:
    return _edit("put get cancel", lambda body, _: body["result"]["flags"].update({name: []}))


def _drop(shards: range) -> Forge:
    return lambda calls, job: _result(counted=runs_of(job.counted.difference(shards)))(calls, job)


def _counted(**fields: Any) -> Forge:
    return _edit("counted", lambda body, _: [report.update(fields) for report in body["reports"]])


def _also(make: Callable[[JobHistory], Call]) -> Forge:
    return lambda calls, job: [*calls, make(job)]


def _later(call: Call, **fields: Any) -> Call:
    return replace(call, t0=call.t0 + LATER_S, t1=call.t1 + LATER_S, **fields)


def _again(**fields: Any) -> Forge:
    return _also(lambda job: _later(job.closed, **fields))


def _after_deletion(*, is_deleted: bool = True, **changes: Any) -> Forge:
    """A copy of the job is deleted, and then gives this answer."""

    def forged(calls: list[Call], job: JobHistory) -> list[Call]:
        seen = replace(job.closed, job=job.id + DOOMED)
        later = replace(seen, t0=seen.t0 + LATER_S, t1=seen.t1 + LATER_S, **changes)
        return [*calls, seen, *[replace(seen, op="delete", status=200)] * is_deleted, later]

    return forged


def _misused(wrong: str, code: str) -> Forge:
    return _also(lambda job: replace(_answered(job, code), wrong=wrong))


def _sandboxed(job: JobHistory) -> bool:
    return bool(job.of("token", 200) and job.counted_reports)


def _seen_closed(at: Callable[[JobHistory], float], forge: Forge) -> Forge:
    """Also forges when the result was first read, which in a real record depends on the machine's load."""

    def forged(calls: list[Call], job: JobHistory) -> list[Call]:
        return forge([*calls, replace(job.closed, t0=at(job), t1=at(job))], job)

    return forged


def _first_rerun_at(job: JobHistory) -> float:
    return min(sent.call.t0 for sent in job.sent if sent.report.get("generation"))


def _answered(job: JobHistory, code: str = "", saved: int = 1, /, **fields: Any) -> Call:
    first = next(sent for sent in job.sent if sent.fate == "saved")
    receipt = {"saved": 0 if code else saved, "refused": [{"index": 0, "code": code}] if code else []}
    sent = {"worker": first.worker, "reports": [first.report | fields]}
    return _later(first.call, sent=sent, status=200, text=json.dumps(receipt))


def _noted(op: str, make: Callable[[JobHistory], Json]) -> Forge:
    return _also(lambda job: _later(job.closed, op=op, job=None, status=NO_ANSWER, sent=make(job)))


def _walk(rows: Callable[[list[str]], list[list[str]]]) -> Forge:
    return _noted(
        "walk", lambda job: {"listed": rows([job.id, job.closed.json["accepted_at"]]), "partial": False}
    )


def _backup(jobs: int, held: Callable[[str], Json | None]) -> Forge:
    told = {"jobs": jobs, "open": [], "without_reports": []}
    return _noted("backup", lambda job: {"told": told, "code": 0, "held": held(job.id)})


def _backup_of_deleted(calls: list[Call], job: JobHistory) -> list[Call]:
    return _backup(9, lambda id: {id + DOOMED: (None, None)})(_after_deletion(status=410)(calls, job), job)


def _backup_without_late(*struck: str) -> Forge:
    told = {"jobs": 9, "open": [], "without_reports": []}
    backup = _noted(
        "backup", lambda job: {"told": told | {"without_late": [job.id]}, "code": 1, "held": None}
    )

    def forge(calls: list[Call], job: JobHistory) -> list[Call]:
        calls = backup(calls, job)
        return calls + [replace(calls[-1], op="fault", node=node, sent={"name": "kill"}) for node in struck]

    return forge


def _restored_without_rollouts(calls: list[Call], job: JobHistory) -> list[Call]:
    digests = digest_of(job.closed.text), digest_of(job.of("counted", 200)[0].text)
    return _backup(9, lambda id: {id: digests})(calls, job)


def _sweep(jobs: list[str]) -> Json:
    return {"nodes": ["a", "b", "c"], "jobs": jobs, "listed": [], "partial": False}


def _has_saved(job: JobHistory) -> bool:
    return any(sent.fate == "saved" for sent in job.sent)


def _final(job: JobHistory) -> Any:
    return job.status == "final" and not job.spec["task"] and job.spec["shards"] >= 10 and _has_saved(job)


def _partial(job: JobHistory) -> Any:
    return _final(job) and job.result["missing"] and not job.redone


def _incomplete(job: JobHistory) -> Any:
    return job.status == "incomplete"


def _redone(job: JobHistory) -> Any:
    return job.of("redo", 200)


def _heir(job: JobHistory) -> Any:
    return job.spec["from_job"]


def _short(job: JobHistory) -> Any:
    return job.sent and any(report.get("unscored") for report in job.counted_reports)


def _silently_short(job: JobHistory) -> Any:
    return any(job.unscored(report) and not report.get("unscored") for report in job.counted_reports)


def _shared(job: JobHistory) -> Any:
    return any("others" in sent.report for sent in job.sent)


def _retried(job: JobHistory) -> Any:
    return _final(job) and job.result.get("redrawn", {}).get("retried")


def _retried_and_plain(job: JobHistory) -> Any:
    return _retried(job) and isclose(job.result["estimate"], job.result["plain_mean"])


def _stopped(job: JobHistory) -> Any:
    return job.is_stopped and job.unused and job.result["skipped"]


def _baseline_of(job: JobHistory) -> Any:
    return job.spec.get("stop", {}).get("baseline")


def _claims(field: str, least: float) -> Callable[[JobHistory], Any]:
    return lambda job: _final(job) and any((report[field] or 0) >= least for report in job.counted_reports)


def _reopened(job: JobHistory) -> Any:
    return job.redone and any(call.sent == {"generation": 1} for call in job.of("close"))


def _without_the_last_close(calls: list[Call], _: JobHistory) -> list[Call]:
    return [call for call in calls if call.sent != {"generation": 1}]


def _refused_after_a_503(calls: list[Call], job: JobHistory) -> list[Call]:
    put = job.of("put")[0]
    tries = replace(put, status=503, t0=-4, t1=-3), replace(put, status=429, t0=-2, t1=-1)
    return [*tries, *(call for call in calls if call.op != "put")]


def _ban_that_is_lost(calls: list[Call], job: JobHistory) -> list[Call]:
    ban = _later(job.closed, op="ban", job=None, status=200, sent={"worker": "w"})
    return [*calls, ban, _later(ban, op="workers", sent=None, text='{"workers": []}')]


def _saved_earlier(calls: list[Call], job: JobHistory) -> list[Call]:
    rival = _answered(job, estimate=0.123)
    return [*calls, replace(rival, t0=-2, t1=-1)]


def _stop(**fields: Any) -> Forge:
    return _edit("put get cancel", lambda body, _: body["result"]["stop"].update(fields))


def _void_shard(job: JobHistory) -> int:
    return shards_of(job.redone[0]["shards"])[0]


def _singly(job: JobHistory) -> Any:
    return job.is_sent_singly and job.status == "final" and not job.is_stopped


def _singly_and(fits: Callable[[JobHistory], Any]) -> Callable[[JobHistory], Any]:
    return lambda job: job.is_sent_singly and fits(job)


def _rollouts(**fields: Any) -> Forge:
    return _edit("rollouts", lambda body, _: [rollout.update(fields) for rollout in body["rollouts"]])


def _without_rollout(index: int) -> Forge:
    return _edit("rollouts", lambda body, _: body["rollouts"].pop(index))


def _wanting(ranges: list[list[int]]) -> Forge:
    return _edit("wanted_rollouts", lambda body, _: body.update(rollouts=ranges))


# The rule that must notice, the jobs that fit, and the forgery.
FORGERIES: list[tuple[str, Callable[[JobHistory], Any], Forge]] = [
    ("shards_add_up", _partial, _result(missing=[])),
    ("one_report_a_shard", _final, _edit("counted", lambda b, _: b["reports"].append(b["reports"][0]))),
    ("counted_was_sent", _final, _counted(estimate=0.123)),
    ("counted_was_sent", lambda job: job.spec["task"], _counted(estimate=0.123)),
    ("counted_was_sent", _heir, _counted(worker="broken")),
    ("saved_is_counted", _partial, _also(lambda job: _answered(job, shard=job.result["missing"][0][0]))),
    ("saved_is_counted", _final, _also(lambda job: _answered(job, "closed"))),
    ("progress_holds_saved", _final, _also(lambda job: _later(job.running[0]))),
    ("lowest_attempt_counts", _final, _counted(attempt=9)),
    ("conflicts_are_flagged", _final, _unflag("conflicting")),
    ("conflicts_are_flagged", _incomplete, _result(flags={"conflicting": [[0, 9]]})),
    ("refusals_are_right", _final, _also(lambda job: _answered(job, shard=10**6))),
    ("refusals_are_right", _final, _also(lambda job: _answered(job, "unknown_job"))),
    ("refusals_are_right", _final, _also(lambda job: _answered(job, "void"))),
    ("unknown_jobs_are_refused", _final, _also(lambda job: _answered(job, job="never-submitted"))),
    ("spools_lose_nothing", _final, _noted("spool", lambda _: {"lost": 1})),
    ("same_bytes", _final, _also(lambda job: _later(job.closed, text=job.closed.text + " "))),
    ("never_running_again", _final, _also(lambda job: _later(job.running[0]))),
    ("never_lost", _final, _again(status=404)),
    ("never_lost", _final, _again(op="put", status=429)),
    ("one_spec", _final, _again(op="put", status=200, sent={"shards": 0})),
    ("closes_in_the_end", _final, lambda calls, _: [c for c in calls if '"result":' not in c.text]),
    (
        "refusal_leaves_no_trace",
        _final,
        lambda calls, _: [replace(c, status=429) if c.op == "put" else c for c in calls],
    ),
    ("refusal_leaves_no_trace", _final, _refused_after_a_503),
    ("last_ruling_stands", _final, _ban_that_is_lost),
    ("all_is_there_in_the_end", _final, _noted("sweep", lambda job: _sweep([job.id]))),
    ("status_fits_coverage", _incomplete, _result(estimate=0.3)),
    ("status_fits_coverage", _final, _result(counted=[[0, 0]])),
    ("status_fits_coverage", _final, _counted(unscored=1000)),
    ("rollout_coverage_is_right", _short, _result(rollout_coverage=1.0)),
    ("rollout_coverage_is_right", _short, _progress(short=[])),
    (
        "closed_for_a_reason",
        _incomplete,
        _also(lambda job: replace(job.closed, t1=job.first_start("put") + 0.9)),
    ),
    (
        "expected_shards_are_awaited",
        lambda job: any("expect" in (c.sent or {}) for c in job.of("close")),
        _seen_closed(lambda job: job.first_start("close") + 1, _drop(range(30, 45))),
    ),
    (
        "explanations_agree",
        lambda job: job.of("explain"),
        _edit("explain", lambda b, _: b.update(state="void")),
    ),
    ("figures_follow_from_reports", _final, _result(estimate=0.123)),
    ("figures_follow_from_reports", _final, _result(stderr=0.123)),
    (
        "interval_allows_for_missing",
        _partial,
        lambda calls, job: _result(interval_with_missing=[job.result["estimate"]] * 2)(calls, job),
    ),
    ("clipped_is_flagged", _claims("n", 10**6), _unflag("n_clipped")),
    ("clipped_is_flagged", _claims("precision", ABSURD_PRECISION), _unflag("precision_clipped")),
    ("bound_holds", _final, _result(clip_bound=1e-6)),
    ("twins_stay_within_bound", lambda job: "twin_of" in (job.spec["labels"] or {}), _result(estimate=2)),
    ("redo_is_recorded", _redone, _result(redone=[])),
    ("redo_is_recorded", _final, _result(redone=[{"generation": 1, "shards": [[0, 0]], "workers": []}])),
    ("redo_takes_the_right_shards", _redone, _edit("redo", lambda body, _: body.update(shards=[]))),
    ("void_stays_void", _redone, _counted(generation=0)),
    (
        "void_stays_void",
        lambda job: _redone(job) and _has_saved(job),
        _also(lambda job: _answered(job, shard=_void_shard(job), generation=0)),
    ),
    ("heir_has_the_counted_reports", _heir, _drop(range(20))),
    ("heir_has_the_late_reports", _heir, _drop(range(40, 48))),
    ("heir_has_the_lowest_late_attempt", _heir, _counted(attempt=9)),
    ("undone_close_stays_undone", _reopened, _progress(map_ended=True)),
    ("undone_close_stays_undone", _reopened, _without_the_last_close),
    (
        "inferred_after_a_silence",
        _reopened,
        _seen_closed(lambda job: _first_rerun_at(job) + 1, _result(closed_by="inferred")),
    ),
    ("peek_holds_the_saved_reports", _reopened, _edit("peek", lambda body, _: body.update(coverage=0.5))),
    (
        "peek_holds_the_saved_reports",
        _reopened,
        _edit("peek", lambda body, _: body.update(provisional_estimate=0.123)),
    ),
    ("earliest_report_counts", lambda job: _final(job) and not job.redone, _saved_earlier),
    (
        "status_fits_coverage",
        lambda job: _final(job) and job.spec.get("metrics"),
        _edit("counted", lambda body, _: [report["metrics"].pop("cost", None) for report in body["reports"]]),
    ),
    ("rollout_coverage_is_right", _silently_short, _result(rollout_coverage=1.0)),
    ("status_fits_coverage", _final, _counted(n=1)),
    ("counted_was_sent", _shared, _counted(others=[])),
    ("counted_was_sent", _shared, _counted(seconds=[0.5])),
    ("redo_takes_the_right_shards", _shared, _edit("redo", lambda body, _: body.update(shards=[]))),
    ("reruns_are_stand_ins", _retried, _counted(lost=None)),
    ("reruns_are_stand_ins", _shared, _counted(lost=[])),
    ("stand_ins_are_allowed_for", _retried, _result(redrawn={})),
    ("stand_ins_are_allowed_for", _retried, _unflag("redrawn")),
    (
        "stand_ins_are_allowed_for",
        _retried_and_plain,
        lambda calls, job: _result(interval=[job.result["estimate"]] * 2)(calls, job),
    ),
    ("shards_add_up", _stopped, _result(skipped=[])),
    ("saved_is_counted", _stopped, _result(unused=[])),
    ("status_fits_coverage", _stopped, _stop(shards=299)),
    ("closed_for_a_reason", _partial, _result(closed_by="stopped")),
    ("figures_follow_from_reports", _stopped, _stop(z=1.0)),
    ("stop_is_at_a_planned_look", _stopped, _stop(shards=101)),
    ("stop_is_at_a_planned_look", _stopped, _result(counted=[[0, 99]], missing=[])),
    ("stop_is_at_a_planned_look", _stopped, _result(closed_by="map_ended")),
    ("stop_met_its_goal", _stopped, _stop(interval=[-1, 1])),
    ("stop_met_its_goal", _stopped, _stop(outcome="unmet")),
    (
        "baseline_is_the_named_job",
        _baseline_of,
        _edit("put", lambda body, _: body["spec"]["stop"].pop("baseline_scores"), running=True),
    ),
    ("carrying_on_is_said", lambda job: job.result.get("earlier_results"), _result(earlier_results=0)),
    ("counted_rollouts_were_sent", _singly, _rollouts(scores=0.123)),
    ("counted_rollouts_were_sent", _singly, _rollouts(uri="another")),
    ("counted_rollouts_were_sent", _singly_and(_heir), _rollouts(worker="broken")),
    (
        "counted_rollouts_were_sent",
        _singly,
        _edit("rollouts", lambda b, _: b["rollouts"].extend(b["rollouts"])),
    ),
    ("saved_rollouts_count", _singly, _without_rollout(0)),
    ("saved_rollouts_count", _singly_and(_heir), _without_rollout(-1)),
    ("saved_rollouts_count", _singly_and(_redone), _without_rollout(0)),
    ("wanted_rollouts_are_the_rest", _singly_and(_heir), _wanting([[0, 159]])),
    ("wanted_rollouts_are_the_rest", _singly_and(_redone), _wanting([[79, 79]])),
    ("void_rollouts_stay_void", _singly_and(_redone), _rollouts(generation=0)),
    ("void_rollouts_stay_void", _singly_and(_redone), _rollouts(worker="broken")),
    (
        "redo_spares_other_workers_rollouts",
        _singly_and(_redone),
        _edit("redo", lambda body, _: body.update(shards=[[0, 19]])),
    ),
    (
        "rollouts_refusals_are_right",
        _singly,
        lambda calls, _: [replace(c, text=c.text.replace('"invalid"', '"void"')) for c in calls],
    ),
    ("lowest_attempt_of_a_rollout_counts", _singly, _rollouts(attempt=9)),
    ("lowest_attempt_of_a_rollout_counts", _singly, _unflag("conflicting")),
    ("lowest_attempt_of_a_rollout_counts", _singly, _result(flags={"conflicting": [[0, 19]]})),
    ("reports_sum_up_their_rollouts", _singly, _counted(estimate=0.123)),
    ("reports_sum_up_their_rollouts", _singly, _counted(others=[])),
    ("reports_sum_up_their_rollouts", _singly_and(lambda job: job.is_stopped), _counted(n=1)),
    ("reports_sum_up_their_rollouts", _singly_and(lambda job: job.spec.get("metrics")), _counted(lost=[])),
    ("reports_sum_up_their_rollouts", _singly, _drop(range(3))),
    ("figures_follow_from_reports", _singly_and(lambda job: job.spec.get("groups")), _result(estimate=0.123)),
    ("same_bytes", _singly, _also(lambda job: _later(job.rollouts_once_closed[0], text='{"rollouts":[]}'))),
    ("backup_is_whole", _singly, _restored_without_rollouts),
    ("answers_are_documented", _final, _again(status=500)),
    ("answers_are_documented", _final, _again(status=503)),
    ("receipts_add_up", _final, _also(lambda job: _answered(job, "", 2))),
    ("receipts_add_up", _final, _also(lambda job: _answered(job, "unavailable"))),
    ("wrong_calls_are_refused", _final, _again(wrong="none")),
    ("wrong_calls_are_refused", _final, _again(wrong="spec")),
    ("wrong_calls_are_refused", _final, _again(wrong="job_token")),
    ("job_tokens_keep_to_their_scope", _final, _misused("scope", "")),
    ("job_tokens_keep_to_their_scope", _final, _misused("scope", "closed")),
    ("job_tokens_keep_to_their_scope", _final, _misused("time", "")),
    ("reports_name_their_job_token", _sandboxed, _counted(token="")),
    ("reports_name_their_job_token", _sandboxed, _counted(worker="another")),
    ("reports_name_their_job_token", _sandboxed, _counted(shard=4)),
    ("deleted_stays_deleted", _final, _after_deletion()),
    ("deleted_stays_deleted", _final, _after_deletion(status=404)),
    ("deleted_stays_deleted", _final, _after_deletion(op="put", status=201)),
    ("deleted_stays_deleted", _final, _after_deletion(is_deleted=False, status=410)),
    ("deleted_stays_deleted", _final, _after_deletion(op="delete", status=500)),
    ("deleted_stays_deleted", _final, _backup_of_deleted),
    ("listing_is_whole", _final, _walk(lambda _: [])),
    ("listing_is_whole", _final, _walk(lambda row: [row, row])),
    ("listing_is_whole", _final, _walk(lambda row: [row, ["another", "9999"]])),
    ("backup_is_whole", _final, _backup(0, lambda _: None)),
    ("backup_is_whole", _final, _backup_without_late()),
    ("backup_is_whole", _final, _backup_without_late("n0")),
    ("backup_is_whole", _final, _backup(9, lambda _: {})),
    ("backup_is_whole", _final, _backup(9, lambda job: {job: ["other", "bytes"]})),
    ("healthy_means_copied", _final, _noted("disk", lambda _: {"held": {}})),
]


def _calls_of(job: JobHistory) -> list[Call]:
    return job.calls + list({id(sent.call): sent.call for sent in job.sent + job.singles}.values())


def _is_caught(history: History, name: str, fits: Callable[[JobHistory], Any], forge: Forge) -> bool:
    """True if the rule holds for some job's real calls, and not for the forged ones."""

    def breaks(calls: list[Call], job: JobHistory) -> bool:
        part = History(calls)
        # A batch brings other jobs' reports, without their calls.
        part.jobs = {id: one for id, one in part.jobs.items() if one.views or id not in history.jobs}
        return any(one.job in ("", job.id) for one in rules.violations(part, only=name))

    jobs = [job for job in history.jobs.values() if job.closed_views and job.running and fits(job)]
    for job in sorted(jobs, key=lambda job: job.spec["shards"] > 400)[:CANDIDATES]:
        twin = (job.spec["labels"] or {}).get("twin_of", "")
        kin = history.jobs.get(job.spec["from_job"] or _baseline_of(job) or twin)
        context = [*history.noted("start"), *(_calls_of(kin) if kin else [])]
        context.append(replace(job.closed, op="sweep", job=None, sent=_sweep([]), status=NO_ANSWER))
        calls = _calls_of(job)
        if breaks(forge(calls, job) + context, job) and not breaks(calls + context, job):
            return True
    return False


def not_caught(history: History) -> list[str]:
    missed = [name for name, fits, forge in FORGERIES if not _is_caught(history, name, fits, forge)]
    return missed + sorted(set(rules.NAMES) - {name for name, _, _ in FORGERIES})
