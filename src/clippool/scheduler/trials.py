"""A *trial* is a draw that is marked before it starts, and never counts. So it needs no row in the table.

A slow or failing worker gets one at a time, until it shows itself sound. So does a job in an outage,
and a worker in each job that it fails. A worker may also ask for one, to test a process whose failures it
keeps back.
"""

import numpy as np

from clippool.model.causes import Cause
from clippool.model.limits import MAX_DEADLINE_S
from clippool.scheduler import ending, limits, loads, placing, retries, slow
from clippool.scheduler.affinity import TENURE
from clippool.scheduler.columns import Array, where
from clippool.scheduler.dealing import are_present, are_sound
from clippool.scheduler.lengths import bins_of
from clippool.scheduler.state import State
from clippool.scheduler.tables import ENDED, NO_SEAT, TRIAL
from clippool.wire.fleet import Do, Happened

FIRST_TRIAL, FIRST_REPLAY = 2**30, 3 * 2**29  # trials are numbered from here, and those of `replays`
QUICK_TRIALS = 3  # in a row, for a slow worker to return
QUICK_HAZARD = 1.0  # a trial is quick if half of its length has no more than this
FIRST_WAIT_S, MAX_WAIT_S = 0.25, 60.0
OUTLIVING, OUTLIVING_S = 3, 10.0  # a trial works once it is so many times as old as a failure, and more
MAX_TRIALS = 64  # that begin at one review
CANDIDATES = 16


def review(state: State, now: float) -> None:
    draws, jobs, workers = state.draws, state.jobs, state.workers
    rows = state.in_phase(TRIAL)
    rows = rows[~jobs.is_replay[draws.job[rows]]]
    is_long = draws.age[rows] > retries.PATIENCE * jobs.deadline_s[draws.job[rows]]
    is_long |= (workers.slowness[draws.worker[rows]] > 1) & ~_are_quick(state, rows)
    _rest(state, rows[is_long], now)
    job, worker = draws.job[rows], draws.worker[rows]
    failed_s = np.where(jobs.is_out[job], jobs.failed_s[job], workers.failed_s[worker])
    has_outlived = draws.age[rows] > OUTLIVING * failed_s + OUTLIVING_S
    has_outlived &= draws.age[rows] < 2 * state.groups.p99_s[state.group_rows(rows)]  # or it may hang
    retries.end_streaks(state, rows[has_outlived], now)
    # One that nothing waits for any more only costs money.
    is_awaited = jobs.is_out[job] | workers.is_failing[worker] | state.strikes.have_streaks(worker, job)
    is_awaited |= np.isin(worker, draws.worker[kept := _kept_back(state)])
    is_long |= ~is_awaited & (workers.slowness[worker] == 1)
    draws.phase[rows[is_long]] = ENDED
    draws.owe(rows[is_long], Do.STOP)
    _begin(state, rows[~is_long], now)
    _answer(state, kept, now)


def _kept_back(state: State) -> Array:
    draws = state.draws
    rows = where(draws.most_age < MAX_DEADLINE_S)
    return rows[draws.is_busy[rows] & (draws.told[rows] == Happened.STARTED.value)]


def _answer(state: State, kept: Array, now: float) -> None:
    """One trial for each process that asks. It takes the place of one of these draws, which run no more."""
    draws, jobs = state.draws, state.jobs
    asking = kept.compress(draws.retry_s.take(kept) > 0)
    asks = {(draws.worker.item(row), draws.retry_s.item(row)): draws.job.item(row) for row in asking.tolist()}
    for (worker, process), job in list(asks.items())[:MAX_TRIALS]:
        jobs.busy[job] -= (ended := np.count_nonzero((draws.job[kept] == job) & (draws.run[kept] == 0)))
        has_room = limits.room(state)[job] and jobs.left[job] > 0 and not jobs.is_replay[job]
        jobs.busy[job] += ended
        is_able = are_present(state)[worker] and placing.are_held(state, worker, job)
        if has_room and is_able and state.eligibility.matrix[state.workers.kind[worker], jobs.audience[job]]:
            draws.retry_s[asking[(draws.worker[asking] == worker) & (draws.retry_s[asking] == process)]] = 0
            _grant(state, job, worker, now)


def _begin(state: State, rows: Array, now: float) -> None:
    """Those that are due, beside these that go on."""
    draws, jobs, workers, unfit = state.draws, state.jobs, state.workers, state.strikes.unfit
    is_sound, is_present = are_sound(state), are_present(state)
    is_due = ~is_sound & (workers.busy < workers.slots)
    is_due[list(unfit)] = True
    is_due &= is_present & (workers.trial_at <= now)
    is_due[draws.worker[rows]] = False
    has_room = (jobs.left > 0) & (jobs.rests_until <= now)
    has_room[draws.job[rows[jobs.is_out[draws.job[rows]]]]] = False
    matrix = state.eligibility.matrix
    is_spare = ~workers.is_placed  # a failing worker has more to gain from a job that may work
    is_spare &= ~workers.is_failing | ~((jobs.left > 0) & ~jobs.is_out).any()
    # Between them, the jobs in outages may take a tenth of one worker's time for their loads.
    is_starved = now > jobs.rests_until + TENURE * state.load_s * np.count_nonzero(jobs.is_out)
    for job in where(has_room & jobs.is_out)[:MAX_TRIALS].tolist():
        if limits.room(state)[job] and len(
            able := where(
                is_present
                & matrix[workers.kind, jobs.audience[job]]
                & placing.may_try(state, slice(None), job)
                & (placing.are_held(state, slice(None), job) | is_spare | is_starved[job])
            )
        ):
            if now <= jobs.troubled_since[job] + state.load_s:  # after that, its holders may be the cause
                able = held if len(held := able[placing.are_held(state, able, job)]) else able
            idle = able[workers.busy[able] < workers.slots[able]]
            _grant(state, job, worker := state.random.choice(idle if len(idle) else able), now)
            is_due[worker] = False
    for worker in state.random.permutation(where(is_due))[:MAX_TRIALS].tolist():
        is_fit = has_room & (limits.room(state) > 0) & matrix[workers.kind[worker]][jobs.audience]
        if workers.is_placed[worker]:
            is_fit &= placing.are_held(state, worker, slice(None))
        fit = where(is_fit & ~jobs.is_out & placing.may_try(state, worker, slice(None)))
        if len(fit := np.intersect1d(fit, list(unfit[worker])) if is_sound[worker] else fit):
            is_lasting = workers.trials[worker] < 0 and now > workers.failing_since[worker] + state.load_s
            if workers.is_failing[worker] and is_lasting:  # the fault may be its affinity's
                best = fit[jobs.affinity[fit] != workers.affinity[worker]]
            else:
                best = fit[placing.are_held(state, worker, fit)]
                others = best[(jobs.affinity[best] > 0) & ~np.isin(best, list(unfit.get(worker, ())))]
                best = others if len(others) else best
            fit = best if len(best) else fit
            begun = fit[jobs.sound_rollout[fit] >= 0]  # these have lengths to go by, and are known to work
            _grant(state, state.random.choice(begun if len(begun) else fit), worker, now)


def _grant(state: State, job: int, worker: int, now: float) -> None:
    """Of a rollout that is known to work. If there is none, or for a slow worker, of any."""
    rollout, per_shard = state.jobs.sound_rollout[job], state.jobs.per_shard[job]
    if state.workers.runs_shards[worker] and rollout % per_shard < per_shard - 1:
        rollout = _unfailed_shard(state, job) * per_shard
    elif rollout < 0 or state.workers.slowness[worker] > 1:
        rollout = state.random.integers(state.jobs.size[job])
    if state.jobs.is_split[job] and rollout // per_shard not in (
        own := placing.shards_for(state, job, worker)
    ):
        rollout = state.random.choice(own) * per_shard
    rollout -= rollout % per_shard * state.workers.runs_shards[worker]  # it needs no replay
    grant(state, job, worker, np.array([rollout]), FIRST_TRIAL + int(state.random.integers(2**29)), now)
    state.journal.count_runs(np.array([job]))


def _unfailed_shard(state: State, job: int) -> int:
    """While no call is known to have come to its end. Any shard will do, if it seems that all have failed."""
    draws, per_shard = state.draws, state.jobs.per_shard[job]
    failed = draws.rollout[(draws.job == job) & (draws.has_failed | (draws.deaths > 0))] // per_shard
    shards = state.random.integers(state.jobs.size[job] // per_shard, size=CANDIDATES)
    return int(shards[np.isin(shards, failed).argmin()])


def grant(state: State, job: int, worker: int, rollouts: Array, draw: int, now: float) -> None:
    """Trials of these rollouts, which are of one shard."""
    draws, jobs, rows = state.draws, state.jobs, state.draws.add(len(rollouts))
    draws.phase[rows], draws.job[rows], draws.at[rows] = TRIAL, job, now
    draws.owe(rows, Do.GRANT)
    draws.rollout[rows], draws.draw[rows] = rollouts, draw
    draws.group[rows] = jobs.spec[job].group_index()[rollouts // jobs.per_shard[job]]
    draws.session[rows], draws.is_hurried[rows], draws.urgency[rows] = state.workers.session[worker], True, 1
    state.occupy(rows, np.full(len(rows), worker))
    state.use_permits(rows)
    loads.note_grants(state, rows, now)


def _are_quick(state: State, rows: Array) -> Array:
    halves_s = np.maximum(loads.own_ages_s(state, rows) - slow.PAUSE_S, 0) / 2
    flags: Array = slow.hazards(state, state.group_rows(rows), bins_of(halves_s)) <= QUICK_HAZARD
    return flags


def judge(state: State, rows: Array, now: float) -> None:
    """These trials have ended."""
    draws, is_replay = state.draws, state.jobs.is_replay[state.draws.job[rows]]
    for row in rows[is_replay & (draws.told[rows] != Happened.DENIED.value)].tolist():
        given = draws.scores[row] if draws.told[row] == Happened.SCORED.value else b""
        if draws.told[row] == Happened.FAILED.value:
            [given] = ending.declared_scores(state, np.array([row]), draws.cause[[row]])
        replay = draws.worker.item(row), draws.rollout.item(row), given
        state.replayed.setdefault(draws.job.item(row), []).append(replay)
    _learn(state, rows[~is_replay], now)
    draws.phase[rows] = ENDED
    draws.owe(rows, Do.FORGET)
    state.drop(rows[draws.seat[rows] == NO_SEAT])


def _learn(state: State, rows: Array, now: float) -> None:
    draws, workers, told = state.draws, state.workers, state.draws.told[rows]
    is_declared = (told == Happened.FAILED.value) & ending.have_declared_scores(
        state, rows, draws.cause[rows]
    )
    has_worked = (told == Happened.SCORED.value) | is_declared
    has_run = (told != Happened.DENIED.value) & (told != Happened.HANDED_BACK.value)
    has_run |= (told == Happened.DENIED.value) & (draws.cause[rows] >= Cause.CRASHED.value)  # in its set-up
    retries.note_success(state, rows[has_worked], now)
    is_quick = has_worked & _are_quick(state, rows)
    quick = draws.worker[rows[is_quick & (state.groups.count[state.group_rows(rows)] > 0)]]
    workers.trials[quick] = np.maximum(workers.trials[quick], 0) + 1
    slow.clear(state, quick[(workers.trials[quick] >= QUICK_TRIALS) & (workers.slowness[quick] > 1)])
    is_later = told == Happened.HANDED_BACK.value
    _rest(state, rows[~is_quick & ~is_later], now)
    job, due_at = (
        draws.job[later := rows[is_later]],
        now + np.maximum(draws.retry_s[rows[is_later]].astype(float), FIRST_WAIT_S),
    )
    workers.trial_at[draws.worker[later]], is_out = due_at, state.jobs.is_out[job]
    state.jobs.rests_until[job[is_out]] = due_at[is_out]
    retries.excuse_workers(state, rows[has_run & ~has_worked])


def _rest(state: State, rows: Array, now: float) -> None:
    """These trials went badly, so the next ones wait twice as long."""
    jobs, workers, job, worker = state.jobs, state.workers, state.draws.job[rows], state.draws.worker[rows]
    most_s = np.minimum(retries.longest_wait_s(state, job), MAX_WAIT_S)
    worker = worker[is_own := ~jobs.is_out[job]]  # an outage says nothing of it
    workers.trials[worker] = np.minimum(workers.trials[worker], 0) - 1
    wait_s = FIRST_WAIT_S * 2.0 ** np.minimum(-workers.trials[worker], 16)
    ages_s = state.draws.age[rows[is_own]] * np.where(workers.slowness[worker] > 1, wait_s / FIRST_WAIT_S, 1)
    workers.trial_at[worker] = now + np.minimum(np.maximum(wait_s, ages_s), most_s[is_own])
    wait_s = (now - jobs.troubled_since[job]).clip(FIRST_WAIT_S, most_s)
    jobs.rests_until[job[jobs.is_out[job]]] = now + wait_s[jobs.is_out[job]]
