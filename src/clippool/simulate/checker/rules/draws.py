"""A result shows every rerun that stands in for a lost draw, and allows for the score that nobody saw."""

from math import inf

from clippool.simulate.checker.history import History, JobHistory, Json, shards_of
from clippool.simulate.checker.rules.counting import identity, source_of
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, some

RETRIED = [{"rollout": -1, "cause": "retried", "age_s": 0}]
ROUNDING = 1e-9


def _lineage(job: JobHistory, history: History) -> list[JobHistory]:
    """The job, and those that it carries on."""
    return [job, *(_lineage(source, history) if (source := source_of(job, history)) else ())]


def _may_have_lost(sent: Json, surely_failed: set[int], perhaps_failed: set[int]) -> list[list[Json] | None]:
    if "lost" in sent:
        return [sent["lost"]]
    if sent["attempt"] or sent["shard"] in surely_failed:
        return [RETRIED]
    return [None, RETRIED] if sent["shard"] in perhaps_failed else [None]


@for_closed_jobs
def reruns_are_stand_ins(job: JobHistory, history: History) -> Findings:
    """A report has the `lost` that it was sent with. With none, a later attempt or a failure implies one."""
    if job.spec["task"] or job.spec.get("seeded"):
        return
    surely, perhaps, lineage = set[int](), set[int](), _lineage(job, history)
    for one in lineage:
        last_open = max((call.t0 for call in one.running), default=-inf)
        perhaps.update(call.sent["shard"] for call in one.of("fail"))
        surely.update(call.sent["shard"] for call in one.of("fail", 202) if call.t1 < last_open)
    allowed: dict[object, list[list[Json] | None]] = {}
    for sent in (sent for one in lineage for sent in one.sent):
        own = allowed.setdefault(identity(sent.report, sent.worker), [])
        own += _may_have_lost(sent.report, surely, perhaps)
    for report in job.counted_reports:
        lost = report.get("lost")
        if lost not in allowed.get(identity(report, report["worker"]), [lost]):
            yield f"{report} has the wrong lost draws"


@for_closed_jobs
def stand_ins_are_allowed_for(job: JobHistory, _: History) -> Findings:
    """They are counted and flagged. Had a retried shard scored anything else, the interval would hold it."""
    lossy = [one for one in job.counted_reports if one.get("lost")]
    if job.status != "final" or job.spec["task"] or not lossy:
        return
    result, shards = job.result, {one["shard"] for one in lossy}
    if not result["redrawn"] or set(shards_of(result["flags"].get("redrawn", []))) != shards:
        yield f"shards {some(shards)} have stand-ins, and the result counts {result['redrawn']}"
    is_plain = job.spec["weighting"] == "auto" and abs(result["estimate"] - result["plain_mean"]) < ROUNDING
    if is_plain and (ends := job.spec["value_range"]) and job.planned:
        retried = [one["estimate"] for one in lossy if one["lost"] == RETRIED]
        least, most = (
            result["estimate"] + sum(end - x for x in retried) / job.spec["shards"] for end in ends
        )
        if not result["interval"][0] - ROUNDING <= least <= most <= result["interval"][1] + ROUNDING:
            yield f"interval {result['interval']} does not hold {least} to {most}"
