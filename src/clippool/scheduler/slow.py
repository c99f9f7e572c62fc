"""Finds slow workers by one log-rank test across all jobs, and moves their draws off the jobs' ends.

With H the cumulative hazard of a draw's group, a worker that is s times slow and whose draws have run for
times t should have finished E(s) = sum H(t / s) of them. If it has finished O, its *slowness* is the s at
which E(s) = O. With E = E(1), the log likelihood ratio against a slowness of 1 is E - O + O log(O / E).
A worker is slow once that is past `EVIDENCE`, and its slowness is past 3. A slow worker's draws are the
longest, and would hide each other. So from a third of that evidence it is *odd*, and its draws are left out
of H.

A new leader *inherits* draws that have been running, and has not seen the brief ones before them end. In the
time t that such a draw had run, its slot would have finished H(t / s) of those, so that is taken off E(s).
Only so much is, since a draw that is far too old still shows its worker slow. A worker that is cleared
inherits its own draws in the same way.
"""

import math

import numpy as np

from clippool.model.causes import Cause
from clippool.model.limits import MAX_SHARDS
from clippool.scheduler import ending, placing, runs
from clippool.scheduler.columns import Array, distinct, where
from clippool.scheduler.dealing import FAR_SLOWER, are_present, sound_workers
from clippool.scheduler.lengths import Running, bins_of
from clippool.scheduler.state import State
from clippool.scheduler.tables import BINS, BINS_AN_OCTAVE, MIN_WORKERS, OPEN, SHIFTS

SLOW, EVIDENCE, LEAST_EVIDENCE = 3.0, 12.0, 9.0  # the last is for a fleet of a few workers
LEAST_FINISHED = 0.2  # is added to O, since no slowness explains a worker that has finished nothing
LIKE_DRAWS = 16  # the weight of the other odd workers' finished draws, in a worker's slowness
MAX_HAZARD = 5.9  # of one draw, so that it takes three to show a worker slow
MAX_UNSEEN = 2.0  # ends, for each inherited draw
PAUSE_S = 1.0  # a busy machine can hold up all its draws for this long, which shows nothing of its speed
PAUSES = 3
WATCHED_SHARE = 0.03  # of the fleet, at most
MEMORY_SLOTS, MEMORY_DRAWS = 2, 16  # a worker's finished draws fade over so many for each slot, and more
QUICK_DRAWS, MIN_QUICK_DRAWS = 0.15, 4  # the first is times the square root of the job's rollouts


def hazards(state: State, groups: Array, bins: Array) -> Array:
    found: Array = state.groups.hazard.reshape(-1).take(
        groups * BINS + np.minimum(np.maximum(bins, 0), BINS - 1)
    )
    return np.minimum(found, MAX_HAZARD)


def _inherited(state: State, some: Running) -> tuple[Array, Array]:
    """Their places, and the bins of their ages when their workers came to this leader, or were cleared."""
    came_s = np.maximum(state.workers.joined_at, state.workers.cleared_at) - state.workers.offset_s
    ages_s = came_s.take(some.worker) - state.draws.began.take(some.rows)
    return (at := where(ages_s > 0)), bins_of(ages_s.take(at))


def _excused(state: State, some: Running) -> Array:
    """A pause explains no lateness that goes on for several times as long.

    The test is of whether E is over twice O, so each unseen end takes two off it.
    """
    pause_s = (PAUSES * PAUSE_S - state.workers.late_s).clip(0, PAUSE_S).astype(np.float32)
    each, (at, bins) = (
        hazards(state, some.group, bins_of(some.age_s - pause_s.take(some.worker))),
        _inherited(state, some),
    )
    each[at] -= 2 * np.minimum(hazards(state, some.group.take(at), bins), MAX_UNSEEN)
    return each


def note_ended(state: State, ended: Running, *, is_finished: bool) -> None:
    _, worker, groups, seconds, _ = ended
    workers, own = state.workers, distinct(worker)
    place = own.searchsorted(worker)
    counts = np.bincount(place) * is_finished
    if is_finished:
        workers.scored[own] += counts
        workers.last_s[worker] = seconds
    kept = np.exp(-counts / (MEMORY_SLOTS * workers.slots.take(own) + MEMORY_DRAWS))
    workers.finished[own] = workers.finished.take(own) * kept + counts
    workers.excused[own] = workers.excused.take(own) * kept + np.bincount(place, _excused(state, ended))
    slots = np.maximum(workers.slots.take(own), 1)
    is_late = hazards(state, groups, bins_of(seconds / SLOW)) > 1
    workers.late_s[own] *= np.exp(-np.bincount(place, ~is_late) / slots)
    workers.late_s[own] += np.bincount(place, seconds * is_late) / slots
    expected = _sums(state, place, ended, len(own))
    workers.expected[own] = workers.expected.take(own, axis=0) * kept[:, None] + expected


def _sums(state: State, place: Array, some: Running, count: int) -> Array:
    """E at each of `SHIFTS`, for so many workers."""
    each, (at, bins) = (
        hazards(state, some.group[:, None], some.bins[:, None] - SHIFTS),
        _inherited(state, some),
    )
    if len(at):
        each[at] -= np.minimum(hazards(state, some.group[at, None], bins[:, None] - SHIFTS), MAX_UNSEEN)
    cells = place[:, None] * len(SHIFTS) + np.arange(len(SHIFTS))
    return np.bincount(cells.ravel(), each.ravel(), count * len(SHIFTS)).reshape(-1, len(SHIFTS))


def counts_of(state: State, own: Array, running: Running) -> tuple[Array, Array]:
    """E at each of `SHIFTS`, and O, of these workers, which are in order."""
    some = running.only(_draws_of(state, own, running))
    sums = _sums(state, own.searchsorted(some.worker), some, len(own))
    return state.workers.expected[own] + sums, state.workers.finished[own]


def slownesses(expected: Array, finished: Array) -> Array:
    excess = np.log(np.maximum(expected, LEAST_FINISHED / 4) / (finished[:, None] + LEAST_FINISHED))
    last = ((excess > 0).sum(1) - 1).clip(0, len(SHIFTS) - 2)
    above, below = excess[np.arange(len(last)), last], excess[np.arange(len(last)), last + 1]
    part = (above / np.maximum(above - below, 1e-9)).clip(0, 1)
    # A hazard is read at the start of its bin, which is half a bin early on average.
    found: Array = 2 ** ((SHIFTS[last] + part * (SHIFTS[1] - SHIFTS[0]) + 0.5) / BINS_AN_OCTAVE)
    return found


def review(state: State, running: Running, now: float) -> None:
    workers = state.workers
    is_present, is_slow = are_present(state), workers.slowness > 1
    if 2 * np.count_nonzero(is_slow & is_present) >= np.count_nonzero(is_present):
        clear(state, where(is_slow & is_present))  # they are what the fleet now is
    was_watched, workers.is_watched[:] = workers.is_watched.copy(), False
    each = np.bincount(running.worker, _excused(state, running), workers.capacity)
    expected: Array = np.maximum(workers.excused + each, 0)
    compared = where(is_present & (workers.slowness == 1) & (expected + workers.finished > 0))
    if len(compared) + np.count_nonzero(is_slow & is_present) >= MIN_WORKERS and len(compared) > 1:
        # If most look slow, the hazard is off: a few are too fast, or a rare kind of outcome takes very long.
        expected, finished = expected[compared], workers.finished[compared]
        usual = max(np.sort(expected / np.maximum(finished, 1e-3))[len(compared) // 2], 1)
        expected = expected / usual + 1e-9
        evidence = expected - finished + finished * np.log(np.maximum(finished, 1e-9) / expected)
        evidence *= expected > 2 * finished
        needed = min(max(LEAST_EVIDENCE + math.log(len(compared) / 24), LEAST_EVIDENCE), EVIDENCE)
        workers.is_odd[compared] = (evidence > needed / 3) | _are_outrun(state, compared)
        is_behind = (finished == 0) & (evidence > 1) & ~workers.is_odd[compared]
        workers.is_watched[compared] = is_behind & (is_behind.sum() <= 1 + WATCHED_SHARE * len(compared))
        workers.is_unanswered |= workers.is_watched & ~was_watched  # its answer has the shorter beat
        if len(at := where(evidence > needed)):
            own_expected, own_finished = counts_of(state, compared[at], running)
            at = at[slownesses(own_expected, own_finished + 1) > SLOW]
            found = compared[at][evidence[at] > needed * _dispersions(state, compared[at], running)]
            workers.slowness[found], workers.trials[found], workers.trial_at[found] = SLOW, 0, now
            at = _draws_of(state, found, running)
            np.maximum.at(workers.trial_at, running.worker[at], now + running.age_s[at].astype(float))
    if (workers.slowness > 1).any():
        _estimate(state, running)
    if (workers.slowness > 1).any():
        _stop(state, running, now)


def _are_outrun(state: State, own: Array) -> Array:
    """A worker that runs most of the draws sets the hazard. The rest then end far more than their share."""
    workers, top = state.workers, state.workers.exposure_s.take(own).argmax()
    ends, exposure_s, is_top = (
        workers.ends.take(own),
        workers.exposure_s.take(own),
        np.arange(len(own)) == top,
    )
    circles = placing.circles(state).take(own)
    is_beside = (workers.last_job.take(own) > 0) & (circles == circles[top])
    if 2 * exposure_s[top] < exposure_s.sum() or np.count_nonzero(is_beside & ~is_top) < MIN_WORKERS - 1:
        return np.zeros(len(own), bool)
    is_beside &= np.isin(workers.last_job[own], state.draws.job[state.seated(own[is_top])]) & ~is_top
    is_beside &= ends * exposure_s[top] > SLOW * (ends[top] + 1) * exposure_s
    if 2 * np.count_nonzero(is_beside) <= len(own) - 1:
        return np.zeros(len(own), bool)
    ended, their_s = ends[is_beside].sum(), exposure_s[is_beside].sum()
    expected = (ended + ends[top]) * their_s / (their_s + exposure_s[top])
    return is_top & (expected - ended + ended * np.log(ended / expected) > EVIDENCE)


def _estimate(state: State, running: Running) -> None:
    """Each slow worker is taken to be like the other odd ones, until its own draws show otherwise.

    Those that are found first have by chance drawn slow outcomes. Judged alone they would seem slower than
    they are, their ages would say too little, and the quick outcomes of the rest would not be made up for.
    """
    workers, odd = state.workers, where(state.workers.is_odd)
    expected, finished = counts_of(state, odd, running)
    is_mended = (slownesses(expected, finished) < SLOW / 2) & (finished > LIKE_DRAWS)
    share = LIKE_DRAWS / max(finished.sum(), LIKE_DRAWS)
    expected, finished = (one + share * (one.sum(0) - one) for one in (expected, finished))
    is_slow = workers.slowness[odd] > 1
    workers.slowness[odd[is_slow]] = np.maximum(slownesses(expected, finished)[is_slow], SLOW)
    clear(state, odd[is_slow & is_mended])


def _draws_of(state: State, own: Array, running: Running) -> Array:
    """Their places in `running`."""
    is_own = np.zeros(state.workers.capacity, bool)
    is_own[own] = True
    return where(is_own.take(running.worker))


def _dispersions(state: State, own: Array, running: Running) -> Array:
    """How many of each one's draws are worth an independent draw. A long task makes all its draws long."""
    at = _draws_of(state, own, running)
    rows, place = running.rows[at], own.searchsorted(running.worker[at])
    per_shard = state.jobs.per_shard[job := state.draws.job[rows]]
    keys = (place * state.jobs.capacity + job) * MAX_SHARDS + state.draws.rollout[rows] // per_shard
    _, shard, counts = np.unique(keys, return_inverse=True, return_counts=True)
    sums = np.bincount(place, counts[shard] ** 2 / per_shard, len(own))
    found: Array = np.maximum(sums / np.maximum(np.bincount(place, minlength=len(own)), 1), 1)
    return found


def clear(state: State, own: Array) -> None:
    """Their draws so far are no longer held against them."""
    workers = state.workers
    workers.slowness[own], workers.finished[own], workers.cleared_at[own] = 1, 0, workers.heard_at[own]
    workers.late_s[own] = workers.expected[own] = workers.excused[own] = workers.is_odd[own] = 0


def _stop(state: State, running: Running, now: float) -> None:
    """In a job's last wave, which begins once no more of its rollouts wait than are running.

    A slow worker's finished draws count, and are its quick outcomes. The stopped draws' ages would make up
    for that only if its slowness were known exactly. So a job that has many such draws waits for the rest of
    them, unless their worker is far slower.
    """
    draws, jobs, workers = state.draws, state.jobs, state.workers
    at = where(workers.is_odd[running.worker] & (draws.phase[running.rows] == OPEN))
    rows, is_slow = running.rows[at], workers.slowness[running.worker[at]] > 1
    # The odd workers may be found next, and are taken to be like those that have been.
    slowness = np.where(
        is_slow, workers.slowness[running.worker[at]], np.median(workers.slowness[workers.slowness > 1])
    )
    job, ages_s = draws.job[rows], running.age_s[at] / slowness
    beside = np.minimum(np.expm1(hazards(state, running.group[at], bins_of(ages_s))), 1) * (
        slowness <= FAR_SLOWER
    )
    quick = (jobs.quick_draws + np.bincount(job, beside, jobs.capacity))[job]
    may_stop = quick <= np.maximum(QUICK_DRAWS * np.sqrt(jobs.size[job]), MIN_QUICK_DRAWS)
    may_stop = is_slow & (may_stop | (slowness > FAR_SLOWER))
    may_stop &= (sound_workers(state) > 0)[job] & jobs.may_hedge[job]
    may_stop &= runs.are_in_last_wave(state)[job]
    at = at[may_stop]
    np.add.at(jobs.quick_draws, job[may_stop], beside[may_stop])
    note_ended(state, running.only(at), is_finished=False)
    ending.lose(state, runs.with_companions(state, rows[may_stop]), Cause.SLOW_WORKER, now)
