"""Tells a repeat of a client's own submit from a second run under an old id.

A job that has closed takes no more reports, so a second run would pay for every rollout, and then read the
first run's number. Every try of one submit carries the same nonce, and the service answers 201 only if a try
with that nonce created the job.
"""

import os
from datetime import datetime

import msgspec

from clippool.model.codec import from_json
from clippool.model.errors import Conflict

MAX_UNANSWERED = 10_000


class _Result(msgspec.Struct):
    closed_at: datetime | None = None


class _Job(msgspec.Struct):
    status: str
    result: _Result | None = None


class Nonces:
    """An id keeps its nonce until a submit of it succeeds, so a caller may repeat one that raised."""

    def __init__(self) -> None:
        self._by_id: dict[str, str] = {}

    def of(self, id: str) -> str:
        nonce = self._by_id.setdefault(id, os.urandom(8).hex())
        if len(self._by_id) > MAX_UNANSWERED:
            del self._by_id[next(iter(self._by_id))]
        return nonce

    def forget(self, id: str) -> None:
        self._by_id.pop(id, None)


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
