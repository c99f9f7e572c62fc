"""Lets a job that `preempts` take the slots of its owner's running draws of lower priority.

It is first granted seats beside them. Then each worker stops one *victim* for each such grant that has no
slot. The victims are those that began last, which loses the least work. When a draw began is known before
its outcome is, so a victim is like any other draw of its age. It is lost as `preempted`, with that age, and
the estimator corrects for that.
"""

import numpy as np

from clippool.model.causes import Cause
from clippool.scheduler import ending, runs
from clippool.scheduler.columns import Array, distinct, ranks, totals, where
from clippool.scheduler.dealing import Dealer, are_sound
from clippool.scheduler.lengths import Running
from clippool.scheduler.state import State
from clippool.scheduler.strikes import STREAK
from clippool.scheduler.tables import ACTIVE, OPEN, TRIAL
from clippool.wire.fleet import Do, Happened

MIN_PAUSE_S = 10.0


def may_preempt(state: State, now: float) -> Array:
    """By job. One that is refused would not use the slots. It finds out again, ever more seldom."""
    jobs = state.jobs
    pause_s = np.maximum(2 * (jobs.rests_until - jobs.troubled_since), MIN_PAUSE_S)
    flags: Array = jobs.preempts & ((jobs.handed_back < STREAK) | (now > jobs.rests_until + pause_s))
    return flags


def review(state: State, dealer: Dealer, waiting: Array, now: float) -> None:
    """`waiting` has the grants that have not been heard to start."""
    draws, jobs, workers = state.draws, state.jobs, state.workers
    is_urgent = (dealer.supply > 0) | (np.bincount(draws.job.take(waiting), minlength=jobs.capacity) > 0)
    preempts = may_preempt(state, now)
    urgent = where(is_urgent & preempts & (jobs.stage == ACTIVE) & dealer.are_passing())
    for rank in distinct(jobs.owner[urgent] << 32 | 2**31 - jobs.priority[urgent]).tolist():
        is_own, priority = jobs.owner == rank >> 32, 2**31 - (rank & 0xFFFFFFFF)
        is_urgent, is_lower = (
            is_own & preempts & (jobs.priority == priority),
            is_own & (jobs.priority < priority),
        )
        rows = Running.timed(state)
        rows = rows.compress(
            is_lower.take(draws.job.take(rows)) & (draws.cause.take(rows) == 0)
        )  # or it has ended
        victims = np.bincount(draws.worker.take(rows), minlength=workers.capacity)
        dealer.fill(
            (victims - _lacking(state, is_urgent)).clip(0, victims) * are_sound(state),
            is_urgent & (dealer.supply > 0),
            now,
        )
        rows = rows.take(np.lexsort((-draws.began.take(rows), draws.worker.take(rows))))
        worker = draws.worker.take(rows)
        rows = rows.compress(ranks(worker) < _lacking(state, is_urgent).take(worker))
        ending.lose(state, runs.with_companions(state, rows), Cause.PREEMPTED, now)
        if state.has_affinities:
            _clear(state, workers.is_switching & is_urgent.take(workers.next_job, mode="clip"), is_lower, now)


def _lacking(state: State, is_urgent: Array) -> Array:
    """By worker: how many more slots the grants of these jobs need. A stopped draw will free its own."""
    draws, jobs, workers = state.draws, state.jobs, state.workers
    rows = where(draws.is_busy & ((draws.phase == OPEN) | (draws.phase == TRIAL)))
    has_begun, job = draws.told.take(rows) == Happened.STARTED.value, draws.job.take(rows)
    is_ahead = is_urgent | (jobs.preempts & (jobs.priority > jobs.priority[is_urgent].max()))
    counts = np.where(
        has_begun, ~draws.is_along.take(rows), is_ahead.take(job) & ~draws.is_follower.take(rows)
    )
    granted = totals(draws.worker.take(rows), counts & ~has_begun, workers.capacity)
    return np.minimum(totals(draws.worker.take(rows), counts, workers.capacity) - workers.slots, granted)


def _clear(state: State, is_bound: Array, is_lower: Array, now: float) -> None:
    """These workers are to load an urgent job's affinity. That helps only if all their draws can go."""
    draws = state.draws
    rows = state.seated(where(is_bound))
    rows = rows.compress((draws.phase.take(rows) == OPEN) & draws.is_busy.take(rows))
    is_bound[draws.worker.take(rows).compress(~is_lower.take(draws.job.take(rows)))] = False
    rows = rows.compress(is_bound.take(draws.worker.take(rows)))
    has_begun = draws.told.take(rows) == Happened.STARTED.value
    heads = rows.compress(has_begun & ~draws.is_along.take(rows))
    ending.lose(state, runs.with_companions(state, heads), Cause.PREEMPTED, now)
    rows = rows.compress(~(has_begun | draws.is_recalled.take(rows) | draws.is_follower.take(rows)))
    draws.is_recalled[rows] = True
    draws.owe(rows, Do.RECALL)
