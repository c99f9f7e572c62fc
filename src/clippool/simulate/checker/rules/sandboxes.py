"""A job token does only what it was made for, and each report says which one sent it."""

from clippool.simulate.checker.history import History, JobHistory
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, for_history

CLOCK_FAULT_S = 5  # a fault so near may have set the node's clock back


@for_history
def job_tokens_keep_to_their_scope(history: History) -> Findings:
    for call in history.calls:
        if call.wrong == "scope" and (receipt := call.receipt):
            if receipt["saved"] or any(one["code"] != "not_assigned" for one in receipt["refused"]):
                yield f"{call.job}: {call}, and let in a report that its token does not cover"
        elif (
            call.wrong == "time"
            and call.status == 200
            and not any(one.t0 < call.t1 and call.t0 < one.t1 + CLOCK_FAULT_S for one in history.faults)
        ):
            yield f"{call.job}: {call}, with a token that had expired"


@for_closed_jobs
def reports_name_their_job_token(job: JobHistory, _: History) -> Findings:
    made = {
        token.split("~")[1]: asked
        for call in job.of("token", 200)
        for asked, token in zip(call.sent["tokens"], call.json["tokens"], strict=True)
    }
    for report in job.counted_reports if made else ():
        if not (asked := made.get(report.get("token", "").rpartition("/")[2])):
            yield f"shard {report['shard']} names no token that was made for the job"
        elif report["worker"] != asked["worker"]:
            yield f"shard {report['shard']} is from {report['worker']}, by the token of {asked['worker']}"
        elif not any(report["shard"] in range(low, high + 1, step) for low, high, step in asked["shards"]):
            yield f"shard {report['shard']} is not among its token's"
