"""Promise 3: too little coverage is "incomplete", and a job closes only for a cause that has come about."""

from typing import Any

from clippool.simulate.checker.history import History, JobHistory, shards_of
from clippool.simulate.checker.rules.counting import standing
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, for_jobs, some

POOLED = (
    "estimate",
    "stderr",
    "interval",
    "interval_with_missing",
    "clip_bound",
    "plain_mean",
    "other_reading",
)
ROUNDING = 1e-12
EXPECT_S = 2


def _scored_share(job: JobHistory) -> float:
    lost: Any = sum(job.unscored(one) / (one["n"] + job.unscored(one)) for one in job.counted_reports)
    return float((len(job.counted) - lost) / job.spec["shards"])


def _least_share(job: JobHistory) -> float:
    """Of any metric. The load's reports score a named metric for all of their rollouts, or leave it out."""
    counts = [
        sum(name in one["metrics"] for one in job.counted_reports) for name in job.spec.get("metrics") or ()
    ]
    return min([_scored_share(job), *(count / job.spec["shards"] for count in counts)])


@for_closed_jobs
def status_fits_coverage(job: JobHistory, _: History) -> Findings:
    status, result = job.status, job.result
    wanted = result["stop"]["shards"] / job.spec["shards"] if job.is_stopped else 1
    spare = _least_share(job) / wanted - job.spec["min_coverage"]
    slack = ROUNDING if job.is_stopped or any(map(job.unscored, job.counted_reports)) else 0
    if status == "final" and (spare < -slack or result["estimate"] is None):
        yield f"final with {_least_share(job)} of its rollouts, and estimate {result['estimate']}"
    if status == "incomplete" and spare >= slack:
        yield f"incomplete with {_least_share(job)} of its rollouts"
    if status != "final" and any(result.get(name) is not None for name in POOLED):
        yield f"{status} with a pooled figure"
    if any(call.json.get("result") or "estimate" in call.json["progress"] for call in job.running):
        yield "running with a result"
    if any(
        {"estimate", "result"} & call.json.keys() or not call.json["provisional"]
        for call in job.of("peek", 200)
    ):
        yield "a peek could be taken for a result"


@for_closed_jobs
def rollout_coverage_is_right(job: JobHistory, _: History) -> Findings:
    if abs((told := job.result["rollout_coverage"]) - _scored_share(job)) > ROUNDING:
        yield f"rollout_coverage is {told}, and its reports give {_scored_share(job)}"
    short = [sent for sent in standing(job) if job.unscored(sent.report)]
    for call in job.running if short else []:
        progress = call.json["progress"]
        lacks_rollouts = progress["rollout_coverage"] < job.spec["min_coverage"] <= progress["coverage"]
        expected = {sent.shard for sent in short}.intersection(shards_of(progress["counted"]))
        if lacks_rollouts and set(shards_of(progress["short"])) != expected:
            yield f"{call} with {progress['short']} as short, and not {some(expected)}"


@for_closed_jobs
def closed_for_a_reason(job: JobHistory, _: History) -> Findings:
    status, why, seen, params = job.status, job.result["closed_by"], job.closed.t1, job.spec["params"]
    out_of_retries = job.spec["task"] and (params["broken"] or params["flaky"])
    holds = {
        "deadline": status != "cancelled" and seen >= job.first_start("put") + job.spec["deadline_s"],
        "cancelled": status == "cancelled" and job.first_start("cancel") < seen,
        "all_shards": status == "final" and not job.result["missing"],
        "map_ended": status == "final" and (job.first_start("close") < seen or out_of_retries),
        "inferred": status == "final" and job.spec["close"] == "auto",
        "stopped": status == "final" and "stop" in job.spec,
    }
    if not holds.get(why):
        yield f"{status} by {why}, {seen - job.first_start('put'):.3f} s after it was first submitted"


@for_closed_jobs
def expected_shards_are_awaited(job: JobHistory, _: History) -> Findings:
    def is_met(expect: Any) -> bool:
        return len(job.counted) >= expect if isinstance(expect, int) else job.counted >= {*shards_of(expect)}

    closes, waited_s = job.of("close"), job.closed.t1 - job.first_start("close")
    unmet = closes and all(
        "expect" in (call.sent or {}) and not is_met(call.sent["expect"]) for call in closes
    )
    if job.result["closed_by"] == "map_ended" and unmet and waited_s < EXPECT_S:
        yield f"closed {waited_s:.3f} s after a close with {closes[0].sent}, and {job.result['counted']}"


@for_jobs
def explanations_agree(job: JobHistory, _: History) -> Findings:
    for call in job.of("explain", 200) if job.closed_views else []:
        if call.t0 > job.closed.t1 and (call.json["state"] == "counted") != (
            call.json["shard"] in job.counted
        ):
            yield f"{call} with {call.text[:200]}"
