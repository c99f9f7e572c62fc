"""Keeps a record of each draw that began, for each metric that is judged, until `evidence` has weighed it."""

import math

import numpy as np

from clippool.scheduler.columns import Array
from clippool.scheduler.record_list import RECORD, bin_of
from clippool.scheduler.state import State
from clippool.scheduler.tables import MIN_WORKERS


def judge_on(state: State, job: int, has_scores: bool) -> None:
    """Give a page to the job's first metric, and to those that are marked `judge`."""
    pages, metrics = state.jobs.pages, state.jobs.spec[job].metrics or {"": None}
    state.jobs.was_begun[job] |= has_scores and (pages[job] < 0).all()
    pages[job] = -1
    for at, (name, metric) in enumerate(metrics.items()):
        if not at or metric.judge:
            pages[job, sorted(metrics).index(name)] = state.accounts.page(name, pages)


def keep(state: State, rows: Array, values: Array | None = None, is_summary: Array | None = None) -> None:
    """These draws have these scores, on every metric, or none."""
    if not len(rows) or state.workers.count < MIN_WORKERS:
        return
    draws, jobs, job = state.draws, state.jobs, state.draws.job.take(rows)
    at, metric = ((jobs.pages.take(job, 0) >= 0) & ~draws.is_recorded.take(rows)[:, None]).nonzero()
    draws.is_recorded[rows], records, metrics = True, np.empty(len(at), RECORD), jobs.metrics.take(job)
    records["score"] = math.nan if values is None else values.take((metrics.cumsum() - metrics)[at] + metric)
    records["is_absent"] = is_summary is not None and is_summary.take(at) & np.isnan(records["score"])
    rows, job = rows.take(at), job.take(at)
    records["job"], records["token"], records["metric"] = job, jobs.token.take(job), metric
    records["began"], records["granted_at"] = draws.began.take(rows), draws.at.take(rows)
    records["worker"], records["group"] = draws.worker.take(rows), draws.group.take(rows)
    records["shard"] = draws.rollout.take(rows) // jobs.per_shard.take(job)
    records["bin"] = bin_of(job, records["shard"], jobs.per_shard.take(job))
    records["is_first"] = draws.draw.take(rows) == 0
    state.workers.has_records[draws.worker.take(rows)] = True
    state.records.add(records)
