"""Whether a job matches a search. The archive's indexes only narrow down which jobs to check."""

import msgspec
import numpy as np

from clippool.model.sharing import may_read
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.reports.values import Closed, Entry, Listed, Reader, Search


class Searchable(msgspec.Struct, frozen=True, gc=False):
    """The fields of a `JobSummary` that a search looks at."""

    id: str
    status: str
    labels: dict[str, str] | None = None
    owner: str | None = None
    shared_with: list[str] | None = None
    from_job: str | None = None


searchable = msgspec.json.Decoder(Searchable).decode


def is_readable(reader: Reader | None, key: int, accepted_ms: int, job: Searchable) -> bool:
    if not reader or may_read(reader.teams, job.owner):
        return True
    by_spec = may_read(reader.teams, job.owner, job.shared_with or ())
    return reader.changed is not None and reader.changed.get((accepted_ms, key), by_spec)


def counted_among(search: Search, workers: bytes) -> list[int]:
    """The search's workers that are among a closed job's."""
    if not search.workers:
        return []
    wanted = np.array(search.workers, np.uint64)
    found: list[int] = wanted[np.isin(wanted, np.frombuffer(workers, np.uint64))].tolist()
    return found


def listed_closed(search: Search, key: int, closed: Closed) -> Listed:
    return Listed(closed.accepted_ms, key, closed.summary_json, counted_among(search, closed.workers))


def _matches(
    search: Search, key: int, accepted_ms: int, job: Searchable, workers: bytes, amended: Amendments
) -> bool:
    return (
        (search.before is None or (accepted_ms, key) < search.before)
        and (search.since_ms is None or accepted_ms >= search.since_ms)
        and (search.until_ms is None or accepted_ms < search.until_ms)
        and (search.text is None or search.text.lower() in job.id.lower())
        and search.status in (None, job.status)
        and search.owner in (None, job.owner)
        and is_readable(search.reader, key, accepted_ms, job)
        and search.from_job in (None, job.from_job)
        and search.labels.items() <= (amended.labels_of((accepted_ms, key), job.labels) or {}).items()
        and (search.workers is None or bool(counted_among(search, workers)))
    )


def matches_open(search: Search, key: int, entry: Entry, amended: Amendments) -> bool:
    job = Searchable(
        entry.id, "running", entry.spec.labels, entry.owner, entry.spec.shared_with, entry.spec.from_job
    )
    return _matches(search, key, entry.accepted_ms, job, b"", amended)


def matches_closed(search: Search, key: int, closed: Closed, amended: Amendments) -> bool:
    if amended.is_deleted(key, closed):
        return False
    return _matches(search, key, closed.accepted_ms, searchable(closed.summary_json), closed.workers, amended)
