"""Acts on the ends that workers have told of."""

import numpy as np

from clippool.model.causes import Cause
from clippool.scheduler import ending, lengths, loads, retries, run_ends, scores, slow, trials
from clippool.scheduler.columns import Array
from clippool.scheduler.state import State
from clippool.scheduler.tables import ENDED, OPEN, TRIAL
from clippool.wire.fleet import Do, Happened

SCORED = Happened.SCORED.value


def settle(state: State, now: float) -> None:
    draws = state.draws
    if not len(rows := draws.ended.take()):
        return
    phase = draws.phase.take(rows) * (draws.told.take(rows) >= SCORED)
    draws.owe(rows[phase == ENDED], Do.FORGET)
    rows = rows[(phase == OPEN) | (phase == TRIAL)]
    if not len(rows):
        return
    if len(unfit := scores.fail_unfit(state, rows[draws.told[rows] == SCORED])):
        run_ends.charge_along(state, unfit)
    if state.has_affinities:
        loads.note_ends(state, rows, now)
    if (is_trial := draws.phase[rows] == TRIAL).any():
        trials.judge(state, rows[is_trial], now)
        rows = rows[~is_trial]
    if state.has_shard_workers:
        rows = run_ends.settle(state, rows, now)
    is_scored = draws.told[rows] == SCORED
    if is_scored.any():
        _count(state, rows[is_scored], now)
    if not is_scored.all():
        _settle_others(state, rows[~is_scored], now)


def _count(state: State, rows: Array, now: float) -> None:
    draws, worker = state.draws, state.draws.worker[rows]
    groups, seconds, is_sound = state.group_rows(rows), draws.age[rows], ~state.workers.is_odd.take(worker)
    is_sound &= state.workers.allowance.take(worker) == np.inf
    state.workers.last_job[worker] = jobs = draws.job.take(rows)
    state.jobs.scored_at[jobs] = now
    is_timed = ~draws.is_along.take(rows)
    if state.has_affinities:
        is_timed &= ~loads.have_loaded(state, rows)
    is_sound &= is_timed
    slow.note_ended(state, lengths.Running.at(state, rows[is_timed]), is_finished=True)
    lengths.tally(state, groups[is_sound], seconds[is_sound])
    retries.note_success(state, rows, now)
    np.add.at(state.workers.shards, worker, shards := 1 / state.jobs.per_shard[draws.job[rows]])
    state.ended_shards += shards.sum()
    if (cause := draws.cause.take(rows)).any():
        cause *= (cause == Cause.ERROR.value) | (cause == Cause.TIMEOUT.value)
    ending.score(state, rows, draws.scores[rows].tolist(), cause)


def _settle_others(state: State, rows: Array, now: float) -> None:
    draws, told = state.draws, state.draws.told[rows]
    if (has_no_load := loads.have_failed(state, rows)).any():
        retries.fail_loads(state, rows[has_no_load], now)
    ending.deny(state, rows[(told == Happened.DENIED.value) & ~has_no_load], now)
    # A stop is ordered only once the loss is saved, so this one is no order of a leader's.
    ending.lose(state, rows[told == Happened.STOPPED.value], Cause.UNACCOUNTED, now)
    if len(handed_back := rows[told == Happened.HANDED_BACK.value]):
        retries.hand_back(state, handed_back, now)
    has_failed = told == Happened.FAILED.value
    rows = rows[is_lost := has_failed | (told == Happened.LOST.value)]
    has_failed, cause = has_failed[is_lost], draws.cause[rows]
    is_preempted = ~has_failed & (cause == Cause.PREEMPTED.value)
    is_shared = ~has_failed & (
        cause == Cause.CRASHED.value
    )  # any draw of its process may have been the cause
    draws.deaths[rows[is_shared]] += 1
    is_own = ~(is_preempted | is_shared)
    ending.lose(state, rows[~is_own], cause[~is_own], now)
    if is_own.any():
        cause = np.where(
            (cause == Cause.CRASHED.value) | (cause == Cause.TIMEOUT.value), cause, Cause.ERROR.value
        )
        retries.fail(state, rows[is_own], cause[is_own], now, may_score=has_failed[is_own])
