"""When and where a rollout is tried again, and when it is given up.

A rollout is given up only for what it did itself: for `max_attempts` failures, or for being there whenever a
worker died. But a bad rollout fails alone, so a streak of failures points to something wider:

- Across workers, to an *outage* of the job.
- On one worker, to that worker, which is then *failing*.
- On one worker in one job, to that pair, as `strikes` counts.

Each gets only `trials` until something succeeds. An outage's failures use up no attempts. Nor do a worker's,
once it has failed a trial too.
"""

import numpy as np

from clippool.model.causes import Cause
from clippool.scheduler import ending
from clippool.scheduler.columns import Array, where
from clippool.scheduler.runs import shard_keys
from clippool.scheduler.state import State
from clippool.scheduler.strikes import STREAK
from clippool.scheduler.tables import CLAIMED, ENDED, JOB_MARKS, NO_LIMIT, QUEUED

FIRST_RETRY_S, MAX_RETRY_S = 2.0, 8.0  # three tries outlast a fault of 5 s, even in a job of one shard
RETRIES_PER_DEADLINE = 30
OTHERS_FIRST_S = 1.0  # a worker leaves the retry of its own failure to others for this long
PROVEN_WAIT_S = 60.0  # for which a risky try waits for a busy worker that has scored in its job
PASS_S = 0.1  # a rerun that was passed over lets other work go first for this long
SUSPECT_DEATHS = 2  # one is most often the worker's own
DEATHS_PER_FAILURE = 2
SEPARATION = 8  # suspects get half of a worker's slots, and each further death divides that by this
TRIAL_LENGTHS, TRIAL_S = 4, 30.0  # a trial ends within so many times a failure's age, and so much more
PATIENCE = 0.25  # of a job's deadline: the longest that it waits for better evidence
SEVERAL = -1
FREE_REFUSALS, REFUSALS_PER_SCORE, MIN_WIDENING_S = 100, 4, 1.0


def longest_wait_s(state: State, jobs: Array) -> Array:
    waits_s: Array = state.jobs.deadline_s[jobs] / RETRIES_PER_DEADLINE
    return waits_s


def note_success(state: State, rows: Array, now: float) -> None:
    draws, jobs, job, rollout = state.draws, state.jobs, state.draws.job[rows], state.draws.rollout.take(rows)
    state.workers.has_scored[draws.worker[rows], job % JOB_MARKS] = True
    jobs.worked_at[job] = draws.at.take(rows)
    end_streaks(state, rows, now)
    if state.has_shard_workers:  # a shard is known to work only by its last rollout, if its call lost none
        index = rollout % (per_shard := jobs.per_shard.take(job))
        is_whole = (index == per_shard - 1) & ~state.runs.is_broken[draws.run[rows]] & ~draws.has_failed[rows]
        is_whole |= ~state.workers.runs_shards[draws.worker[rows]]
        is_noted = is_whole | (jobs.sound_rollout[job] < 0)
        job, rollout = job[is_noted], (rollout - index * ~is_whole)[is_noted]
    jobs.sound_rollout[job] = rollout


def end_streaks(state: State, rows: Array, now: float) -> None:
    """These draws have scored, or have far outlived the failures."""
    jobs, workers, job, worker = state.jobs, state.workers, state.draws.job[rows], state.draws.worker[rows]
    recovered = job[jobs.is_out[job]]
    jobs.recovered_at[recovered] = jobs.rests_until[recovered] = now
    jobs.streak[job] = jobs.streak_worker[job] = jobs.handed_back[job] = jobs.is_out[job] = 0
    workers.streak[worker] = workers.is_failing[worker] = 0
    state.strikes.clear(worker, job)
    jobs.failed_s[job] = workers.failed_s[worker] = workers.failing_since[worker] = np.inf


def fail(state: State, rows: Array, cause: Array, now: float, *, may_score: bool | Array = True) -> None:
    """These draws failed by themselves. Each gets its declared score, or else is lost."""
    draws, jobs, workers = state.draws, state.jobs, state.workers
    np.add.at(workers.failures, draws.worker[rows], 1)
    has_score = ending.have_declared_scores(state, rows, cause) & may_score
    note_success(state, scored := rows[has_score], now)
    ending.score(state, scored, ending.declared_scores(state, scored, cause[has_score]), cause[has_score])
    rows, cause = rows[~has_score], cause[~has_score]
    if not len(rows):
        return
    job, is_first = draws.job[rows], ~draws.has_failed[rows]
    # One or two shards that have never scored may just be bad.
    is_wide = (jobs.size[job] >= STREAK * jobs.per_shard[job]) | (jobs.left[job] < jobs.size[job])
    is_excused = _note_failures(state, rows, is_wide, is_first, now)
    draws.failures[rows] += ~is_excused
    draws.has_failed[rows], failures, most = True, draws.failures[rows], jobs.max_attempts[job]
    wait_s = FIRST_RETRY_S * 2.0 ** (failures.clip(1, 16) - 1)
    wait_s = np.minimum(np.minimum(wait_s, MAX_RETRY_S), longest_wait_s(state, job))
    wait_s *= is_first | (failures < most)  # a first failure may yet turn out to have begun a streak
    is_rerun = ending.need_reruns(state, rows)
    reruns = ending.lose(state, rows, cause, now + wait_s)
    draws.shuns_until[reruns] = draws.at[reruns] + OTHERS_FIRST_S
    draws.is_charged[reruns] = ~is_excused[is_rerun]


def fail_loads(state: State, rows: Array, now: float) -> None:
    """These never began, since their affinity did not load. That uses no attempt, and counts once a load."""
    draws = state.draws
    first = rows[np.unique(draws.worker[rows] << 32 | draws.job[rows], return_index=True)[1]]
    np.add.at(state.workers.failures, draws.worker[first], 1)
    _note_failures(state, first, np.ones(len(first), bool), np.ones(len(first), bool), now)
    wait_s = np.minimum(FIRST_RETRY_S, longest_wait_s(state, draws.job[rows]))
    reruns = ending.deny(state, rows, now + wait_s, Cause.ERROR)
    draws.shuns_until[reruns] = draws.at[reruns] + OTHERS_FIRST_S


def _note_failures(state: State, rows: Array, is_wide: Array, is_first: Array, now: float) -> Array:
    """Toward streaks. Returns whether each is excused."""
    draws, jobs, workers = state.draws, state.jobs, state.workers
    job, worker = draws.job[rows], draws.worker[rows]
    np.minimum.at(jobs.failed_s, job, draws.age[rows])
    np.minimum.at(workers.failed_s, worker, draws.age[rows])
    is_excused: Array = draws.at[rows] < jobs.recovered_at[job]
    is_wide = is_wide & ~is_excused
    # A worker that goes on failing once others have ended the outage may have been its cause.
    is_repeat = workers.failing_since[worker] <= np.minimum(jobs.recovered_at[job], jobs.worked_at[job])
    workers.failing_since[worker] = np.minimum(workers.failing_since[worker], now)
    # One worker begins a job that has an affinity, and the next may get nothing but its retries.
    is_telling = is_first | (jobs.affinity[job] > 0) & (jobs.sound_rollout[job] < 0)
    _note_outages(state, job[is_new := is_wide & is_telling & ~is_repeat], worker[is_new], now)
    is_own = is_wide & ~jobs.is_out[job]
    _note_streaks(state, job[is_own], worker[is_own], np.where(is_repeat[is_own], STREAK, 1), now)
    is_excused |= jobs.is_out[job]
    is_excused |= _are_suspected(state, worker, job) & (workers.trials[worker] < 0)
    return is_excused


def _note_outages(state: State, job: Array, worker: Array, now: float) -> None:
    """By draws that are their rollouts' first to fail. A job's last reruns may all be bad."""
    jobs, workers = state.jobs, state.workers
    np.add.at(jobs.streak, job, 1)
    is_unset = jobs.streak_worker[job] == 0
    jobs.streak_worker[job[is_unset]] = worker[is_unset]
    if np.count_nonzero(workers.is_linked & (workers.slots > 0) & ~workers.is_failing) > 1:
        jobs.streak_worker[job[jobs.streak_worker[job] != worker]] = SEVERAL
    else:
        jobs.streak_worker[job] = SEVERAL  # the last worker is not to blame, as far as anything can show
    if len(
        out := job[(jobs.streak[job] >= STREAK) & (jobs.streak_worker[job] == SEVERAL) & ~jobs.is_out[job]]
    ):
        jobs.is_out[out], jobs.troubled_since[out], jobs.rests_until[out] = True, now, now
        state.strikes.keep(workers.key > 0, ~jobs.is_out)
        queued = state.draws.queued.peek()
        _excuse(state, queued[np.isin(state.draws.job[queued], out) & (state.draws.failures[queued] == 1)])


def _note_streaks(state: State, job: Array, worker: Array, strikes: Array, now: float) -> None:
    workers, was_suspected = state.workers, _are_suspected(state, worker, job)
    np.add.at(workers.streak, worker, 1)
    workers.is_failing[worker] |= workers.streak[worker] >= STREAK
    state.strikes.add(worker.repeat(strikes), job.repeat(strikes))
    new = worker[_are_suspected(state, worker, job) & ~was_suspected]
    workers.trials[new], workers.trial_at[new] = 0, now


def _are_suspected(state: State, worker: Array, job: Array) -> Array:
    flags: Array = state.workers.is_failing[worker] | state.strikes.have_streaks(worker, job)
    return flags


def excuse_workers(state: State, trials: Array) -> None:
    """These have failed too, so their workers' last failures were not the rollouts' doing.

    A trial of a job that has never scored speaks only for that job.
    """
    if len(trials):
        draws, queued = state.draws, state.draws.queued.peek()
        worker, job, loser = draws.worker[trials], draws.job[trials], draws.loser[queued]
        is_excused = np.isin(loser, worker[state.jobs.sound_rollout[job] >= 0])
        _excuse(state, queued[is_excused | np.isin(loser << 32 | draws.job[queued], worker << 32 | job)])


def _excuse(state: State, rows: Array) -> None:
    rows = rows[state.draws.is_charged[rows] & (state.draws.phase[rows] == QUEUED)]
    state.draws.failures[rows] -= 1
    state.draws.is_charged[rows] = False


def hand_back(state: State, rows: Array, now: float) -> None:
    """`RetryLater` is the team's word that nothing was drawn. If all say so, the job rests ever longer."""
    draws, jobs, job = state.draws, state.jobs, state.draws.job[rows]
    retry_s = np.maximum(draws.retry_s[rows].astype(float), PASS_S)
    jobs.troubled_since[job[(jobs.handed_back[job] == 0) & ~jobs.is_out[job]]] = now
    np.add.at(jobs.handed_back, job, 1)
    rest_s = np.minimum(
        np.minimum(retry_s, now - jobs.troubled_since[job] + PASS_S), longest_wait_s(state, job)
    )
    np.maximum.at(jobs.rests_until, job, now + rest_s * (jobs.handed_back[job] >= STREAK))
    np.add.at(jobs.refusals, job, 1)
    own = job[is_over := _have_many_refusals(state)[job]]
    pause_s = np.maximum(np.maximum(retry_s, 2 * draws.age[rows]), MIN_WIDENING_S)[is_over]
    jobs.retry_s[own] = np.minimum(pause_s, longest_wait_s(state, own))
    jobs.window[own], jobs.widening[own], jobs.widens_at[own] = jobs.busy[own], 1, now + jobs.retry_s[own]
    reruns = ending.deny(state, rows, now + retry_s)
    draws.shuns_until[reruns] = draws.at[reruns] + OTHERS_FIRST_S


def _have_many_refusals(state: State) -> Array:
    jobs = state.jobs
    return jobs.refusals > FREE_REFUSALS + jobs.size + REFUSALS_PER_SCORE * (jobs.size - jobs.left)


def widen_windows(state: State, now: float) -> None:
    """Each draw that is handed back leaves a row. After too many, a job runs only what its service took.

    That *window* grows by 1, 2, 4 and so on, for as long as none is handed back.
    """
    jobs = state.jobs
    if len(due := where(jobs.widens_at <= now)):
        jobs.window[due], jobs.widens_at[due] = jobs.window[due] + jobs.widening[due], now + jobs.retry_s[due]
        jobs.widening[due] *= 2
        due = due[(jobs.window[due] > jobs.size[due]) | ~_have_many_refusals(state)[due]]
        jobs.window[due], jobs.widens_at[due] = NO_LIMIT, np.inf


def due_reruns(state: State, now: float) -> Array:
    """Those that may be dealt. It gives up the ones that have had all their tries."""
    draws, rows = state.draws, state.draws.queued.take()
    if not len(rows):
        return rows
    draws.queued.add(rows := rows.compress(draws.phase.take(rows) == QUEUED))
    rows = rows.compress(draws.at.take(rows) <= now)
    most = state.jobs.max_attempts[draws.job[rows]]
    is_spent = draws.deaths[rows] >= DEATHS_PER_FAILURE * np.maximum(most, 3)
    has_no_try = draws.failures[rows] >= most
    if len(at := where(has_no_try)):
        # One whose last worker is suspected awaits that worker's trial. If none ends, it gets another try.
        spent, loser, job = rows[at], draws.loser[rows[at]], draws.job[rows[at]]
        is_awaited = _are_suspected(state, loser, job) & draws.is_charged[spent]
        is_spent[at[~is_awaited]] = True
        trial_s = np.minimum(
            TRIAL_LENGTHS * state.workers.failed_s[loser] + TRIAL_S, PATIENCE * state.jobs.deadline_s[job]
        )
        _excuse(
            state, spent[is_awaited & ((now > draws.at[spent] + trial_s) | (state.workers.slots[loser] == 0))]
        )
    if len(spent := rows[is_spent]):  # a shard function cannot skip a rollout
        ending.give_up(state, np.concatenate([spent, state.disband(spent)]))
    return _after_clean_up(state, rows.compress(~is_spent & ~has_no_try), now)


def _after_clean_up(state: State, rows: Array, now: float) -> Array:
    """Under the policy `none`, a rerun waits for as long as a stopped draw of its rollout has a slot."""
    draws = state.draws
    if not (is_alone := ~state.jobs.may_hedge[draws.job[rows]]).any():
        return rows
    stopped = where(draws.is_busy & ((draws.phase == ENDED) | (draws.phase == CLAIMED)))
    calls = stopped[state.workers.runs_shards[draws.worker[stopped]]]  # each holds its whole shard
    own, others = (draws.job[each] << 32 | draws.rollout[each] for each in (rows, stopped))
    shards, held = (shard_keys(state, draws.job[each], draws.rollout[each]) for each in (rows, calls))
    must_wait = is_alone & (np.isin(own, others) | np.isin(shards, held))
    draws.at[rows[must_wait]] = now + PASS_S
    return rows[~must_wait]


def may_run_on(state: State, reruns: Array, worker: Array, has_others: Array, now: float) -> Array:
    """Whether each rerun may go to the worker that it drew. Those that may not are put off."""
    draws = state.draws
    may_run: Array = ~((draws.loser[reruns] == worker) & (now < draws.shuns_until[reruns]) & has_others)
    if len(at := where(draws.has_failed[reruns] | (draws.deaths[reruns] > 0))):
        may_run[at] &= ~(_are_doubted(state, reruns[at], worker[at], now) & has_others[at])
    if len(suspects := where(may_run & (draws.deaths[reruns] >= SUSPECT_DEATHS))):
        # Rollouts that may kill are kept apart, more strictly with each death, so that the innocent finish.
        held = where((draws.deaths >= SUSPECT_DEATHS) & draws.is_busy)
        own = draws.worker[held]
        load = np.bincount(own, _load(state, held, own), state.workers.capacity).tolist()
        loads = _load(state, reruns[suspects], worker[suspects])
        for at, one, more in zip(suspects.tolist(), worker[suspects].tolist(), loads.tolist(), strict=True):
            may_run[at] = has_room = load[one] + more <= 1 + 1e-9
            load[one] += more * has_room
    draws.at[reruns[~may_run]] = now + PASS_S
    return may_run


def _are_doubted(state: State, reruns: Array, worker: Array, now: float) -> Array:
    """A worker that has given the job no score may be broken, and must not use up a rollout's tries.

    So it leaves to others a rollout that it lost before, even in an earlier run. It leaves to those that have
    scored a rollout's last try, one that may kill, and any retry once it has failed itself.
    """
    draws, workers, job = state.draws, state.workers, state.draws.job[reruns]
    is_proven = workers.has_scored[worker, marks := job % JOB_MARKS]
    if is_proven.all():
        return ~is_proven
    is_fit = workers.is_linked & (workers.slots > 0) & ~workers.is_failing & (workers.slowness == 1)
    is_risky = (draws.failures[reruns] + 1 >= state.jobs.max_attempts[job]) & draws.is_charged[reruns]
    is_risky |= (draws.deaths[reruns] >= SUSPECT_DEATHS) | (workers.streak[worker] > 0)
    # But one that is full of other work may not be free for hours.
    has_room = workers.has_scored[is_fit & (workers.busy < workers.slots)].any(0)[marks]
    is_patient = now < draws.shuns_until[reruns] + np.minimum(PROVEN_WAIT_S, longest_wait_s(state, job))
    is_risky &= has_room | is_patient & workers.has_scored[is_fit].any(0)[marks]
    has_died = (workers.account[draws.loser[reruns]] == workers.account[worker]) & (draws.deaths[reruns] > 0)
    has_died &= (workers.account[is_fit] != workers.account[is_fit][:1]).any()
    return ~is_proven & (is_risky | has_died)


def _load(state: State, rows: Array, worker: Array) -> Array:
    """The share of its worker's room for suspects that each takes."""
    slots = np.maximum(state.workers.slots[worker], 1)
    shares: Array = np.minimum(2 * SEPARATION ** (state.draws.deaths[rows].clip(max=16) - 2.0) / slots, 1)
    return shares
