"""A deleted job's id answers 410, and never another result."""

from clippool.simulate.checker.history import NO_ANSWER, History
from clippool.simulate.checker.rules.registry import Findings, for_history

HEARD_S = 30  # after a fault ends, the nodes that it cut off are back, and have read the ledger
DOCUMENTED = NO_ANSWER, 200, 201, 404, 409, 410, 429, 503  # `answers_are_documented` does not see these jobs


@for_history
def deleted_stays_deleted(history: History) -> Findings:
    for job in history.doomed.values():
        asked_at = job.first_start("delete")
        yield from (
            f"{job.id}: {call}, before any deletion"
            for call in job.calls
            if call.status == 410 and call.t1 < asked_at
        )
        yield from (f"{job.id}: {call}" for call in job.calls if call.status not in DOCUMENTED)
        if len({call.text for call in job.closed_views}) > 1:
            yield f"{job.id} has two results"
        if not (done := min(job.of("delete", 200), key=lambda call: call.t1, default=None)):
            continue
        for backup in history.noted("backup"):
            if backup.t0 > done.t1 and job.id in (backup.sent["held"] or ()):
                yield f"{job.id}: {backup}, and its restore has the job, after it was deleted"
        for call in job.calls:
            if call.t0 < done.t1 or call.op == "delete" or call.status in (NO_ANSWER, 410, 503):
                continue
            may_be_unheard = any(one.t0 < done.t1 and call.t0 < one.t1 + HEARD_S for one in history.faults)
            if not (may_be_unheard and call.status == 200 and call in job.closed_views):
                yield f"{job.id}: {call}, after it was deleted"
