"""Keeps a job's last draws from holding it up.

Nothing here chooses between outcomes. It moves grants that have not begun, asks for the last ends at once,
and gives up draws openly, as lost.
"""

import math
from typing import NamedTuple

import numpy as np

from clippool.model.causes import Cause
from clippool.scheduler import ending, halves, pace, placing
from clippool.scheduler.columns import NO_ROWS, Array, ranks, totals, where
from clippool.scheduler.dealing import are_sound
from clippool.scheduler.state import State
from clippool.scheduler.tables import NO_SEAT, OPEN
from clippool.wire.fleet import Do, Happened

LAST_DRAWS, LAST_DRAWS_WITH_BACKLOG = 64, 16  # of a job, whose ends are told at once
STALE_LEADS, STALE_S = 4, 2.0  # a grant that has waited for so many lead times, and so much more, is stale
AHEAD_S = 1.0  # more than the time between two sweeps
MAX_SHIFT = 0.25  # standard errors


class Finishing(NamedTuple):
    due_at: float = math.inf  # when a job may next close without its last draws
    sure_at: float = math.inf  # the same, of the jobs that need no further frame for that
    rows: Array = NO_ROWS  # the open draws of the jobs that have only a few left


def waiting_grants(state: State) -> Array:
    """Those that have not been heard to start. A run is recalled by its head."""
    return where((state.draws.phase == OPEN) & (state.draws.told == 0) & ~state.draws.is_follower)


def recall(state: State, waiting: Array, supply: Array, now: float) -> None:
    """Ask for grants back: for idle slots elsewhere, or if their workers will not soon start them."""
    draws, jobs, workers, matrix = state.draws, state.jobs, state.workers, state.eligibility.matrix
    is_asked, is_sound = draws.is_recalled.take(waiting), are_sound(state)
    asked, rows = waiting.compress(is_asked), waiting.compress(~is_asked & (draws.owed.take(waiting) == 0))
    busy = workers.busy - np.bincount(draws.worker[asked], minlength=workers.capacity)
    idle = np.maximum(np.minimum(workers.slots - workers.busy, np.floor(workers.allowance)), 0) * is_sound
    idle[list(state.strikes.unfit)] = idle[workers.is_switching | workers.is_cold] = 0
    is_placed, queues, slots = placing.are_placed(state), jobs.audience, workers.slots
    has_work = matrix @ (np.bincount(queues, supply * ~is_placed, matrix.shape[1]) > 0)  # by kind
    idle *= ~has_work.take(workers.kind)  # those will be dealt
    by_worker, idle = idle, totals(workers.kind, idle, len(matrix)) @ matrix
    if is_placed.any():  # each such job has idle slots of its own, and a grant that awaits a load has no slot
        queues = np.where(is_placed, len(idle) + np.arange(jobs.capacity), queues)
        idle = np.append(idle, placing.count_holding(state, by_worker))
        slots = slots * ~(workers.is_cold & workers.loads_first)
    idle -= np.bincount(queues[draws.job[asked]], minlength=len(idle))
    barred_from, barred = halves.barred(state)
    useless = by_worker.take(barred) * placing.are_held(state, barred, barred_from)
    may_move = (idle.take(queues) > totals(barred_from, useless, jobs.capacity)) & (supply == 0)
    # A stale grant is recalled at once if its worker has more than it needs, and else after a draw's length.
    latest = now - STALE_LEADS * pace.lead_s(state) - STALE_S
    stale_at = np.where(is_sound, latest - pace.mean_s(state) * (busy <= workers.target), np.inf)
    stale_at[is_sound & workers.is_cold] = -np.inf
    worker, is_concerned = draws.worker.take(rows), np.zeros(workers.capacity, bool)
    is_concerned[worker.compress(draws.at.take(rows) < stale_at.take(worker))] = True
    if may_move.any():
        is_concerned[worker.compress(may_move.take(draws.job.take(rows)))] = True
    if not len(rows := rows.compress((is_concerned & (busy > slots)).take(worker))):
        return

    # A worker starts its most urgent grants first, and then its earliest. So these are from its last.
    rows = rows[np.lexsort((-draws.at[rows], draws.urgency[rows], draws.worker[rows]))]
    worker = draws.worker[rows]
    ahead = busy[worker] - 1 - ranks(worker)  # the draws that have or get a slot before it
    has_no_slot = ahead >= slots[worker]
    is_needed = is_sound[worker] & (ahead < workers.target[worker]) & (busy > workers.target)[worker]
    is_wanted = has_no_slot & (draws.at[rows] < stale_at[worker] - pace.mean_s(state) * is_needed)
    if len(at := where(has_no_slot & ~is_wanted & may_move[draws.job[rows]])):
        audience = queues[draws.job[rows[at]]]
        order = np.lexsort((-ahead[at] / np.maximum(workers.slots[worker[at]], 1), audience))
        is_wanted[at[order]] = ranks(audience[order]) < idle[audience[order]]
    draws.is_recalled[rows[is_wanted]] = True
    draws.owe(rows[is_wanted], Do.RECALL)


def finish(state: State, has_backlog: bool, now: float) -> Finishing:
    """Hurry each job's last draws, and close without them if it can."""
    draws, jobs = state.draws, state.jobs
    is_dealt = (jobs.left > jobs.undealt) & (jobs.undealt == jobs.kept_back)
    is_last = is_dealt & (
        jobs.left - jobs.undealt <= (LAST_DRAWS_WITH_BACKLOG if has_backlog else LAST_DRAWS)
    )
    # No scores scatter by more than half of their range.
    may_spare = is_dealt & (jobs.left < MAX_SHIFT * np.sqrt(jobs.size) / 2) & (jobs.left != jobs.unspared)
    if not (is_ending := is_last | may_spare).any():
        return Finishing()
    rows = where(is_ending.take(draws.job))
    rows = rows[draws.phase[rows] == OPEN]
    job, owed = draws.job[rows], draws.owed[rows]
    hurried = rows[is_last[job] & ~draws.is_hurried[rows] & (owed != Do.RECALL.value)]
    draws.is_hurried[hurried] = True
    draws.owe(hurried[draws.owed[hurried] == 0], Do.HURRY)

    due_at = _give_up_overdue(state, rows[may_spare[job] & (draws.told[rows] == Happened.STARTED.value)], now)
    return Finishing(*due_at, rows[is_last[job] & (draws.phase[rows] == OPEN)])


def awaited_seats(state: State, rows: Array) -> list[tuple[int, int]]:
    """The link and the seat of each of these draws that is all that its job has left."""
    draws, workers = state.draws, state.workers
    rows = rows[(state.jobs.left[draws.job[rows]] == 1) & (draws.seat[rows] != NO_SEAT)]
    rows = rows[workers.is_linked[draws.worker[rows]]]
    return list(zip(workers.link[draws.worker[rows]].tolist(), draws.seat[rows].tolist(), strict=True))


def _give_up_overdue(state: State, rows: Array, now: float) -> tuple[float, float]:
    """Of these running draws, if they are all that their job has left. Returns the times of a `Finishing`."""
    draws, jobs, workers, worker = state.draws, state.jobs, state.workers, state.draws.worker[rows]
    # A hurried draw's end would have been heard, so it has run on since its worker's last frame.
    sent_at = workers.clock_s[worker] + np.nan_to_num(workers.offset_s[worker])
    most_s = (workers.beat_s[worker] + state.turn_s) * (draws.is_hurried[rows] & (draws.owed[rows] == 0))
    since_s = np.minimum(now - sent_at, most_s)
    ages_s, groups = (draws.age[rows] + since_s) / workers.slowness[worker], state.group_rows(rows)
    is_near = ages_s + AHEAD_S > state.overdue.earliest_s(groups)
    is_ready = np.bincount(draws.job[rows], is_near, jobs.capacity) == jobs.left
    if not len(at := where(is_ready[draws.job[rows]])):
        return math.inf, math.inf
    rows, waits_s, own_s = (
        rows[at],
        np.full(jobs.capacity, -math.inf),
        state.overdue.age_s(groups[at]) - ages_s[at],
    )
    np.maximum.at(waits_s, draws.job[rows], own_s)
    for one in where(np.isfinite(waits_s) & (waits_s < 0)).tolist():
        own = rows[draws.job[rows] == one]
        if _can_spare(state, one, draws.group[own]):
            ending.give_up(state, ending.lose(state, own, Cause.OVERDUE, now))
        else:
            jobs.unspared[one] = len(own)
    waits_s[waits_s < 0] = math.inf
    due_at = now + float(waits_s.min())
    waits_s[draws.job[rows[own_s * workers.slowness[worker[at]] > (most_s - since_s)[at]]]] = math.inf
    return due_at, now + float(waits_s.min())


def _can_spare(state: State, job: int, unknown: Array) -> bool:
    """Whether unknown draws of these groups could hardly move any metric, there or in the whole job.

    The standard error is that of independent rollouts. Tasks that differ only make the true one larger.
    """
    moments, spec, size = state.moments, state.jobs.spec[job], state.jobs.size[job]
    own, shape = moments.rows_of(np.array([job])), (-1, state.jobs.metrics[job])
    count, total, squares, blanks = (
        np.vstack([parts := one[own].reshape(shape), parts.sum(0)])
        for one in (moments.count, moments.total, moments.squares, moments.blanks)
    )
    ranges = [(spec.metric_ranges or {})[name] for name in spec.metric_names] or [spec.value_range]
    if spec.close == "hold" or not (all(ranges) or state.jobs.is_pass_fail[job]):
        return False
    if state.has_shard_workers and not spec.most_rollouts and spec.weighting != "shards":
        return False  # a shard that still runs may have any number of rollouts
    if size - blanks[-1].max() - len(unknown) < spec.min_coverage * size:
        return False
    missing = np.append(np.bincount(unknown, minlength=len(count) - 1), len(unknown))[:, None]
    spread = np.sqrt(np.maximum(squares - total**2 / np.maximum(count, 1), 0))  # the error, times the count
    widths = np.array([one[1] - one[0] if one else 1 for one in ranges])
    return bool(((missing == 0) | (missing * widths < MAX_SHIFT * spread)).all())
