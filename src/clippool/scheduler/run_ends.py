"""How the draws of shard functions end. A call fails once, however many draws it takes with it."""

import numpy as np

from clippool.model.causes import Cause
from clippool.scheduler import ending, hangs, lengths, loads, retries
from clippool.scheduler.columns import Array, are_first, where
from clippool.scheduler.silence import DIED
from clippool.scheduler.state import State
from clippool.scheduler.tables import NO_SEAT, OPEN
from clippool.wire.fleet import Happened

TIMES_WAIT = 10
_STALLED = b"hung: its shard function has begun no rollout for %.0f s"


def settle(state: State, rows: Array, now: float) -> Array:
    """Their workers have told of these open draws' ends. Returns those that end as any other draw does."""
    draws, runs = state.draws, state.runs
    is_early = (draws.number.take(rows) == state.journal.number) & (draws.seat.take(rows) == NO_SEAT)
    if is_early.any():  # see `ending._lose_unseated`
        draws.ended.add(rows[is_early])
        rows = rows[~is_early]
    told, run, is_along = draws.told.take(rows), draws.run.take(rows), draws.is_along.take(rows)
    is_scored, is_denied = told == Happened.SCORED.value, told == Happened.DENIED.value
    ending.count_replays(state, rows.compress(~is_denied & ~draws.is_follower.take(rows)))
    waits_s = (_waits_s(state, rows, now) - draws.age.take(rows)) * is_scored
    np.maximum.at(state.jobs.wait_s, draws.job.take(rows), waits_s)
    if runs.count:
        own = run.compress(run)
        runs.has_begun[own], runs.heard_at[own] = True, now
        np.add.at(runs.spent_s, own, draws.age.take(rows).compress(run))
        np.add.at(runs.scores, own, 1)
        runs.is_whole[run.compress(is_along & (run > 0))] = True
        runs.is_broken[run.compress(~is_scored & (run > 0))] = True
    if is_scored.all():
        return rows

    is_handed_back = is_along & (told == Happened.HANDED_BACK.value)
    ending.deny(state, rows[is_handed_back], now)
    is_lost, cause = is_along & ~is_scored & ~is_denied & ~is_handed_back, draws.cause.take(rows)
    why = np.where(told == Happened.STOPPED.value, runs.cause.take(run), cause)
    has_died = state.workers.fate.take(draws.worker.take(lost := rows[is_lost])) == DIED
    ending.lose(state, lost, np.where(why, why, Cause.UNACCOUNTED)[is_lost], now, cut_short=has_died)
    has_failed = is_denied & (cause >= Cause.CRASHED.value) & (cause <= Cause.TIMEOUT.value)
    if (has_failed := has_failed & ~loads.have_failed(state, rows)).any():
        # A replay that fails again says nothing new of the job.
        is_replay = draws.rollout.take(rows) % state.jobs.per_shard.take(draws.job.take(rows)) > 0
        draws.has_failed[rows[has_failed & is_replay]] = True
        retries.fail(state, rows[has_failed], cause[has_failed], now, may_score=False)
    return rows.compress(~(is_handed_back | is_lost | has_failed))


def charge_along(state: State, unfit: Array) -> None:
    """A list can give unfit scores to any draws. Each counts, or they would take their tries in turn.

    Where the head has failed too, that decides the shard's last try, since it may yet be excused.
    """
    draws, is_along = state.draws, state.draws.is_along[unfit]
    rows = unfit[is_along]
    most = state.jobs.max_attempts[draws.job[rows]] - np.isin(draws.run[rows], draws.run[unfit[~is_along]])
    draws.failures[rows], draws.has_failed[rows] = np.minimum(draws.failures[rows] + 1, most), True


def review(state: State, now: float) -> None:
    """Stops the calls that hang outside their draws: in their set-up, in a replay, or after a `yield`.

    The limit is a draw's learnt one for each replay, and is far beyond any wait that has ended well.
    """
    draws, jobs, runs = state.draws, state.jobs, state.runs
    rows = where((draws.phase == OPEN) & state.workers.runs_shards.take(draws.worker))
    is_timed = (draws.told[rows] > 0) & ~draws.is_along[rows]
    is_running = np.bincount(draws.run[rows], is_timed, runs.capacity) > 0
    is_running[0] = False
    rows = rows[~is_timed & (draws.owed[rows] == 0) & ~is_running[draws.run[rows]]]
    rows = rows[~loads.are_awaited(state, rows, now)]
    if not len(rows := rows[_waits_s(state, rows, now) > hangs.MIN_LIMIT_S]):
        return
    rows = rows[np.lexsort((draws.rollout[rows], draws.run[rows]))]
    rows = rows[are_first(run := draws.run[rows]) | (run == 0)]
    job, failures, group = draws.job[rows], draws.failures[rows], state.group_rows(rows)
    lengths.review(state, lengths.Running(rows, draws.worker[rows], group, draws.age[rows], 0 * rows))
    replays = draws.rollout[rows] % jobs.per_shard[job] * ~runs.has_begun[draws.run[rows]]
    limits_s = hangs.TIMES_P99 * state.groups.p99_s[group] * (1 + replays) + TIMES_WAIT * jobs.wait_s[job]
    limits_s = np.maximum(limits_s, hangs.MIN_LIMIT_S) * 2.0 ** np.minimum(failures, 30)
    patience_s = retries.PATIENCE * jobs.deadline_s[job]
    # A worker's first call may load a model, and one that an earlier leader began may be in a long replay.
    is_adopted = runs.has_begun[draws.run[rows]] & (runs.scores[draws.run[rows]] == 0)
    is_patient = (is_adopted | (state.workers.shards[draws.worker[rows]] == 0)) & ~draws.is_next[rows]
    is_patient |= failures >= jobs.max_attempts[job] - 1
    is_hung = _waits_s(state, rows, now) > np.maximum(limits_s, patience_s * is_patient)
    if len(rows := rows[is_hung & (state.groups.timeout_s[group] == 0)]):
        draws.text[rows] = [_STALLED % one for one in _waits_s(state, rows, now).tolist()]
        runs.heard_at[draws.run[rows].compress(draws.run[rows])] = now  # its other draws will be denied
        retries.fail(state, rows, np.full(len(rows), Cause.TIMEOUT.value), now, may_score=False)


def _waits_s(state: State, rows: Array, now: float) -> Array:
    """Since each was granted, or since the last end in its run."""
    return now - np.maximum(state.draws.at.take(rows), state.runs.heard_at.take(state.draws.run.take(rows)))
