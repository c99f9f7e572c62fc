"""Caps on how many draws run at once. A draw counts from its grant until it has ended and cleaned up.

A job has its `max_running`, and a window that `retries` narrows. A *named limit* caps all jobs that name it,
of any task. So a scheduler has only an *allowance* of it, which lapses. `dispatch.loans` gets those.

A named limit may have a rate too, and each grant then takes a *permit*. A grant that waits on its worker
keeps the place of its permit, so that only a few can start together when slots come free.

One team's jobs that name the same limits are taken to call one service with one key. They share a further
limit, which only this leader knows, and whose rate their refusals set. So those slow nobody else.
"""

import math
from typing import NamedTuple

import numpy as np

from clippool.model.changes import Loaded
from clippool.model.named_limits import BURST_S
from clippool.scheduler import loads, pace
from clippool.scheduler.backoff import Backoff
from clippool.scheduler.columns import Array, totals, where
from clippool.scheduler.shares import Shares
from clippool.scheduler.state import State
from clippool.scheduler.strikes import STREAK
from clippool.scheduler.tables import NO_LIMIT, OPEN, UNREAD
from clippool.wire.fleet import Happened

# Tables do not show trials, nor stopped draws that still clean up. A new leader hears of those from workers.
COUNTING_S = 3.0
FULL_S = 1.0  # a limit that jobs wait for has room whenever a draw ends, so it passes for full this long
MAX_WAITING_S = 1.0  # the grants that wait on workers are at most the starts of so long a time
_REFUSED = "a service that keeps asking it to wait, by RetryLater"


class Starts(NamedTuple):
    """Under one named limit, by one leader."""

    wanted: int = 0  # how many permits it could use now
    permits: int = 0
    # A leader of 0.16 counts its starts and refusals here, and its keeper expects as many fields.
    started: int = 0
    refused: int = 0
    retry_s: float = 0


class Use(NamedTuple):
    """Of one named limit, by one task."""

    running: int | None  # or None while that is not known
    wanted: int
    starts: Starts = Starts()


def describe(state: State, job: int, loaded: Loaded) -> None:
    jobs, limits, spec = state.jobs, state.limits, loaded.spec
    jobs.max_running[job], jobs.limits[job] = spec.max_running or NO_LIMIT, 0
    if spec.max_running and (loaded.draws.rows or loaded.is_done.any()):
        jobs.rests_until[job] = max(jobs.rests_until[job], state.began_at + COUNTING_S)
    names = list(dict.fromkeys(spec.limits or ()))
    for place, name in enumerate(names + [repr((loaded.owner, sorted(names)))] * bool(names)):
        if not len(rows := where(limits.name == name)):
            rows = limits.add(1)
            limits.name[rows], limits.shares[rows] = name, Shares(state)
            limits.size[rows] = NO_LIMIT if place == len(names) else 1  # until its keeper has said
            if place == len(names):
                limits.backoff[rows], limits.allowed[rows], limits.lapses_at[rows] = (
                    Backoff(),
                    NO_LIMIT,
                    math.inf,
                )
        jobs.limits[job, place] = rows[0]
        limits.shares[rows[0]].is_stale = True


def by_limit(state: State, by_job: Array) -> Array:
    named = state.jobs.limits
    return totals(named.ravel(), by_job.repeat(named.shape[1]), state.limits.capacity)


def _are_learnt(state: State) -> Array:
    """By limit: whether it has a `backoff`, and no keeper."""
    flags: Array = state.limits.backoff.astype(bool)
    return flags


def _running(state: State) -> Array:
    """A job that has never been read may name any limit."""
    draws, jobs, busy = state.draws, state.jobs, state.jobs.busy
    if state.has_only_loads:
        rows = where(draws.is_busy & ~draws.is_follower)
        rows = rows.compress(loads.only_load(state, rows))
        busy, state.has_only_loads = busy - np.bincount(draws.job[rows], minlength=len(busy)), len(rows) > 0
    return by_limit(state, busy) + jobs.busy[(jobs.stage == UNREAD) & (jobs.size == 0)].sum()


def _free(state: State) -> Array:
    limits = state.limits
    permits = np.where(limits.per_s < math.inf, limits.permits, NO_LIMIT)
    free = np.maximum(np.minimum(limits.allowed - _running(state), permits), 0)
    free[0] = NO_LIMIT
    return free


def own_room(state: State) -> Array:
    """By job: how many more draws may start, but for its named limits."""
    jobs = state.jobs
    return np.maximum(np.minimum(jobs.max_running, jobs.window) - jobs.busy, 0) * ~jobs.is_over_budget


def room(state: State) -> Array:
    """By job: how many more draws may start, if no other job starts any."""
    if not state.limits.count:
        return own_room(state)
    return np.minimum(own_room(state), _free(state).take(state.jobs.limits).min(1))


def are_open(state: State, job: int) -> bool:
    """Whether the keepers of its limits have said that none is 0."""
    own = (named := state.jobs.limits[job]).compress(named)
    return bool(((state.limits.size[own] > 0) & (state.limits.lapses_at[own] > -math.inf)).all())


def review(state: State, now: float) -> None:
    """Call it before anything is granted."""
    limits = state.limits
    limits.allowed[limits.lapses_at < now] = 0
    limits.permits[limits.per_s == math.inf] = 0  # what started with no rate is no debt
    is_learning = (limits.started != 0) | (limits.refused > 0) | (limits.per_s < math.inf)
    for row in where(is_learning & _are_learnt(state)).tolist():
        backoff = limits.backoff[row]
        backoff.note(limits.started.item(row), limits.refused.item(row), limits.retry_s.item(row), now)
        limits.per_s[row], limits.permits[row] = backoff.per_s, limits.permits[row] + backoff.permits(now)
    limits.started[:] = limits.refused[:] = 0
    if len(paced := where(limits.per_s < math.inf)):
        lead_s = pace.lead_s(state)
        most = np.ceil(limits.per_s[paced] * min(max(lead_s, BURST_S), MAX_WAITING_S))
        limits.room[paced] = room = np.maximum(most - _waiting(state, now - lead_s)[paced], 0)
        limits.permits[paced] = np.minimum(limits.permits[paced], room)
    limits.full_at[_free(state) == 0] = now


def _waiting(state: State, late_at: float) -> Array:
    """By limit: the grants that have not been heard to start, and have no slot or were made before then."""
    draws, workers = state.draws, state.workers
    rows = where((draws.told == 0) & (draws.phase == OPEN) & ~draws.is_follower)
    rows = rows.compress(~loads.only_load(state, rows))
    is_waiting = (workers.busy > workers.slots).take(draws.worker.take(rows)) | (
        draws.at.take(rows) < late_at
    )
    return by_limit(state, totals(draws.job.take(rows), is_waiting, state.jobs.capacity))


def hear(state: State, started: Array, ended: Array) -> None:
    """A draw that its own worker hands back has a cause, and says nothing of the service.

    Nor do the refusals of a job that gets nothing else, while another that wants more is served.
    """
    draws, jobs, limits, named = state.draws, state.jobs, state.limits, state.jobs.limits
    np.add.at(limits.started, named[draws.job.take(started)], 1)
    refused = ended.compress(draws.told.take(ended) == Happened.HANDED_BACK.value)
    if len(refused := refused.compress(draws.cause.take(refused) == 0)):
        is_served = by_limit(state, (jobs.handed_back == 0) & (jobs.busy > 0) & (jobs.left > jobs.busy)) > 0
        own = named[job := draws.job.take(refused)]
        is_alone = (jobs.handed_back.take(job) >= STREAK)[:, None] & is_served.take(own)
        np.subtract.at(limits.started, own[is_alone], 1)
        np.add.at(limits.refused, own[~is_alone], 1)
        limits.retry_s[own] = draws.retry_s.take(refused)[:, None]


def share_out(state: State, supply: Array) -> Array:
    """By job: as much of its supply as its named limits allow. Each is shared as the fleet's seats are."""
    named, free = state.jobs.limits, _free(state)
    supply = np.minimum(supply, free.take(named).min(1))
    if (is_resting := _are_learnt(state) & (state.limits.per_s <= 1)).any():
        # Its rare tries go first to the jobs that have not been refused, which may call another service.
        is_refused = state.jobs.handed_back >= STREAK
        is_resting &= by_limit(state, supply * ~is_refused) > 0
        supply *= ~(is_refused & is_resting.take(named).any(1))
    for limit in where(by_limit(state, supply) > free).tolist():
        if (own := supply * (is_under := (named == limit).any(1))).sum() > free[limit]:
            served, counts, _ = state.limits.shares[limit].split(own, free.item(limit), is_under)
            supply -= own
            supply[served] += counts
    return supply


def uses(state: State, supply: Array, now: float) -> dict[str, Use]:
    """`supply` is by job: what it would be granted but for its named limits."""
    limits, running, is_counted = state.limits, _running(state), now > state.began_at + COUNTING_S
    more = np.minimum(by_limit(state, supply), state.workers.target.sum())
    limits.full_at[(limits.per_s < math.inf) & (more > limits.permits)] = now
    starts = np.minimum(more, limits.room), limits.permits
    return {
        limits.name[limit]: Use(
            running.item(limit) if is_counted else None,
            running.item(limit) + more.item(limit),
            Starts(*(one.item(limit) for one in starts)),
        )
        for limit in where((limits.name != "") & ~_are_learnt(state)).tolist()
    }


def allow(state: State, name: str, allowed: int, until: float, per_s: float, permits: int) -> bool:
    """Returns whether that is more than it had."""
    rows = where((limits := state.limits).name == name)
    is_more = bool(permits or (limits.allowed[rows] < allowed).any())
    limits.permits[rows] = limits.permits[rows] * (limits.per_s[rows] < math.inf) + permits
    limits.allowed[rows], limits.lapses_at[rows], limits.per_s[rows] = allowed, until, per_s
    return is_more


def awaited(state: State, job: int, now: float) -> str | None:
    """For `progress.waiting_for`."""
    jobs, limits = state.jobs, state.limits
    if jobs.is_over_budget[job]:
        return "its running rollouts to end, since its budget is spent" if jobs.busy[job] else None
    if jobs.busy[job] >= jobs.left[job]:
        return None
    for limit in jobs.limits[job].tolist():
        if limit and (now < limits.full_at[limit] + FULL_S or not _free(state)[limit]):
            if limits.backoff[limit]:
                if limits.per_s[limit] == math.inf:
                    continue
                return f"{_REFUSED}, and so it starts {limits.per_s[limit]:.3g} rollouts a second just now"
            why = "is full" if limits.size[limit] else "is 0 or has never been set"
            if limits.per_s[limit] < math.inf and limits.allowed[limit] > _running(state)[limit]:
                why = f"starts {limits.per_s[limit]:.3g} rollouts a second just now"
            return f"the limit {limits.name[limit]}, which {why}: see `clippool limits`"
    if jobs.max_running[job] <= jobs.busy[job]:
        return f"room under its max_running of {jobs.max_running[job]}"
    return _REFUSED if jobs.window[job] < NO_LIMIT else None


def tidy(state: State) -> None:
    limits = state.limits
    if limits.count:
        is_spent = limits.name != ""
        is_spent[state.jobs.limits] = False
        limits.free(where(is_spent))
        limits.shrink()
