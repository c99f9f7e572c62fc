"""Promise 2, that a result reads identically for good, and promise 5, that an accepted job is never lost."""

import collections

from clippool.simulate.checker.history import Call, History, JobHistory, Json
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, for_history, for_jobs

DEFAULTS = {"min_coverage": 0.98, "weighting": "auto"} | dict.fromkeys(
    ["rollouts_per_shard", "value_range", "task", "params", "labels", "from_job"]
)
MIN_NODES = 3


@for_closed_jobs
def same_bytes(job: JobHistory, _: History) -> Findings:
    for first, *others in filter(None, [job.closed_views, job.of("counted", 200), job.rollouts_once_closed]):
        for call in others:
            if call.text != first.text:
                yield f"{call} with other bytes than {first}"
    for call, row in job.listings:
        if row["status"] != "running" and (row["status"], row["estimate"]) != (
            job.status,
            job.result["estimate"],
        ):
            yield f"{call} with {row}"


@for_jobs
def never_running_again(job: JobHistory, _: History) -> Findings:
    seen = [*job.closed_views, *job.of("counted", 200), *job.of("redo", 409)]
    seen += [call for call, row in job.listings if row["status"] != "running"]
    seen += [sent.call for sent in job.sent if sent.fate == "closed"]
    first = min(seen, key=lambda call: call.t1, default=None)
    listed = [call for call, row in job.listings if row["status"] == "running"]
    for call in job.running + job.of("counted", 409) + listed:
        if first and call.t0 > first.t1:
            yield f"{call} and said running, after {first} and showed it closed"


def _may_overlook(refused: Call, job: JobHistory) -> bool:
    """A 429 to the SDK rules out only the tries of that client that were refused or had no answer."""
    return (
        refused.op == "put"
        and refused.client != 0
        and any(
            other.client != refused.client or (other.status in (200, 201, 409) and other.t0 < refused.t1)
            for other in job.of("put")
            if other.status != 429 and other.t0 <= job.views[0].t1
        )
    )


@for_jobs
def never_lost(job: JobHistory, _: History) -> Findings:
    first = job.views[0]
    for call in job.calls:
        denies = call.status in (404, 201) or (call.status == 429 and not _may_overlook(call, job))
        if call.t0 > first.t1 and denies:
            yield f"{call}, after {first}"


@for_jobs
def one_spec(job: JobHistory, _: History) -> Findings:
    def fits(spec: Json) -> bool:
        close = "auto" if "min_coverage" in spec else "manual"
        wanted = DEFAULTS | {"close": close} | spec
        shown = job.spec | {name: spec[name] for name in ("groups", "metrics") if name in spec}  # filled in
        shown["stop"] = {
            name: one for name, one in job.spec.get("stop", {}).items() if "baseline_" not in name
        }
        return all(shown[name] == value for name, value in wanted.items())

    for call in job.views:
        told = call.json["id"], call.json["spec"], call.json["accepted_at"]
        if told != (job.id, job.spec, job.views[0].json["accepted_at"]):
            yield f"{call} with another id, spec or time of acceptance than {job.views[0]}"
    for call in job.of("put", 200, 201, 409):
        if fits(call.sent) == (call.status == 409):
            yield f"{call} for {call.sent}, and the job has {job.spec}"


@for_jobs
def closes_in_the_end(job: JobHistory, _: History) -> Findings:
    if not job.closed_views:
        last, closes = job.views[-1], [str(call) for call in job.of("close", 202)]
        yield f"still running: {last}, with {last.json['progress']}; closes: {closes}"
    for call in job.of("cancel", 200):
        if call.json["status"] == "running":
            yield f"{call} and left it running"


@for_jobs
def refusal_leaves_no_trace(job: JobHistory, _: History) -> Findings:
    """Nor does any submit that had ended before it, of those for which it speaks."""
    others = [call for call in job.of("put") if call.status != 429]
    if all(other.t0 > job.views[0].t1 for other in others):
        yield f"no submission was accepted, but {job.views[0]}"
    for call in job.of("put", 429):
        is_last = all(other.t1 < call.t0 for other in others)
        if is_last and call.t0 <= job.views[0].t1 and not _may_overlook(call, job):
            yield f"{call} after every other submission, but {job.views[0]}"


@for_history
def all_is_there_in_the_end(history: History) -> Findings:
    sweeps = history.noted("sweep")
    if not sweeps or any(len(sweep.sent["nodes"]) < MIN_NODES for sweep in sweeps):
        yield "the run did not end with three healthy nodes"
    for sweep in sweeps:
        listed = collections.Counter(sweep.sent["listed"])
        if sweep.sent["partial"]:
            yield "the listing is still partial at the end"
        for job in filter(None, map(history.jobs.get, sweep.sent["jobs"])):
            for op in ("get", "counted") if job.closed_views else ():
                served = {call.node for call in job.of(op, 200) if call.t0 >= sweep.t0}
                if silent := set(sweep.sent["nodes"]) - served:
                    yield f"{job.id}: {sorted(silent)} did not serve `{op}` at the end"
            if listed[job.id] != bool(job.views):
                yield f"{job.id} is listed {listed[job.id]} times"
