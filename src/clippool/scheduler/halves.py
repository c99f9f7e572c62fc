"""No worker supplies over half of a job, while others could run the rest. `pooling.one_worker` relies on it.

That holds for each of its `lots`, and for each look of a goal. A worker that has its half is *barred* from
the lot. The deck is in a random order, so the halves are alike even if one is run after the other. No outcome
has a say in who is barred. A worker goes on, and may be named as unchecked, if

- the others have far fewer slots, or take far longer over this job's draws or its load;
- the job has no affinity, and they have long had no slot for it;
- it has waited for half of the time that the job had left, or only twice the time that it needs is left;
- or the draw is a copy, or a retry that its last worker has refused or must leave to another.
"""

import numpy as np

from clippool.model.draws import Runner
from clippool.scheduler import loads
from clippool.scheduler.columns import NO_ROWS, Array, before, distinct, order_of, totals, where
from clippool.scheduler.lots import TAGS, tag_of
from clippool.scheduler.state import State
from clippool.scheduler.tables import OPEN
from clippool.wire.fleet import Happened
from clippool.wire.work import MAX_BEAT_S

FAR_SMALLER, FAR_SLOWER = 3, 5  # times
SLACK_S, LOAD_SLACK_S, BUSY_S = 0.25, 10.0, 60.0
INSTANT_S, QUICK_S = 0.1, 6.0  # a worker that is too fast may be broken, so it is taken to be so much slower
RETURN_S = 2.5 * MAX_BEAT_S  # in which an earlier leader's workers call


def begin(state: State, job: int) -> None:
    """Call it once its groups have their needs."""
    jobs, groups, lots = state.jobs, state.groups, state.lots
    own = slice(groups.first[job], groups.first[job] + groups.size[job])
    needs, sizes = groups.needs[own][:1], jobs.size[job]
    if jobs.is_split[job]:
        needs, groups.lot[own] = np.unique(groups.needs[own], return_inverse=True)
        sizes = np.bincount(groups.lot[own].take(jobs.spec[job].group_index())) * jobs.per_shard[job]
    rows = lots.reserve(job, len(needs))
    lots.needs[rows], lots.rollouts[rows], jobs.has_busiest[job] = needs, sizes, False


def adopt(state: State, job: Array, group: Array, runners: list[Runner], whose: Array, counts: Array) -> None:
    """What an earlier leader dealt. `whose` has places in `runners`. A sample's `counts` are above 1."""
    tags = np.array([tag_of(one.name) for one in runners], np.intp).take(whose)
    keys, firsts, place = np.unique(state.lots_of(job, group) * TAGS + tags, True, True)
    (lot, tag), job = np.divmod(keys, TAGS), job.take(firsts)
    state.lots.add(lot, tag, totals(place, counts + 1e-9, len(keys)))
    state.lots.begun_at[lot] = (state.jobs.ends_at - state.jobs.deadline_s).take(job)
    has_half = state.lots.count(lot, tag) >= _halves(state, job, lot)
    state.lots.busiest[lot[has_half]], state.jobs.has_busiest[job[has_half]] = tag[has_half], True


def _halves(state: State, job: Array, lot: Array, more: int = 0) -> Array:
    """Of what may be dealt so far. With one `more`, no miscount can give two workers that much."""
    lots, kept_back = state.lots, state.jobs.kept_back.take(job)
    if state.has_split_jobs and len(at := where(state.jobs.is_split.take(job) & (kept_back > 0))):
        kept_back[at] = state.piles.beyond.take(state.piles.first[job[at]] + lot[at] - lots.first[job[at]])
    halves: Array = (np.maximum(lots.rollouts.take(lot) - kept_back, lots.supplied.take(lot) + more) + 1) // 2
    return halves


def _counts(state: State, lot: Array, tag: Array) -> Array:
    """With what is reserved for that worker's runs."""
    counts, runs, reserved = state.lots.count(lot, tag), state.runs, state.reserved
    if runs.count and len(own := where((runs.worker > 0) & (reserved.size > 0))):
        keys = state.lot_rows(reserved.draw.take(reserved.first.take(own))) * TAGS
        order = (keys := keys + state.workers.tag.take(runs.worker.take(own))).argsort()
        keys, sums = keys.take(order), np.append(0, reserved.size.take(own.take(order)).cumsum())
        counts += sums.take(keys.searchsorted(lot * TAGS + tag, "right"))
        counts -= sums.take(keys.searchsorted(lot * TAGS + tag))
    return counts


def _contested(state: State) -> tuple[Array, Array]:
    """The jobs and the lots in which some worker has reached its half."""
    own = where(state.jobs.has_busiest & (state.jobs.left > 0))
    if not len(own):
        return NO_ROWS, NO_ROWS
    job, lot = own.repeat(state.lots.size.take(own)), state.lots.rows_of(own)
    at = where(state.lots.busiest.take(lot))
    return job.take(at), lot.take(at)


def review(state: State, is_sound: Array, now: float) -> None:
    """Call it before each deal."""
    lots, (job, lot) = state.lots, _contested(state)
    if len(lot):
        has_half = _counts(state, lot, lots.busiest.take(lot)) >= _halves(state, job, lot)
        lots.barred[lot], lots.reached_at[lot.compress(~has_half)] = 0, np.inf
        _bar(state, job.compress(has_half), lot.compress(has_half), is_sound, now)


def _bar(state: State, job: Array, lot: Array, is_sound: Array, now: float) -> None:
    """The busiest workers of these lots, as far as others could run the rest."""
    jobs, workers, lots, matrix = state.jobs, state.workers, state.lots, state.eligibility.matrix
    lots.reached_at[lot], tag = np.minimum(lots.reached_at.take(lot), now), lots.busiest.take(lot)
    is_stuck = workers.is_cold & (now > workers.cold_at + FAR_SLOWER * state.load_s + LOAD_SLACK_S)
    slots = workers.slots * (is_sound | (workers.rests_until > now))
    offered = slots * (~(is_stuck & (state.loads > 0)) & (workers.allowance == np.inf))
    may_run = matrix[:, jobs.audience.take(job)]
    may_run &= state.eligibility.meet(np.arange(len(matrix))[:, None], lots.needs.take(lot))
    own = where(np.isin(workers.tag, tag))
    is_own = (workers.tag.take(own)[:, None] == tag) & may_run[workers.kind.take(own)]
    others = totals(workers.kind, offered, len(matrix)) @ may_run - offered.take(own) @ is_own
    for worker, unfit in state.strikes.unfit.items():
        is_counted = may_run[workers.kind[worker]] & (tag != workers.tag[worker])
        others -= offered[worker] * (is_counted & np.isin(job, list(unfit)))
    least = np.clip(slots.take(own) @ is_own, 1, jobs.max_running.take(job))
    may_wait = (FAR_SMALLER * others >= least) & ~lots.is_lagging.take(lot)
    if now < state.began_at + RETURN_S and state.accounts.count > 1:
        may_wait |= jobs.was_begun.take(job) & (others == 0)
    reached_at, ends_at, halves = lots.reached_at.take(lot), jobs.ends_at.take(job), _halves(state, job, lot)
    rest_s = (reached_at - lots.begun_at.take(lot).clip(max=now)).clip(0) * (
        2 - lots.supplied.take(lot) / halves
    )
    lots.barred[lot] = tag * (may_wait & (now < np.minimum((reached_at + ends_at) / 2, ends_at - 2 * rest_s)))


def time_others(state: State, now: float) -> None:
    """Notes the lots whose other workers are far slower than their busiest one."""
    draws, jobs, workers, lots = state.draws, state.jobs, state.workers, state.lots
    job, lot = _contested(state)
    if not len(lot):
        return
    order = (keys := workers.last_job * TAGS + workers.tag).argsort()
    wanted, is_plain = job * TAGS + lots.busiest.take(lot), jobs.affinity.take(job) == 0
    worker = order.take(keys.take(order).searchsorted(wanted), mode="clip")
    is_timed = (keys.take(worker) == wanted) & (workers.usual_s.take(worker) > 0)
    length_s = workers.usual_s.take(worker)
    is_quick = workers.is_fast.take(worker) | (length_s < INSTANT_S / jobs.per_shard.take(job))
    lots.length_s[lot[is_timed]] = (length_s + QUICK_S * is_quick)[is_timed]

    rows = where(jobs.has_busiest.take(draws.job) & (draws.phase == OPEN))
    rows = rows.compress(draws.told.take(rows) == Happened.STARTED.value)
    rows = rows.compress(workers.tag.take(draws.worker.take(rows)) != lots.busiest.take(state.lot_rows(rows)))
    job, worker, own = draws.job.take(rows), draws.worker.take(rows), state.lot_rows(rows)
    ages_s = loads.own_ages_s(state, rows) / jobs.shard_cards.take(job) ** (
        workers.runs_shards & ~workers.is_stepwise
    ).take(worker)
    known_s = np.minimum(workers.usual_s, workers.last_s).take(worker) * (
        workers.last_job.take(worker) == job
    )
    total_s, count = (np.bincount(own, one, lots.capacity) for one in (np.fmax(ages_s, known_s), None))
    usual_s = total_s.take(lot) / np.maximum(count.take(lot), 1)
    lots.helped_at[lot.compress(count.take(lot))] = now
    unhelped_s = now - np.maximum(lots.helped_at, lots.reached_at).take(lot) - BUSY_S
    usual_s = np.where(is_plain, np.maximum(usual_s, unhelped_s), usual_s)
    lots.is_lagging[lot] = usual_s > FAR_SLOWER * lots.length_s.take(lot) + SLACK_S


def barred(state: State) -> tuple[Array, Array]:
    """Each job and worker such that the worker is barred from some lot of the job."""
    job, lot = _contested(state)
    if not len(at := where(state.lots.barred.take(lot))):
        return NO_ROWS, NO_ROWS
    job, tag = np.divmod(distinct(job.take(at) * TAGS + state.lots.barred.take(lot.take(at))), TAGS)
    own = where(state.workers.is_linked & np.isin(state.workers.tag, tag))
    at, places = (tag[:, None] == state.workers.tag.take(own)).nonzero()
    return job.take(at), own.take(places)


def awaits_another(state: State, job: int) -> bool:
    """Whether some of its rollouts are yet to be dealt to another worker than its busiest."""
    lots, own = state.lots, state.lots.rows_of(np.array([job]))
    return bool(((lots.barred[own] > 0) & (lots.supplied[own] < lots.rollouts[own])).any())


def are_kept_back(state: State, rows: Array) -> Array:
    """Whether each draw is kept from some worker."""
    draws, workers = state.draws, state.workers
    flags: Array = state.lots.barred.take(state.lot_rows(rows)) > 0
    is_refused = draws.shuns_until.take(rows) > -np.inf  # by `RetryLater`, unless it failed
    flags &= ~(
        is_refused
        & (workers.tag.take(draws.loser.take(rows)) != state.lots.barred.take(state.lot_rows(rows)))
    )
    if len(at := where(flags & (draws.has_failed.take(rows) | (draws.deaths.take(rows) > 0)))):
        has_returned = np.isin(workers.tag.take(draws.loser.take(rows[at])), workers.tag[workers.is_linked])
        flags[at] = ~(draws.has_failed.take(rows[at]) | has_returned)
    return flags


def may_take(state: State, rows: Array, worker: Array | int) -> Array:
    """Whether each worker is free to be granted that draw."""
    is_barred = state.lots.barred.take(state.lot_rows(rows)) == state.workers.tag[worker]
    flags: Array = ~(is_barred & are_kept_back(state, rows)) if is_barred.any() else ~is_barred
    return flags


def admit(state: State, rows: Array, worker: Array, is_sound: Array, now: float) -> Array:
    """Whether each of these grants may be made. It bars the workers that they take to their halves."""
    draws, lots, flags = state.draws, state.lots, np.ones(len(rows), bool)
    job, lot, tag = draws.job.take(rows), state.lot_rows(rows), state.workers.tag.take(worker)
    sizes = (draws.family.take(rows) == 0) * (1 + state.reserved.size.take(draws.run.take(rows), mode="clip"))
    lots.begun_at[lot] = np.minimum(lots.begun_at.take(lot), now)
    room = _halves(state, job, lot, more=1) - _counts(state, lot, tag)
    if not len(at := where((sizes > 0) & (room <= np.bincount(lot, sizes).take(lot)))):
        return flags
    at = at.take(order_of((lot * TAGS + tag).take(at)))
    room = room.take(at) - before((lot * TAGS + tag).take(at), sizes.take(at))
    is_reaching = (room <= sizes.take(at)) & (lots.barred.take(lot.take(at)) == 0)
    if len(reaching := np.concatenate([at.compress(is_reaching), over := at.compress(room <= 0)])):
        lots.busiest[lot.take(reaching)] = tag.take(reaching)  # those that are over come last
        state.jobs.has_busiest[job.take(reaching)] = True
        reached, firsts = np.unique(lot.take(reaching), return_index=True)
        _bar(state, job.take(reaching.take(firsts)), reached, is_sound, now)
        flags[over] = may_take(state, rows.take(over), worker.take(over))
    return flags


def need_two(state: State, job: Array) -> Array:
    """Whether each job has over half of its rollouts yet to be dealt, so that no one worker may run those."""
    jobs = state.jobs
    least = jobs.shard_cards.take(job) ** jobs.is_by_shard.take(job)
    rest = jobs.undealt.take(job) - jobs.kept_back.take(job)
    flags: Array = (2 * rest > (jobs.size - jobs.kept_back).take(job)) & (rest > least)
    return flags
