"""Tells a repeat of a client's own submit from a second run under an old id.

A job that has closed takes no more reports, so a second run would pay for every rollout, and then read the
first run's number. Every try of one call carries the same nonce, and the service answers 201 only if a try
with that nonce created the job. The next call has a new nonce, since the job may have closed in between.
"""

from datetime import datetime

import msgspec

from clippool.model.codec import from_json
from clippool.model.errors import Conflict


class _Result(msgspec.Struct):
    closed_at: datetime | None = None


class _Job(msgspec.Struct):
    status: str
    result: _Result | None = None


def check_is_open(id: str, answer: bytes) -> None:
    """Raises `Conflict` if the job, which this client did not create, has closed."""
    job = from_json(answer, _Job)
    if not job.result:
        return
    closed_at = job.result.closed_at
    when = f" at {closed_at:%Y-%m-%d %H:%M:%S} UTC" if closed_at else ""
    raise Conflict(
        f"job {id} closed{when} as {job.status}, so no new report would count. Choose another id, or accept "
        "that result with exist_ok=True (--exist-ok)"
    )
