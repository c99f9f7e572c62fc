"""Tells a repeat of a client's own submit from a second run under an old id.

The service answers both with the same job. But a job that has closed takes no more reports, so a second run
would pay for every rollout, and then read the first run's number.
"""

import time
from datetime import datetime

import msgspec

from clippool.client.channel import Request
from clippool.client.link import Transport
from clippool.model.codec import from_json
from clippool.model.errors import Conflict

MAX_UNANSWERED = 10_000
MAX_CLOCK_AHEAD_S = 600  # of this machine over the nodes


class Submit(Request):
    """Counts the times that it was sent. Any of them may have created the job."""

    tries = 0

    def write_to(self, transport: Transport) -> None:
        self.tries += 1
        super().write_to(transport)


class _Result(msgspec.Struct):
    closed_at: datetime | None = None


class _Job(msgspec.Struct):
    status: str
    accepted_at: datetime
    result: _Result | None = None


class Submits:
    def __init__(self) -> None:
        self._unanswered: dict[str, float] = {}  # by id: when it was first submitted

    def note_unanswered(self, id: str, submitted_at: float) -> None:
        self._unanswered.setdefault(id, submitted_at)
        if len(self._unanswered) > MAX_UNANSWERED:
            del self._unanswered[next(iter(self._unanswered))]

    def note_answered(self, id: str) -> float | None:
        """When it was first submitted, if an earlier try had no answer."""
        return self._unanswered.pop(id, None)


def check_was_open(id: str, answer: bytes, unanswered_at: float | None) -> None:
    """Raises `Conflict` if a job that existed already had closed before this client submitted it."""
    job = from_json(answer, _Job)
    if not job.result:
        return
    closed_at = job.result.closed_at
    if unanswered_at and closed_at:
        # The clocks may differ. But a job that the unanswered try created cannot have run for longer than
        # the time since that try.
        may_be_own = (closed_at - job.accepted_at).total_seconds() <= time.time() - unanswered_at
        if closed_at.timestamp() > unanswered_at - (MAX_CLOCK_AHEAD_S if may_be_own else 0):
            return
    when = f" at {closed_at:%Y-%m-%d %H:%M:%S} UTC" if closed_at else ""
    raise Conflict(
        f"job {id} closed{when} as {job.status}, so no new report would count. Choose another id, or accept "
        "that result with exist_ok=True (--exist-ok)"
    )
