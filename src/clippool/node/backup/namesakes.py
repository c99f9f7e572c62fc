"""Gives a job another id, when a restore finds that its own is taken.

A cluster that has forgotten a job accepts its id again, or closes the job a second time. Both jobs' reports
were confirmed, so neither may be dropped. The other id follows from the job, so a restore can be repeated.
"""

import hashlib

import msgspec
from msgspec.structs import replace

from clippool.protocol.reports.values import Closed, Entry
from clippool.storage.encoding import CheckedJob, pack_closed

MAX_ID_CHARS = 128


def with_suffix(job_id: str, suffix: str) -> str:
    """
    >>> with_suffix("nightly", "-resumed"), len(with_suffix("x" * 128, "-resumed"))
    ('nightly-resumed', 128)
    """
    if len(job_id) > (room := MAX_ID_CHARS - len(suffix)):
        job_id = job_id[: room - 16] + hashlib.sha256(job_id.encode()).hexdigest()[:16]
    return job_id + suffix


def other_id(job: Entry | Closed, earlier: int = 0) -> str:
    """`earlier` counts the copies that restores made of an open job, before its series had gone on."""
    job_id, mark = (job.id, -earlier) if isinstance(job, Entry) else (job.summary.id, job.closed_ms)
    digest = hashlib.sha256(f"{job.accepted_ms}/{job.nonce}/{mark}".encode()).hexdigest()
    return with_suffix(job_id, f"-restored-{digest[:8]}")


def renamed(job: CheckedJob, new_id: str) -> CheckedJob:
    """Its other fields keep their bytes."""

    def with_id(stored: bytes) -> bytes:
        return msgspec.json.encode({**msgspec.json.decode(stored, type=dict[str, msgspec.Raw]), "id": new_id})

    closed = replace(job.closed, body=with_id(job.closed.body), summary_json=with_id(job.closed.summary_json))
    return job._replace(closed=closed, packed=job.packed._replace(closed=pack_closed(closed)))
