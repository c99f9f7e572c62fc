"""Keeps the time that a worker spends on loading an affinity from being held against it, or its draws.

A worker is *cold* from when it is given a new affinity until it is seen to have loaded it. If its function
`loads_first`, no draw starts until then, so every length is true. Otherwise its first draws do the loading.
It is then cold until one ends, their lengths are not learnt from, and their ages are read less the load.
"""

import numpy as np

from clippool.model.spec import key_of
from clippool.scheduler.columns import Array, distinct, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import UNREAD
from clippool.wire.fleet import Happened, Hello

PATIENCE = 0.25  # of a job's deadline: the longest that a load is waited for
MEMORY_LOADS, MEMORY_DRAWS = 4, 256


def greet(state: State, worker: int, hello: Hello, now: float) -> None:
    """A worker that holds draws may be loading for them."""
    workers = state.workers
    workers.loads_first[worker] = hello.worker.loads_first
    if hello.affinity and not workers.affinity[worker]:
        workers.affinity[worker], workers.fed_at[worker] = key_of(hello.affinity), now
        state.has_affinities = True
        if hello.held:
            workers.is_cold[worker], workers.cold_at[worker] = True, now
            workers.is_load_seen[worker] = False
        else:
            workers.warm_at[worker] = now


def give(state: State, worker: Array | int, affinity: Array | int, now: float) -> None:
    """These affinities are new to these workers. A load begins with its first grant."""
    workers = state.workers
    workers.affinity[worker], workers.fed_at[worker] = affinity, now
    workers.is_cold[worker] = workers.is_load_seen[worker] = True
    workers.cold_at[worker] = np.inf
    workers.leaves_for[worker] = workers.is_switching[worker] = workers.shuns_until[worker] = 0


def note_grants(state: State, rows: Array, now: float) -> None:
    workers, affinity = state.workers, state.jobs.affinity.take(state.draws.job.take(rows))
    worker, affinity = state.draws.worker.take(rows).compress(affinity), affinity.compress(affinity)
    is_new = workers.affinity.take(worker) != affinity  # only a trial's can be
    give(state, worker.compress(is_new), affinity.compress(is_new), now)
    workers.cold_at[worker] = np.minimum(workers.cold_at.take(worker), now)


def note_starts(state: State, now: float) -> None:
    draws, workers = state.draws, state.workers
    is_idle = workers.is_cold & (workers.busy == 0) & (workers.cold_at < np.inf)  # it may load on unseen
    workers.cold_at[is_idle], workers.is_load_seen[is_idle] = np.inf, False
    if len(cold := where(workers.is_cold & workers.loads_first & (workers.busy > 0))):
        rows = state.seated(cold)
        _warm(state, rows.compress(draws.told.take(rows) == Happened.STARTED.value), now)


def note_ends(state: State, rows: Array, now: float) -> None:
    """Their workers have told of these draws' ends."""
    draws = state.draws
    workers, told, worker = state.workers, draws.told.take(rows), draws.worker.take(rows)
    is_scored = told == Happened.SCORED.value
    has_run = is_scored | (told == Happened.HANDED_BACK.value) & workers.loads_first.take(worker)
    if len(cold := rows.compress(has_run & workers.is_cold.take(worker))):
        _warm(state, cold, now)
        _forget_unwanted(state, cold)
    rows = rows.compress(is_scored & (state.jobs.affinity.take(draws.job.take(rows)) > 0))
    if len(rows := rows.compress(~(have_loaded(state, rows) | draws.is_along.take(rows)))):
        state.warm_draws = min(state.warm_draws, MEMORY_DRAWS) + len(rows)
        state.draw_s += float((draws.age.take(rows) - state.draw_s).sum()) / state.warm_draws


def _forget_unwanted(state: State, rows: Array) -> None:
    """A worker that runs only jobs with no affinity would stay cold, if no job is left to show its load."""
    draws, jobs, workers = state.draws, state.jobs, state.workers
    own = draws.worker.take(rows.compress(jobs.affinity.take(draws.job.take(rows)) == 0))
    if len(own) and not (jobs.stage == UNREAD).any():
        wanted = jobs.affinity.compress((jobs.left > 0) | (jobs.busy > 0))
        own = own.compress(workers.is_cold.take(own) & ~np.isin(workers.affinity.take(own), wanted))
        workers.affinity[own], workers.is_cold[own], workers.cold_at[own] = 0, False, np.inf


def _warm(state: State, rows: Array, now: float) -> None:
    """By draws that show their cold workers to have loaded."""
    draws, workers = state.draws, state.workers
    rows = rows.compress(state.jobs.affinity[draws.job[rows]] == workers.affinity[draws.worker[rows]])
    if not len(rows):
        return
    own, longest_s = distinct(draws.worker[rows]), np.zeros(workers.capacity)
    np.maximum.at(longest_s, draws.worker[rows], draws.age[rows].astype(float))
    is_first, longest_s = workers.loads_first[own], longest_s[own]
    workers.is_cold[own], workers.warm_at[own], workers.loading_s[own] = False, now, longest_s * ~is_first
    took_s = now - workers.cold_at[own] - np.where(is_first, longest_s, state.draw_s)
    for one_s in took_s[workers.is_load_seen[own]].clip(0).tolist():
        state.loads = min(state.loads + 1, MEMORY_LOADS)
        state.load_s += (one_s - state.load_s) / state.loads
    # Nor has a grant that waited for the load waited for anything else.
    waiting = state.seated(own[is_first])
    draws.at[waiting[draws.told[waiting] == 0]] = now
    # How quick it was with another model says nothing now.
    for column in workers.scored, workers.counted, workers.surplus, workers.ends, workers.exposure_s:
        column[own] = 0


def have_loaded(state: State, rows: Array) -> Array:
    """Whether each of these draws may have spent some of its time on a load."""
    workers, worker = state.workers, state.draws.worker.take(rows)
    is_early = workers.is_cold.take(worker) | (state.draws.at.take(rows) < workers.warm_at.take(worker))
    flags: Array = is_early & ~workers.loads_first.take(worker)
    return flags & (state.jobs.affinity.take(state.draws.job.take(rows)) > 0)


def own_ages_s(state: State, rows: Array) -> Array:
    """Less the most that a load can have taken of each. So one that may be loading has a negative age."""
    draws, workers, worker = state.draws, state.workers, state.draws.worker.take(rows)
    patience_s = PATIENCE * state.jobs.deadline_s.take(draws.job.take(rows))
    loading_s = np.where(workers.is_cold.take(worker), patience_s, workers.loading_s.take(worker))
    ages_s: Array = draws.age.take(rows) - (loading_s * have_loaded(state, rows)).astype(np.float32)
    return ages_s


def are_awaited(state: State, rows: Array, now: float) -> Array:
    """Whether each of these draws may be waiting for a load that has not yet taken too long."""
    workers, worker = state.workers, state.draws.worker.take(rows)
    patience_s = PATIENCE * state.jobs.deadline_s.take(state.draws.job.take(rows))
    since_s = now - workers.cold_at.take(worker)
    flags: Array = workers.is_cold.take(worker) & (since_s >= 0) & (since_s < patience_s)
    return flags
