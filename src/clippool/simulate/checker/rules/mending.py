"""Where two features meet: a `close` and a redo, a peek and the reports, rivals and a `from_job`."""

from math import inf

from clippool.simulate.checker.history import History, JobHistory, Json, generation_of
from clippool.simulate.checker.rules.counting import differing, maybe_late, saved_while_open, standing, values
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, for_history, for_jobs

MIN_SILENCE_S = 1.8
UNSEEN_SKEW_S = 0.05
SMALL_JOB_SHARDS = 100  # in a larger one, a single shard does not start the silence again


def _may_be_closed(job: JobHistory, generation: int, at: float) -> bool:
    """Whether a `close` that began before that time may belong to that generation or a later one."""
    requests = {call.sent["request"] for call in job.of("redo", 200) if call.json["generation"] == generation}
    redone_from = min((call.t0 for call in job.of("redo") if call.sent["request"] in requests), default=-inf)
    return any(
        call.t0 < at
        and (call.sent or {}).get("generation", generation) >= generation
        and not (call.status == 202 and call.t1 < redone_from)
        for call in job.of("close")
    )


@for_jobs
def undone_close_stays_undone(job: JobHistory, _: History) -> Findings:
    """And a held job waits for a `close` that stands."""
    if job.spec["task"]:
        return
    for call in job.running:
        progress = call.json["progress"]
        if progress.get("map_ended") and not _may_be_closed(job, progress.get("generation", 0), call.t1):
            yield f"{call} with map_ended, and no close of generation {progress.get('generation', 0)}"
    why = job.result["closed_by"] if job.closed_views else None
    needs_close = why == "map_ended" or (
        job.spec["close"] == "hold" and why not in (None, "deadline", "cancelled")
    )
    if needs_close and not _may_be_closed(job, len(job.redone), job.closed.t1):
        yield f"closed by {why} after {len(job.redone)} redos, with no close since"


@for_history
def last_ruling_stands(history: History) -> Findings:
    """A listing that is not partial shows the last `ban` or `clear`, once every try of any has ended."""
    rulings = sorted([*history.noted("ban"), *history.noted("clear")], key=lambda call: call.t0)
    last = {call.sent["worker"]: call for call in rulings}
    for call in history.noted("workers"):
        if call.status == 200 and not call.json.get("partial"):
            banned = {one["name"] for one in call.json["workers"] if one["standing"] == "banned"}
            for worker, ruling in last.items():
                if (
                    ruling.status == 200
                    and ruling.t1 < call.t0
                    and (worker in banned) != (ruling.op == "ban")
                ):
                    yield f"{call} with {worker} {'' if worker in banned else 'not '}banned, after {ruling}"


@for_closed_jobs
def inferred_after_a_silence(job: JobHistory, _: History) -> Findings:
    """It starts once the job has its coverage, and after a redo with the first rerun."""
    if job.result["closed_by"] != "inferred" or job.spec["from_job"]:
        return
    first_sent: dict[int, float] = {}
    for sent in job.sent:
        first_sent[sent.shard] = min(sent.call.t0, first_sent.get(sent.shard, inf))
    times = sorted(first_sent[shard] for shard in job.counted)
    needed = (
        int(job.spec["min_coverage"] * job.spec["shards"]) if job.spec["shards"] <= SMALL_JOB_SHARDS else 1
    )
    since = times[max(needed, 1) - 1]
    if job.redone and job.redone[-1]["shards"]:
        asked = min(call.t0 for call in job.of("redo"))
        since = max(since, min((sent.call.t0 for sent in job.sent if sent.call.t1 > asked), default=inf))
    if job.closed.t1 < since + MIN_SILENCE_S:
        yield f"inferred by {job.closed.t1:.3f}, from a silence that began at {since:.3f} at the earliest"


@for_jobs
def peek_holds_the_saved_reports(job: JobHistory, _: History) -> Findings:
    """If the job then closed with just those, the peek had its estimate."""
    if job.spec["task"] or job.spec["from_job"]:
        return
    for call in job.of("peek", 200):
        saved = {sent.shard for sent in standing(job) if sent.fate == "saved" and sent.call.t1 < call.t0}
        most = {sent.shard for sent in job.sent if sent.call.t0 < call.t1}
        if not len(saved) <= round(call.json["coverage"] * job.spec["shards"]) <= len(most):
            yield f"{call} with coverage {call.json['coverage']}, after {len(saved)} shards were saved"
        is_settled = job.closed_views and job.status == "final" and saved == most == job.counted
        if is_settled and not differing(sent.report for sent in standing(job)):
            estimate, is_after_redos = job.result["estimate"], all(one.t1 < call.t0 for one in job.of("redo"))
            if is_after_redos and not job.is_stopped and call.json["provisional_estimate"] != estimate:
                yield f"{call} with {call.json['provisional_estimate']}, and the result has {estimate}"


@for_closed_jobs
def earliest_report_counts(job: JobHistory, history: History) -> Findings:
    """Of one attempt. Nodes' clocks order them, so it holds past their skew, with no fault in between."""
    counted = {(one["shard"], generation_of(one), one["attempt"]): one for one in job.counted_reports}
    for sent in [] if job.spec["from_job"] else saved_while_open(job):
        winner = counted.get((sent.shard, generation_of(sent.report), sent.report["attempt"]))
        if not winner or values(winner) == values(sent.report) or job.comes_last(sent, winner):
            continue
        calls = [
            one.call for one in job.sent if one.shard == sent.shard and values(one.report) == values(winner)
        ]
        if calls and (gap_s := min(call.t0 for call in calls) - sent.call.t1) > UNSEEN_SKEW_S:
            until = max(call.t1 for call in calls)
            is_calm = not any(fault.t0 < until and fault.t1 > sent.call.t0 for fault in history.faults)
            if is_calm and (gap_s > history.skew_s + UNSEEN_SKEW_S):
                yield f"{winner} counts, but {sent.report} was saved first ({sent.call})"


@for_closed_jobs
def heir_has_the_lowest_late_attempt(job: JobHistory, history: History) -> Findings:
    counted: dict[int, Json] = {one["shard"]: one for one in job.counted_reports}
    for sent in maybe_late(job, history):
        was_kept = sent.fate == "closed" and sent.call.t1 < job.first_start("put")
        if was_kept and (winner := counted.get(sent.shard)) and winner["attempt"] > sent.report["attempt"]:
            yield f"{winner} counts, but {sent.report} came late to {job.spec['from_job']} ({sent.call})"
