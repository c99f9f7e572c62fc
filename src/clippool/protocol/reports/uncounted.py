"""The rows that were saved to an open job, and that its result lacks, as after a loss of disks."""

import numpy as np
from msgspec.structs import replace

from clippool.model.rollouts import Layout
from clippool.model.shardset import ShardSet
from clippool.protocol.reports.late import where
from clippool.protocol.reports.redone import paint
from clippool.protocol.reports.singles import spread
from clippool.protocol.reports.values import CONFLICTING, Closed, Reports


def _unflagged(reports: Reports) -> Reports:
    rows = reports.array.copy()
    rows["attempt"] &= CONFLICTING - 1
    return replace(reports, rows=rows.tobytes())


def uncounted(own: Reports, closed: Closed, counted: Reports, layout: Layout) -> Reports:
    """As late reports, those of these rows that the result neither counts nor has made void."""
    floors, of_rollouts = np.zeros(layout.shards, np.uint32), np.zeros(layout.cells, np.uint32)
    for redo in result.redone if (result := closed.job.result) else []:
        paint(floors, redo.shards, redo.generation)
        paint(of_rollouts, redo.rollouts or ShardSet(), redo.generation, -layout.shards)
    floors, rows = np.maximum(spread(layout, floors, len(of_rollouts)), of_rollouts), own.array
    own, whole = _unflagged(own), np.dtype((np.void, rows.itemsize))
    is_new = ~np.isin(np.frombuffer(own.rows, whole), np.frombuffer(_unflagged(counted).rows, whole))
    return where(own, is_new & (rows["generation"] >= floors[rows["shard"]]))
