"""Holds a worker that is too fast to its slots' share of the work, or else names it in the results.

A broken worker often answers instantly, and no estimator can outvote a majority. So a worker is *hasty* while
the median worker's draws take over `TOO_FAST` times as long as its own, or while it has scored far more than
that worker, who has yet to score. It is then granted draws only as fast as the others' slots get through
them. That may be unfair to one that runs a job of brief draws, so others that are as quick there can vouch
for it. Where workers differ in what they have or hold, the median is that of its own circle.

One that goes on all the same is *unvouched*: the quicker of two, one that has waited too long for the others,
and an instant one that was hasty before, or beside which a fifth of the fleet is far slower.
"""

import numpy as np

from clippool.model.note import Note
from clippool.scheduler import placing
from clippool.scheduler.columns import Array, distinct, where
from clippool.scheduler.dealing import are_present, are_sound
from clippool.scheduler.lengths import Running, bins_of
from clippool.scheduler.retries import PATIENCE
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, JOB_MARKS, MIN_WORKERS

TOO_FAST, TOO_FAST_FOR_A_LOOK = 8, 3  # a goal's look is too small to expose a quick worker that is wrong
INSTANT_S = 0.1  # a quicker draw is unlikely to have run its rollout
NOISE_S = 0.01  # is added to each length
MAX_DIVISOR = 5  # of those two, in a job with so many rollouts a shard
MIN_SCORES, MEMORY = 3, 8  # the second is in draws
ALONE_S = 1.0  # for which an instant worker waits for others, once it has joined
PAIR_S = 30.0  # for which one waits for the only other, if its scores vary
DISPUTED = 0.2  # of a fleet


def _median(values: Array) -> float:
    return float(np.partition(values, len(values) // 2)[len(values) // 2])


def _per_shard(state: State, own: Array | slice) -> Array:
    return np.minimum(state.jobs.per_shard.take(state.workers.last_job[own]), MAX_DIVISOR)


def _are_too_fast(state: State, own: Array, others_s: Array, *, in_looks: bool = True) -> Array:
    """Of two workers either may be the broken one, so the quicker is too fast only if it is instant."""
    own_s, per_shard = _lengths_s(state).take(own), _per_shard(state, own)
    in_look = (state.jobs.kept_back.take(state.workers.last_job.take(own)) > 0) & in_looks
    flags = np.where(in_look, TOO_FAST_FOR_A_LOOK, TOO_FAST) * (own_s + NOISE_S / per_shard) < _median(
        others_s
    )
    return flags & (own_s * per_shard < INSTANT_S) if len(others_s) < MIN_WORKERS else flags


def _are_fast_in_circles(state: State, own: Array, usual_s: Array, is_instant: Array) -> Array:
    """An instant worker that holds an affinity alone is compared with all that have what it has."""
    workers = state.workers
    others_s, peers = _medians(placing.circles(state).take(own), usual_s)
    wider_s, wider = _medians(state.eligibility.circles.take(workers.kind.take(own)), usual_s)
    others_s, scored = np.where(peers > 1, others_s, wider_s), workers.scored.take(own)
    is_shown = scored >= MIN_SCORES * np.where(others_s < np.inf, 1, workers.slots.take(own))
    flags: Array = TOO_FAST * (_lengths_s(state).take(own) + NOISE_S / _per_shard(state, own)) < others_s
    return flags & (is_instant & (wider > 1) | is_shown & (peers >= MIN_WORKERS))


def _medians(keys: Array, values: Array) -> tuple[Array, Array]:
    """For each value: the median of those that have its key, and their number."""
    _, whose, counts = np.unique(keys, return_inverse=True, return_counts=True)
    medians = values.take(np.lexsort((values, whose))).take(counts.cumsum() - counts + counts // 2)
    return medians.take(whose), counts.take(whose)


def _lengths_s(state: State) -> Array:
    lengths_s: Array = state.workers.exposure_s / np.maximum(state.workers.ends, 1)
    return lengths_s


def hold_back(state: State, now: float) -> None:
    """It is cheap, and must be called often: an instant worker can win a job in a second."""
    workers, is_shown = state.workers, state.accounts.is_hasty.take(state.workers.account)
    workers.was_hasty[:] = is_shown
    own = where(are_sound(state) & ((workers.busy > 0) | (workers.ends > 0) | is_shown) & ~workers.is_cold)
    lengths_s, scored, slots = _lengths_s(state).take(own), workers.scored.take(own), workers.slots.take(own)
    news, workers.counted[:], is_shown = (
        scored - workers.counted.take(own),
        workers.scored,
        is_shown.take(own),
    )
    usual_s = workers.usual_s.take(own)
    usual_s += (workers.last_s.take(own) - usual_s) * news / np.maximum(np.minimum(scored, news + MEMORY), 1)
    is_instant = (lengths_s * _per_shard(state, own) < INSTANT_S) & ((scored > 0) | is_shown)
    if len(own) < 2:
        are_loading = (workers.is_cold & (workers.busy > 0) & are_sound(state)).any()
        is_fast = is_instant & ((now < workers.joined_at[own] + ALONE_S) | is_shown & are_loading)
    elif np.ptp(placing.circles(state).take(own)):
        is_fast = _are_fast_in_circles(state, own, np.where(scored > 0, usual_s, np.inf), is_instant)
        state.accounts.is_hasty[workers.account[own[~is_fast & (scored > 0)]]] = False
    elif 2 * np.count_nonzero(scored) > len(own):
        is_fast = _are_too_fast(state, own, np.where(scored > 0, usual_s, np.inf))
        is_fast &= is_instant | (scored >= MIN_SCORES)
        if is_shown.any() and not is_shown.all():
            state.accounts.is_hasty[workers.account[own[~is_fast & (scored > 0)]]] = False
    else:
        is_fast = is_instant | (scored >= MIN_SCORES * slots) & (len(own) >= MIN_WORKERS)
    workers.usual_s[own], workers.is_fast[:] = usual_s, False
    workers.is_fast[own] = is_fast
    workers.is_vouched_for &= workers.is_fast
    is_hasty, was_held = is_fast & ~workers.is_vouched_for.take(own), workers.allowance.take(own) < np.inf

    # Its `surplus` is what it has scored beyond the others' rate. It makes up for that once it is hasty.
    others, rate = slots * ~is_hasty, news * ~is_hasty
    rate = (rate.sum() - rate) / np.maximum(others.sum() - others, 1)
    surplus = workers.surplus.take(own) * np.exp(-rate * ~is_hasty / MEMORY**2)
    surplus += slots * (is_shown & is_hasty & ~was_held & (scored == 0))  # an earlier leader or run knew
    workers.surplus[own] = surplus = np.maximum(surplus + news - slots * rate, 0)
    workers.moved_at[own.compress((rate > 0) | ~(was_held | workers.has_passed.take(own)))] = now
    workers.has_passed &= workers.is_fast & (workers.moved_at < now)
    workers.allowance[:] = np.inf
    if is_hasty.any():
        workers.allowance[own[is_hasty]] = (slots - workers.busy.take(own) - surplus + 1e-6)[is_hasty]
        if len(own) > 1:
            _let_pass(state, own[is_hasty], own[~is_hasty], now)


def _let_pass(state: State, hasty: Array, others: Array, now: float) -> None:
    """The job must finish, though the others hang, or are idle because they cannot run it."""
    jobs, workers, moments = state.jobs, state.workers, state.moments
    waited_s, job = now - workers.moved_at[hasty], workers.last_job[hasty]
    has_waited = waited_s > PATIENCE * jobs.deadline_s[jobs.left > 0].min(initial=np.inf)
    may_step = (waited_s > ALONE_S) & ~workers.busy[others].any()
    if len(hasty) + len(others) < MIN_WORKERS and moments.capacity:
        # Its share of the job shows whether its scores vary, as real ones do.
        at = moments.first[job].clip(max=moments.capacity - 1)
        varies = moments.squares[at] * moments.count[at] > 1.001 * moments.total[at] ** 2
        has_waited |= (waited_s > PAIR_S) & varies
        may_step |= (waited_s > PAIR_S) & (2 * (jobs.size - jobs.undealt)[job] < jobs.size[job])
    workers.allowance[hasty[may_step]] = (workers.slots - workers.busy)[hasty[may_step]]
    workers.allowance[hasty[has_waited]] = np.inf
    workers.has_passed[hasty[has_waited | may_step & (workers.busy[hasty] > 0)]] = True


def review(state: State, running: Running) -> None:
    """Compares each fast worker with those that run its last job. Only that can show it hasty."""
    workers, is_shown = state.workers, state.accounts.is_hasty
    if not len(fast := where(workers.is_fast & ~workers.has_passed)):
        return
    lengths_s, job = _lengths_s(state), state.draws.job.take(running.rows)
    circles = state.eligibility.circles.take(workers.kind)
    for last, circle in sorted({*zip(workers.last_job[fast].tolist(), circles[fast].tolist(), strict=True)}):
        own, at, oldest_s = (
            fast[(workers.last_job[fast] == last) & (circles[fast] == circle)],
            where(job == last),
            np.zeros(workers.capacity),
        )
        np.maximum.at(oldest_s, running.worker[at], running.age_s[at].astype(float))
        # One that has lately scored in this job is as quick as its record. Another may be as slow as any.
        has_scored = (workers.last_job == last) & (workers.counted > 0)  # which `usual_s` has taken in
        seen = where((has_scored | (oldest_s > 0)) & are_sound(state) & (circles == circle))
        if len(seen) < 2:
            continue
        least_s, most_s = (np.where(has_scored, workers.usual_s, one)[seen] for one in (oldest_s, np.inf))
        is_shown[workers.account[own[_are_too_fast(state, own, least_s, in_looks=False)]]] = True
        is_hasty = is_shown[workers.account[own]]
        workers.is_vouched_for[own] = ~(is_hasty | _are_too_fast(state, own, most_s))
        if is_hasty.any():  # what it finished before it was held back would make all the others look slow
            groups = state.groups.rows_of(np.array([last]))
            state.groups.finished[groups, : bins_of(2 * lengths_s[own[is_hasty]]).max() + 1] = 0


def name_unvouched(state: State, are_due: Array) -> None:
    """In those of these jobs that each has scored in."""
    jobs, workers, lengths_s = state.jobs, state.workers, _lengths_s(state)
    is_active = are_present(state) & ~workers.is_failing & ((workers.busy > 0) | (workers.ends > 0))
    is_active &= ~workers.is_cold
    goes_on = (workers.scored > 0) & (workers.allowance == np.inf)
    is_instant = np.maximum(lengths_s, workers.last_s) * _per_shard(state, slice(None)) < INSTANT_S
    is_named = is_instant & state.accounts.is_hasty.take(workers.account)
    circles = state.eligibility.circles.take(workers.kind)
    for circle in distinct(circles[is_active]):
        if len(others := where(is_active & (circles == circle))) < 2:
            continue
        least_s = (
            3 * INSTANT_S / jobs.per_shard[workers.last_job[others]]
        )  # so that their shards are not brief
        has_slowed = (workers.last_s[others] > least_s) | (workers.scored[others] == 0)
        slower_s = np.sort(lengths_s[others] * (has_slowed & (lengths_s[others] > least_s)))
        own_s = lengths_s + NOISE_S / _per_shard(state, slice(None))
        is_disputed = slower_s[-int(np.ceil(DISPUTED * len(others)))] > TOO_FAST * own_s
        is_pair = len(others) < MIN_WORKERS and not np.ptp(workers.affinity[others])
        is_named |= is_disputed & (is_instant | is_pair) & (circles == circle)
    named = where(is_named & goes_on | workers.has_passed)
    for job in where(are_due & (jobs.stage == ACTIVE) & ~jobs.is_over & bool(len(named))).tolist():
        own = named[workers.has_scored[named, job % JOB_MARKS]]
        if len(own) > jobs.unvouched[job]:
            jobs.unvouched[job] = len(own)
            state.journal.note(job, Note(unvouched_workers=sorted({one.name for one in workers.info[own]})))
