"""The promises of `redo` and `from_job`."""

import collections
from math import inf

from clippool.simulate.checker.history import History, JobHistory, generation_of, shards_of, workers_of
from clippool.simulate.checker.rules.counting import conflicting, inherited, maybe_late, source_of
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, for_jobs, some
from clippool.simulate.checker.samples import is_valid


@for_closed_jobs
def redo_is_recorded(job: JobHistory, _: History) -> Findings:
    """A request takes effect once, in a generation of its own, and the result lists just those that did."""
    listed = {redo["generation"]: redo["shards"] for redo in job.redone}
    answers = collections.defaultdict(set)
    for call in job.of("redo", 200):
        answers[call.sent["request"]].add(call.json["generation"])
        if listed.get(call.json["generation"]) != call.json["shards"]:
            yield f"{call} with {call.json}, and the result lists {job.redone}"
    if any(len(generations) > 1 for generations in answers.values()):
        yield f"a repeated redo got another generation: {dict(answers)}"
    if len(listed) < len(job.redone) or min(listed, default=1) < 1:
        yield f"its redos do not each have a generation: {job.redone}"
    asked = {call.sent["request"] for call in job.of("redo") if call.t0 < job.closed.t1}
    if not job.spec["task"] and len(listed) > len(asked):
        yield f"{len(asked)} redos were asked for while it ran, and the result lists {job.redone}"
    refused = {call.sent["request"] for call in job.of("redo", 409)} - answers.keys()
    if not job.spec["task"] and len(listed) > len(asked - refused):
        yield f"{some(refused)} got 409, and the result lists {job.redone}"


@for_jobs
def redo_takes_the_right_shards(job: JobHistory, _: History) -> Findings:
    """Those named, and those of the workers named."""
    authors = collections.defaultdict(set)
    for sent in job.sent if job.of("redo", 200) else []:
        authors[sent.shard].add(frozenset(workers_of(sent.report, sent.worker)))
    for call in job.of("redo", 200):
        named, workers = set(shards_of(call.sent["shards"])), set(call.sent.get("workers", []))
        first = min(one.t0 for one in job.of("redo") if one.sent == call.sent)
        theirs = [sent for sent in job.sent if workers & workers_of(sent.report, sent.worker)]
        saved = {sent.shard for sent in theirs if sent.fate == "saved" and sent.call.t1 < first}
        least = named | {shard for shard in saved if all(workers & own for own in authors[shard])}
        if not least <= set(shards_of(call.json["shards"])) <= named | {s.shard for s in theirs}:
            yield f"{call} with {call.json} for {call.sent}"


@for_jobs
def void_stays_void(job: JobHistory, _: History) -> Findings:
    for report in job.counted_reports if job.redone else []:
        if job.is_void(report):
            yield f"{report} counts, in spite of {job.redone}"
    for redo in job.of("redo", 200):
        generation, shards = redo.json["generation"], set(shards_of(redo.json["shards"]))
        rerun_at: dict[int, float] = {}
        for sent in (sent for sent in job.sent if sent.shard in shards):
            if generation_of(sent.report) >= generation:
                rerun_at[sent.shard] = min(sent.call.t0, rerun_at.get(sent.shard, inf))
            elif sent.call.t0 > redo.t1 and sent.fate == "saved" and is_valid(sent.report, job.spec):
                yield f"{sent.report} was saved ({sent.call}), after {redo} and made it void"
        for call in (call for call in job.running if call.t0 > redo.t1):
            counted = shards.intersection(shards_of(call.json["progress"]["counted"]))
            stale = [shard for shard in counted if rerun_at.get(shard, inf) > call.t1]
            if stale or call.json["progress"]["generation"] < generation:
                yield f"{call} with the void shards {some(stale)} or an old generation, after {redo}"


@for_jobs
def heir_has_the_counted_reports(job: JobHistory, history: History) -> Findings:
    """From its first answer on, with their flags. `counted_was_sent` sees to those that it must not have."""
    if not (source := source_of(job, history)):
        return
    owed = {report["shard"] for report in inherited(job, history)}
    owed |= set() if job.spec.keys() & {"without_workers", "without_shards"} else source.unused
    for call in job.views:
        figures = call.json.get("result") or call.json["progress"]
        if lacking := owed.difference(shards_of(figures["counted"])):
            yield f"{call} without shards {some(lacking)} of {source.id}"
    if job.spec["seed"] != source.spec["seed"]:
        yield f"it has another seed than {source.id}"
    dropped = (conflicting(source) & owed) - conflicting(job) if job.closed_views else None
    if dropped:
        yield f"shards {some(dropped)} were conflicting in {source.id}, and are not flagged"


@for_closed_jobs
def heir_has_the_late_reports(job: JobHistory, history: History) -> Findings:
    submitted = job.first_start("put")
    kept = {s.shard for s in maybe_late(job, history) if s.fate == "closed" and s.call.t1 < submitted}
    if lacking := kept - job.counted:
        yield f"shards {some(lacking)} came late to {job.spec['from_job']}, and were not taken over"
