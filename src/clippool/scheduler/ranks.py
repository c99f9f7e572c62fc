"""Bets on how a score ranks among others that were dealt at random.

Within a *block* of such scores, z is each one's standardized rank. A bet pays f(z) over the block's mean of
f. So a score that is picked at random pays 1 on average, whatever the scores are, and the product of several
pays no more. A sound worker's product therefore reaches x with a chance of at most 1 / x.

A draw with no score may have had any, and is more often a long one. So each bet is played under three
*readings*: that such draws scored the least, the most, and the median. A worker is judged by the kindest.

They bound a bet on scatter only if the median is not itself an extreme, as it is of passes and failures, and
if few draws lack scores. Otherwise those draws become their block's majority, however they are read. There
such a bet pays each score the least that any reading does, and a draw with none the least of its block.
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
MIN_KNOWN = 0.66  # of a block
_ON_SCATTER = slice(len(TILTS), len(TILTS) + len(SPREADS))


def winnings(block: Array, scores: Array, least: Array, most: Array, whose: Array, count: int) -> Array:
    """The log of what each of `count` owners' scores pay, by reading and bet. NaN is no score.

    >>> won = winnings(np.zeros(3, int), np.array([0.0, 1, 1]), np.zeros(3), np.ones(3), np.arange(3), 3)
    >>> won[:, 0, FINDINGS.index("lower than") + 2].astype(float).round(1).tolist()
    [0.9, -1.2, -1.2]
    """
    won, is_unknown = np.zeros((count, READINGS, BETS), np.float32), np.isnan(scores)
    has_unknown = (np.bincount(block, is_unknown) > 0).take(block)
    if len(at := where(~has_unknown)):
        order, logs = _logs(block.take(at), scores.take(at))
        won += _sums(logs, whose.take(at.take(order)), count)[:, None]
    if len(at := where(has_unknown)):
        at = at.take(np.lexsort((scores.take(at), block.take(at))))
        for reading, logs in enumerate(_readings(*(one.take(at) for one in (block, scores, least, most)))):
            won[:, reading] += _sums(logs, whose.take(at), count)
    return won


def _readings(block: Array, scores: Array, least: Array, most: Array) -> Array:
    """The logs by reading, bet and score. The scores are in order within each block, with NaN last."""
    is_first, is_unknown = are_first(block), np.isnan(scores)
    firsts, block = where(is_first), is_first.cumsum() - 1
    known = np.bincount(block, ~is_unknown).astype(np.intp)
    medians, found = scores.take(firsts + known // 2), np.empty((READINGS, BETS, len(block)), np.float32)
    for logs, guess in zip(found, [least, most, np.nan_to_num(medians).take(block)], strict=True):
        order, in_order = _logs(block, np.where(is_unknown, guess, scores))
        logs[:, order] = in_order
    is_bounded = (scores.take(firsts) < medians) & (medians < scores.take(firsts + known - 1))
    is_bounded &= known >= MIN_KNOWN * np.bincount(block)
    worst = found[:, _ON_SCATTER].min(0)
    worst = np.where(is_unknown, np.minimum.reduceat(worst, firsts, 1).take(block, 1), worst)
    found[:, _ON_SCATTER] = np.where(is_bounded.take(block), found[:, _ON_SCATTER], worst)
    return found


def _sums(logs: Array, whose: Array, count: int) -> Array:
    return np.stack([np.bincount(whose, one, count) for one in logs], 1)


def _logs(block: Array, scores: Array) -> tuple[Array, Array]:
    """An order of the scores, and what each pays: by bet, and then in that order."""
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
    return order, np.vstack([logs, np.log1p(PART_TIME * np.expm1(logs[_LARGE]))])
