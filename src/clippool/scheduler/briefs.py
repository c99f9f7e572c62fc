"""Paces the grants whose briefs are large, since a job's `params` may have 64 KiB and a turn 16,000 grants.

Such a grant waits while its worker has yet to start many others, or while the leader has lately sent many.
"""

import numpy as np

from clippool.scheduler.columns import Array, before, distinct, sizes_of, totals, where
from clippool.scheduler.state import State
from clippool.wire.fleet import Do

SMALL_BYTES = 512  # a turn's worth of these is 8 MB
MAX_UNSTARTED_BYTES = 8 * 2**20  # of one worker
BYTES_PER_S, BURST_S = 64 * 2**20, 0.125


def must_wait(state: State, rows: Array, now: float) -> Array:
    """By each of these draws, whose orders are due. The others are taken to go now."""
    draws, width, waits = state.draws, state.jobs.capacity, np.zeros(len(rows), bool)
    at = where(draws.owed.take(rows) == Do.GRANT.value)
    job = draws.job.take(rows.take(at))
    if _sizes(state, distinct(job)).max(initial=0) <= SMALL_BYTES:
        return waits
    if state.runs.count:  # a call's next grant must not come after the receipt of its last seat
        at = at.compress(~state.runs.has_begun.take(draws.run.take(rows.take(at))))

    def pairs_of(some: Array) -> Array:
        keys: Array = draws.worker.take(some).astype(np.int64) * width + draws.job.take(some)
        return keys

    seated = state.seated(distinct(draws.worker.take(rows.take(at))))
    seated = seated.compress(draws.owed.take(seated) != Do.FORGET.value)
    own = pairs_of(rows.take(at))
    worker, job = np.divmod(new := np.setdiff1d(own, pairs_of(seated)), width)
    sizes = _sizes(state, job)
    sizes *= sizes > SMALL_BYTES

    has_started = draws.told.take(seated) > 0
    unstarted = np.setdiff1d(pairs_of(seated[~has_started]), pairs_of(seated[has_started]))
    holder, held = np.divmod(unstarted, width)
    ahead = totals(holder, _sizes(state, held), state.workers.capacity).take(worker) + before(worker, sizes)
    order = where((sizes > 0) & (ahead < MAX_UNSTARTED_BYTES))
    order = order.take(ahead.take(order).argsort(kind="stable"))  # so that workers take turns
    paid_until, cost_s = max(state.briefs_paid_until, now - BURST_S), sizes.take(order) / BYTES_PER_S
    sent = order.compress(paid_until + cost_s.cumsum() - cost_s <= now)
    state.briefs_paid_until, sizes[sent] = paid_until + cost_s[: len(sent)].sum(), 0
    waits[at] = np.isin(own, new.compress(sizes))
    return waits


def _sizes(state: State, jobs: Array) -> Array:
    return sizes_of(state.jobs.brief.take(jobs).tolist())
