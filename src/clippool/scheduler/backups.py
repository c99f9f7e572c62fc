"""When a running draw gets a copy, and when a copy's score ends the draws before it.

| Purpose | The copy is of | It counts |
|---|---|---|
| REPLICA | Every draw, under `replicate` | If the draws before it are lost |
| RESERVE | A young draw whose worker has missed a beat, in the job's last wave | Likewise |
| HUNG | A draw that outlasts half of the deadline, and others by far | Or just before the deadline |
| HUNG | A draw whose worker looks slow, in the last wave | Likewise |
| RACE | One of the last draws of a `seeded` job, which outlasts the others | If it ends first |
| CHECK | A finished rollout of a `seeded` job | Never. It must give the same scores |

A draw that a later one overtakes is saved as `overdue`, which shows if the job then proves not to be seeded.
"""

import numpy as np

from clippool.model.causes import Cause
from clippool.model.changes import Loaded
from clippool.scheduler import copies, ending, runs
from clippool.scheduler.columns import Array, grouped, ranks, totals, where
from clippool.scheduler.lengths import Running, start_of
from clippool.scheduler.state import State
from clippool.scheduler.tables import CHECK, HUNG, NO_SCORE, OPEN, RACE, RESERVE
from clippool.wire.fleet import Do

RACED_SHARE, RACED_SHARDS = 0.03, 4
USUAL_SHARE = 0.9  # of the finished draws, which one must outlast to be raced
YOUNG_S = 15.0  # beside a longer draw, the wait for a silent worker is not worth a false alarm
LAST_CALL_S, LAST_CALL_SHARE = 2.0, 0.1  # before the deadline, or of it


def describe(state: State, job: int, loaded: Loaded) -> None:
    jobs, spec = state.jobs, loaded.spec
    jobs.copies[job] = spec.policy.copies
    jobs.is_granted_whole[job] = spec.policy.kind in ("replicate", "parity")
    jobs.races[job] = max(RACED_SHARE * jobs.size[job], RACED_SHARDS * jobs.per_shard[job])


def _may_race(state: State) -> Array:
    jobs = state.jobs
    return jobs.is_seeded & jobs.may_hedge & (jobs.unconfirmed <= 0) & (jobs.undealt == jobs.kept_back)


def review(state: State, running: Running, now: float) -> None:
    """Asks for copies."""
    draws, jobs, is_missing = state.draws, state.jobs, copies.are_missing(state) & (state.workers.busy > 0)
    is_late = now > jobs.ends_at - jobs.deadline_s / 2
    may_race = _may_race(state) & (jobs.races > 0)
    is_doubted = state.workers.is_odd & (state.workers.slowness == 1)
    if not (is_missing.any() or is_doubted.any() or is_late.any() or may_race.any()):
        return
    at = where((is_missing | is_doubted).take(running.worker) | _of_jobs(state, running, is_late | may_race))
    at = at.compress(draws.phase.take(running.rows.take(at)) == OPEN)
    rows, age_s, group = running.rows[at], running.age_s[at], running.group[at]
    job = draws.job[rows]
    is_young = (age_s < YOUNG_S) & (draws.deaths[rows] == 0)  # or its copy might kill another worker
    is_last_wave = jobs.may_hedge & runs.are_in_last_wave(state) & (jobs.copies == 1)
    worker = running.worker[at]
    may_copy = is_last_wave[job] & ~(state.workers.runs_shards[worker] & (jobs.per_shard[job] > 1))
    copies.ask(state, rows[is_missing[worker] & may_copy & is_young], RESERVE)
    at = where(is_doubted[worker] & may_copy & ~draws.has_failed[rows])
    _ask_within_budget(state, rows[at[age_s[at] > _usual_s(state, group[at])]], HUNG)
    copies.ask(state, rows[jobs.may_hedge[job] & _are_hung(state, rows)], HUNG)
    at = where(may_race[job])
    _ask_within_budget(state, rows[at[age_s[at] > _usual_s(state, group[at])]], RACE)


def _of_jobs(state: State, running: Running, are_wanted: Array) -> Array | bool:
    return are_wanted.take(state.draws.job.take(running.rows)) if are_wanted.any() else False


def _ask_within_budget(state: State, rows: Array, purpose: int) -> None:
    """The oldest come first."""
    draws, jobs = state.draws, state.jobs
    rows = rows[state.families.purpose[draws.family[rows]] == 0]
    rows = rows[np.lexsort((-draws.age[rows], draws.job[rows]))]
    asked = copies.ask(state, rows[ranks(draws.job[rows]) < jobs.races[draws.job[rows]]], purpose)
    np.subtract.at(jobs.races, draws.job[asked], 1)


def _usual_s(state: State, group: Array) -> Array:
    own, place = np.unique(group, return_inverse=True)
    sums = state.groups.finished[own].cumsum(1)
    lengths_s = start_of((sums >= USUAL_SHARE * sums[:, -1:]).argmax(1) + 1)
    return np.where(sums[:, -1] > 0, lengths_s, np.inf)[place]


def _are_hung(state: State, rows: Array) -> Array:
    draws, p99_s = state.draws, state.groups.p99_s[state.group_rows(rows)]
    return draws.age[rows] > np.maximum(state.jobs.deadline_s[draws.job[rows]] / 2, 2 * p99_s)


def awaited(state: State, job: int, now: float) -> str | None:
    """For `progress.waiting_for`."""
    draws, jobs = state.draws, state.jobs
    if now < jobs.ends_at[job] - jobs.deadline_s[job] / 2:
        return None
    rows = where((draws.job == job) & (draws.phase == OPEN))
    if not len(rows := rows[_are_hung(state, rows)]):
        return None
    row = rows[draws.age[rows].argmax()]
    shard, name = draws.rollout[row] // jobs.per_shard[job], state.workers.info[draws.worker[row]].name
    return f"shard {shard}, which may be hung: a rollout of it has run for {draws.age[row]:.0f} s on {name}"


def settle(state: State, now: float) -> None:
    """Stops the draws that can no longer count, or are no longer needed."""
    draws, jobs, families = state.draws, state.jobs, state.families
    job, is_check, has_score = families.job, families.purpose == CHECK, families.best != NO_SCORE
    last_call_s = np.minimum(LAST_CALL_S + 2 * state.journal.save_s, LAST_CALL_SHARE * jobs.deadline_s)
    may_decide = _may_race(state) | (now > jobs.ends_at - last_call_s)
    is_decided, is_spare, is_recalled = np.zeros((3, families.capacity), bool)
    own = where(has_score & ~is_check)
    is_decided[own] = may_decide.take(job.take(own))
    own = where(is_check)
    checks = totals(job.take(own), families.open.take(own), jobs.capacity)
    needs_checks = jobs.is_seeded & (jobs.unconfirmed > 0) & (jobs.left > checks)
    jobs.unplanned[~needs_checks] = 0
    is_spare[own] = ~needs_checks.take(job.take(own))
    if len(spent := own.compress(is_spare.take(own) & (families.open.take(own) == 0))):
        families.free(spent)
    own = where(families.purpose == RESERVE)
    is_recalled[own] = ~copies.are_missing(state).take(families.workers[own, 0])
    is_touched = (families.has_news & ~is_check | is_decided | is_spare | is_recalled) & (families.open > 0)
    if not is_touched.any():
        return
    rows = where(is_touched.take(draws.family))
    rows = grouped(rows, draws.family[rows])
    family, number = draws.family[rows], draws.draw[rows]
    is_heard = np.zeros(families.capacity, bool)  # the draw that a reserve was for is still open
    is_heard[family[is_recalled[family] & (number == families.first[family])]] = True
    families.has_news[:], families.wanted[is_heard], families.purpose[is_recalled] = False, 0, 0
    is_needless = (number > families.best[family]) | is_heard[family] & (number > families.first[family])
    is_overtaken = is_decided[family] & ~is_needless
    if state.has_shard_workers:
        is_joined = _may_have_joined(state, rows, is_needless)
        families.has_news[family[is_joined]], is_needless = True, is_needless & ~is_joined
    if state.runs.count:  # a stop ends the whole call, so it waits until none of that is needed
        run, is_stopped = draws.run[rows], is_needless | is_overtaken
        needed = state.runs.open - totals(run, is_stopped, state.runs.capacity)
        # But a call that is overtaken gives back the rollouts that it has not begun.
        is_waiting = (draws.phase == OPEN) & (draws.told == 0) & ~draws.is_along
        is_waiting[rows[is_stopped]] = False
        waiting = totals(draws.run, is_waiting, state.runs.capacity)
        needed -= waiting * (totals(run, is_overtaken, state.runs.capacity) > 0)
        is_kept = is_stopped & (needed > 0)[run] & (run > 0)
        families.has_news[family[is_kept]] = True
        is_needless, is_overtaken = is_needless & ~is_kept, is_overtaken & ~is_kept
        # Those are retries, which `retries` keeps from a worker that has lost a draw and never scored.
        draws.has_failed[np.isin(draws.run, run[is_overtaken & (run > 0)])] = True
        losers = draws.worker[rows[is_overtaken & (run > 0)]]
        state.workers.streak[losers] = np.maximum(state.workers.streak[losers], 1)
    outrun = rows[is_needless & (jobs.copies[job[family]] > 1) & ~draws.is_follower[rows]]
    np.add.at(state.workers.owed_firsts, draws.worker[outrun], 1 / (jobs.copies[draws.job[outrun]] - 1))
    _stop(state, rows[is_needless], Cause.PREEMPTED, now)
    _stop(state, rows[is_overtaken], Cause.OVERDUE, now)


def _may_have_joined(state: State, rows: Array, which: Array) -> Array:
    """Whether each of these waits in the call of another run of its shard, which its stop would end."""
    draws, worker = state.draws, state.draws.worker[rows]
    which = which & (draws.told[rows] == 0) & (draws.owed[rows] == 0) & state.workers.is_stepwise[worker]
    if len(at := where(which & ~draws.is_follower[rows])):
        others = where((draws.phase == OPEN) & np.isin(draws.worker, worker[at]))
        others = np.setdiff1d(others, rows[which], assume_unique=True)
        calls = set(_calls_of(state, others))
        at = at[[one in calls for one in _calls_of(state, rows[at])]]
    return np.isin(np.arange(len(rows)), at)


def _calls_of(state: State, rows: Array) -> list[tuple[int, int]]:
    shards = runs.shard_keys(state, state.draws.job[rows], state.draws.rollout[rows])
    return list(zip(state.draws.worker[rows].tolist(), shards.tolist(), strict=True))


def _stop(state: State, rows: Array, cause: Cause, now: float) -> None:
    is_unsent = state.draws.owed[rows] == Do.GRANT.value
    ending.deny(state, rows[is_unsent], now)
    ending.lose(state, rows[~is_unsent], cause, now)
