"""Which shards a redo makes void."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.note import RedoRequest
from clippool.model.shardset import ShardSet
from clippool.model.spec import key_of
from clippool.protocol.job import JobReplica
from clippool.protocol.values import CONFLICTING, RedoDecision, Reports

BATCH_FORMAT = 3  # an earlier release would apply only the first of a decision's redos, and drop `without`
MAX_BATCH_SHARDS = 2_000_000  # the job's shards times the redos in one decision, which bounds its work


def decide_redos(
    job: JobReplica, merged: Reports, promised: list[Reports], known_format: int
) -> RedoDecision:
    """The waiting redo requests as one decision, with the same effect as deciding each in turn."""
    is_new = known_format >= BATCH_FORMAT
    most = max(MAX_BATCH_SHARDS // job.spec.shards, 1) if is_new else 1
    already_void = np.zeros(job.spec.shards, bool)
    requests = [job.notes.redos[request] for request in sorted(job.notes.redos)[:most]]
    first, *others = (
        replace(_decide(request, merged, promised, already_void), without=request.workers if is_new else [])
        for request in requests
    )
    return replace(first, then=others)


def _decide(
    request: RedoRequest, merged: Reports, promised: list[Reports], already_void: NDArray[np.bool_]
) -> RedoDecision:
    void = np.zeros_like(already_void)
    if request.workers:
        _mark_workers(void, request.workers, merged, promised)
        void &= ~already_void
    for first, last in request.shards:
        void[first : last + 1] = True
    newly_void = void & ~already_void
    already_void |= void
    whose = {
        reports.names[key]
        for reports in (merged, *promised)
        for key in set(reports.array["worker"][newly_void[reports.array["shard"]]].tolist())
    }
    ranges = [(first, last) for first, last in ShardSet.of_sorted(void.nonzero()[0]).ranges]
    return RedoDecision(request.request, ranges, sorted(whose))


def _mark_workers(
    void: NDArray[np.bool_], names: list[str], merged: Reports, promised: list[Reports]
) -> None:
    """Mark the shards that these workers reported.

    A worker's saved report may have lost its cell to another's. Unless that other is on the whole quorum,
    the worker's could still come to count, so such a shard is redone too.
    """
    workers = np.array([key_of(name) for name in names], np.uint64)
    for reports in merged, *promised:
        void[reports.array["shard"][np.isin(reports.array["worker"], workers)]] = True
    contested = merged.array[merged.array["attempt"] >= CONFLICTING]
    for reports in promised if len(contested) else ():
        worker_of = np.zeros(len(void), np.uint64)
        worker_of[reports.array["shard"]] = reports.array["worker"]
        void[contested["shard"][worker_of[contested["shard"]] != contested["worker"]]] = True
