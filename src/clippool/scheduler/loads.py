"""Keeps the time that a worker spends on loading an affinity from being held against it, or its draws.

A worker is *cold* from when it is given a new affinity until it is seen to have loaded it. If its function
`loads_first`, no draw starts until then, so every length is true. Otherwise its first draws do the loading.
It is then cold until one ends, their lengths are not learnt from, and their ages are read less the load.

A load that fails denies its grants, as `retries` has it. One that is late has them taken back, and its worker
then ends it. Nothing tells a hung load from a slow one, so each try is given longer. But its jobs are
*behind* all others for ten times as long as the last try took, and a try then gives way to any that waits.
"""

import numpy as np

from clippool.model.causes import Cause
from clippool.model.spec import key_of
from clippool.scheduler.columns import Array, distinct, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import OPEN, TRIAL, UNREAD
from clippool.wire.fleet import ONLY_LOADS, Do, Happened, Hello

PATIENCE = 0.25  # of a job's deadline: the longest that a load is waited for
MEMORY_LOADS, MEMORY_DRAWS = 4, 256
LATE_LOADS, MIN_LATE_S, FIRST_LATE_S = 10, 60.0, 1800.0  # a load is given up after so many usual ones
LATER, SHUNNED_S = 4, 5.0  # the next load of its affinity is given so many times as long


def greet(state: State, worker: int, hello: Hello, now: float) -> None:
    """A worker that holds draws may be loading for them."""
    workers = state.workers
    workers.loads_first[worker], workers.is_pinned[worker] = hello.worker.loads_first, hello.is_pinned
    workers.obeys_more[worker] = hello.obeys_more
    if workers.affinity[worker] == (key := key_of(hello.affinity) if hello.affinity else 0):
        return
    if workers.frames[worker]:  # another task has changed it, or the grants of a new one never came
        give(state, worker, key, now)
        workers.is_cold[worker], workers.is_load_seen[worker] = bool(key), False
        state.has_affinities |= bool(key)
    elif key:
        workers.affinity[worker], workers.fed_at[worker] = key, now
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
    if state.limits.count:
        is_limited = state.jobs.limits[state.draws.job.take(rows), 0] > 0
        is_limited &= (state.jobs.affinity.take(state.draws.job.take(rows)) > 0) & (
            state.draws.phase[rows] == OPEN
        )
        rows = rows.compress(
            is_limited
            & (workers.is_cold & workers.loads_first & workers.obeys_more).take(state.draws.worker[rows])
        )
        state.draws.urgency[rows] |= ONLY_LOADS
        state.use_permits(rows, -1)
        state.has_only_loads |= bool(len(rows))


def only_load(state: State, rows: Array) -> Array:
    """Whether each of these grants will be denied once its worker has loaded. It holds no named limit."""
    flags: Array = state.draws.urgency.take(rows) & ONLY_LOADS > 0
    return flags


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
    workers.stalled_at[worker.compress(told != Happened.DENIED.value)] = now
    has_run |= only_load(state, rows) & (draws.cause.take(rows) == Cause.PREEMPTED.value)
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


def have_failed(state: State, rows: Array) -> Array:
    """Whether each of these draws was denied because its load failed."""
    draws = state.draws
    flags: Array = (draws.told.take(rows) == Happened.DENIED.value) & (draws.retry_s.take(rows) > 0)
    return flags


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


def _limits_s(state: State, job: Array | slice, tries: Array | int, may_hurry: bool = True) -> Array:
    """A near deadline says nothing of a load. It is a reason to stop only if other work could run."""
    late_s = max(LATE_LOADS * state.load_s, MIN_LATE_S) if state.loads else FIRST_LATE_S
    first_s = np.clip(PATIENCE * state.jobs.deadline_s[job], MIN_LATE_S if may_hurry else late_s, late_s)
    limits_s: Array = first_s * float(LATER) ** np.clip(tries, 0, 16)
    return limits_s


def are_behind(state: State, job: Array | slice, at: Array | float) -> Array:
    """Whether each job's last load was late, not long before that time."""
    jobs = state.jobs
    flags: Array = at < jobs.late_at[job] + LATE_LOADS * _limits_s(state, job, jobs.late_loads[job] - 1.0)
    return flags & (jobs.late_at[job] <= at) & (jobs.sound_rollout[job] < 0)


def give_up_late(state: State, supply: Array, now: float) -> None:
    draws, jobs, workers = state.draws, state.jobs, state.workers
    _note_reloads(state, now)
    if not len(own := where(workers.is_cold & workers.loads_first & (now > workers.cold_at + MIN_LATE_S))):
        return
    rows = _awaiting_loads(state, own)
    job, worker = draws.job[rows], draws.worker[rows]
    began_at = workers.cold_at[worker]
    is_counted = began_at < jobs.late_at[job]  # with another worker's, which began with it
    is_other = ~np.isin(jobs.affinity, jobs.affinity[job]) & ~are_behind(state, slice(None), now)
    others_wait = bool(((supply > 0) & (jobs.busy == 0) & is_other).any())
    is_overdue = now > began_at + _limits_s(state, job, jobs.late_loads[job] - 1.0 * is_counted, others_wait)
    is_in_the_way = are_behind(state, job, began_at) & (now > began_at + _limits_s(state, job, 0))
    is_in_the_way &= others_wait
    is_late = np.isin(jobs.affinity, jobs.affinity[job[is_overdue & ~is_counted]])
    jobs.late_loads[is_late], jobs.late_at[is_late] = jobs.late_loads[is_late] + 1, now
    late = distinct(worker[is_overdue | is_in_the_way])
    give(state, late, 0, now)
    workers.is_cold[late], workers.shuns_until[late] = False, now + SHUNNED_S  # so that it ends the load
    rows = rows[np.isin(worker, late) & ~draws.is_follower[rows]]
    draws.is_recalled[rows] = True
    draws.owe(rows, Do.RECALL)


def _awaiting_loads(state: State, own: Array) -> Array:
    """The grants of these workers that have an affinity, and have not begun."""
    draws, rows = state.draws, state.seated(own)
    rows = rows[((draws.phase[rows] == OPEN) | (draws.phase[rows] == TRIAL)) & (draws.told[rows] == 0)]
    found: Array = rows[(state.jobs.affinity[draws.job[rows]] > 0) & (draws.owed[rows] == 0)]
    return found


def _note_reloads(state: State, now: float) -> None:
    """A worker that has long begun nothing may have lost its process, whose successor loads again."""
    draws, workers = state.draws, state.workers
    if now < state.reloads_sought_at + MIN_LATE_S / 10:
        return
    rows = state.seated(where(workers.loads_first & ~workers.is_cold & (workers.affinity > 0)))
    is_stalled = np.zeros(workers.capacity, bool)
    is_stalled[draws.worker[rows[state.jobs.affinity[draws.job[rows]] > 0]]] = True
    is_stalled[draws.worker[rows[draws.told[rows] == Happened.STARTED.value]]] = False
    state.reloads_sought_at, workers.stalled_at[~is_stalled] = now, now
    own = where(is_stalled & (now > np.maximum(workers.stalled_at, workers.warm_at) + MIN_LATE_S / 2))
    workers.is_cold[own], workers.cold_at[own], workers.is_load_seen[own] = True, now, False
