"""Kaplan-Meier weights: each censored draw passes its weight on to the draws that ran at least as long.

A draw's weight is multiplied by W = prod(1 + c / N) over the censored draws before it, where c is that one's
weight and N is the weight of all the draws after it. W stops at `MAX_GAIN`, so that a few long draws cannot
speak for many lost ones. The weight that is then left over goes to the longest draws, one for one.
"""

from typing import NamedTuple

import numpy as np

from clippool.pooling.reports import TINY, Floats, Mask, total

MAX_GAIN = 16.0


class Weighted(NamedTuple):
    """The arrays have a value for each draw."""

    gain: Floats  # W
    last_gain: float  # W past the last draw
    left_over: Floats  # of a censored draw's weight, as a multiple of what it had at first
    longest: float  # the mean value that such weight is given
    # The derivative, by the draw's weight, of the sum of each value times the weight that was passed to it.
    # That sum is also the sum of these times the weights.
    influence: Floats


def weighted(weight: Floats, value: Floats, is_censored: Mask, is_at_risk: Mask, is_scored: Mask) -> Weighted:
    """The draws are in order of length. Those at risk are weighted, and the scored take what is left over.

    >>> lost = np.arange(4) == 1
    >>> found = weighted(np.ones(4), np.array([1.0, 0, 4, 6]), lost, np.full(4, True), ~lost)
    >>> found.gain.tolist(), float(found.influence.sum())
    ([1.0, 1.0, 1.5, 1.5], 5.0)
    """
    censored, scored = weight * is_censored, weight * is_scored
    later = _after(weight * is_at_risk)
    passed = np.minimum(np.cumprod(np.minimum(1 + censored / (later + TINY), MAX_GAIN)), MAX_GAIN)
    gain = np.concatenate([[1.0], passed[:-1]])
    step = passed - gain
    left_over = is_censored * ((passed == MAX_GAIN) | (later == 0))
    left_over = left_over * np.maximum(gain - later * step / (weight + TINY), 0.0)

    longest, of_longest = 0.0, 0.0
    if unplaced := total(weight * left_over):
        taken = np.clip(unplaced - _after(scored), 0.0, scored)
        longest = total(taken * value) / unplaced
        of_longest = taken / (weight + TINY) * (value - total(taken * value) / (total(taken) + TINY))

    kept = gain * value * (is_at_risk & ~is_censored) + left_over * longest
    onward = _after(weight * kept) / (later * passed + TINY)  # the mean value of the draws that run longer
    influence = kept + is_censored * (gain - left_over) * onward - (np.cumsum(step * onward) - step * onward)
    influence = is_at_risk * (influence - value * ~is_censored) + of_longest
    return Weighted(gain, float(passed[-1]), left_over, longest, influence)


def _after(values: Floats) -> Floats:
    """For each place, the sum of the values after it."""
    return np.concatenate([np.cumsum(values[:0:-1])[::-1], [0.0]])
