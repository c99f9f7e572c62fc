"""Failures that arrived after their job closed. Without them, a `from_job` takes reruns for first draws.

Each is kept among the job's late reports, as a rollout with no score in `Layout.failure_cell`. So it is
replicated, repaired, backed up and expired with them. Every failure of a shard gives the same row.
"""

from clippool.model.rollouts import UNSCORED, Layout, packed_rollout
from clippool.model.spec import Spec
from clippool.protocol.reports.late import where
from clippool.protocol.reports.singles import are_rollouts
from clippool.protocol.reports.values import Reports


def failure_row(key: int, spec: Spec, shard: int) -> bytes:
    metrics, cell = len(spec.metric_names) or 1, Layout.of(spec).failure_cell(shard)
    return packed_rollout(metrics).pack(key, cell, 0, 0, 0, 0, *(0.0, 0, UNSCORED) * metrics)


def apart(spec: Spec, late: Reports) -> tuple[Reports, list[int]]:
    """The reports among these `ranked` rows, and the shards that the others are failures of."""
    rows, first = late.array, Layout.of(spec).failure_cell(0)
    if not len(rows) or rows["shard"][-1] < first:
        return late, []
    are_failures = (rows["shard"] >= first) & are_rollouts(rows)
    return where(late, ~are_failures), (rows["shard"][are_failures] - first).tolist()
