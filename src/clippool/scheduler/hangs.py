"""The time limit on a draw. Nothing tells a hang from a long draw, so a learnt limit is generous."""

import numpy as np

from clippool.model.causes import Cause
from clippool.scheduler import ending, lengths, retries, runs
from clippool.scheduler.columns import Array, are_first, grouped, where
from clippool.scheduler.lengths import Running
from clippool.scheduler.retries import PATIENCE
from clippool.scheduler.state import State
from clippool.scheduler.tables import JOB_MARKS, OPEN

MIN_LIMIT_S = 60.0
TIMES_P99, TIMES_P99_WITH_NO_RANGE = 30, 100  # with no range, an unknown draw has no bound
FEW_DRAWS, FEW_SHARE = 2, 0.1
GRACE_S = 5.0
WAITING_TIMES = 4  # its declared limit, for which a worker lets a rollout wait for others
UNPROVEN_TIMES_P99 = 10
SLOWING_DRAWS = 4


def review(state: State, running: Running, now: float) -> None:
    draws, jobs, groups = state.draws, state.jobs, state.groups
    least_s = np.where(groups.timeout_s > 0, groups.timeout_s + GRACE_S, MIN_LIMIT_S)
    at = where(running.age_s > least_s.take(running.group))
    if not len(at := at[draws.phase[running.rows[at]] == OPEN]):
        return
    rows, group, age_s = running.rows[at], running.group[at], running.age_s[at]
    job, declared_s = draws.job[rows], groups.timeout_s[group]
    patience_s, is_learnt = PATIENCE * jobs.deadline_s[job], declared_s == 0
    # Its worker enforces a declared limit, and knows what to charge. This is for one that fails to.
    backstop_s = WAITING_TIMES * declared_s + 2 * jobs.cleanup_s[job] + GRACE_S
    backstop_s[state.workers.runs_shards[draws.worker[rows]] | (jobs.block_size[job] > 1)] = np.inf
    # One that has finished no draw of the job may hang them all, so a rerun must still fit the deadline.
    is_proven = state.workers.has_scored[draws.worker[rows], job % JOB_MARKS]
    most_s = np.where(is_proven, np.inf, np.maximum(patience_s, UNPROVEN_TIMES_P99 * groups.p99_s[group]))
    is_hung = age_s > np.where(
        is_learnt, np.minimum(_learnt_limits_s(state, running, at), most_s), backstop_s
    )

    # A group with no finished draw has no limit. One draw is restarted, in case its rerun gives one.
    is_blind = is_learnt & (groups.count[group] == 0)
    probes = where(is_blind & ~groups.is_probed[group] & (jobs.max_attempts[job] > 1) & (age_s > patience_s))
    probes = grouped(probes, group[probes])
    is_hung[probes[are_first(group[probes])]] = groups.is_probed[group[probes]] = True
    if is_hung.any():
        # Draws that get the declared score may have been only slow, until one outlasts the job's patience.
        np.add.at(groups.hung, group[is_scored := is_hung & is_learnt & jobs.on_timeout[job].astype(bool)], 1)
        _note_slowing(state, group[is_scored], age_s[is_scored], now)
        groups.was_waited_for[group[is_hung & (age_s > patience_s)]] = True
        # A worker may still be setting up for its first draw of the job, or may have been paused.
        is_proven &= state.workers.returned_at[draws.worker[rows]] < draws.at[rows]
        may_score = is_learnt & ~is_blind & is_proven
        may_score &= _are_single(state, rows)
        _time_out(state, rows[is_hung], may_score[is_hung], now)


def _are_single(state: State, rows: Array) -> Array:
    """Whether each is one rollout. Nothing says which of several has hung."""
    jobs, workers, job, worker = state.jobs, state.workers, state.draws.job[rows], state.draws.worker[rows]
    is_alone = (jobs.block_size[job] == 1) & (workers.is_stepwise[worker] | (jobs.per_shard[job] == 1))
    return np.where(workers.runs_shards[worker], is_alone, jobs.block_size[job] <= 1)


def _note_slowing(state: State, group: Array, age_s: Array, now: float) -> None:
    """If none finishes, and even a draw that began since the first time-out is stopped, all have slowed."""
    groups = state.groups
    new = group[(groups.streak[group] == 0) | (groups.count[group] != groups.streak_count[group])]
    groups.streak[new], groups.streak_at[new], groups.streak_count[new] = 0, now, groups.count[new]
    np.add.at(groups.streak, group, 1)
    is_slowed = (groups.streak[group] >= SLOWING_DRAWS) & (now - age_s >= groups.streak_at[group])
    groups.finished[group[is_slowed]] = 0
    lengths.tally(state, group[is_slowed], age_s[is_slowed])


def _learnt_limits_s(state: State, running: Running, at: Array) -> Array:
    """A limit doubles with each failure, and the last try is patient."""
    jobs, groups, group = state.jobs, state.groups, running.group[at]
    job, failures = state.draws.job[running.rows[at]], state.draws.failures[running.rows[at]]
    times = np.where(jobs.has_range[job], TIMES_P99, TIMES_P99_WITH_NO_RANGE)
    limits_s = np.maximum(times * groups.p99_s[group], MIN_LIMIT_S) * 2.0 ** np.minimum(failures, 30)
    # If many draws are far older than the finished ones, they are likely a slow kind of outcome.
    outlasting = np.bincount(running.group, running.age_s > 2 * groups.p99_s.take(running.group))[group]
    outlasting += groups.hung[group] * ~groups.was_waited_for[group]
    is_patient = outlasting > np.maximum(FEW_SHARE * groups.count[group], FEW_DRAWS)
    is_patient |= failures >= jobs.max_attempts[job] - 1
    found: Array = np.maximum(limits_s, PATIENCE * jobs.deadline_s[job] * is_patient)
    return found


def _time_out(state: State, rows: Array, may_score: Array, now: float) -> None:
    for row in rows.tolist():
        state.draws.text[row] = b"hung: no score for %.0f s" % state.draws.age[row]
    others = runs.companions(state, rows)
    retries.fail(state, rows, np.full(len(rows), Cause.TIMEOUT.value), now, may_score=may_score)
    ending.lose(state, others, Cause.TIMEOUT, now)
