"""Which shards a redo makes void."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.rows import Rows
from clippool.model.shardset import ShardSet
from clippool.model.spec import key_of
from clippool.protocol.job import JobReplica
from clippool.protocol.names import Names, distinct
from clippool.protocol.register import Proposal
from clippool.protocol.tables import reports_of
from clippool.protocol.values import CONFLICTING, RedoDecision, Reports

BATCH_FORMAT = 3  # an earlier release would apply only the first of a decision's redos, and drop `without`
EXACT_FORMAT = 4  # an earlier release would drop a redo's reports, so their shards are redone too
MAX_BATCH_SHARDS = 2_000_000  # the job's shards times the redos in one decision, which bounds its work


def decide_redos(job: JobReplica, merged: Reports, promised: list[Reports], known_format: int) -> Proposal:
    """The waiting redo requests as one decision, with the same effect as deciding each in turn.

    A redone worker's saved report may have lost its cell to another's. Unless that other is on a whole
    quorum, the worker's could still come to count. So such winners go with the proposal, and whoever accepts
    it keeps them.
    """
    is_batch, is_exact = known_format >= BATCH_FORMAT, known_format >= EXACT_FORMAT
    most = max(MAX_BATCH_SHARDS // job.spec.shards, 1) if is_batch else 1
    requests = [job.notes.redos[request] for request in sorted(job.notes.redos)[:most]]
    rows, already_void = merged.array, np.zeros(job.spec.shards, bool)
    is_unsure = np.zeros(len(rows), bool)
    if any(request.workers for request in requests):
        is_unsure = _unsure_winners(rows, promised, job.spec.shards)
    decisions = []
    for request in requests:
        void = np.zeros_like(already_void)
        if request.workers:
            is_theirs = np.isin(
                rows["worker"], np.array([key_of(name) if name else 0 for name in request.workers], np.uint64)
            )
            void[rows["shard"][is_theirs if is_exact else is_theirs | is_unsure]] = True
            void &= ~already_void
        for first, last in request.shards:
            void[first : last + 1] = True
        whose = distinct(rows["worker"][(void & ~already_void)[rows["shard"]]]).tolist()
        already_void |= void
        decisions.append(
            RedoDecision(
                request.request,
                [(first, last) for first, last in ShardSet.of_sorted(void.nonzero()[0]).ranges],
                sorted(merged.names[key] for key in whose),
                without=request.workers if is_batch else [],
                kept=len(rows) - int(np.count_nonzero(already_void[rows["shard"]])) if is_exact else None,
            )
        )
    decision = replace(decisions[0], then=decisions[1:])
    if not (carried := is_unsure & ~already_void[rows["shard"]]).any():
        return Proposal(decision)
    stamps = np.frombuffer(merged.stamps, np.uint64)[carried].tobytes()
    return Proposal(decision, reports_of(rows[carried], Names(merged.names), stamps))


def _unsure_winners(rows: Rows, promised: list[Reports], shards: int) -> NDArray[np.bool_]:
    """Which of these reports beat a rival, and are not on every replica that promised."""
    is_unsure = np.zeros(len(rows), bool)
    for reports in promised:
        has, worker_of = np.zeros(shards, bool), np.zeros(shards, np.uint64)
        has[reports.array["shard"]], worker_of[reports.array["shard"]] = True, reports.array["worker"]
        differs = worker_of[rows["shard"]] != rows["worker"]
        is_unsure |= np.where(has[rows["shard"]], differs, rows["attempt"] >= CONFLICTING)
    return is_unsure
