"""A scheduler's checkpoints, as a job's replicas keep them. Only a scheduler reads what is in one.

A checkpoint describes a shard that is under way: its attempts, and the draws that it has lost. It is saved
before any of those attempts starts, so a later scheduler, or a later job, knows of every start.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.model.note import Checkpoints
from clippool.model.provenance import PROVENANCE_FORMAT
from clippool.model.shardset import ShardSet
from clippool.protocol.reports.values import Entry, Reports


def merge_into(held: Checkpoints, more: Checkpoints) -> None:
    """Each shard keeps its highest version, and an empty checkpoint deletes it.

    A replica that missed a deletion may bring the checkpoint back. That can only widen an interval.

    >>> held = {1: (5, b"a"), 2: (5, b"b")}
    >>> merge_into(held, {1: (4, b"old"), 2: (6, b""), 3: (1, b"c")})
    >>> held
    {1: (5, b'a'), 3: (1, b'c')}
    """
    for shard, checkpoint in more.items():
        if checkpoint >= held.get(shard, checkpoint):
            if checkpoint[1]:
                held[shard] = checkpoint
            else:
                held.pop(shard, None)


def left_at_close(entry: Entry, checkpoints: Checkpoints, counted: Reports, partial: ShardSet) -> Checkpoints:
    """The checkpoints of the shards that lack some of their scores, for a job that resumes this one.

    `partial` has the shards with only some of their single rollouts, and no whole report.
    """
    if not checkpoints or entry.stored.format < PROVENANCE_FORMAT:
        return {}
    is_whole = are_whole(entry, counted)
    return {
        shard: checkpoints[shard] for shard in sorted(checkpoints) if not is_whole[shard] or shard in partial
    }


def are_whole(entry: Entry, counted: Reports) -> NDArray[np.bool_]:
    rows, is_whole = counted.array, np.zeros(entry.spec.shards, bool)
    is_whole[rows["shard"]] = rows["values"][:, :, 2].max(1) >= (entry.spec.planned_rollouts or 0)
    return is_whole
