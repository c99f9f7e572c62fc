"""Stops the draws of workers that may no longer run them, and gives back the rows that nothing names."""

from itertools import islice

import numpy as np

from clippool.model.causes import Cause
from clippool.scheduler import ending, limits
from clippool.scheduler.columns import Array, distinct, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, OPEN
from clippool.wire.fleet import Do

MAX_DEPARTED = 1_000


def stop_barred(state: State, now: float) -> None:
    """A barred worker's quick outcomes are drawn again, so its draws' ages must say nothing."""
    draws, workers, jobs, allowed = state.draws, state.workers, state.jobs, state.eligibility.allowed
    state.eligibility.has_narrowed = False
    is_limited = ~allowed.take(distinct(jobs.audience.compress(jobs.stage == ACTIVE)), axis=1).all(1)
    rows = np.sort(np.concatenate([state.seated(where(is_limited.take(workers.kind))), state.unsent()]))
    rows = rows.compress(draws.phase.take(rows) == OPEN)
    rows = rows[~allowed[workers.kind[draws.worker[rows]], jobs.audience[draws.job[rows]]]]
    is_unsent = draws.owed[rows] == Do.GRANT.value
    ending.deny(state, rows[is_unsent], now)
    ending.lose(state, rows[~is_unsent], Cause.PREEMPTED, now, ages_s=np.zeros(np.count_nonzero(~is_unsent)))


def _note_departed(state: State, rows: Array) -> None:
    workers, departed = state.workers, state.departed
    for one in zip(
        *(each[rows].tolist() for each in (workers.info, workers.heard_at, workers.has_left)), strict=True
    ):
        departed.pop(subject := (one[0].name, one[0].team), None)
        departed[subject] = one
    for subject in list(islice(departed, max(len(departed) - MAX_DEPARTED, 0))):
        del departed[subject]


def tidy(state: State) -> None:
    draws, jobs, workers = state.draws, state.jobs, state.workers
    state.overdue.prune()
    state.strikes.keep(workers.fate == 0, jobs.stage == ACTIVE)
    if (is_spent := (jobs.stage != 0) & (jobs.stage != ACTIVE)).any():
        is_spent[draws.job] = False
        for token in jobs.token[is_spent].tolist():
            del state.job_rows[token]
            state.unread.pop(token, None)
        jobs.free(where(is_spent))
        workers.last_job[is_spent[workers.last_job]] = 0
    if (is_spent := (workers.fate > 0) & (workers.busy == 0) & ~workers.has_records).any():
        is_spent[draws.worker] = is_spent[draws.loser] = False
        state.journal.runners = dict(state.journal.runners)  # earlier changes share the old one
        _note_departed(state, where(is_spent & (workers.kind > 0)))
        for key in workers.key[is_spent].tolist():
            del state.worker_rows[key], state.journal.runners[key]
        np.add.at(state.accounts.shards, workers.account[is_spent], workers.shards[is_spent])
        np.add.at(state.accounts.failures, workers.account[is_spent], workers.failures[is_spent])
        state.seats.size[is_spent] = 0
        workers.free(where(is_spent))
    limits.tidy(state)
    for table in draws, jobs, workers, state.families, state.runs:
        table.shrink()
    state.seats.fit(workers.capacity)
    state.seats.shrink()
    state.reserved.fit(state.runs.capacity)
    state.reserved.shrink()
    for arena in state.by_job:
        arena.fit(jobs.capacity)
        arena.shrink()
    state.eligibility.tidy()
