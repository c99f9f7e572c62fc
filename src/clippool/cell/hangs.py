"""The time limit on a draw. Nothing tells a hang from a long draw, so a learnt limit is generous."""

import numpy as np

from clippool.cell import retries
from clippool.cell.columns import Array, are_first, grouped, where
from clippool.cell.lengths import Running
from clippool.cell.retries import PATIENCE
from clippool.cell.state import State
from clippool.cell.tables import OPEN
from clippool.model.causes import Cause

MIN_LIMIT_S = 60.0
TIMES_P99, TIMES_P99_WITH_NO_RANGE = 30, 100  # with no range, an unknown draw has no bound
FEW_DRAWS, FEW_SHARE = 2, 0.1
GRACE_S = 5.0


def review(state: State, running: Running, now: float) -> None:
    draws, jobs, groups = state.draws, state.jobs, state.groups
    least_s = np.where(groups.timeout_s > 0, groups.timeout_s + GRACE_S, MIN_LIMIT_S)
    at = where(running.age_s > least_s.take(running.group))
    if not len(at := at[draws.phase[running.rows[at]] == OPEN]):
        return
    rows, group, age_s = running.rows[at], running.group[at], running.age_s[at]
    job, declared_s = draws.job[rows], groups.timeout_s[group]
    patience_s, is_learnt = PATIENCE * jobs.deadline_s[job], declared_s == 0
    # Its worker enforces a declared limit, and gives the rollout's set-up as long again.
    backstop_s = 2 * (declared_s + jobs.cleanup_s[job]) + GRACE_S
    is_hung = age_s > np.where(is_learnt, _learnt_limits_s(state, running, at), backstop_s)

    # A group with no finished draw has no limit. One draw is restarted, in case its rerun gives one.
    is_blind = is_learnt & (groups.count[group] == 0)
    probes = where(is_blind & ~groups.is_probed[group] & (jobs.max_attempts[job] > 1) & (age_s > patience_s))
    probes = grouped(probes, group[probes])
    is_hung[probes[are_first(group[probes])]] = groups.is_probed[group[probes]] = True
    if is_hung.any():
        # Draws that get the declared score may have been only slow, until one outlasts the job's patience.
        np.add.at(groups.hung, group[is_hung & is_learnt & jobs.on_timeout[job].astype(bool)], 1)
        groups.was_waited_for[group[is_hung & (age_s > patience_s)]] = True
        # A worker that has finished nothing may still be setting up.
        may_score = ~is_learnt | ~is_blind & (state.workers.shards[draws.worker[rows]] > 0)
        _time_out(state, rows[is_hung], may_score[is_hung], now)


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
    retries.fail(state, rows, np.full(len(rows), Cause.TIMEOUT.value), now, may_score=may_score)
