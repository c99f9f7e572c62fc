"""Shows that the checker can fail: forges one job's calls in a real record, once for each rule."""

import argparse
import json
import sys
from dataclasses import replace

import rules
import rules_stored  # noqa: F401 - it adds its rules
from history import History, read_calls

LATER_S = 10**6
CANDIDATES = 60


def edit(calls, op, change):
    """Changes every 2xx body of that kind alike, so that only the rule in question can tell."""
    for call in calls:
        if call.op in op.split() and call.status in (200, 201):
            body = json.loads(call.text)
            if call.op == "counted" or body["status"] != "running":
                change(body)
                call = replace(call, text=json.dumps(body))
        yield call


def result(**fields):
    return lambda calls, job: edit(calls, "put get cancel", lambda body: body["result"].update(fields))


def unflag(name):
    return lambda calls, job: result(flags=job.result["flags"] | {name: []})(calls, job)


def counted(change):
    return lambda calls, job: edit(calls, "counted", lambda body: change(body["reports"]))


def also(make):
    return lambda calls, job: [*calls, make(job)]


def later(call, **fields):
    return replace(call, t0=call.t0 + LATER_S, t1=call.t1 + LATER_S, **fields)


def saved(job, /, **fields):
    first = next(sent for sent in job.sent if sent.fate == "saved")
    sent = {"worker": first.worker, "reports": [first.report | fields]}
    return replace(first.call, sent=sent, text='{"saved": 1, "refused": []}')


def only_refused(calls, job):
    return [replace(call, status=429) if call.op == "put" else call for call in calls]


def unlisted(calls, job):
    sweep = {"nodes": sorted({call.node for call in job.views}), "jobs": [job.id], "listed": []}
    return [
        *(c for c in calls if c.op != "sweep"),
        replace(job.closed, op="sweep", job=None, sent=sweep, status=0),
    ]


def noted(op, make):
    return also(lambda job: later(job.closed, op=op, job=None, status=0, sent=make(job)))


def row(job):
    return [job.id, job.closed.json["accepted_at"]]


def backup(jobs=(), bare=()):
    return {"jobs": jobs, "bare": bare, "told": {"open": [], "without_reports": []}, "code": 0}


def is_final(job):
    return job.closed.json["status"] == "final" and not job.spec["task"] and job.spec["shards"] >= 10


def is_partial(job):
    return is_final(job) and job.result["missing"]


def is_incomplete(job):
    return job.closed.json["status"] == "incomplete"


FORGERIES = [  # the rule that must notice, the jobs that fit, and the forgery
    ("shards_add_up", is_partial, result(missing=[])),
    ("one_report_a_shard", is_final, counted(lambda reports: reports.append(reports[0]))),
    ("counted_was_sent", is_final, counted(lambda reports: reports[0].update(estimate=0.123))),
    (
        "counted_was_sent",
        lambda job: job.spec["task"],
        counted(lambda rs: rs and rs[0].update(estimate=0.123)),
    ),
    ("saved_is_counted", is_partial, also(lambda job: saved(job, shard=job.result["missing"][0][0]))),
    ("progress_holds_saved", is_final, also(lambda job: later(job.running[0]))),
    ("lowest_attempt_counts", is_final, counted(lambda reports: [r.update(attempt=9) for r in reports])),
    ("conflicts_are_flagged", is_final, unflag("conflicting")),
    ("conflicts_are_flagged_without_estimate", is_incomplete, result(flags={"conflicting": [[0, 9]]})),
    ("refusals_are_right", is_final, also(lambda job: saved(job, estimate=35.0))),
    ("same_bytes", is_final, also(lambda job: later(job.closed, text=job.closed.text + " "))),
    ("never_running_again", is_final, also(lambda job: later(job.running[0]))),
    ("status_fits_coverage", is_incomplete, result(estimate=0.3)),
    ("status_fits_coverage", is_final, result(counted=[[0, 0]])),
    (
        "closed_for_a_reason",
        is_incomplete,
        also(lambda job: replace(job.closed, t1=job.first_start("put") + 0.9)),
    ),
    (
        "interval_allows_for_missing",
        is_partial,
        lambda calls, job: result(interval_with_missing=job.result["interval"])(calls, job),
    ),
    ("figures_follow_from_reports", is_final, result(estimate=0.123)),
    ("clipped_is_flagged", is_final, unflag("n_clipped")),
    ("clipped_is_flagged", is_final, unflag("precision_clipped")),
    ("bound_holds", is_final, result(clip_bound=1e-6)),
    ("twins_stay_within_bound", lambda job: is_final(job) and job.spec["labels"], result(estimate=2)),
    ("never_lost", is_final, also(lambda job: later(job.closed, status=404))),
    (
        "one_spec",
        is_final,
        also(lambda job: later(job.of("put")[0], status=200, text=job.closed.text, sent={"shards": 0})),
    ),
    ("closes_in_the_end", is_final, lambda calls, job: [c for c in calls if '"result":' not in c.text]),
    ("refusal_leaves_no_trace", is_final, only_refused),
    ("all_is_there_in_the_end", is_final, unlisted),
    ("answers_are_documented", is_final, also(lambda job: later(job.closed, status=500))),
    ("answers_are_documented", is_final, also(lambda job: later(job.closed, status=503))),
    ("roles_are_needed", is_final, also(lambda job: later(job.closed, wrong_role="none"))),
    ("unknown_jobs_are_refused", is_final, also(lambda job: saved(job, job="never-submitted"))),
    ("listing_is_whole", is_final, noted("walk", lambda job: {"listed": []})),
    ("listing_is_whole", is_final, noted("walk", lambda job: {"listed": [row(job), row(job)]})),
    ("listing_is_whole", is_final, noted("walk", lambda job: {"listed": [row(job), [job.id + "x", "9999"]]})),
    ("backup_is_whole", is_final, noted("backup", lambda job: backup())),
    ("backup_is_whole", is_final, noted("backup", lambda job: backup([job.id], [job.id]))),
    ("healthy_means_copied", is_final, noted("disk", lambda job: {"keys": []})),
]


def calls_of(job):
    return job.calls + list({id(sent.call): sent.call for sent in job.sent}.values())


def is_caught(history, name, fits, forge):
    """True if the rule holds for some job's real calls, and not for the forged ones."""
    jobs = [job for job in history.jobs.values() if job.closed and job.running and fits(job)]
    for job in [job for job in jobs if not job.spec["from_job"]][:CANDIDATES]:
        twin = history.jobs.get((job.spec["labels"] or {}).get("twin_of"))
        sweep = {"nodes": [1, 2, 3], "jobs": [], "listed": []}
        context = [
            replace(job.closed, op="sweep", job=None, sent=sweep, status=0),
            *(calls_of(twin) if twin else []),
        ]
        before, after = (
            name in dict(rules.violations(History([*calls, *context])))
            for calls in (calls_of(job), forge(calls_of(job), job))
        )
        if after and not before:
            return True
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+")
    history = History(read_calls(parser.parse_args().records))
    missed = [name for name, fits, forge in FORGERIES if not is_caught(history, name, fits, forge)]
    names = {check.__name__ for check in rules.FOR_HISTORY + rules.FOR_JOBS + rules.FOR_CLOSED_JOBS}
    missed += names - {name for name, _, _ in FORGERIES}
    print(f"{len(FORGERIES)} forgeries for {len(names)} rules; not caught: {missed or 'none'}")
    return bool(missed)


if __name__ == "__main__":
    sys.exit(main())
