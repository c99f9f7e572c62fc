"""How the draws of shard functions end. A call fails once, however many draws it takes with it."""

import numpy as np

from clippool.cell import ending, retries
from clippool.cell.columns import Array, are_first, where
from clippool.cell.state import State
from clippool.cell.tables import OPEN
from clippool.model.causes import Cause
from clippool.wire.fleet import Happened

_STALLED = b"hung: its shard function has begun no rollout for %.0f s"


def settle(state: State, rows: Array, now: float) -> Array:
    """Their workers have told of these open draws' ends. Returns those that end as any other draw does."""
    draws, runs = state.draws, state.runs
    told, run, is_along = draws.told.take(rows), draws.run.take(rows), draws.is_along.take(rows)
    is_scored, is_denied = told == Happened.SCORED.value, told == Happened.DENIED.value
    _count_replays(state, rows.compress(~is_denied & ~draws.is_follower.take(rows)))
    if runs.count:
        own = run.compress(run)
        runs.has_begun[own], runs.heard_at[own] = True, now
        runs.is_whole[run.compress(is_along & (run > 0))] = True
        runs.is_broken[run.compress(~is_scored & (run > 0))] = True
    if is_scored.all():
        return rows

    is_handed_back = is_along & (told == Happened.HANDED_BACK.value)
    ending.deny(state, rows[is_handed_back], now)
    is_lost, cause = is_along & ~is_scored & ~is_denied & ~is_handed_back, draws.cause.take(rows)
    why = np.where(told == Happened.STOPPED.value, runs.cause.take(run), cause)
    ending.lose(state, rows[is_lost], np.where(why, why, Cause.UNACCOUNTED)[is_lost], now)
    has_failed = is_denied & (cause >= Cause.CRASHED.value) & (cause <= Cause.TIMEOUT.value)
    if has_failed.any():
        retries.fail(state, rows[has_failed], cause[has_failed], now, may_score=False)
    return rows.compress(~(is_handed_back | is_lost | has_failed))


def _count_replays(state: State, heads: Array) -> None:
    """A generator has run the rollouts before its head, and a list all that are no part of its run."""
    draws, workers, worker = state.draws, state.workers, state.draws.worker.take(heads)
    job, run = draws.job.take(heads), draws.run.take(heads)
    per_shard = state.jobs.per_shard.take(job)
    unserved = per_shard - np.maximum(state.runs.open.take(run) + state.reserved.size.take(run), 1)
    replays = np.where(workers.is_stepwise.take(worker), draws.rollout.take(heads) % per_shard, unserved)
    if (replays := replays * workers.runs_shards.take(worker)).any():
        state.journal.count_runs(job.compress(replays), replays.compress(replays))


def review(state: State, now: float) -> None:
    """Set-up and replays are no draws, so no learnt limit fits them. They may take the job's patience."""
    draws, jobs, runs, workers = state.draws, state.jobs, state.runs, state.workers
    rows = where(
        (draws.phase == OPEN) & (workers.runs_shards & (workers.busy <= workers.slots))[draws.worker]
    )
    is_running = np.bincount(draws.run[rows], draws.told[rows], runs.capacity) > 0
    is_running[0] = False
    rows = rows[(draws.told[rows] == 0) & (draws.owed[rows] == 0) & ~is_running[draws.run[rows]]]
    job, waited_s = draws.job[rows], now - np.maximum(draws.at[rows], runs.heard_at[draws.run[rows]])
    is_stalled = (waited_s > retries.PATIENCE * jobs.deadline_s[job]) & (jobs.left[job] < jobs.size[job])
    is_stalled &= (draws.failures[rows] < jobs.max_attempts[job] - 1) & (
        workers.slots[draws.worker[rows]] > 0
    )
    if len(at := where(is_stalled)):
        at = at[np.lexsort((draws.rollout[rows[at]], draws.run[rows[at]]))]
        at = at[are_first(run := draws.run[rows[at]]) | (run == 0)]
        draws.text[rows[at]] = [_STALLED % one for one in waited_s[at].tolist()]
        retries.fail(state, rows[at], np.full(len(at), Cause.TIMEOUT.value), now, may_score=False)
