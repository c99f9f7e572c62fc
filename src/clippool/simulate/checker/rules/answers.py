"""Every answer is one that the documents name."""

from clippool.simulate.checker.history import BATCHES, NO_ANSWER, History
from clippool.simulate.checker.rules.registry import Findings, for_history

EXPECTED = {
    "put": (200, 201, 409, 429),
    "get": (200, 404),
    "close": (202, 404),
    "fail": (202, 404),
    "cancel": (200, 404),
    "redo": (200, 404, 409),
    "counted": (200, 404, 409),
    "peek": (200, 404, 409),
    "explain": (200, 404),
    "report": (200, 429),
    "singles": (200, 429),
}
# `job_tokens_keep_to_their_scope` judges each 200 that a misused job token gets.
REFUSED_AS = {"none": (401,), "spec": (409, 422, 429), "scope": (200, 429), "time": (200, 401)}


@for_history
def answers_are_documented(history: History) -> Findings:
    for call in history.calls:
        if call.status in (429, 503) and call.op != "health" and not call.retry_after:
            yield f"{call} without Retry-After"
        if call.op == "crash":
            yield f"the client failed: {call.sent['traceback'][-600:]}"
        elif not call.wrong and call.status not in (NO_ANSWER, 503, *EXPECTED.get(call.op, (200,))):
            yield f"{call.job}: {call}: {call.text[:200]}"
        elif call.op == "health" and call.status == 503 and not call.json.get("waiting_for"):
            yield f"{call} with no reason"
        elif call.op in BATCHES and call.status == 200 and not call.receipt:
            yield f"{call} with no receipt"


@for_history
def receipts_add_up(history: History) -> Findings:
    """A client that knows nothing of `unavailable` must not take it for saved, so it comes with a 503."""
    for call in history.calls:
        if receipt := call.receipt:
            indexes, size = {one["index"] for one in receipt["refused"]}, len(call.sent[BATCHES[call.op]])
            if receipt["saved"] + len(receipt["refused"]) != size or len(indexes) < len(receipt["refused"]):
                yield f"{call}, and its counts do not add up"
            if any(one["code"] == "unavailable" for one in receipt["refused"]) != (call.status == 503):
                yield f"{call} with {call.text[:200]}"


@for_history
def wrong_calls_are_refused(history: History) -> Findings:
    """Those whose token lacks the role, and a `from_job` with another seed or other `params`."""
    for call in history.calls:
        if call.wrong and call.status not in (NO_ANSWER, 503, *REFUSED_AS.get(call.wrong, (403,))):
            yield f"{call.job}: {call}, with the wrong {call.wrong}"
