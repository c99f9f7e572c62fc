"""The order in which a job's rollouts get their first draws. A deck is shuffled only as it is needed.

Shards come in the seed's order, a *block* at a time, and a block's rollouts in a random order. Jobs often
share a seed, and workers come in the same order. With no shuffle, each would get the same shards in every
job, or few shards in one job, and be judged for their difficulty.
"""

from collections.abc import Iterator

import numpy as np

from clippool.model.rollouts import Layout
from clippool.model.spans import spans
from clippool.model.spec import Spec
from clippool.scheduler.columns import Array, are_first, before, where
from clippool.scheduler.state import State
from clippool.stopping import looks_of, order_of

GROUP_SHIFT = 22  # a *card* has a rollout's number in so many bits, and its group above them
ROLLOUT_BITS = (1 << GROUP_SHIFT) - 1
BLOCK_SHARDS, MIN_BLOCKS = 32, 4
PACK_CARDS = 8192  # are shuffled at a time, unless a block has more


def begin(state: State, job: int, is_fresh: Array) -> None:
    """`is_fresh` is by rollout."""
    jobs, count = state.jobs, np.count_nonzero(is_fresh)
    jobs.left[job] = jobs.undealt[job] = count
    jobs.is_by_shard[job], jobs.shard_cards[job] = False, jobs.per_shard[job]
    if 0 < count < len(is_fresh):
        jobs.shard_cards[job] = is_fresh.reshape(-1, jobs.per_shard[job]).sum(1).max()
    jobs.packs[job] = _packs(
        jobs.spec[job], None if count == len(is_fresh) else np.packbits(is_fresh), state.random
    )


def _packs(spec: Spec, fresh_bits: Array | None, random: np.random.Generator) -> Iterator[Array]:
    per_shard, block = Layout.of(spec).per_shard, min(max(spec.shards // MIN_BLOCKS, 1), BLOCK_SHARDS)
    for firsts in _looks(spec, fresh_bits):
        while len(firsts):
            count = block * max(PACK_CARDS // (block * per_shard), 1)
            count = count if count + block <= len(firsts) else len(firsts)
            cards: Array = (firsts[:count, None] + np.arange(per_shard, dtype=np.uint32)).ravel()
            firsts = firsts[count:]
            whole = max(count // block - 1, 0) * block * per_shard  # the last block takes what is left over
            blocks = cards[:whole].reshape(-1, block * per_shard)
            random.permuted(blocks, axis=1, out=blocks)
            random.shuffle(cards[whole:])
            if fresh_bits is not None:
                cards = cards[fresh_bits[(cards & ROLLOUT_BITS) >> 3] << (cards & 7) & 0x80 > 0]
            yield cards


def _looks(spec: Spec, fresh_bits: Array | None) -> list[Array]:
    """The first card of each shard that has a fresh rollout, by look. With no goal there is one look."""
    per_shard, shards = Layout.of(spec).per_shard, order_of(spec)
    ends = np.array(looks_of(spec)[:-1], np.intp)
    firsts = (shards * per_shard | spec.group_index()[shards] << GROUP_SHIFT).astype(np.uint32)
    if fresh_bits is not None:
        is_fresh = np.unpackbits(fresh_bits, count=spec.shards * per_shard).reshape(-1, per_shard)
        kept = where(np.take(is_fresh.any(1), shards))
        firsts, ends = firsts[kept], kept.searchsorted(ends)
    return np.split(firsts, ends) if len(ends) else [firsts]


def take(state: State, job: Array, rank: Array) -> tuple[Array, Array]:
    """The rollout and group of each job's card at that rank. A job's ranks count from 0."""
    decks, jobs = state.decks, state.jobs
    counts = np.bincount(job, minlength=jobs.capacity)
    for short in where(counts > decks.size).tolist():
        _refill(state, short, counts.item(short))
    cards = decks.card.take(decks.first.take(job) + rank)
    decks.first += counts
    decks.size -= counts
    jobs.undealt -= counts
    return cards & ROLLOUT_BITS, cards >> GROUP_SHIFT


def take_shards(state: State, own: Array, counts: Array) -> tuple[Array, Array, Array]:
    """The cards of up to so many shards of each job: their shard's place among all, rollouts and groups."""
    decks, jobs = state.decks, state.jobs
    most = np.minimum(counts * jobs.shard_cards.take(own), (jobs.undealt - jobs.kept_back).take(own))
    most = np.where(jobs.is_split.take(own), decks.size.take(own), most)  # `piles` has laid those out
    for at in where((most > decks.size.take(own)) | ~jobs.is_by_shard.take(own)).tolist():
        jobs.is_by_shard[own[at]] = True
        _refill(state, own.item(at), most.item(at))
    cards, whose = decks.card.take(spans(decks.first.take(own), most)), np.arange(len(own)).repeat(most)
    is_first = are_first(whose << 32 | (cards & ROLLOUT_BITS) // jobs.per_shard.take(own).repeat(most))
    rank = before(whose, is_first.astype(np.intp)) + is_first - 1
    cards, whose, rank = (one.compress(rank < counts.take(whose)) for one in (cards, whose, rank))
    taken = np.bincount(whose, minlength=len(own))
    decks.first[own] += taken
    decks.size[own] -= taken
    jobs.undealt[own] -= taken
    return (counts.cumsum() - counts).take(whose) + rank, cards & ROLLOUT_BITS, cards >> GROUP_SHIFT


def _refill(state: State, job: int, count: int) -> None:
    decks, jobs = state.decks, state.jobs
    cards = decks.card[decks.first[job] :][: decks.size[job]].copy()
    while len(cards) < count:
        cards = np.concatenate([cards, next(jobs.packs[job])])
    if jobs.is_by_shard[job] and jobs.per_shard[job] > 1:  # each shard takes the place of its first card
        _, firsts, shard = np.unique((cards & ROLLOUT_BITS) // jobs.per_shard[job], True, True)
        cards = cards.take((firsts.take(shard) << GROUP_SHIFT | cards & ROLLOUT_BITS).argsort())
    own = decks.reserve(job, len(cards))
    decks.card[own] = cards
