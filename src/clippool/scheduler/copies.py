"""Deals the copies that families want. They go before a job's deck, and away from each other."""

import numpy as np

from clippool.model.spans import spans
from clippool.scheduler import families as kin
from clippool.scheduler import placing, runs
from clippool.scheduler.columns import NO_ROWS, Array, are_first, grouped, ranks, totals, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import NO_SCORE, REPLICA, RESERVE
from clippool.wire.work import MAX_BEAT_S

ROUNDS, IDLE_ROUNDS = 16, 5  # of pairing seats with families at random: in all, and in a row with no fit
MISSED_BEAT_S = 1.5 * MAX_BEAT_S
PASS_S = 0.1  # a copy that fits no seat lets other work go first for this long


def ask(state: State, rows: Array, purpose: int = REPLICA) -> Array:
    """Want a copy of each of these open draws that has none, once for each purpose. Returns those draws."""
    draws, families = state.draws, state.families
    if state.runs.count and len(own := draws.run[rows[draws.run[rows] > 0]]):
        rows = np.union1d(rows, where(draws.is_along & np.isin(draws.run, own)))
    rows = rows[draws.rerun[rows] > 0]
    family = kin.found(state, rows)
    is_alone = (families.open[family] + families.wanted[family] == 1) & (families.best[family] == NO_SCORE)
    is_alone &= families.purpose[family] != purpose
    family, rows = family[is_alone], rows[is_alone]
    families.purpose[family], families.wanted[family], families.first[family] = (
        purpose,
        1,
        state.draws.draw[rows],
    )
    return rows


def are_missing(state: State) -> Array:
    """By worker: whether it has missed a beat."""
    return state.workers.listened_s < state.listened_s - state.lag_s - MISSED_BEAT_S


def due_now(state: State, now: float) -> Array:
    families = state.families
    return where((families.wanted > 0) & (families.due_at <= now) & (state.jobs.left.take(families.job) > 0))


def wanted(state: State, now: float) -> Array:
    """By job."""
    due = due_now(state, now)
    return totals(state.families.job[due], state.families.wanted[due], state.jobs.capacity)


class Spread:
    """By job: how many of the sound workers may run it, and in how many zones."""

    def __init__(self, state: State, is_sound: Array) -> None:
        workers, matrix, sound = (
            state.workers,
            state.eligibility.matrix,
            where(is_sound & ~are_missing(state)),
        )
        zones, zone = np.unique(workers.zone[sound], return_inverse=True)
        counts = np.bincount(workers.kind[sound] * len(zones) + zone, minlength=len(matrix) * len(zones))
        counts = matrix.T @ counts.reshape(len(matrix), len(zones))
        self.workers = placing.count_holding(state, is_sound & ~are_missing(state))
        self.is_sound = is_sound
        self.zones = np.count_nonzero(counts, 1).take(state.jobs.audience) * (state.jobs.copies > 1)
        self.zones = self.zones * ~placing.are_placed(state)  # theirs may all be in one
        self.copies = np.minimum(state.jobs.copies, np.maximum(self.workers, 1))


def place(
    state: State, job: Array, worker: Array, spread: Spread, is_by_shard: bool, now: float
) -> tuple[Array, Array]:
    """Of seats, which are grouped by job: each one's family or 0, and its rank in its job's deck or -1.

    A seat may get neither. Under `replicate`, most are left for the copies of what is dealt now.
    """
    families, jobs, family = state.families, state.jobs, np.zeros(len(job), np.intp)
    due, idle, deck = due_now(state, now), 0, jobs.undealt - jobs.kept_back
    is_owed = _take_owed(state, worker, ((spread.copies > 1) & (deck > 0)).take(job))
    due = due[np.isin(families.job[due], job)]
    if state.has_split_jobs and len(worker):  # the seats' workers have the same
        due = due[placing.meet_needs(state, worker[0], families.job[due], families.group[due])]
    if is_by_shard:
        due, keys = _by_shard(state, due)
        due = due.compress(are_first(keys))
    for _ in range(ROUNDS):
        seats, due = state.random.permutation(where((family == 0) & ~is_owed)), due[families.wanted[due] > 0]
        if idle == IDLE_ROUNDS or not (len(seats) and len(due)):
            break
        due = state.random.permutation(due)
        seats, due = grouped(seats, job[seats]), grouped(due, families.job[due])
        at = families.job[due].searchsorted(job[seats]) + ranks(job[seats])
        is_paired = np.append(families.job[due], 0).take(at, mode="clip") == job[seats]
        seats, own = seats[is_paired], due[at[is_paired]]
        fits = _fit(state, own, worker[seats], spread)
        seats, own, idle = seats[fits], own[fits], 0 if fits.any() else idle + 1
        family[seats], families.workers[own, families.workers[own].argmin(1)] = own, worker[seats]
        families.wanted[own] -= 1

    rest, rank = where(family == 0), np.full(len(job), -1)
    rest = rest.take(np.lexsort((~is_owed.take(rest), job.take(rest))))
    own, counts = job[rest], np.bincount(job[rest], minlength=jobs.capacity)
    rank[rest] = np.where(ranks(own) < np.minimum(-(-counts // spread.copies), deck)[own], ranks(own), -1)
    families.due_at[due[(counts > deck * spread.copies)[families.job[due]]]] = now + PASS_S
    return family, rank


def _take_owed(state: State, worker: Array, may_go_first: Array) -> Array:
    """By seat. Otherwise the quickest worker takes nearly every first draw, and nobody's scores check it."""
    owed, is_owed = state.workers.owed_firsts, np.zeros(len(worker), bool)
    seats = where(may_go_first & (owed.take(worker) >= 1))
    own, firsts = np.unique(worker.take(seats), return_index=True)
    owed[own], is_owed[seats.take(firsts)] = 0, True
    return is_owed


def _by_shard(state: State, own: Array) -> tuple[Array, Array]:
    """These families in the order of their rollouts, and the keys of their shards."""
    families = state.families
    own = own.take((families.job.take(own) << 32 | families.rollout.take(own)).argsort())
    return own, runs.shard_keys(state, families.job.take(own), families.rollout.take(own))


def follow(state: State, heads: Array, worker: Array, now: float) -> tuple[Array, Array]:
    """A shard function's copy serves all later rollouts that want one. Returns those draws and workers."""
    draws, families, at = state.draws, state.families, where(state.draws.family.take(heads))
    due, keys = _by_shard(state, due_now(state, now))
    heads, worker = heads.take(at), worker.take(at)
    job, rollout = draws.job.take(heads), draws.rollout.take(heads)
    firsts = (families.job.take(due) << 32 | families.rollout.take(due)).searchsorted(
        job << 32 | rollout, "right"
    )
    counts = runs.seats_for(
        state, worker, keys.searchsorted(runs.shard_keys(state, job, rollout), "right") - firsts
    )
    family, whose = due.take(spans(firsts, counts)), np.arange(len(heads)).repeat(counts)
    order = family.argsort(kind="stable")
    kept = order.compress(ranks(family.take(order)) < families.wanted.take(family.take(order)))
    family, whose = family.take(kept := np.sort(kept)), whose.take(kept)
    np.subtract.at(families.wanted, family, 1)
    families.workers[family, families.workers[family].argmin(1)] = worker.take(whose)
    led, rows = np.unique(whose), join(state, family)
    draws.run[heads.take(led)] = runs.found(state, job.take(led))
    draws.run[rows], draws.is_follower[rows] = draws.run.take(heads.take(whose)), True
    return rows, worker.take(whose)


def _fit(state: State, own: Array, worker: Array, spread: Spread) -> Array:
    """A copy shares a zone only once every zone has one, and a worker only once every worker has."""
    others, job, zone = state.families.workers[own], state.families.job[own], state.workers.zone
    count, is_near = np.count_nonzero(others, 1), (zone[others] == zone[worker, None]) & (others > 0)
    is_apart = ~(others == worker[:, None]).any(1) & ((count >= spread.zones[job]) | ~is_near.any(1))
    fits: Array = (is_apart | (count >= spread.workers[job])) & ~are_missing(state)[worker]
    # A missing worker's stand-ins will probably count, so they are no work for one that has its half.
    if (is_stand_in := state.families.purpose[own] == RESERVE).any():
        lots, lot = state.lots, state.lots_of(job, state.families.group[own])
        has_half = 2 * lots.count(lot, state.workers.tag[worker]) >= lots.rollouts.take(lot)
        has_others = placing.count_able(state, spread.is_sound & ~are_missing(state))[job] > 1
        fits &= ~(is_stand_in & has_half & has_others)
    return fits


def join(state: State, family: Array) -> Array:
    """Returns a new draw of each family. Copies are no evidence on workers, since others' ends stop them."""
    draws, families = state.draws, state.families
    if not len(family):
        return NO_ROWS
    rows, order = draws.add(len(family)), family.argsort(kind="stable")
    for name in kin.INHERITED:
        getattr(draws, name)[rows] = getattr(families, name)[family]
    draws.family[rows], draws.has_failed[rows], draws.is_recorded[rows] = family, True, True
    draws.draw[rows[order]] = families.next[family[order]] + ranks(family[order])
    np.add.at(families.next, family, 1)
    np.add.at(families.open, family, 1)
    np.add.at(state.jobs.left, families.job[family], 1)
    return rows


def replicate(state: State, rows: Array, spread: Spread) -> None:
    """These draws were just granted. A rollout that has failed, or may kill its worker, runs alone."""
    draws, more = state.draws, spread.copies.take(state.draws.job[rows]) - 1
    more *= (draws.family[rows] == 0) & ~draws.has_failed[rows] & (draws.deaths[rows] == 0)
    family = kin.found(state, rows[more > 0])
    state.families.purpose[family], state.families.wanted[family] = REPLICA, more[more > 0]
