"""Whether a job that is held in memory matches a search. The archive has its own indexes."""

from collections.abc import Mapping

import numpy as np

from clippool.protocol.values import Closed, Entry, Search


def _matches(
    search: Search,
    key: int,
    accepted_ms: int,
    job_id: str,
    labels: Mapping[str, str] | None,
    owner: str | None,
) -> bool:
    return (
        (search.before is None or (accepted_ms, key) < search.before)
        and (search.since_ms is None or accepted_ms >= search.since_ms)
        and (search.until_ms is None or accepted_ms < search.until_ms)
        and (search.text is None or search.text.lower() in job_id.lower())
        and (search.owner is None or search.owner == owner)
        and search.labels.items() <= (labels or {}).items()
    )


def matches_open(search: Search, key: int, entry: Entry) -> bool:
    if search.status not in (None, "running") or search.worker is not None:
        return False
    return _matches(search, key, entry.accepted_ms, entry.id, entry.spec.labels, entry.owner)


def matches_closed(search: Search, key: int, closed: Closed) -> bool:
    job = closed.summary
    return (
        search.status in (None, job.status)
        and (search.worker is None or np.uint64(search.worker) in np.frombuffer(closed.workers, np.uint64))
        and _matches(search, key, closed.accepted_ms, job.id, job.labels, job.owner)
    )
