"""Lets a worker of many tasks *rest* from each that has no job: it then sends that one a frame only seldom.

It is granted nothing until it has been heard again, so a rest can cost a new job a round trip, but no draw.
"""

import math

import numpy as np

from clippool.scheduler import pace
from clippool.scheduler.columns import Array
from clippool.scheduler.state import State
from clippool.wire.work import MAX_BEAT_S

WATCHED_FRAMES = 4  # for each of another worker's


def beats_s(state: State, due: Array, now: float) -> Array:
    """For the answers to these workers."""
    workers = state.workers
    if state.jobs.count:
        beat_s = pace.beat_s(state)
        own_s = np.where(workers.is_watched.take(due), max(beat_s / WATCHED_FRAMES, pace.MIN_BEAT_S), beat_s)
        return np.where(workers.busy.take(due), own_s, MAX_BEAT_S * state.stretch.times)
    rests_s = workers.rest_s.take(due)
    workers.rests_until[due] = np.where(rests_s > 0, now + rests_s, -math.inf)
    return np.maximum(rests_s, MAX_BEAT_S)


def review(state: State, now: float) -> None:
    """A rest is no silence. A job ends it, by an answer that is repeated until its worker is heard."""
    workers = state.workers
    if not workers.rest_s.any():
        return
    workers.listened_s[workers.rests_until > now] = state.listened_s
    if state.jobs.count:
        np.minimum(workers.rests_until, now, out=workers.rests_until)
        workers.is_unanswered |= workers.is_linked & (workers.heard_at <= workers.rests_until)


def may_all_rest(state: State) -> bool:
    return not state.jobs.count and np.count_nonzero(state.workers.rest_s) == state.workers.count
