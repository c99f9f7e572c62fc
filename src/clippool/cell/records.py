"""Keeps a record of each draw that began, until `evidence` has paired it."""

import math

import numpy as np

from clippool.cell.columns import Array
from clippool.cell.state import State
from clippool.cell.tables import MIN_WORKERS

# A draw's score on its job's first metric is between `least` and `most`.
RECORD = np.dtype(
    [
        ("began", np.float64),  # by its worker's clock
        ("least", np.float64),
        ("most", np.float64),
        ("job", np.int32),
        ("serial", np.uint32),  # of its job's `add`
        ("worker", np.int32),
        ("shard", np.int32),
        ("group", np.int16),
    ]
)


def keep(state: State, rows: Array, values: Array | None = None) -> None:
    """These draws have these scores, on every metric, or none."""
    if not len(rows) or state.workers.count < MIN_WORKERS:
        return
    draws, jobs, job = state.draws, state.jobs, state.draws.job.take(rows)
    records, metrics, first = np.empty(len(rows), RECORD), jobs.metrics.take(job), jobs.first_metric.take(job)
    records["began"], records["job"], records["serial"] = draws.began.take(rows), job, jobs.serial.take(job)
    records["worker"], records["group"] = draws.worker.take(rows), draws.group.take(rows)
    records["shard"] = draws.rollout.take(rows) // jobs.per_shard.take(job)
    score = math.nan if values is None else values.take(metrics.cumsum() - metrics + first)
    place = state.moments.first.take(job) + first
    records["least"] = np.fmax(score, state.moments.low.take(place))
    records["most"] = np.fmin(score, state.moments.high.take(place))
    state.records.append(records.compress(~draws.is_recorded.take(rows)).tobytes())
    draws.is_recorded[rows] = True
