"""A worker that holds an affinity alone has nobody to be compared with. So at times it must have *peers*.

A worker is *unproven* until it has been compared in enough units, and again while those look wrong.
`affinity` then brings others to its jobs, and those that it has run wait for the outcome. A proven worker
gets peers again once that costs little of its time. No replay is needed, since the shared draws count.
"""

import math

import numpy as np

from clippool.model.scopes import is_local, team_in
from clippool.scheduler.affinity import TENURE
from clippool.scheduler.checks import SUSPECTED, are_suspects
from clippool.scheduler.columns import Array, distinct, totals, where
from clippool.scheduler.dealing import are_sound, sound_workers
from clippool.scheduler.state import State
from clippool.scheduler.tables import JOB_MARKS, MIN_WORKERS

LEAST_UNITS, ENOUGH_UNITS = 4, 80  # to show a worker that fails every draw, and one that fails half
# Each of those two wins more evidence than this for each unit.
PLAIN, ODD = 0.4, 0.05
LEAST_PLAIN, LEAST_ODD = 2.0, 4.0
SPARE, SPARE_IF_ODD = 0.15, 0.22  # of the queue's time, which a worker's loads may take to find the second
MAX_TRIES = 2  # affinities that it may share with nothing to show for it
RENEWAL_LOADS, MIN_RENEWAL_S = 3 * TENURE, 60.0


def review(state: State, now: float) -> None:
    workers, jobs = state.workers, state.jobs
    is_left, compared_at = (jobs.left > 0) & (jobs.affinity > 0), state.accounts.compared_at[workers.account]
    is_unproven, is_busy = _are_unproven(state, is_left), workers.is_placed | (workers.busy > 0)
    is_due = are_sound(state) & (is_unproven | (now > compared_at + _renewal_s(state)) & (state.loads > 0))
    workers.tries[compared_at > workers.shared_at] = 0
    workers.due_at[:] = np.where(is_due & is_busy, np.minimum(workers.due_at, now), np.inf)
    is_due &= now < np.maximum(workers.due_at, compared_at) + _renewal_s(state) + RENEWAL_LOADS * state.draw_s
    is_sharing = (workers.shared == workers.affinity) & np.isin(workers.shared, jobs.affinity[is_left])
    workers.wants_peers[:] = is_due & (is_sharing | (workers.tries < MAX_TRIES))
    workers.is_awaited[:] = workers.wants_peers & is_busy & is_unproven


def are_waiting(state: State) -> Array:
    """By job: whether an unproven worker has scored in it, and its owner's other jobs may soon prove it."""
    jobs, workers = state.jobs, state.workers
    if not len(own := where(workers.is_awaited)):
        return np.zeros(jobs.capacity, bool)
    has_scored = workers.has_scored[own].any(0).take(np.arange(jobs.capacity) % JOB_MARKS) | jobs.was_begun
    flags: Array = has_scored & _may_be_proven(state)
    return flags


def may_have_to_wait(state: State, job: int) -> bool:
    """Once its own rollouts have ended."""
    jobs, workers = state.jobs, state.workers
    if not jobs.affinity[job] or jobs.left @ (jobs.affinity > 0) == jobs.left[job]:
        return False
    is_own = (workers.affinity == jobs.affinity[job]) | workers.has_scored[:, job % JOB_MARKS]
    return bool((is_own & workers.is_awaited).any() and _may_be_proven(state)[job])


def _may_be_proven(state: State) -> Array:
    """By job: whether it has an affinity, and its owner has work that its workers could share."""
    jobs = state.jobs
    may_share = (jobs.affinity > 0) & (jobs.left > 0) & ~jobs.is_out & (sound_workers(state) >= MIN_WORKERS)
    has_work = totals(jobs.owner, may_share, len(state.eligibility.owners) + 1).take(jobs.owner) > 0
    flags: Array = has_work & (jobs.affinity > 0)
    return flags


def _are_unproven(state: State, is_left: Array) -> Array:
    """By worker. `is_left` is by job: whether it has an affinity, and rollouts to run."""
    accounts, workers, jobs = state.accounts, state.workers, state.jobs
    slots, level, compared = workers.slots.compress(are_sound(state)), accounts.level, accounts.compared
    queue_s = state.load_s * len(distinct(jobs.affinity.compress(is_left))) / max(len(slots), 1)
    draws = (jobs.left / jobs.shard_cards**state.has_shard_workers) @ is_left
    queue_s += state.draw_s * draws / max(slots.sum(), 1)
    cost_s = (state.load_s if state.loads else np.inf) * (accounts.shares + 1)
    flags: Array = are_suspects(state) | (level >= np.maximum(PLAIN * compared, LEAST_PLAIN))
    flags |= level >= SUSPECTED + math.log(max(workers.count, 1))  # its check may have lacked controls
    flags |= (level >= np.maximum(ODD * compared, LEAST_ODD)) & (cost_s < SPARE_IF_ODD * queue_s)
    for name, scope in accounts.subject[flags]:
        flags[accounts.rows.get((name, team_in(scope)), 0)] |= is_local(scope)
    flags |= compared < np.where(cost_s < SPARE * queue_s, ENOUGH_UNITS, LEAST_UNITS)
    return flags.take(workers.account)


def _renewal_s(state: State) -> float:
    return max(RENEWAL_LOADS * state.load_s, MIN_RENEWAL_S)
