"""Holds a worker that is too fast to its slots' share of the work, or else names it in the results.

A broken worker often answers instantly, and no estimator can outvote a majority. So a worker is *hasty* while
the median worker's draws take over `TOO_FAST` times as long as its own, or while it has scored far more than
that worker, who has yet to score. It is then granted draws only as fast as the others' slots get through
them. That may be unfair to one that runs a job of brief draws, so others that are as quick there can vouch
for it.

One that goes on all the same is *unvouched*: the quicker of two, one that has waited too long for the others,
and an instant one that was hasty before, or beside which a fifth of the fleet is far slower.
"""

import numpy as np

from clippool.cell.columns import Array, distinct, where
from clippool.cell.dealing import are_present, are_sound
from clippool.cell.lengths import Running, bins_of
from clippool.cell.retries import PATIENCE
from clippool.cell.state import State
from clippool.cell.tables import ACTIVE, JOB_MARKS, MIN_WORKERS
from clippool.model.note import Note

TOO_FAST = 8
INSTANT_S = 0.1  # a quicker draw is unlikely to have run its rollout
NOISE_S = 0.01  # is added to each length
MIN_SCORES = 4
ALONE_S = 1.0  # for which an instant worker waits for others, once it has joined
PAIR_S = 30.0  # for which one waits for the only other, if its scores vary
DISPUTED = 0.2  # of a fleet


def _median(values: Array) -> float:
    return float(np.partition(values, len(values) // 2)[len(values) // 2])


def _are_too_fast(own_s: Array, others_s: Array) -> Array:
    """Of two workers either may be the broken one, so the quicker is too fast only if it is instant."""
    flags: Array = TOO_FAST * (own_s + NOISE_S) < _median(others_s)
    return flags & (own_s < INSTANT_S) if len(others_s) < MIN_WORKERS else flags


def _lengths_s(state: State) -> Array:
    lengths_s: Array = state.workers.exposure_s / np.maximum(state.workers.ends, 1)
    return lengths_s


def hold_back(state: State, now: float) -> None:
    """It is cheap, and must be called often: an instant worker can win a job in a second."""
    workers = state.workers
    own = where(are_sound(state) & ((workers.busy > 0) | (workers.ends > 0)))
    lengths_s, scored, slots = _lengths_s(state).take(own), workers.scored.take(own), workers.slots.take(own)
    news, workers.counted[:], workers.is_fast[:] = scored - workers.counted.take(own), workers.scored, False
    is_instant = (lengths_s < INSTANT_S) & (scored > 0)
    if len(own) == 1:
        workers.is_fast[own] = is_instant & (now < workers.joined_at[own] + ALONE_S)
    elif 2 * np.count_nonzero(scored) > len(own):
        workers.is_fast[own] = _are_too_fast(lengths_s, lengths_s) & (is_instant | (scored >= MIN_SCORES))
        workers.was_hasty[own] = workers.is_fast[own] | workers.was_hasty[own] & workers.was_hasty[own].all()
    else:
        workers.is_fast[own] = is_instant | (scored >= MIN_SCORES * slots) & (len(own) >= MIN_WORKERS)
    workers.is_vouched_for &= workers.is_fast
    workers.has_passed &= workers.is_fast
    is_hasty = (workers.is_fast & ~workers.is_vouched_for).take(own)
    allowance, workers.allowance[:] = workers.allowance.take(own), np.inf
    if is_hasty.any():
        # An instant one first makes up for what it took before it was found.
        first = (slots - workers.ends[own] - workers.busy[own]) * is_instant
        more = slots * news[~is_hasty].sum() / max(slots[~is_hasty].sum(), 1)
        workers.moved_at[own[(more > 0) | (allowance == np.inf)]] = now
        allowance = np.minimum(np.where(allowance < np.inf, allowance, first) + more, slots)
        if len(own) > 1:
            goes_on = is_hasty & (now > workers.moved_at[own] + _patience_s(state, own, is_hasty))
            allowance[goes_on], workers.has_passed[own[goes_on & (news > 0)]] = slots[goes_on], True
            workers.has_passed[own[more > 0]] = False
        workers.allowance[own[is_hasty]] = allowance[is_hasty]


def _patience_s(state: State, own: Array, is_hasty: Array) -> Array:
    """Others that are idle cannot run what waits, and so will never vouch."""
    jobs, workers, moments = state.jobs, state.workers, state.moments
    if not workers.busy[own[~is_hasty]].any():
        workers.moved_at[own] = np.minimum(workers.moved_at[own], workers.heard_at[own] - ALONE_S / 2)
        return np.zeros(len(own))
    patience_s: Array = PATIENCE * jobs.deadline_s[jobs.undealt > 0].min(initial=np.inf) + 0.0 * own
    if len(own) < MIN_WORKERS and moments.capacity:
        at = moments.first[workers.last_job[own]].clip(max=moments.capacity - 1)
        varies = moments.squares[at] * moments.count[at] > 1.001 * moments.total[at] ** 2
        patience_s[varies] = np.minimum(patience_s[varies], PAIR_S)
    return patience_s


def review(state: State, running: Running) -> None:
    """Compares each fast worker with those that run its last job, by the ages of their draws of it."""
    workers = state.workers
    if not len(fast := where(workers.is_fast)):
        return
    lengths_s, job = _lengths_s(state), state.draws.job.take(running.rows)
    for last in distinct(workers.last_job[fast]).tolist():
        own, at = fast[workers.last_job[fast] == last], where(job == last)
        # One that has lately scored in this job is as quick as its record, which the age of a draw is not.
        seen_s = np.where(workers.last_job == last, lengths_s, 0)
        seen_s[running.worker[at]] += np.where(seen_s[running.worker[at]] > 0, 0, np.inf)
        seen_s[own] = lengths_s[own] + NOISE_S / 2
        seen_s = seen_s[(seen_s > 0) & (are_sound(state) | workers.is_fast)]
        is_usual = ~_are_too_fast(lengths_s[own], seen_s) & (len(seen_s) > 1)
        workers.is_vouched_for[own] = is_usual & (state.jobs.left[last] > 0)
        if len(hasty := own[~is_usual & (len(seen_s) > 1)]):
            # What it finished before it was held back would make all the others look slow.
            hasty = hasty[TOO_FAST * (lengths_s[hasty] + NOISE_S) < np.median(lengths_s[are_sound(state)])]
            groups = state.groups.rows_of(np.array([last]))
            state.groups.finished[groups, : bins_of(2 * lengths_s[hasty]).max(initial=-1) + 1] = 0


def name_unvouched(state: State, are_due: Array) -> None:
    """In those of these jobs that each has scored in."""
    jobs, workers, lengths_s = state.jobs, state.workers, _lengths_s(state)
    others = where(are_present(state) & ~workers.is_failing & ((workers.busy > 0) | (workers.ends > 0)))
    goes_on = (workers.scored > 0) & (workers.allowance == np.inf)
    is_instant = np.maximum(lengths_s, workers.last_s) < INSTANT_S
    is_named = is_instant & workers.was_hasty
    if len(others) > 1:
        has_slowed = (workers.last_s[others] > 3 * INSTANT_S) | (workers.scored[others] == 0)
        slower_s = np.sort(lengths_s[others] * has_slowed)[-int(np.ceil(DISPUTED * len(others)))]
        is_disputed = slower_s > np.maximum(TOO_FAST * (lengths_s + NOISE_S), 3 * INSTANT_S)
        is_named |= is_disputed & (is_instant | (len(others) < MIN_WORKERS))
    named = where(is_named & goes_on | workers.has_passed)
    for job in where(are_due & (jobs.stage == ACTIVE) & ~jobs.is_over & bool(len(named))).tolist():
        own = named[workers.has_scored[named, job % JOB_MARKS]]
        if len(own) > jobs.unvouched[job]:
            jobs.unvouched[job] = len(own)
            state.journal.note(job, Note(unvouched_workers=sorted({one.name for one in workers.info[own]})))
