"""Bets on how a score ranks among others that were dealt at random.

Within a *block* of such scores, z is each one's standardized rank. A bet pays f(z) over the block's mean of
f. So a score that is picked at random pays 1 on average, whatever the scores are, and the product of several
pays no more. A sound worker's product therefore reaches x with a chance of at most 1 / x.

A draw with no score may have had any, and is more often a long one. So each bet is played under three
*readings*: that such draws scored the least, the most, and the median. A worker is judged by the kindest.
"""

import numpy as np

from clippool.scheduler.columns import Array, are_first, where

TILTS = np.array([0.25, 0.5, 1, 2, 3, -0.25, -0.5, -1, -2, -3], np.float32)  # bets on a shift
SPREADS = np.array([0.15, -1.0], np.float32)  # on too much scatter, and on too little
PART_TIME, _LARGE = 0.1, where(abs(TILTS) == 2)  # on a large shift in this share of the scores
# A stored verdict names its bet by its place here.
FINDINGS = [
    *("higher than" if tilt > 0 else "lower than" for tilt in TILTS),
    *("more scattered than", "less scattered than"),
    *("at times far higher than", "at times far lower than"),
]
WAYS = np.sign([*TILTS, *2 * SPREADS, *TILTS[_LARGE]]) * [1 + ("scatter" in one) for one in FINDINGS]
BETS, READINGS, MAX_Z = len(FINDINGS), 3, 3.0


def winnings(block: Array, scores: Array, least: Array, most: Array, whose: Array, count: int) -> Array:
    """The log of what each of `count` owners' scores pay, by reading and bet. NaN is no score.

    >>> won = winnings(np.zeros(3, int), np.array([0.0, 1, 1]), np.zeros(3), np.ones(3), np.arange(3), 3)
    >>> won[:, 0, FINDINGS.index("lower than") + 2].astype(float).round(1).tolist()
    [0.9, -1.2, -1.2]
    """
    won, is_unknown = np.zeros((count, READINGS, BETS), np.float32), np.isnan(scores)
    has_unknown = (np.bincount(block, is_unknown) > 0).take(block)
    if len(at := where(~has_unknown)):
        won += _sums(block.take(at), scores.take(at), whose.take(at), count)[:, None]
    if len(at := where(has_unknown)):
        block, scores, is_unknown = block.take(at), scores.take(at), is_unknown.take(at)
        sizes, known = np.bincount(block), np.bincount(block, ~is_unknown).astype(np.intp)
        medians = scores.take(np.lexsort((scores, block))).take((sizes.cumsum() - sizes + known // 2)[block])
        for reading, guess in enumerate([least.take(at), most.take(at), np.nan_to_num(medians)]):
            won[:, reading] += _sums(block, np.where(is_unknown, guess, scores), whose.take(at), count)
    return won


def _sums(block: Array, scores: Array, whose: Array, count: int) -> Array:
    order = np.lexsort((scores, block))
    is_first = are_first(block.take(order))
    firsts, block = where(is_first), is_first.cumsum() - 1
    sizes = np.diff(firsts, append=len(order))
    ties = where(is_first | are_first(scores.take(order)))
    tied = np.diff(ties, append=len(order))
    share = ((ties + tied / 2).repeat(tied) - firsts.take(block)) / sizes.take(block)
    z = np.log(share / (1 - share))
    z -= (np.add.reduceat(z, firsts) / sizes).take(block)
    z /= np.sqrt(np.add.reduceat(z * z, firsts) / sizes + 1e-9).take(block)
    z = z.clip(-MAX_Z, MAX_Z).astype(np.float32)
    logs = np.vstack([TILTS[:, None] * z, SPREADS[:, None] * z * z])
    logs -= np.log(np.add.reduceat(np.exp(logs), firsts, 1) / sizes.astype(np.float32)).take(block, 1)
    whose = whose.take(order)
    paid = *logs, *np.log1p(PART_TIME * np.expm1(logs[_LARGE]))
    return np.stack([np.bincount(whose, one, count) for one in paid], 1)
