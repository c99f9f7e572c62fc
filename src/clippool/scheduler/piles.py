"""Deals a split job, whose groups differ in their needs. Its deck is cut into a *pile* for each set of needs.

A worker gets the earliest cards of the piles whose needs it meets. So the job is dealt as nearly in its
seed's order as the fleet allows, a goal's looks stay whole, and scarce workers come to run only what nobody
else can.
"""

import numpy as np

from clippool.scheduler import copies, halves, placing
from clippool.scheduler.columns import NO_ROWS, Array, distinct, ranks, totals, where
from clippool.scheduler.decks import GROUP_SHIFT, ROLLOUT_BITS
from clippool.scheduler.state import State
from clippool.scheduler.tables import NO_LIMIT

PLACE_SHIFT = 32  # a pile's item has a card in so many bits, and its place above them. The last place is -1


def begin(state: State, job: int) -> None:
    """Cuts the deck that `decks.begin` has made."""
    jobs, piles = state.jobs, state.piles
    cards = np.concatenate([np.zeros(0, np.uint32), *jobs.packs[job]])
    needs = state.groups.needs[state.groups.rows_of(np.array([job]))]
    items, own = (
        np.arange(-len(cards), 0) << PLACE_SHIFT | cards,
        piles.reserve(job, len(keys := distinct(needs))),
    )
    piles.needs[own], piles.kept_back[own] = keys, -1
    for pile, key in enumerate(keys, own.start):
        piles.items[pile] = items.compress((needs == key).take(cards >> GROUP_SHIFT))


def waiting(state: State, worker: int, reruns: Array, now: float, barred: Array = NO_ROWS) -> Array:
    """By job: no more grants than this can go to workers like that one.

    Only a split job has such a limit, and one of those from some lot of which that very worker is `barred`.
    """
    draws, jobs, families, piles = state.draws, state.jobs, state.families, state.piles
    rows, job = _counted(state)
    is_met = state.eligibility.meet(state.workers.kind[worker], piles.needs.take(rows))
    if len(barred):
        is_met &= ~_are_barred(state, worker, job, rows)
        reruns = reruns.compress(halves.may_take(state, reruns, worker))
    counts = totals(job, piles.open.take(rows) * is_met, jobs.capacity)
    counts = (-(-counts // jobs.shard_cards) if state.workers.runs_shards[worker] else counts) * jobs.copies
    job = draws.job.take(reruns)
    counts += totals(job, placing.meet_needs(state, worker, job, draws.group.take(reruns)), jobs.capacity)
    if families.count:
        job = families.job.take(due := copies.due_now(state, now))
        is_met = placing.meet_needs(state, worker, job, families.group.take(due))
        counts += totals(job, families.wanted.take(due) * is_met, jobs.capacity)
    most = np.where(jobs.is_split, counts, NO_LIMIT)
    most[barred] = counts.take(barred)
    return most


def _are_barred(state: State, worker: int, job: Array | int, rows: Array) -> Array:
    lot = state.lots.first[job] + rows - state.piles.first[job]
    flags: Array = state.lots.barred.take(lot) == state.workers.tag[worker]
    return flags


def _counted(state: State) -> tuple[Array, Array]:
    """All piles and their jobs. It brings `open` up to date for those whose goals have let more be dealt."""
    piles, split = state.piles, where(state.piles.size)
    rows, job = piles.rows_of(split), split.repeat(piles.size.take(split))
    kept_back = state.jobs.kept_back.take(job)
    for at in where(piles.kept_back.take(rows) != kept_back).tolist():
        pile = rows.item(at)
        piles.open[pile] = piles.items[pile].searchsorted(-kept_back.item(at) << PLACE_SHIFT)
        piles.beyond[pile] = len(piles.items[pile]) - piles.open[pile]
    piles.kept_back[rows] = kept_back
    return rows, job


def lay_out(state: State, worker: int, job: Array) -> Array:
    """Puts into the split jobs' decks just the cards for these seats, which are grouped by job.

    The seats' workers are like that one. Returns whether each seat has a card, or a shard.
    """
    wanted = np.bincount(job, minlength=state.jobs.capacity)
    for one in where(wanted * state.jobs.is_split).tolist():
        wanted[one] = _lay_out(state, worker, one, wanted.item(one))
    return ranks(job) < wanted.take(job)


def _lay_out(state: State, worker: int, job: int, count: int) -> int:
    jobs, piles, is_by_shard = state.jobs, state.piles, state.workers.runs_shards.item(worker)
    own = piles.rows_of(np.array([job]))
    if is_by_shard and not piles.is_by_shard[own[0]]:
        jobs.is_by_shard[job] = piles.is_by_shard[own] = True
        for pile in own.tolist():
            piles.items[pile] = _by_shard(piles.items[pile], jobs.per_shard.item(job))
    is_met = state.eligibility.meet(state.workers.kind[worker], piles.needs.take(own))
    own = own.compress(is_met & ~_are_barred(state, worker, job, own)).tolist()
    most = count * (jobs.shard_cards.item(job) if is_by_shard else 1)
    tops = [piles.items[pile][: min(piles.open.item(pile), most)] for pile in own]
    if not len(items := np.sort(np.concatenate([NO_ROWS, *tops]))):
        return 0
    if is_by_shard:
        count = len(places := distinct(items >> PLACE_SHIFT)[:count])
        items = items.compress(items >> PLACE_SHIFT <= places[-1])
    else:
        count = len(items := items[:count])
    for pile, top in zip(own, tops, strict=True):
        taken = top.searchsorted(items[-1], "right")
        piles.items[pile] = piles.items[pile][taken:]
        piles.open[pile] -= taken
    laid = state.decks.reserve(job, len(items))
    state.decks.card[laid] = items.astype(np.uint32)
    return count


def _by_shard(items: Array, per_shard: int) -> Array:
    """Each shard's cards take the place of its first."""
    _, firsts, shard = np.unique((items & ROLLOUT_BITS) // per_shard, True, True)
    places = (items >> PLACE_SHIFT).take(firsts.take(shard))
    return np.sort(places << PLACE_SHIFT | items.astype(np.uint32))
