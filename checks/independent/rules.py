"""One function for each promise in the documents. Each yields what breaks it."""

import bisect
import collections
import itertools
from math import inf, isclose

import shard_task
from history import shards_of
from stories import is_valid

import clippool

POOLED = ("estimate", "stderr", "interval", "interval_with_missing", "clip_bound", "plain_mean")
ROUNDING = 1e-12
EXPECTED = {
    "put": (200, 201, 409, 429),
    "get": (200, 404),
    "close": (202, 404),
    "cancel": (200, 404),
    "counted": (200, 404, 409),
    "report": (200, 429),
    "list": (200,),
    "health": (200,),
    "sweep": (),
    "walk": (),
    "backup": (),
    "disk": (),
}
FOR_JOBS, FOR_CLOSED_JOBS, FOR_HISTORY = [], [], []


def rule(group):
    return lambda function: group.append(function) or function


def values(report):
    return report["estimate"], report["precision"], report["n"]


def identity(report, worker):
    return report["shard"], report["attempt"], worker, *values(report)


def inherited(job, history):
    source = job.spec["from_job"]
    return (history.jobs[source].counted_reports or []) if source else []


def saved_while_open(job):
    """A report that meets a seal waits for the result. These were answered before there was one."""
    last_open = max((call.t0 for call in job.running), default=-inf)
    return [sent for sent in job.sent if sent.fate == "saved" and sent.call.t1 < last_open]


# Promise 1: each shard counts exactly once.


@rule(FOR_CLOSED_JOBS)
def shards_add_up(job, _):
    shards, result = job.spec["shards"], job.result
    edge = 0
    for low, high in sorted(result["counted"] + result["missing"]):
        edge = high + 1 if low == edge and high >= low else inf
    if edge != shards:
        yield "counted and missing do not hold each shard once"
    if not isclose(result["coverage"], len(shards_of(result["counted"])) / shards):
        yield f"coverage {result['coverage']} is not counted / shards"


@rule(FOR_CLOSED_JOBS)
def one_report_a_shard(job, _):
    if job.counted_reports is None:
        yield "no node ever served its counted reports"
    elif sorted(report["shard"] for report in job.counted_reports) != shards_of(job.result["counted"]):
        yield "its counted reports are not one for each counted shard"


@rule(FOR_CLOSED_JOBS)
def counted_was_sent(job, history):
    if job.spec["task"]:
        params, n = job.spec["params"], job.spec["rollouts_per_shard"]
        for report in job.counted_reports or []:
            mean = sum(shard_task.scores(params["salt"], report["shard"], n)) / n
            if (
                report["shard"] in params["broken"]
                or report["n"] != n
                or not isclose(report["estimate"], mean)
            ):
                yield f"no worker computed {report}"
        return
    known = {identity(report, report["worker"]) for report in inherited(job, history)}
    known |= {
        identity(sent.report, sent.worker)
        for sent in job.sent
        if sent.call.t0 < job.closed.t1 and is_valid(sent.report, job.spec)
    }
    for report in job.counted_reports or []:
        if identity(report, report["worker"]) not in known:
            yield f"nobody sent {report} before the job closed"


@rule(FOR_CLOSED_JOBS)
def saved_is_counted(job, history):
    counted = set(shards_of(job.result["counted"]))
    for sent in job.sent:
        if sent.fate == "saved" and sent.shard not in counted:
            yield f"shard {sent.shard} was saved ({sent.call}) but is not counted"
        if sent.fate == "closed" and sent.shard in counted:
            yield f"shard {sent.shard} was refused as closed ({sent.call}) but is counted"
    if lost := {report["shard"] for report in inherited(job, history)} - counted:
        yield f"{len(lost)} shards of from_job were not taken over"


@rule(FOR_JOBS)
def progress_holds_saved(job, _):
    saved = sorted((sent.call.t1, sent.shard) for sent in job.sent if sent.fate == "saved")
    times, shards = [when for when, _ in saved], [shard for _, shard in saved]
    for call in job.running:
        counted = shards_of(call.json["progress"]["counted"])
        if lost := set(shards[: bisect.bisect_left(times, call.t0)]).difference(counted):
            yield f"{call} without {len(lost)} saved shards, such as {min(lost)}"


@rule(FOR_CLOSED_JOBS)
def lowest_attempt_counts(job, _):
    attempts = {report["shard"]: report["attempt"] for report in job.counted_reports or []}
    for sent in saved_while_open(job):
        if attempts.get(sent.shard, 0) > sent.report["attempt"]:
            yield f"attempt {attempts[sent.shard]} counts, but {sent.report} was saved ({sent.call})"


def wrong_conflict_flags(job, history):
    def differing(reports):
        seen = collections.defaultdict(set)
        for report in reports:
            seen[report["shard"]].add(values(report))
        return {shard for shard, kinds in seen.items() if len(kinds) > 1}

    flagged = set(shards_of(job.result["flags"].get("conflicting", [])))
    if missed := differing(sent.report for sent in saved_while_open(job)) - flagged:
        yield f"shards {sorted(missed)[:5]} had differing saved reports, and are not flagged"
    valid = [sent.report for sent in job.sent if is_valid(sent.report, job.spec)]
    if wrong := flagged - differing(valid + inherited(job, history)):
        yield f"shards {sorted(wrong)[:5]} are flagged, but their reports did not differ"


@rule(FOR_CLOSED_JOBS)
def conflicts_are_flagged(job, history):
    if job.closed.json["status"] == "final":
        yield from wrong_conflict_flags(job, history)


@rule(FOR_CLOSED_JOBS)
def conflicts_are_flagged_without_estimate(job, history):
    if job.closed.json["status"] != "final":
        yield from wrong_conflict_flags(job, history)


@rule(FOR_JOBS)
def refusals_are_right(job, _):
    for sent in job.sent:
        if job.spec["task"]:
            allowed = ("not_assigned", "closed")
        else:
            allowed = ("saved", "closed") if is_valid(sent.report, job.spec) else ("invalid", "closed")
        if sent.fate and sent.fate not in allowed:
            yield f"{sent.report} was {sent.fate} ({sent.call})"


@rule(FOR_HISTORY)
def unknown_jobs_are_refused(history):
    for job in history.jobs.values():
        for sent in [] if job.of("put") else job.sent:
            if sent.fate not in (None, "unknown_job", "invalid"):
                yield f"{sent.report} was {sent.fate} ({sent.call}), and nobody submitted its job"


# Promise 2: a result reads identically for good.


@rule(FOR_CLOSED_JOBS)
def same_bytes(job, _):
    for call in job.views:
        if call.json["status"] != "running" and call.text != job.closed.text:
            yield f"{call} with other bytes than {job.closed}"
    for call in job.of("counted", 200)[1:]:
        if call.text != job.of("counted", 200)[0].text:
            yield f"{call} with other counted reports"
    for call, row in job.listings:
        told = row["status"], row["estimate"]
        if row["status"] != "running" and told != (job.closed.json["status"], job.result["estimate"]):
            yield f"{call} with {row}"


@rule(FOR_CLOSED_JOBS)
def never_running_again(job, _):
    seen = [job.closed, *job.of("counted", 200)]
    seen += [call for call, row in job.listings if row["status"] != "running"]
    seen += [sent.call for sent in job.sent if sent.fate == "closed"]
    first = min(seen, key=lambda call: call.t1)
    listed = [call for call, row in job.listings if row["status"] == "running"]
    for call in job.running + job.of("counted", 409) + listed:
        if call.t0 > first.t1:
            yield f"{call} and said running, after {first} and showed it closed"


# Promise 3: never a silent partial.


@rule(FOR_CLOSED_JOBS)
def status_fits_coverage(job, _):
    status, result = job.closed.json["status"], job.result
    enough = len(shards_of(result["counted"])) / job.spec["shards"] >= job.spec["min_coverage"]
    if status == "final" and (not enough or result["estimate"] is None):
        yield f"final with coverage {result['coverage']} and estimate {result['estimate']}"
    if status == "incomplete" and enough:
        yield f"incomplete with coverage {result['coverage']}"
    if status != "final" and any(result[name] is not None for name in POOLED):
        yield f"{status} with a pooled figure"
    if any(call.json.get("result") or "estimate" in call.json["progress"] for call in job.running):
        yield "running with a result"


@rule(FOR_CLOSED_JOBS)
def interval_allows_for_missing(job, _):
    """However the missing shards scored, the mean of all the shards may lie in it."""
    result, ends = job.result, job.spec["value_range"]
    if not result["interval"] or not ends:
        return
    (low, high), (widest_low, widest_high) = result["interval"], result["interval_with_missing"]
    lost = len(shards_of(result["missing"])) * job.spec["rollouts_per_shard"]
    share = lost / (lost + result["rollouts"])
    least, most = low + share * (ends[0] - low), high + share * (ends[1] - high)
    if not (widest_low - ROUNDING <= least <= result["estimate"] <= most <= widest_high + ROUNDING):
        yield f"{result['interval_with_missing']} does not hold {least} to {most}, with {share:.3f} missing"


@rule(FOR_CLOSED_JOBS)
def closed_for_a_reason(job, _):
    status, why, seen = job.closed.json["status"], job.result["closed_by"], job.closed.t1
    holds = {
        "deadline": status != "cancelled" and seen >= job.first_start("put") + job.spec["deadline_s"],
        "cancelled": status == "cancelled" and job.first_start("cancel") < seen,
        "all_shards": status == "final" and not job.result["missing"],
        "map_ended": status == "final" and (job.first_start("close") < seen or job.spec["task"]),
        "inferred": status == "final" and job.spec["close"] == "auto",
    }
    if not holds.get(why):
        yield f"{status} by {why}, {seen - job.first_start('put'):.3f} s after it was first submitted"


# Promise 4: the clip bound.


def pooled(job, reports):
    return clippool.pool(
        [report["estimate"] for report in reports],
        [report["precision"] or inf for report in reports],
        [report["n"] for report in reports],
        shards=[report["shard"] for report in reports],
        workers=[report["worker"] for report in reports],
        **{name: job.spec[name] for name in ("rollouts_per_shard", "value_range", "weighting")},
    ).estimate


@rule(FOR_CLOSED_JOBS)
def figures_follow_from_reports(job, _):
    reports, result, planned = job.counted_reports, job.result, job.spec["rollouts_per_shard"]
    if result["estimate"] is None or not reports:
        return
    expected = {
        "estimate": pooled(job, reports),
        "plain_mean": sum(r["estimate"] * r["n"] for r in reports) / sum(r["n"] for r in reports),
        "rollouts": sum(min(report["n"], planned) for report in reports),
    }
    for name, value in expected.items():
        if result[name] is None or not isclose(result[name], value, rel_tol=1e-9, abs_tol=ROUNDING):
            yield f"{name} is {result[name]}, and its reports give {value}"


@rule(FOR_CLOSED_JOBS)
def clipped_is_flagged(job, _):
    reports, flags = job.counted_reports, job.result["flags"]
    if job.result["estimate"] is None or not reports:
        return
    if {r["shard"] for r in reports if r["n"] > job.spec["rollouts_per_shard"]} != set(
        shards_of(flags.get("n_clipped", []))
    ):
        yield "n_clipped is not the shards that claimed too many rollouts"
    absurd = {report["shard"] for report in reports if (report["precision"] or 0) >= 1e12}
    if len(absurd) * 4 <= len(reports) and (
        missed := absurd - set(shards_of(flags.get("precision_clipped", [])))
    ):
        yield f"shards {sorted(missed)[:5]} of {len(reports)} claimed precision 1e12, and are not flagged"


@rule(FOR_CLOSED_JOBS)
def bound_holds(job, _):
    reports, estimate = job.counted_reports, job.result["estimate"]
    if job.closed.json["status"] != "final" or estimate is None or len(reports or []) < 2:
        return
    ranked = sorted(reports, key=lambda report: report["estimate"])
    surest = max(reports, key=lambda report: report["precision"] or 0)
    for victim in (ranked[0], ranked[-1], surest):
        others = [report for report in reports if report is not victim]
        lies = itertools.product((0.0, 1.0), ((1e12, 10**6), (1e-6, 1)))
        for swap in [[], *([victim | {"estimate": x, "precision": p, "n": n}] for x, (p, n) in lies)]:
            moved = abs(pooled(job, others + swap) - estimate)
            if moved > job.result["clip_bound"] + ROUNDING:
                yield f"{swap} for {victim} moves it by {moved}, past {job.result['clip_bound']}"


@rule(FOR_CLOSED_JOBS)
def twins_stay_within_bound(job, history):
    twin = history.jobs.get((job.spec["labels"] or {}).get("twin_of"))
    if twin and twin.closed and None not in (job.result["estimate"], twin.result["estimate"]):
        moved = abs(job.result["estimate"] - twin.result["estimate"])
        if moved > twin.result["clip_bound"] + ROUNDING:
            yield f"one report moved it {moved} from {twin.id}, past {twin.result['clip_bound']}"


# Promise 5: an accepted job is never lost.


@rule(FOR_JOBS)
def never_lost(job, _):
    first = job.views[0]
    for call in job.calls:
        if call.t0 > first.t1 and call.status in (404, 201):
            yield f"{call}, after {first}"


@rule(FOR_JOBS)
def one_spec(job, _):
    def fits(spec):
        return all(job.spec[name] == value for name, value in spec.items())

    if any(
        (c.json["spec"], c.json["accepted_at"]) != (job.spec, job.views[0].json["accepted_at"])
        for c in job.views
    ):
        yield "its spec or its time of acceptance changed"
    for call in job.of("put", 200, 201, 409):
        if fits(call.sent) == (call.status == 409):
            yield f"{call} for {call.sent}, and the job has {job.spec}"


@rule(FOR_JOBS)
def closes_in_the_end(job, _):
    if not job.closed:
        last, closes = job.views[-1], [str(call) for call in job.of("close", 202)]
        yield f"still running: {last}, with {last.json['progress']}; closes: {closes}"
    for call in job.of("cancel", 200):
        if call.json["status"] == "running":
            yield f"{call} and left it running"


@rule(FOR_JOBS)
def refusal_leaves_no_trace(job, _):
    if all(call.status == 429 for call in job.of("put")):
        yield f"no submission was accepted, but {job.views[0]}"


@rule(FOR_HISTORY)
def all_is_there_in_the_end(history):
    sweeps = [call for call in history.calls if call.op == "sweep"]
    if not sweeps or any(len(sweep.sent["nodes"]) < 3 for sweep in sweeps):
        yield "the run did not end with three healthy nodes"
    for sweep in sweeps:
        listed = collections.Counter(sweep.sent["listed"])
        for job in filter(None, map(history.jobs.get, sweep.sent["jobs"])):
            for op in ("get", "counted") if job.closed else ():
                served = {call.node for call in job.of(op, 200) if call.t0 >= sweep.t0}
                if silent := set(sweep.sent["nodes"]) - served:
                    yield f"{job.id}: {sorted(silent)} did not serve `{op}` at the end"
            if listed[job.id] != bool(job.views):
                yield f"{job.id} is listed {listed[job.id]} times"


@rule(FOR_HISTORY)
def answers_are_documented(history):
    for call in history.calls:
        if call.status in (429, 503) and call.op != "health" and not call.retry_after:
            yield f"{call} without Retry-After"
        if call.op == "crash":
            yield f"the client failed: {call.text}"
        elif not call.wrong_role and call.status not in (0, 503, *EXPECTED[call.op]):
            yield f"{call}: {call.text[:200]}"
        elif call.op == "health" and call.status == 503 and not call.json.get("waiting_for"):
            yield f"{call} with no reason"
        elif call.op == "report" and call.status == 200:
            answered = call.json["saved"] + len(call.json["refused"])
            if answered != len(call.sent["reports"]):
                yield f"{call}, and its counts do not add up"


@rule(FOR_HISTORY)
def roles_are_needed(history):
    for call in history.calls:
        if call.wrong_role and call.status not in (0, 503, 401 if call.wrong_role == "none" else 403):
            yield f"{call} for the role {call.wrong_role}"


def violations(history, part=0, parts=1):
    """Yields (rule, message). Each of `parts` processes may take one part of the jobs."""
    for check in [] if part else FOR_HISTORY:
        yield from ((check.__name__, message) for message in check(history))
    for job in list(history.jobs.values())[part::parts]:
        for check in (FOR_JOBS if job.views else []) + (FOR_CLOSED_JOBS if job.closed else []):
            yield from ((check.__name__, f"{job.id}: {message}") for message in check(job, history))
