"""Holds a worker that is too fast to its slots' share of the work.

A broken worker often answers instantly, and no estimator can outvote a majority. So a worker is *hasty* once
the median worker's draws take over `TOO_FAST` times as long as its own, and is then granted draws only as
fast as that worker's slots get through them. That may be unfair to one that runs a job of brief draws, so a
review lets it go if most of those who run the same job are as quick.
"""

import numpy as np

from clippool.cell.columns import Array, distinct, where
from clippool.cell.dealing import are_sound
from clippool.cell.lengths import Running, bins_of
from clippool.cell.state import State
from clippool.cell.tables import MIN_WORKERS

TOO_FAST = 8
INSTANT_S = 0.1  # a quicker draw is unlikely to have run its rollout
NOISE_S = 0.01  # is added to each length
MIN_ENDS = 4


def _are_too_fast(own_s: Array, others_s: Array) -> Array:
    """Of two workers either may be the broken one, so the quicker is too fast only if it is instant."""
    flags: Array = (
        TOO_FAST * (own_s + NOISE_S) < np.partition(others_s, len(others_s) // 2)[len(others_s) // 2]
    )
    return flags & (own_s < INSTANT_S) if len(others_s) < MIN_WORKERS else flags


def _lengths_s(state: State) -> Array:
    lengths_s: Array = state.workers.exposure_s / np.maximum(state.workers.ends, 1)
    return lengths_s


def hold_back(state: State, passed_s: float) -> None:
    """It is cheap, and must be called often: an instant worker can win a job in a second."""
    workers, lengths_s = state.workers, _lengths_s(state)
    compared = where(are_sound(state) & ((workers.busy > 0) | (workers.ends > 0)))
    workers.is_fast[:] = False
    if len(compared) > 1:
        is_fast = _are_too_fast(lengths_s[compared], lengths_s[compared]) & (
            workers.ends[compared] >= MIN_ENDS
        )
        workers.is_fast[compared] = is_fast
    workers.is_vouched_for &= workers.is_fast
    hasty = where(workers.is_fast & ~workers.is_vouched_for)
    allowance = workers.allowance[hasty]
    workers.allowance[:] = np.inf
    if len(hasty):
        more = workers.slots[hasty] * passed_s / np.sort(lengths_s[compared])[len(compared) // 2]
        workers.allowance[hasty] = np.minimum(
            np.where(allowance < np.inf, allowance, 0) + more, workers.slots[hasty]
        )


def review(state: State, running: Running) -> None:
    """Compares each fast worker with those that run its last job, by the ages of their draws of it."""
    workers = state.workers
    if not len(fast := where(workers.is_fast)):
        return
    lengths_s, job = _lengths_s(state), state.draws.job.take(running.rows)
    for last in distinct(workers.last_job[fast]).tolist():
        own, at = fast[workers.last_job[fast] == last], where(job == last)
        oldest_s = np.zeros(workers.capacity, np.float32)
        np.maximum.at(oldest_s, running.worker[at], running.age_s[at])
        # One that has lately scored in this job is as quick as its record, which the age of a draw is not.
        seen_s = np.where(workers.last_job == last, lengths_s, oldest_s) * are_sound(state)
        seen_s[own] = lengths_s[own] + NOISE_S / 2
        workers.is_vouched_for[own] = ~_are_too_fast(lengths_s[own], seen_s[seen_s > 0])
        if len(hasty := own[~workers.is_vouched_for[own]]):
            # What it finished before it was held back would make all the others look slow.
            groups = state.groups.rows_of(np.array([last]))
            state.groups.finished[groups, : bins_of(2 * lengths_s[hasty]).max() + 1] = 0
