"""A *run* is the draws that one call of a shard function serves. `wire.fleet` has its rules.

Its open draws are its *members*. They have seats and rows like any draw, but hold one slot between them. The
rest of its rollouts are RESERVED for it, and are granted as it goes. Once it loses a draw it is *broken*, and
gets no more. When its members have ended, its lowest rollout is queued, and stands for the others.
"""

import numpy as np

from clippool.model.changes import Loaded
from clippool.model.runner_index import RunnerIndex
from clippool.model.spans import spans
from clippool.scheduler import decks, pace
from clippool.scheduler.columns import NO_ROWS, Array, are_first, before, distinct, totals, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import NO_LIMIT, OPEN, QUEUED, RESERVED
from clippool.wire.fleet import MAX_SEATS

MAX_MEMBERS = MAX_SEATS // 2  # of one worker's runs
LONG_S, LAGGING = 0.5, 3  # the second is in usual lengths


def shard_keys(state: State, job: Array, rollout: Array) -> Array:
    return job << 32 | rollout // state.jobs.per_shard.take(job)


def found(state: State, jobs: Array) -> Array:
    """A new run of each job."""
    own = state.runs.add(len(jobs))
    state.runs.job[own] = jobs
    state.reserved.fit(state.runs.capacity)
    return own


def companions(state: State, heads: Array) -> Array:
    """The other open draws that run along with these. A stop must lose them at once, and at the same age.

    Otherwise they would count just if their call ended before its worker heard of the stop.
    """
    draws = state.draws
    if not state.runs.count or not len(own := draws.run.take(heads).compress(draws.run.take(heads))):
        return NO_ROWS
    rows = where(draws.is_along & (draws.phase == OPEN))
    return np.setdiff1d(rows.compress(np.isin(draws.run.take(rows), own)), heads)


def with_companions(state: State, heads: Array) -> Array:
    return np.concatenate([heads, companions(state, heads)])


def _reserve(state: State, rows: Array) -> None:
    """For the runs that they name, in the order of their rollouts."""
    draws, reserved = state.draws, state.reserved
    own = distinct(draws.run.take(rows))
    rows = np.concatenate([reserved.draw.take(reserved.rows_of(own)), rows])
    rows = rows.take((draws.run.take(rows) << 32 | draws.rollout.take(rows)).argsort(kind="stable"))
    reserved.size[own] = 0
    reserved.resize(own, np.diff(draws.run.take(rows).searchsorted(own), append=len(rows)))
    reserved.draw[reserved.rows_of(own)], draws.phase[rows] = rows, RESERVED


def _bundle(state: State, rows: Array, is_head: Array) -> Array:
    """These rollouts are by shard. Returns the first of each shard, which now stands for the others."""
    heads, whose = rows.compress(is_head), is_head.cumsum() - 1
    if len(heads) < len(rows):
        own, has_others = np.zeros(len(heads), np.intp), np.bincount(whose) > 1
        own[has_others] = found(state, state.draws.job.take(heads.compress(has_others)))
        state.draws.run[rows] = own.take(whose)
        _reserve(state, rows.compress(~is_head))
    return heads


def from_decks(state: State, job: Array) -> Array:
    """For each of these seats, which are grouped by job: the head of a fresh shard, or 0 if none is left."""
    draws, starts = state.draws, where(are_first(job))
    place, rollout, group = decks.take_shards(state, job.take(starts), np.diff(starts, append=len(job)))
    rows, heads = draws.add(len(place)), np.zeros(len(job), np.intp)
    draws.job[rows], draws.rollout[rows], draws.group[rows] = job.take(place), rollout, group
    is_head = are_first(place)
    heads[place.compress(is_head)] = _bundle(state, rows, is_head)
    return heads


def gather(state: State, reruns: Array, are_wanted: Array) -> Array:
    """Bundles the reruns of each shard of the wanted jobs, so that one call serves them. Returns the rest."""
    draws, job = state.draws, state.draws.job.take(reruns)
    is_loose = (draws.run.take(reruns) == 0) & are_wanted.take(job) & (state.jobs.per_shard.take(job) > 1)
    if np.count_nonzero(is_loose) < 2:
        return reruns
    rows = reruns.compress(is_loose)
    rows = rows.take((draws.job.take(rows) << 32 | draws.rollout.take(rows)).argsort())
    _bundle(state, rows, are_first(shard_keys(state, draws.job.take(rows), draws.rollout.take(rows))))
    return reruns.compress(draws.phase.take(reruns) == QUEUED)


def assign(state: State, heads: Array, worker: Array) -> Array:
    """These are about to be granted. Returns the runs that they begin.

    A worker of single rollouts takes only the head, and the others are queued one by one.
    """
    draws, runs, workers = state.draws, state.runs, state.workers
    workers.run_size[worker] = state.jobs.per_shard.take(draws.job.take(heads))
    heads, worker = (one.compress(draws.run.take(heads)) for one in (heads, worker))
    if len(loose := heads.compress(~workers.runs_shards.take(worker))):
        rows = state.disband(loose)
        draws.phase[rows] = QUEUED
        draws.queued.add(rows)
        return NO_ROWS
    own = draws.run.take(heads)
    runs.attempt[own] = draws.draw.take(heads)
    state.hold_slots(own, worker)
    return own


def targets(state: State, target: Array) -> Array:
    """By worker: `pace` counts a generator's draws, of which a run has many. So it needs fewer spare runs."""
    runs, workers = state.runs, state.workers
    is_ending = runs.has_begun & (state.reserved.size == 0)
    ending = np.bincount(runs.worker.compress(is_ending), minlength=workers.capacity)
    spare = target - workers.slots
    spare = np.minimum(np.maximum(spare // workers.run_size, ending), spare)
    return np.where(workers.is_stepwise, workers.slots + spare, target)


def _windows(state: State, own: Array) -> Array:
    """How many members each may have. A generator's wait for grants is as short as another slot's.

    But a granted rollout cannot move. So long ones are granted singly until their run is seen to keep up.
    """
    runs, workers, worker = state.runs, state.workers, state.runs.worker.take(own)
    window = np.maximum(-(-workers.target.take(worker) // np.maximum(workers.slots.take(worker), 1)), 1)
    if (usual_s := pace.mean_s(state) + pace.FIRST_MEAN_S / (state.ends + 1)) > LONG_S:
        window[runs.spent_s.take(own) >= LAGGING * usual_s * runs.scores.take(own)] = 1
    is_whole = runs.is_whole.take(own) | state.jobs.is_granted_whole.take(runs.job.take(own))
    return np.where(workers.is_stepwise.take(worker) & ~is_whole, window, MAX_MEMBERS)


def seats_for(state: State, worker: Array, counts: Array) -> Array:
    """As many of these further members as their workers have seats for."""
    runs, capacity = state.runs, state.workers.capacity
    held = totals(runs.worker, runs.open, capacity) + state.seats.size
    if (held + totals(worker, counts, capacity) <= MAX_MEMBERS).all():
        return counts
    held, order, ahead = np.bincount(state.draws.worker), worker.argsort(kind="stable"), counts.copy()
    ahead[order] = before(worker.take(order), counts.take(order))
    return (MAX_MEMBERS - np.pad(held, (0, capacity))[worker] - ahead).clip(0, counts)


def extend(state: State, own: Array, now: float) -> Array:
    """Grants these runs their next rollouts, and returns those draws."""
    runs, reserved, worker = state.runs, state.reserved, state.runs.worker.take(own)
    windows, opened = _windows(state, own), runs.open.take(own)
    may_grow = ~runs.is_broken.take(own) & state.workers.is_linked.take(worker)
    counts = np.minimum(np.maximum(windows - opened, 0), reserved.size.take(own)) * may_grow
    rows = NO_ROWS
    if counts.any():
        counts = np.maximum(seats_for(state, worker, counts), (counts > 0) & (opened == 0))
        rows = reserved.draw.take(spans(reserved.first.take(own), counts))
        reserved.first[own] += counts
        reserved.size[own] -= counts
        state.draws.is_follower[rows] = True
        state.grant(rows, worker.repeat(counts), now)
        np.subtract.at(state.workers.allowance, worker, counts * state.workers.is_stepwise.take(worker))
    runs.wanted[own] = np.where((reserved.size.take(own) > 0) & ~runs.is_broken.take(own), windows, 1)
    return rows


def tend(state: State, may_move: Array, now: float) -> None:
    """Extends the runs that go on, and ends the others.

    `may_move` is by job: whether a slow worker should leave the rest of its shard to another.
    """
    draws, runs, workers, rows = state.draws, state.runs, state.workers, state.draws.queued.peek()
    rows = rows.compress((draws.phase.take(rows) == QUEUED) & (runs.worker.take(draws.run.take(rows)) > 0))
    if len(rows):
        _reserve(state, rows)
        runs.wanted[draws.run.take(rows)] = NO_LIMIT
    if not len(own := where(runs.open < runs.wanted)):
        return
    worker, job = runs.worker.take(own), runs.job.take(own)
    runs.is_broken[own] |= (
        ((workers.fate > 0) | workers.has_left).take(worker)
        | state.jobs.is_over_budget.take(job)
        | (workers.slowness.take(worker) > 1) & may_move.take(job)
        | workers.is_linked.take(worker)
        & ~state.eligibility.matrix[workers.kind[worker], state.jobs.audience[job]]
    )
    # A list with seats to spare had all its grants before it began. Later ones would find only long calls.
    has_seats = state.jobs.per_shard.take(job) * np.maximum(workers.target, 1).take(worker) < MAX_MEMBERS
    is_list = (workers.is_linked & ~workers.is_stepwise).take(worker)
    runs.is_broken[own] |= is_list & has_seats & (state.reserved.size.take(own) > 0)
    extend(state, own, now)
    is_over = (runs.open.take(own) == 0) & (runs.is_broken.take(own) | (state.reserved.size.take(own) == 0))
    if len(over := own.compress(is_over)):
        if len(left := over.compress(state.reserved.size.take(over))):
            give_away(state, left)
        state.free_slots(over)
        runs.free(over)


def give_away(state: State, own: Array) -> Array:
    """Queues what is reserved for these runs, which is not nothing, and returns the heads.

    A head waits as long as any of the others would. Its number is the next call's `attempt`.
    """
    draws, runs, reserved, sizes = state.draws, state.runs, state.reserved, state.reserved.size.take(own)
    rows, attempts = reserved.draw.take(reserved.rows_of(own)), runs.attempt.take(own)
    is_head, reserved.size[own], runs.wanted[own] = are_first(draws.run.take(rows)), 0, 1
    draws.run[rows] = 0
    heads = _bundle(state, rows, is_head)
    draws.phase[heads] = QUEUED
    draws.at[heads] = np.maximum.reduceat(draws.at.take(rows), sizes.cumsum() - sizes)
    draws.draw[heads] = np.maximum(draws.draw.take(heads), attempts + 1)
    draws.queued.add(heads)
    return heads


def are_in_last_wave(state: State) -> Array:
    """By job: whether no more of it waits than is running."""
    jobs = state.jobs
    return jobs.left - jobs.kept_back <= 2 * jobs.busy * np.where(jobs.is_by_shard, jobs.per_shard, 1)


def split_off(loaded: Loaded, is_fresh: Array, per_shard: int) -> Array:
    """Takes from `is_fresh` the rollouts of shards that runs have begun, and returns them."""
    table = loaded.draws.array
    begun = table["rollout"].compress(RunnerIndex.of(loaded.draws.runners).run_shards(table["runner"]))
    if per_shard == 1 or not len(begun):
        return NO_ROWS
    shards = distinct(begun // per_shard)
    rollouts = (shards.astype(np.intp)[:, None] * per_shard + np.arange(per_shard)).ravel()
    rollouts = rollouts.compress(is_fresh.take(rollouts))
    is_fresh[rollouts] = False
    return rollouts


def adopt(state: State, job: int, table: Array, listed: Array, queued: Array) -> None:
    """Of a job that was just read, with these rows. What is left of a shard awaits the worker that had it."""
    draws, runs, per_shard = state.draws, state.runs, state.jobs.per_shard.item(job)
    if per_shard == 1:
        return
    attempts = np.zeros(state.jobs.size[job] // per_shard, np.uint32)
    np.maximum.at(attempts, table["rollout"] // per_shard, table["draw"])
    listed = listed.compress(state.workers.runs_shards.take(draws.worker.take(listed)))
    queued = queued.take(draws.rollout.take(queued).argsort())
    wanted = draws.rollout.take(queued) // per_shard
    is_head = are_first(wanted) & ~np.isin(wanted, draws.rollout.take(listed) // per_shard)
    draws.draw[queued[is_head]] = attempts[wanted[is_head]] + 1
    if not len(listed):
        return
    listed = listed[
        np.lexsort((draws.rollout[listed], draws.worker[listed], draws.rollout[listed] // per_shard))
    ]
    shards = (draws.rollout.take(listed) // per_shard).astype(np.intp)
    firsts = where(is_first := are_first(shards << 32 | draws.worker.take(listed)))
    own = found(state, draws.job.take(listed.take(firsts)))
    state.hold_slots(own, draws.worker.take(listed.take(firsts)))
    state.jobs.is_by_shard[job] = True
    state.enlist(listed, own.take(is_first.cumsum() - 1))
    runs.attempt[own], runs.has_begun[own] = attempts.take(shards.take(firsts)), True
    draws.is_follower[listed] = draws.rollout.take(listed) % per_shard > 0
    lasts = np.maximum.reduceat(draws.rollout.take(listed), firsts)

    at = shards.take(firsts).searchsorted(wanted).clip(max=len(own) - 1)
    queued, at = (one.compress(shards.take(firsts.take(at)) == wanted) for one in (queued, at))
    draws.run[queued] = own.take(at)
    runs.is_broken[own.take(at.compress(draws.rollout.take(queued) < lasts.take(at)))] = True
