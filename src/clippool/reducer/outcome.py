"""A job's result, as a pure function of its sealed reports."""

from collections.abc import Mapping
from datetime import UTC, datetime, timedelta

import numpy as np
from msgspec.structs import replace

from clippool.ledger.records import Closed, Entry, pack_job
from clippool.model.job import Cause, Failure, Job, Result, Status
from clippool.model.rows import Rows
from clippool.model.shardset import ShardSet
from clippool.pooling import pool_counted
from clippool.reducer.narrow import is_short, unfold, unscored_shares
from clippool.reducer.table import CONFLICTING

_EPOCH = datetime.fromtimestamp(0, UTC)


def iso_time(at_ms: int) -> str:
    return (_EPOCH + timedelta(milliseconds=at_ms)).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def conclude(
    entry: Entry,
    rows: Rows,
    names: Mapping[int, str],
    failures: list[Failure],
    cause: Cause,
    digest: bytes,
    closed_ms: int,
) -> Closed:
    spec, status = entry.spec, _status(entry, rows, cause)
    n, unscored = unfold(rows["n"])
    conflicting = ShardSet.of_sorted(rows["shard"][rows["attempt"] >= CONFLICTING])
    if status == "final":
        result = pool_counted(
            rows["shard"],
            np.stack([rows["estimate"], rows["precision"], n], axis=-1)[:, None],
            rows["worker"],
            names.__getitem__,
            total_shards=spec.shards,
            unscored=unscored,
            group=spec.group_index() if spec.groups else None,
            group_names=list(spec.groups or ()),
            assignment=spec.assignment or "unknown",
            rollouts_per_shard=spec.rollouts_per_shard,
            value_range=spec.value_range,
            weighting=spec.weighting,
            conflicting=conflicting,
        )
    else:
        counted = ShardSet.of_sorted(rows["shard"])
        result = Result(
            coverage=len(rows) / spec.shards,
            rollout_coverage=(len(rows) - sum(unscored_shares(rows).values())) / spec.shards,
            unscored=int(unscored.sum()),
            counted=counted,
            missing=counted.complement(spec.shards),
            flags={"conflicting": conflicting},
        )
    failures = [failure for failure in failures if failure.shard in result.missing]
    result = replace(result, failures=failures, closed_by=cause, closed_at=iso_time(closed_ms))
    job = Job(id=entry.id, status=status, spec=spec, accepted_at=iso_time(entry.accepted_ms), result=result)
    return Closed(pack_job(job), digest, entry.reducers, closed_ms, entry.nonce, format=entry.format)


def _status(entry: Entry, rows: Rows, cause: Cause) -> Status:
    if cause == "cancelled":
        return "cancelled"
    if (counted := len(rows)) >= entry.spec.min_shards:
        return "incomplete" if is_short(rows, entry.spec) else "final"
    if cause != "deadline":
        raise RuntimeError(f"job {entry.id} was sealed as {cause} with only {counted} shards")
    return "incomplete"
