"""Caps on how many draws run at once. A draw counts from its grant until it has ended and cleaned up.

A job has its `max_running`, and a window that `retries` narrows. A *named limit* caps all jobs that name it,
of any task. So a scheduler has only an *allowance* of it, which lapses. `dispatch.loans` gets those.
"""

from typing import NamedTuple

import numpy as np

from clippool.model.changes import Loaded
from clippool.scheduler.columns import Array, totals, where
from clippool.scheduler.shares import Shares
from clippool.scheduler.state import State
from clippool.scheduler.tables import NO_LIMIT, UNREAD

# Tables do not show trials, nor stopped draws that still clean up. A new leader hears of those from workers.
COUNTING_S = 3.0
FULL_S = 1.0  # a limit that jobs wait for has room whenever a draw ends, so it passes for full this long


class Use(NamedTuple):
    """Of one named limit, by one task."""

    running: int | None  # or None while that is not known
    wanted: int


def describe(state: State, job: int, loaded: Loaded) -> None:
    jobs, limits, spec = state.jobs, state.limits, loaded.spec
    jobs.max_running[job], jobs.limits[job] = spec.max_running or NO_LIMIT, 0
    if spec.max_running and (loaded.draws.rows or loaded.is_done.any()):
        jobs.rests_until[job] = max(jobs.rests_until[job], state.began_at + COUNTING_S)
    for place, name in enumerate(dict.fromkeys(spec.limits or ())):
        if not len(rows := where(limits.name == name)):
            rows = limits.add(1)
            limits.name[rows], limits.shares[rows] = name, Shares(state)
        jobs.limits[job, place] = rows[0]
        limits.shares[rows[0]].is_stale = True


def _by_limit(state: State, by_job: Array) -> Array:
    named = state.jobs.limits
    return totals(named.ravel(), by_job.repeat(named.shape[1]), state.limits.capacity)


def _running(state: State) -> Array:
    """A job that has never been read may name any limit."""
    jobs = state.jobs
    return _by_limit(state, jobs.busy) + jobs.busy[(jobs.stage == UNREAD) & (jobs.size == 0)].sum()


def _free(state: State) -> Array:
    free = np.maximum(state.limits.allowed - _running(state), 0)
    free[0] = NO_LIMIT
    return free


def own_room(state: State) -> Array:
    """By job: how many more draws may start, but for its named limits."""
    jobs = state.jobs
    return np.maximum(np.minimum(jobs.max_running, jobs.window) - jobs.busy, 0)


def room(state: State) -> Array:
    """By job: how many more draws may start, if no other job starts any."""
    if not state.limits.count:
        return own_room(state)
    return np.minimum(own_room(state), _free(state).take(state.jobs.limits).min(1))


def review(state: State, now: float) -> None:
    """Call it before anything is granted."""
    limits = state.limits
    limits.allowed[limits.lapses_at < now] = 0
    limits.full_at[_free(state) == 0] = now


def share_out(state: State, supply: Array) -> Array:
    """By job: as much of its supply as its named limits allow. Each is shared as the fleet's seats are."""
    named, free = state.jobs.limits, _free(state)
    supply = np.minimum(supply, free.take(named).min(1))
    for limit in where(_by_limit(state, supply) > free).tolist():
        if (own := supply * (is_under := (named == limit).any(1))).sum() > free[limit]:
            served, counts, _ = state.limits.shares[limit].split(own, free.item(limit), is_under)
            supply -= own
            supply[served] += counts
    return supply


def uses(state: State, supply: Array, now: float) -> dict[str, Use]:
    """`supply` is by job: what it would be granted but for its named limits."""
    limits, running, is_counted = state.limits, _running(state), now > state.began_at + COUNTING_S
    wanted = running + np.minimum(_by_limit(state, supply), state.workers.target.sum())
    return {
        limits.name[limit]: Use(running.item(limit) if is_counted else None, wanted.item(limit))
        for limit in where(limits.name != "").tolist()
    }


def allow(state: State, name: str, allowed: int, until: float) -> bool:
    """Returns whether that is more than it had."""
    rows = where(state.limits.name == name)
    is_more = bool((state.limits.allowed[rows] < allowed).any())
    state.limits.allowed[rows], state.limits.lapses_at[rows] = allowed, until
    return is_more


def awaited(state: State, job: int, now: float) -> str | None:
    """For `progress.waiting_for`."""
    jobs, limits = state.jobs, state.limits
    if jobs.busy[job] >= jobs.left[job]:
        return None
    for limit in jobs.limits[job].tolist():
        if limit and (now < limits.full_at[limit] + FULL_S or not _free(state)[limit]):
            return (
                f"the limit {limits.name[limit]}, which is full or has never been set: see `clippool limits`"
            )
    if jobs.max_running[job] <= jobs.busy[job]:
        return f"room under its max_running of {jobs.max_running[job]}"
    return "a service that keeps asking it to wait, by RetryLater" if jobs.window[job] < NO_LIMIT else None


def tidy(state: State) -> None:
    limits = state.limits
    if limits.count:
        is_spent = limits.name != ""
        is_spent[state.jobs.limits] = False
        limits.free(where(is_spent))
        limits.shrink()
