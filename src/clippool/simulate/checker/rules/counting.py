"""Promise 1: each shard counts exactly once."""

import bisect
import collections
import itertools
from collections.abc import Iterable
from math import inf
from typing import Any

from clippool.model.report import summarize
from clippool.simulate.checker.history import (
    History,
    JobHistory,
    Json,
    Sent,
    generation_of,
    shards_of,
    workers_of,
)
from clippool.simulate.checker.programs import shard_task
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, for_history, for_jobs, some
from clippool.simulate.checker.samples import is_valid
from clippool.worker.seeds import rollout_seeds

PARTS = "counted", "missing", "skipped", "unused"


def values(report: Json) -> tuple[Any, ...]:
    metrics = sorted((report.get("metrics") or {"": report}).items())
    return report.get("unscored", 0), *((name, m["estimate"], m["precision"], m["n"]) for name, m in metrics)


def identity(report: Json, worker: str) -> tuple[Any, ...]:
    draws = tuple(report.get("others", ())), tuple(report.get("seconds", ()))
    return report["shard"], report["attempt"], worker, values(report), draws


def standing(job: JobHistory) -> list[Sent]:
    """The reports that may count: valid, and never made void."""
    return [sent for sent in job.sent if is_valid(sent.report, job.spec) and not job.is_void(sent.report)]


def saved_while_open(job: JobHistory) -> list[Sent]:
    """A report that meets a seal waits for the result. These were answered before there was one."""
    last_open = max((call.t0 for call in job.running), default=-inf)
    return [sent for sent in standing(job) if sent.fate == "saved" and sent.call.t1 < last_open]


def is_taken(job: JobHistory, report: Json, worker: str) -> bool:
    left_out = any(low <= report["shard"] <= high for low, high in job.spec.get("without_shards") or [])
    return not left_out and workers_of(report, worker).isdisjoint(job.spec.get("without_workers") or [])


def source_of(job: JobHistory, history: History) -> JobHistory | None:
    return history.jobs[job.spec["from_job"]] if job.spec["from_job"] else None


def inherited(job: JobHistory, history: History) -> list[Json]:
    """The counted reports of `from_job` that this job must take over."""
    source = source_of(job, history)
    reports = source.counted_reports if source else []
    return [report for report in reports if is_taken(job, report, report["worker"])]


def maybe_late(job: JobHistory, history: History) -> list[Sent]:
    """The other reports of `from_job` that this job may take over."""
    if not (source := source_of(job, history)):
        return []
    in_time = [sent for sent in standing(source) if sent.call.t0 < job.views[0].t1]
    # A rival of a counted report comes in only where that one is left out.
    left_out = {one["shard"] for one in source.counted_reports if not is_taken(job, one, one["worker"])}
    settled = source.counted - left_out
    outranked = {id(sent) for sent in saved_while_open(source) if sent.shard in left_out}  # and so not kept
    kept = [sent for sent in in_time if sent.shard not in settled and id(sent) not in outranked]
    return [sent for sent in kept if is_taken(job, sent.report, sent.worker)]


@for_closed_jobs
def shards_add_up(job: JobHistory, _: History) -> Findings:
    shards, result, edge = job.spec["shards"], job.result, 0.0
    for low, high in sorted(one for part in PARTS for one in result.get(part, [])):
        edge = high + 1 if low == edge and high >= low else inf
    if edge != shards:
        yield f"{', '.join(PARTS)} do not hold each shard once"
    if result["coverage"] != len(job.counted) / shards:
        yield f"coverage {result['coverage']} is not counted / shards"


@for_closed_jobs
def one_report_a_shard(job: JobHistory, _: History) -> Findings:
    if not job.of("counted", 200):
        yield "no node ever served its counted reports"
    elif sorted(report["shard"] for report in job.counted_reports) != shards_of(job.result["counted"]):
        yield "its counted reports are not one for each counted shard"


def _may_be_computed(report: Json, spec: Json) -> bool:
    """Whether it sums up one possible score of each rollout of its shard, but for those it calls unscored."""
    params, seeds = spec["params"], rollout_seeds(spec["seed"], report["shard"], spec["rollouts_per_shard"])
    choices = [shard_task.possible_scores(params["kind"], seed) for seed in seeds]
    told = report["estimate"], report["precision"] or inf, report["n"]
    return report["shard"] not in params["broken"] and any(
        summarize(scores) == told
        for scored in itertools.combinations(choices, len(seeds) - report.get("unscored", 0))
        for scores in itertools.product(*scored)
    )


@for_closed_jobs
def counted_was_sent(job: JobHistory, history: History) -> Findings:
    if job.spec["task"]:
        for report in job.counted_reports:
            if not _may_be_computed(report, job.spec):
                yield f"no worker computed {report}"
        return
    taken = {identity(report, report["worker"]) for report in inherited(job, history)}
    taken |= {identity(sent.report, sent.worker) for sent in maybe_late(job, history)}
    own = {
        (generation_of(sent.report), identity(sent.report, sent.worker))
        for sent in job.sent
        if sent.call.t0 < job.closed.t1 and is_valid(sent.report, job.spec)
    }
    for report in job.counted_reports:
        if (found := identity(report, report["worker"])) not in taken and (
            generation_of(report),
            found,
        ) not in own:
            yield f"nobody sent {report} before the job closed"


@for_closed_jobs
def saved_is_counted(job: JobHistory, _: History) -> Findings:
    """Or, past a stop, it is kept as unused."""
    kept = job.counted | job.unused
    for sent in job.sent:
        if job.is_void(sent.report):
            continue
        if sent.fate == "saved" and sent.shard not in kept:
            yield f"shard {sent.shard} was saved ({sent.call}) but is not counted"
        if sent.fate == "closed" and sent.shard in kept:
            yield f"shard {sent.shard} was refused as closed ({sent.call}) but is counted"


@for_jobs
def progress_holds_saved(job: JobHistory, _: History) -> Findings:
    saved = sorted((sent.call.t1, sent.shard) for sent in standing(job) if sent.fate == "saved")
    times, shards = [when for when, _ in saved], [shard for _, shard in saved]
    for call in job.running:
        counted = shards_of(call.json["progress"]["counted"])
        if lost := set(shards[: bisect.bisect_left(times, call.t0)]).difference(counted):
            yield f"{call} without the saved shards {some(lost)}"


@for_closed_jobs
def lowest_attempt_counts(job: JobHistory, _: History) -> Findings:
    counted = {(one["shard"], generation_of(one)): one for one in job.counted_reports}
    for sent in saved_while_open(job):
        winner = counted.get((sent.shard, generation_of(sent.report)))
        if winner and winner["attempt"] > sent.report["attempt"] and not job.comes_last(sent, winner):
            yield f"attempt {winner['attempt']} counts, but {sent.report} was saved ({sent.call})"


def differing(reports: Iterable[Json]) -> set[int]:
    seen = collections.defaultdict(set)
    for report in reports:
        seen[report["shard"]].add(values(report))
    return {shard for shard, kinds in seen.items() if len(kinds) > 1}


def conflicting(job: JobHistory) -> set[int]:
    return set(shards_of(job.result["flags"].get("conflicting", [])))


@for_closed_jobs
def conflicts_are_flagged(job: JobHistory, history: History) -> Findings:
    """With an estimate or without one."""
    flagged, source = conflicting(job), source_of(job, history)
    if missed := differing(sent.report for sent in saved_while_open(job)) - flagged - job.unused:
        yield f"shards {some(missed)} had differing saved reports, and are not flagged"
    known = [sent.report for sent in standing(job) + maybe_late(job, history)] + inherited(job, history)
    if wrong := flagged - differing(known) - (conflicting(source) if source else set()):
        yield f"shards {some(wrong)} are flagged, but their reports did not differ"


@for_jobs
def refusals_are_right(job: JobHistory, _: History) -> Findings:
    for sent in job.sent:
        if job.spec["task"]:
            allowed = "not_assigned"
        else:
            allowed = "saved" if is_valid(sent.report, job.spec) else "invalid"
        too_early = sent.fate == "unknown_job" and sent.call.t0 <= job.views[0].t1
        void = sent.fate == "void" and job.is_void(sent.report)
        if sent.fate not in (None, allowed, "closed", "unavailable") and not too_early and not void:
            yield f"{sent.report} was {sent.fate} ({sent.call}); accepted by {job.views[0].t1:.3f}"


@for_history
def unknown_jobs_are_refused(history: History) -> Findings:
    for job in history.jobs.values():
        for sent in [] if job.views else job.sent:
            if sent.fate not in (None, "unknown_job", "invalid", "unavailable"):
                yield f"{sent.report} was {sent.fate} ({sent.call}), and nobody ever saw its job"


@for_history
def spools_lose_nothing(history: History) -> Findings:
    for note in history.noted("spool"):
        if any(note.sent.values()):
            yield f"{note.node}: {note.sent}"
