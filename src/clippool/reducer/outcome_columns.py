"""Packs the rollouts of an SDK's message by columns, to the same bytes as `Packer.pack` gives one by one."""

from collections.abc import Mapping, Sequence

import numpy as np

from clippool.model import limits
from clippool.model.rollouts import SCORED, UNSCORED, Packer
from clippool.model.rows import Rows, report_dtype
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.uris import tags_for
from clippool.wire.rollouts import ABSENT


def packed_columns(outcomes: Rows, uris: Sequence[bytes], packers: Mapping[int, Packer]) -> bytes | None:
    """None if a `Packer` might refuse any, for its numbers or its uri. Their jobs have the same metrics.

    `uris` is empty if none has one.
    """
    keys = distinct(outcomes["job"])
    jobs = keys.searchsorted(outcomes["job"]) if len(keys) > 1 else [0]
    own = list(map(packers.__getitem__, keys.tolist()))
    shards, per_shard = np.array([one.layout for one in own]).take(jobs, axis=0).T
    low, high = np.array([one.ranges for one in own]).take(jobs, axis=0).transpose(2, 0, 1)
    scores, seconds = outcomes["scores"], outcomes["seconds"]
    are_absent, are_untimed = scores == ABSENT, seconds == ABSENT
    fit = (outcomes["shard"] < shards) & (outcomes["rollout"] < per_shard)
    fit &= (outcomes["attempt"] <= limits.MAX_ATTEMPT) & (outcomes["generation"] <= limits.MAX_GENERATION)
    fit &= are_untimed | ((seconds >= 0) & (seconds <= limits.MAX_DEADLINE_S))
    are_valid = are_absent | ((scores >= low) & (scores <= high) & (np.abs(scores) < limits.MAX_ESTIMATE))
    if not (fit.all() and are_valid.all()) or max(map(len, uris), default=0) > limits.MAX_URI_CHARS:
        return None
    rows = np.zeros(len(outcomes), report_dtype(scores.shape[1]))
    for field in "job", "attempt", "generation":
        rows[field] = outcomes[field]
    rows["shard"] = shards + outcomes["shard"] * per_shard + outcomes["rollout"]
    rows["unscored"] = np.where(are_untimed, np.nan, seconds).astype("<f4").view("<u4")
    rows["values"][:, :, 0] = np.where(are_absent, 0.0, scores + 0.0)
    rows["values"][:, :, 2] = np.where(are_absent, UNSCORED, SCORED)
    rows["values"][:, 0, 1].view(np.uint64)[:] = tags_for(uris) if uris else 0
    return rows.tobytes()
