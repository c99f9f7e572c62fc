"""Notes what placed frames say of their workers and draws. What follows from that is decided in the turn."""

import numpy as np

from clippool.model.causes import Cause
from clippool.model.limits import MAX_DEADLINE_S
from clippool.scheduler import limits, pace, spending
from clippool.scheduler.columns import Array, are_first, cut_objects, grouped, where
from clippool.scheduler.frames import Frames
from clippool.scheduler.state import State
from clippool.scheduler.stretch import MAX_EXTRA_S
from clippool.wire.fleet import Happened, Leaving
from clippool.wire.work import MAX_BEAT_S, MAX_RETRY_S

STARTED, DENIED = Happened.STARTED.value, Happened.DENIED.value
DRIFT = 0.05  # of the time that passes: how fast a lasting delay comes to be taken for a worker's usual one
PAUSE_S = 5.0
LEAST_AGE_S = 1e-6  # of a draw that was heard to start


def hear(state: State, frames: Frames, worker: Array, order: Array, now: float) -> None:
    """The arguments are as `sessions.place` returns them."""
    workers, draws = state.workers, state.draws
    last = order.compress(are_first(worker.take(order)[::-1])[::-1])
    heard, heads = worker.take(last), frames.heads.take(last)
    clock_s, waited_s = heads["clock_s"], np.minimum(now - workers.heard_at.take(heard), MAX_DEADLINE_S)
    workers.offset_s[heard] = offset_s = np.minimum(workers.offset_s[heard] + DRIFT * waited_s, now - clock_s)
    state.lag_s = np.sort(now - clock_s - offset_s).item((len(heard) - 1) // 2)
    is_next = workers.frames.take(heard) > 0  # a session's first frame tells of an unknown span of time
    span_s = np.where(is_next, clock_s - workers.clock_s.take(heard), 0)
    workers.frames[heard], workers.clock_s[heard] = heads["number"].astype(np.int64) + 1, clock_s
    workers.returned_at[heard.compress((waited_s > PAUSE_S) & (waited_s < MAX_DEADLINE_S))] = now
    workers.heard_at[heard], workers.listened_s[heard] = now, state.listened_s
    if state.stretch.review(state.lag_s, len(state.link_rows), now):  # a longer beat is no silence
        workers.listened_s[heard] += np.clip(workers.beat_s.take(heard) - MAX_BEAT_S, 0, MAX_EXTRA_S)
    workers.asked_at[heard.compress(~workers.is_unanswered.take(heard))] = now
    workers.slots[heard], workers.is_unanswered[heard] = heads["slots"], True
    if state.drains.names:
        state.drains.enforce(heard, heard.compress(~is_next))
    if frames.readings:
        spending.hear(state, frames.readings, worker)
    ended, last_s = _hear_events(state, frames, worker)

    rows, sizes = state.seats.draw.take(state.seats.rows_of(heard)), state.seats.size.take(heard)
    draws.aged.add(rows)
    running = where(draws.told.take(rows) == STARTED)
    ends = running.searchsorted(sizes.cumsum())
    rows, counts = rows.take(running), np.diff(ends, prepend=0)
    ages_s = np.minimum(
        np.maximum(clock_s.repeat(counts) - draws.began.take(rows), LEAST_AGE_S), draws.most_age.take(rows)
    )
    draws.age[rows] = ages_s.astype(np.float32)
    if state.has_shard_workers:
        timed = where(~draws.is_along.take(rows))
        ages_s, counts = ages_s.take(timed), np.diff(ends := timed.searchsorted(ends), prepend=0)
    ran_s = np.diff(np.append(0, np.minimum(ages_s, span_s.repeat(counts)).cumsum()).take(ends), prepend=0)
    if not is_next.all():
        sums_s = np.diff(np.append(0, ages_s.cumsum()).take(ends), prepend=0)
        pace.presume(state, heard[~is_next], counts[~is_next], sums_s[~is_next])
    own = heard.searchsorted(ended)
    ends, last_s = np.bincount(own, minlength=len(heard)), np.bincount(own, last_s, len(heard))
    pace.note(state, heard, waited_s, ends * is_next, ran_s + last_s * is_next, ages_s.max(initial=0), now)
    state.heard_at = now
    if heads["leaving"].any():
        workers.has_notice[heard] |= heads["leaving"] > 0
        if len(gone := heard[heads["leaving"] == Leaving.NOW.value]):
            _leave(state, gone)


def _hear_events(state: State, frames: Frames, worker: Array) -> tuple[Array, Array]:
    """Returns the worker of each draw that ran and has ended, and how long it ran since its last frame.

    An event of an empty seat, or of one that has ended, says nothing.
    """
    draws, seats, events, own = state.draws, state.seats, frames.events, worker.take(frames.frame)
    if not len(at := where(events["seat"] < seats.size.take(own))):
        return at, at
    rows = seats.draw.take(seats.first.take(own.take(at)) + events["seat"][at])
    told, kind = draws.told.take(rows), events["kind"][at] * (rows > 0)

    is_new = told == 0
    if state.has_shard_workers:  # what ran until then was a generator's set-up
        is_new |= (told == STARTED) & draws.is_along.take(rows) & ~frames.is_along.take(at)
    starts = where((kind == STARTED) & is_new)
    begun, places = rows.take(starts), at.take(starts)
    draws.told[begun], draws.is_along[begun] = STARTED, frames.is_along.take(places)
    draws.began[begun] = frames.heads["clock_s"][frames.frame.take(places)] - events["seconds"][places]
    if events["cause"].any():
        kept = where((kind == STARTED) & (told <= STARTED) & (events["cause"][at] > 0))
        own_events = events.take(at.take(kept))
        draws.most_age[rows.take(kept)] = np.maximum(own_events["seconds"], LEAST_AGE_S)
        draws.cause[rows.take(kept)] = own_events["cause"]
        draws.retry_s[rows.take(kept)] = np.fmax(own_events["retry_s"], 0)

    ends = where((kind > STARTED) & (told <= STARTED))
    ends = grouped(ends, rows.take(ends))
    ends = ends.compress(are_first(rows.take(ends)))
    at, rows, kind = at.take(ends), rows.take(ends), kind.take(ends)
    events, earlier_s = events.take(at), draws.age.take(rows)
    is_taken_back = (kind == DENIED) & (draws.told.take(rows) == STARTED)
    kind[is_taken_back] = Happened.STOPPED
    if len(brief := where(draws.told.take(rows) == 0)):
        draws.began[rows[brief]] = frames.heads["clock_s"][frames.frame[at[brief]]] - events["seconds"][brief]
    draws.told[rows], draws.age[rows], draws.cause[rows] = kind, events["seconds"], events["cause"]
    draws.retry_s[rows] = np.fmin(np.fmax(events["retry_s"], 0), MAX_RETRY_S)
    draws.uri_bytes[rows], draws.is_along[rows] = events["uri_bytes"], frames.is_along.take(at)
    draws.scores[rows] = cut_objects(frames.data, frames.scores_at.take(at), frames.score_bytes.take(at))
    draws.text[rows] = cut_objects(frames.data, frames.text_at.take(at), frames.text_bytes.take(at))
    spending.hold_receipts(state, rows)
    if state.limits.count:
        limits.hear(state, np.concatenate([begun, rows[brief[kind[brief] != DENIED]]]), rows)
    state.vacate(rows)
    draws.ended.add(rows)
    has_run = (kind != DENIED) & ~frames.is_along.take(at)
    return own.take(at.compress(has_run)), np.maximum(events["seconds"] - earlier_s, 0).compress(has_run)


def _leave(state: State, leaving: Array) -> None:
    """They have told of every draw that they began, so the other grants never will."""
    draws, workers, unsent = state.draws, state.workers, state.unsent()
    workers.has_left[leaving], workers.slots[leaving], workers.target[leaving] = True, 0, 0
    rows = np.concatenate([state.seated(leaving), unsent[workers.has_left[draws.worker[unsent]]]])
    rows = rows[draws.told[rows] <= STARTED]
    draws.told[rows] = np.where(draws.told[rows], Happened.LOST, DENIED)
    draws.cause[rows] = Cause.PREEMPTED
    state.vacate(rows)
    draws.ended.add(rows)
