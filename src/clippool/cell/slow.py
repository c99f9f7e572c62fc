"""Finds slow workers by one log-rank test across all jobs, and moves their draws off the jobs' ends.

With H the cumulative hazard of a draw's group, a worker that is s times slow and whose draws have run for
times t should have finished E(s) = sum H(t / s) of them. If it has finished O, the log likelihood ratio for a
hazard of `RATE` times that is (1 - RATE) E + O log(RATE). The test takes s to be about 3, so that only a
large difference counts. The worker's slowness is then the s at which E(s) = O.
"""

import math

import numpy as np

from clippool.cell import ending
from clippool.cell.columns import Array, distinct, where
from clippool.cell.dealing import are_present, are_sound
from clippool.cell.lengths import Running, bins_of
from clippool.cell.state import State
from clippool.cell.tables import BINS, BINS_AN_OCTAVE, OPEN, SHIFTS
from clippool.model.causes import Cause

MARGIN = 6  # in bins, which is a factor of 2.8 to 3.4
RATE, EVIDENCE = 0.25, 12.0
MAX_HAZARD = 5.0  # of one draw, so that it takes several to show a worker slow
PAUSE_S = 1.0  # a busy machine can hold up all its draws for this long, which shows nothing of its speed
MEMORY_SLOTS, MEMORY_DRAWS = (
    2,
    16,
)  # a worker's finished draws fade over so many for each slot, and so many more
MIN_WORKERS = 3  # to tell which is the odd one
FAR_SLOWER = 10  # times. Waiting for such a worker would stall a job
QUICK_DRAWS, MIN_QUICK_DRAWS = 0.15, 4  # the first is times the square root of the job's rollouts
_AT_MARGIN = SHIFTS.tolist().index(MARGIN)


def hazards(state: State, groups: Array, bins: Array) -> Array:
    found: Array = state.groups.hazard.reshape(-1).take(groups * BINS + bins.clip(0, BINS - 1))
    return np.minimum(found, MAX_HAZARD)


def note_finished(state: State, worker: Array, groups: Array, seconds: Array) -> None:
    workers, own = state.workers, distinct(worker)
    place = own.searchsorted(worker)
    expected = _sums(state, place, groups, bins_of(seconds), len(own))
    counts = np.bincount(place)
    kept = np.exp(-counts / (MEMORY_SLOTS * workers.slots[own] + MEMORY_DRAWS))
    workers.finished[own] = workers.finished[own] * kept + counts
    workers.expected[own] = workers.expected[own] * kept[:, None] + expected


def _sums(state: State, place: Array, groups: Array, bins: Array, count: int) -> Array:
    """E at each of `SHIFTS`, for so many workers."""
    each = hazards(state, groups[:, None], bins[:, None] - SHIFTS)
    cells = place[:, None] * len(SHIFTS) + np.arange(len(SHIFTS))
    return np.bincount(cells.ravel(), each.ravel(), count * len(SHIFTS)).reshape(count, -1)


def slownesses(state: State, own: Array, running: Running) -> Array:
    """Of these workers, which are in order. For one that has finished nothing, it is the least that fits."""
    is_own = np.zeros(state.workers.capacity, bool)
    is_own[own] = True
    at = where(is_own[running.worker])
    sums = _sums(state, own.searchsorted(running.worker[at]), running.group[at], running.bins[at], len(own))
    excess = (
        np.log(state.workers.expected[own] + sums + 0.5) - np.log(state.workers.finished[own] + 1)[:, None]
    )
    last = ((excess > 0).sum(1) - 1).clip(0, len(SHIFTS) - 2)
    above, below = excess[np.arange(len(own)), last], excess[np.arange(len(own)), last + 1]
    part = (above / np.maximum(above - below, 1e-9)).clip(0, 1)
    # A hazard is read at the start of its bin, which is half a bin early on average.
    found: Array = 2 ** ((SHIFTS[last] + part * (SHIFTS[1] - SHIFTS[0]) + 0.5) / BINS_AN_OCTAVE)
    return found


def review(state: State, running: Running, now: float) -> None:
    workers = state.workers
    is_present, is_slow = are_present(state), workers.slowness > 1
    if 2 * np.count_nonzero(is_slow & is_present) >= np.count_nonzero(is_present):
        clear(state, where(is_slow & is_present))  # they are what the fleet now is
    each = hazards(state, running.group, bins_of(running.age_s - np.float32(PAUSE_S)) - MARGIN)
    expected = workers.expected[:, _AT_MARGIN] + np.bincount(running.worker, each, workers.capacity)
    compared = where(is_present & (workers.slowness == 1) & (expected + workers.finished > 0))
    if len(compared) + np.count_nonzero(is_slow & is_present) >= MIN_WORKERS and len(compared) > 1:
        # If most look slow, the hazard is off: a few are too fast, or a rare kind of outcome takes very long.
        expected, finished = expected[compared], workers.finished[compared]
        usual = max(np.sort(expected / np.maximum(finished, 1e-3))[len(compared) // 2], 1)
        evidence = (1 - RATE) * expected / usual + math.log(RATE) * finished
        for worker, own in zip(
            compared[evidence > EVIDENCE].tolist(), evidence[evidence > EVIDENCE], strict=True
        ):
            if own > EVIDENCE * _dispersion(state, running.rows[running.worker == worker]):
                workers.slowness[worker], workers.trials[worker], workers.trial_at[worker] = 2, 0, now
    if len(slow := where(workers.slowness > 1)):
        # Its evidence goes as its draws are stopped, so the estimate never falls.
        workers.slowness[slow] = np.maximum(workers.slowness[slow], slownesses(state, slow, running))
        _stop(state, running, now)


def _dispersion(state: State, rows: Array) -> float:
    """How many of one worker's draws are worth one independent draw. A long task makes all its draws long."""
    job = state.draws.job[rows]
    per_shard = state.jobs.per_shard[job]
    _, shard, counts = np.unique(job << 32 | state.draws.rollout[rows] // per_shard, False, True, True)
    return max(float((counts[shard] ** 2 / per_shard).mean()), 1) if len(rows) else 1


def clear(state: State, own: Array) -> None:
    """Their draws so far are no longer held against them."""
    workers = state.workers
    workers.slowness[own], workers.finished[own], workers.expected[own] = 1, 0, 0


def _stop(state: State, running: Running, now: float) -> None:
    """In a job's last wave, which begins once no more of its rollouts wait than are running.

    A slow worker's finished draws count, and are its quick outcomes. The stopped draws' ages would make up
    for that only if its slowness were known exactly. So a job that has many such draws waits for the rest of
    them, unless their worker is far slower.
    """
    draws, jobs, workers = state.draws, state.jobs, state.workers
    at = where((workers.slowness[running.worker] > 1) & (draws.phase[running.rows] == OPEN))
    rows, slowness = running.rows[at], workers.slowness[running.worker[at]]
    job, matrix = draws.job[rows], state.eligibility.matrix
    has_others = matrix[distinct(workers.kind[are_sound(state)])].sum(0)[jobs.audience[job]] > 0
    ages_s = running.age_s[at] / slowness
    beside = np.minimum(np.expm1(hazards(state, running.group[at], bins_of(ages_s))), 1)
    quick = np.bincount(job, beside * (slowness <= FAR_SLOWER), jobs.capacity)[job]
    may_stop = (slowness > FAR_SLOWER) | (
        quick <= np.maximum(QUICK_DRAWS * np.sqrt(jobs.size[job]), MIN_QUICK_DRAWS)
    )
    may_stop &= has_others & jobs.may_hedge[job] & (jobs.left[job] <= 2 * jobs.busy[job])
    ending.lose(state, rows[may_stop], Cause.SLOW_WORKER, now)
