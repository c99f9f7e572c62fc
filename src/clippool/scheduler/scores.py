"""Checks draws' scores against their jobs' ranges, and keeps their sums."""

import numpy as np

from clippool.model.causes import Cause
from clippool.model.spans import spans
from clippool.scheduler.columns import Array, sizes_of, where
from clippool.scheduler.state import State
from clippool.wire.fleet import Happened


def _places(state: State, jobs: Array, groups: Array) -> Array:
    """In `moments`, of each draw's scores."""
    metrics = state.jobs.metrics[jobs]
    return spans(state.moments.first[jobs] + groups * metrics, metrics)


def values_of(scores: list[bytes]) -> Array:
    return np.frombuffer(b"".join(scores), "<f8")


def fail_unfit(state: State, rows: Array) -> Array:
    """A score that does not fit its job is its draw's error. Nothing raised, so it gets no declared score.

    Returns those draws.
    """
    draws, moments = state.draws, state.moments
    metrics, counts = state.jobs.metrics[draws.job[rows]], sizes_of(draws.scores[rows].tolist()) // 8
    errors = {
        rows.item(at): f"it gave {counts[at]} scores, and the job has {metrics[at]} metrics"
        for at in where(counts != metrics).tolist()
    }
    rows, metrics = rows[counts == metrics], metrics[counts == metrics]
    values = values_of(draws.scores[rows].tolist())
    places = _places(state, draws.job[rows], draws.group[rows])
    low, high = moments.low[places], moments.high[places]
    if len(unfit := where((values < low) | (values > high))):
        for at, row in zip(unfit.tolist(), rows.repeat(metrics)[unfit].tolist(), strict=True):
            errors[row] = f"its score {values[at]:g} is outside the value_range [{low[at]:g}, {high[at]:g}]"
    for row, error in errors.items():
        draws.told[row], draws.cause[row] = Happened.LOST, Cause.ERROR
        draws.text[row] = draws.text[row][: draws.uri_bytes[row]] + error.encode()
    return np.fromiter(errors, np.intp, len(errors))


def tally_shards(state: State, jobs: Array, rollouts: Array, values: Array) -> None:
    """Only the jobs that have a goal keep these sums."""
    sums, metrics = state.shards, state.jobs.metrics.take(jobs)
    if (has_goal := sums.size.take(jobs) > 0).any():
        firsts = sums.first[jobs] + rollouts // state.jobs.per_shard[jobs] * metrics
        places, values = spans(firsts[has_goal], metrics[has_goal]), values[has_goal.repeat(metrics)]
        np.add.at(sums.ended, places, 1.0)
        places, values = places[~np.isnan(values)], values[~np.isnan(values)]
        for column, power in (sums.count, 0), (sums.total, 1), (sums.squares, 2):
            np.add.at(column, places, values**power)


def tally(state: State, jobs: Array, groups: Array, values: Array, weight: Array | float = 1.0) -> None:
    """Each value stands for so many."""
    moments, places, is_blank = state.moments, _places(state, jobs, groups), np.isnan(values)
    if is_blank.any():
        np.add.at(moments.blanks, places, is_blank * weight)
        values = np.where(is_blank, 0, values)
    np.add.at(moments.count, places, ~is_blank * weight)
    np.add.at(moments.total, places, values * weight)
    np.add.at(moments.squares, places, values * values * weight)
    if (is_other := (values != 0) & (values != 1)).any():
        state.jobs.is_pass_fail[jobs.repeat(state.jobs.metrics[jobs])[is_other]] = False
