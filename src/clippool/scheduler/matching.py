"""Matches the draws that workers say they hold with those that the jobs' tables list as open.

A `Hello` and a job may come in either order, so a draw waits as CLAIMED or LISTED until both have come.
"""

import numpy as np

from clippool.model.causes import Cause
from clippool.scheduler import ending
from clippool.scheduler.columns import Array, are_first, distinct, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, CLAIMED, ENDED, LISTED, NO_SESSION, OPEN, UNREAD
from clippool.wire.fleet import Do

_FROM_TABLE = (
    *("generation", "group", "rerun", "failures", "deaths", "has_failed"),
    *("is_recorded", "family", "is_follower"),
)


def match(state: State, now: float) -> None:
    draws, workers = state.draws, state.workers
    claimed, listed = state.in_phase(CLAIMED), state.in_phase(LISTED)
    claimed = claimed[state.jobs.stage[draws.job[claimed]] != UNREAD]
    listed = listed[workers.session[draws.worker[listed]] != NO_SESSION]
    state.must_match = False
    if len(claimed) and len(listed):
        _pair(state, np.concatenate([listed, claimed]))
        claimed, listed = claimed[draws.phase[claimed] == CLAIMED], listed[draws.phase[listed] == LISTED]
    if len(claimed):
        _turn_away(state, claimed)
    if len(listed):
        _deny_omitted(state, listed, now)


def _pair(state: State, rows: Array) -> None:
    """They are sorted by a hash that no worker can foresee, with the listed one of each pair first."""
    draws, keys = state.draws, np.zeros(len(rows), np.uint64)
    names = [draws.worker, draws.job, draws.rollout, draws.draw, draws.session]
    for column, factor in zip(
        names, state.random.integers(2**64, size=len(names), dtype=np.uint64), strict=True
    ):
        keys += column.take(rows).astype(np.uint64) * factor
    order = (keys << np.uint64(1) | (draws.phase.take(rows) == CLAIMED)).argsort()
    at = where(~are_first(keys.take(order)))
    listed, claimed = rows.take(order.take(at - 1)), rows.take(order.take(at))
    is_pair = (draws.phase.take(listed) == LISTED) & (draws.phase.take(claimed) == CLAIMED)
    for column in names:
        is_pair &= column.take(listed) == column.take(claimed)
    listed, claimed = listed.compress(is_pair), claimed.compress(is_pair)
    for name in _FROM_TABLE:
        column = getattr(draws, name)
        column[claimed] = column[listed]
    draws.phase[claimed], draws.at[claimed] = OPEN, np.minimum(draws.at[claimed], draws.at[listed])
    state.enlist(claimed, draws.run[listed])
    draws.age[claimed] = np.where(
        draws.is_busy[claimed], np.fmax(draws.age[claimed], draws.age[listed]), draws.age[claimed]
    )
    draws.aged.add(claimed)
    draws.ended.add(claimed[~draws.is_busy[claimed]])
    state.drop(listed)


def _turn_away(state: State, rows: Array) -> None:
    """They have ended or are void, unless a later leader granted them. So they await proof that none has."""
    draws, jobs = state.draws, distinct(state.draws.job[rows])
    draws.phase[rows], draws.number[rows] = ENDED, state.journal.number
    draws.owe(rows, np.where(draws.is_busy[rows], Do.STOP.value, Do.FORGET.value))
    state.journal.probe(jobs[(state.jobs.stage[jobs] == ACTIVE) & ~state.jobs.is_replay[jobs]])


def _deny_omitted(state: State, rows: Array, now: float) -> None:
    """A grant of an earlier session never arrived. One of this session was ours, and was never sent."""
    draws, workers = state.draws, state.workers
    worker = draws.worker[rows]
    is_later = draws.session[rows] > workers.session[worker]
    for stale in distinct(worker[is_later]).tolist():
        state.hang_up(stale)
    rows = rows[~is_later & workers.has_told_all[worker]]
    # A worker that offers no slot, as through its peers, would be granted its run's next rollout for ever.
    run = draws.run[rows][workers.slots[draws.worker[rows]] == 0]
    state.runs.is_broken[run.compress(run)] = True
    has_begun = draws.age[rows] > 0
    ending.deny(state, rows[~has_begun], now)
    ending.lose(state, rows[has_begun], Cause.UNACCOUNTED, now)
