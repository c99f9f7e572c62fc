"""Notes what placed frames say of their workers and draws. What follows from that is decided in the turn."""

import numpy as np

from clippool.cell import pace
from clippool.cell.columns import Array, are_first, cut, objects, where
from clippool.cell.frames import Frames
from clippool.cell.state import State
from clippool.model.causes import Cause
from clippool.model.limits import MAX_DEADLINE_S
from clippool.wire.fleet import Do, Happened
from clippool.wire.work import MAX_RETRY_S

STARTED, DENIED = Happened.STARTED.value, Happened.DENIED.value
DRIFT = 0.05  # of the time that passes: how fast a lasting delay comes to be taken for a worker's usual one
LEAST_AGE_S = 1e-6  # of a draw that was heard to start


def hear(state: State, frames: Frames, worker: Array, order: Array, now: float) -> None:
    """The arguments are as `sessions.place` returns them."""
    workers, draws = state.workers, state.draws
    last = order[are_first(worker[order][::-1])[::-1]]
    heard, heads = worker[last], frames.heads[last]
    passed_s = np.minimum(now - workers.heard_at[heard], MAX_DEADLINE_S)
    offset_s = now - heads["clock_s"]
    workers.offset_s[heard] = np.minimum(workers.offset_s[heard] + DRIFT * passed_s, offset_s)
    state.lag_s = np.sort(offset_s - workers.offset_s[heard]).item((len(heard) - 1) // 2)
    workers.frames[heard], workers.clock_s[heard] = heads["number"].astype(np.int64) + 1, heads["clock_s"]
    workers.heard_at[heard], workers.listened_s[heard] = now, state.listened_s
    workers.asked_at[heard[~workers.is_unanswered[heard]]] = now
    workers.slots[heard], workers.is_unanswered[heard] = heads["slots"], True

    rows = state.seated(heard)
    rows = rows.compress(draws.told[rows] <= STARTED)
    earlier_s = draws.age[rows]
    _hear_events(state, frames, worker)
    own, told = draws.worker[rows], draws.told[rows]
    running = rows.compress(is_running := told == STARTED)
    age_s = workers.clock_s[own.compress(is_running)] - draws.began[running]
    draws.age[running], draws.is_aged[rows] = age_s.clip(LEAST_AGE_S, MAX_DEADLINE_S), True
    is_new = workers.frames[own] > 1  # a session's first frame tells of an unknown span of time
    ages_s = draws.age[rows]
    ran_s = np.maximum(ages_s - earlier_s, 0) * is_new
    pace.note(state, heard, passed_s, own, ages_s, ran_s, (told > STARTED) & (told != DENIED) & is_new, now)
    state.heard_at = now
    if heads["is_leaving"].any():
        _leave(state, heard[heads["is_leaving"]])


def _hear_events(state: State, frames: Frames, worker: Array) -> None:
    """An event of an empty seat, or of one that has ended, says nothing."""
    draws, seats, events, own = state.draws, state.seats, frames.events, worker[frames.frame]
    at = where(events["seat"] < seats.size[own])
    rows = seats.draw[seats.first[own[at]] + events["seat"][at]]
    at, rows = at[rows > 0], rows[rows > 0]
    kind, seconds = events["kind"][at], events["seconds"][at]

    starts = where((kind == STARTED) & (draws.told[rows] == 0))
    draws.told[rows[starts]] = STARTED
    draws.began[rows[starts]] = frames.heads["clock_s"][frames.frame[at[starts]]] - seconds[starts]

    ends = where((kind > STARTED) & (draws.told[rows] <= STARTED))
    ends = ends[rows[ends].argsort(kind="stable")]
    ends = ends[are_first(rows[ends])]
    at, rows, kind, seconds = at[ends], rows[ends], kind[ends], seconds[ends]
    kind[(kind == DENIED) & (draws.told[rows] == STARTED)] = Happened.STOPPED  # a start cannot be taken back
    draws.told[rows], draws.age[rows], draws.cause[rows] = kind, seconds, events["cause"][at]
    draws.retry_s[rows] = np.fmin(np.fmax(events["retry_s"][at], 0), MAX_RETRY_S)
    draws.uri_bytes[rows] = events["uri_bytes"][at]
    draws.scores[rows] = objects(cut(frames.data, frames.scores_at[at], frames.score_bytes[at]))
    draws.text[rows] = objects(cut(frames.data, frames.text_at[at], frames.text_bytes[at]))
    state.vacate(rows)


def _leave(state: State, leaving: Array) -> None:
    """They have told of every draw that they began, so the other grants never will."""
    draws, workers = state.draws, state.workers
    workers.has_left[leaving], workers.slots[leaving], workers.target[leaving] = True, 0, 0
    unsent = where(draws.owed == Do.GRANT.value)
    unsent = unsent[workers.has_left[draws.worker[unsent]]]
    rows = np.concatenate([state.seated(leaving), unsent])
    rows = rows[draws.told[rows] <= STARTED]
    draws.told[rows] = np.where(draws.told[rows], Happened.LOST, DENIED)
    draws.cause[rows] = Cause.PREEMPTED
    state.vacate(rows)
