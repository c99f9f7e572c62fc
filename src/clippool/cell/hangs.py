"""The time limit on a draw. Nothing tells a hang from a long draw, so a learnt limit is generous."""

import numpy as np

from clippool.cell import retries
from clippool.cell.columns import Array, are_first, grouped, where
from clippool.cell.lengths import Running
from clippool.cell.state import State
from clippool.cell.tables import OPEN
from clippool.cell.trials import PATIENCE
from clippool.model.causes import Cause

MIN_LIMIT_S = 60.0
TIMES_P99, TIMES_P99_WITH_NO_RANGE = 30, 100  # with no range, an unknown draw has no bound
FEW_DRAWS, FEW_SHARE = 2, 0.1
GRACE_S = 5.0


def review(state: State, running: Running, now: float) -> None:
    draws, jobs, groups = state.draws, state.jobs, state.groups
    at = where(running.age_s > GRACE_S)
    at = at[
        running.age_s[at] > np.where(groups.timeout_s > 0, groups.timeout_s, MIN_LIMIT_S)[running.group[at]]
    ]
    at = at[draws.phase[running.rows[at]] == OPEN]
    if not len(at):
        return
    rows, group, age_s = running.rows[at], running.group[at], running.age_s[at]
    job, declared_s, p99_s = draws.job[rows], groups.timeout_s[group], groups.p99_s[group]
    patience_s, is_learnt = PATIENCE * jobs.deadline_s[job], declared_s == 0
    # Its worker enforces a declared limit, and gives the rollout's set-up as long again.
    is_hung = ~is_learnt & (age_s > 2 * (declared_s + jobs.cleanup_s[job]) + GRACE_S)

    failures = draws.failures[rows]
    limit_s = np.maximum(
        np.where(jobs.has_range[job], TIMES_P99, TIMES_P99_WITH_NO_RANGE) * p99_s, MIN_LIMIT_S
    )
    limit_s = limit_s * 2.0 ** np.minimum(failures, 30)
    # If many draws are far older than the finished ones, they are likely a slow kind of outcome.
    outlasting = np.bincount(running.group, running.age_s > 2 * groups.p99_s[running.group])[group]
    are_many = outlasting + groups.hung[group] > np.maximum(FEW_SHARE * groups.count[group], FEW_DRAWS)
    is_patient = are_many | (failures >= jobs.max_attempts[job] - 1)
    is_hung |= is_learnt & (age_s > np.maximum(limit_s, patience_s * is_patient))

    # A group with no finished draw has no limit. One draw is restarted, in case its rerun gives one.
    is_blind = (
        is_learnt & (groups.count[group] == 0) & ~groups.is_probed[group] & (jobs.max_attempts[job] > 1)
    )
    probes = where(is_blind & (age_s > patience_s))
    probes = grouped(probes, group[probes])
    is_hung[probes[are_first(group[probes])]] = groups.is_probed[group[probes]] = True
    if is_hung.any():
        # A worker that has finished nothing may still be setting up.
        may_score = ~is_learnt | ~is_blind & (state.workers.shards[draws.worker[rows]] > 0)
        _count_scored(
            state, group[is_hung & is_learnt], rows[is_hung & is_learnt], patience_s[is_hung & is_learnt]
        )
        _time_out(state, rows[is_hung], may_score[is_hung], now)


def _count_scored(state: State, group: Array, rows: Array, patience_s: Array) -> None:
    """Those with the declared score may have been only slow, until one outlasts the job's patience."""
    hung = state.groups.hung
    np.add.at(hung, group[state.jobs.on_timeout[state.draws.job[rows]].astype(bool)], 1)
    hung[group[state.draws.age[rows] > patience_s]] = -state.jobs.size.max()


def _time_out(state: State, rows: Array, may_score: Array, now: float) -> None:
    for row in rows.tolist():
        state.draws.text[row] = b"hung: no score for %.0f s" % state.draws.age[row]
    retries.fail(state, rows, np.full(len(rows), Cause.TIMEOUT.value), now, may_score=may_score)
