"""Which shards a redo makes void."""

import numpy as np

from clippool.model.shardset import ShardSet
from clippool.model.spec import key_of
from clippool.protocol.job import JobReplica
from clippool.protocol.notes import RedoRequest
from clippool.protocol.values import CONFLICTING, Redo, Reports


def decide_redo(job: JobReplica, request: RedoRequest, merged: Reports, promised: list[Reports]) -> Redo:
    """Workers become shards here, once.

    A worker's saved report may have lost its cell to another's. Unless that other is on the whole quorum, the
    worker's could still come to count, so such a shard is redone too.
    """
    tables = [merged, *promised]
    void = np.zeros(job.spec.shards, bool)
    for first, last in request.shards:
        void[first : last + 1] = True
    workers = np.array([key_of(name) for name in request.workers], np.uint64)
    for reports in tables:
        void[reports.array["shard"][np.isin(reports.array["worker"], workers)]] = True
    contested = merged.array[merged.array["attempt"] >= CONFLICTING]
    for reports in promised if len(workers) and len(contested) else ():
        worker_of = np.zeros(job.spec.shards, np.uint64)
        worker_of[reports.array["shard"]] = reports.array["worker"]
        void[contested["shard"][worker_of[contested["shard"]] != contested["worker"]]] = True
    whose = {
        reports.names[key]
        for reports in tables
        for key in np.unique(reports.array["worker"][void[reports.array["shard"]]]).tolist()
    }
    ranges = [(first, last) for first, last in ShardSet.of_sorted(void.nonzero()[0]).ranges]
    return Redo(request.request, ranges, sorted(whose))
