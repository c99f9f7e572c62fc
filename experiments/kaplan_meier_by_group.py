"""One set of Kaplan-Meier weights for a whole group. It lost to weights within each task: see journal/2050.

A draw's weight is multiplied by W = prod(1 + c / N) over the censored draws before it, where c is that one's
weight and N is the weight of all the draws after it. W stops at `MAX_GAIN`, so that a few long draws cannot
speak for many lost ones. Weight that no draw takes is *left over*, and its value is only a guess.
"""

from typing import NamedTuple

import numpy as np

from clippool.pooling.reports import TINY, Floats, Mask, total

MAX_GAIN = 16.0
TAIL, LEAST_TAIL = 0.1, 4.0  # the longest draws that show a trend: as a share, and over the weight left over
CLEAR_TREND = 0.5  # the share of the tail's variance that length explains
ROUNDING = 1e-12


class Sample(NamedTuple):
    """Draws in the order of their lengths."""

    seconds: Floats
    weight: Floats
    value: Floats
    is_censored: Mask
    is_scored: Mask
    is_at_risk: Mask  # the others only help to guess


class Weighted(NamedTuple):
    """The arrays have a value for each draw."""

    gain: Floats  # W
    left_over: Floats  # of a censored draw's weight, as a multiple of what it had at first
    # The derivative, by the draw's weight, of the sum of each value times the weight that was passed to it.
    # That sum is also the sum of these times the weights.
    influence: Floats
    last_gain: float  # W past the last draw
    guess: float  # the value of the weight that is left over


def weighted(sample: Sample, limit: float) -> Weighted:
    """No value, and so no guess, is larger than `limit`.

    >>> lost = np.arange(4) == 1
    >>> sample = Sample(np.arange(4), np.ones(4), np.array([1, 0, 4, 6]), lost, ~lost, np.full(4, True))
    >>> found = weighted(sample, limit=9)
    >>> found.gain.tolist(), float(found.influence.sum())
    ([1.0, 1.0, 1.5, 1.5], 5.0)
    """
    _, weight, value, is_censored, _, is_at_risk = sample
    later = _after(weight * is_at_risk)
    passed = np.minimum(np.cumprod(np.minimum(1 + weight * is_censored / (later + TINY), MAX_GAIN)), MAX_GAIN)
    gain = np.concatenate([[1.0], passed[:-1]])
    step = passed - gain
    left_over = is_censored & ((passed == MAX_GAIN) | (later == 0))
    left_over = left_over * np.maximum(gain - later * step / (weight + TINY), 0.0)
    unplaced = total(weight * left_over)
    guess = min(max(_guess(sample, unplaced, weight * left_over), -limit), limit) if unplaced else 0.0

    own = value * (is_at_risk & ~is_censored)
    held = gain * own + left_over * guess
    onward = _after(weight * held) / (later * passed + TINY)  # the mean value of the draws that run longer
    shared = step * onward
    influence = (
        held - own + is_censored * (gain - left_over) * onward - is_at_risk * (shared.cumsum() - shared)
    )
    return Weighted(gain, left_over, influence, float(passed[-1]), guess)


def _guess(sample: Sample, unplaced: float, left_over: Floats) -> float:
    """The mean value of as many of the longest draws, carried on along the tail's trend if that is clear.

    A draw that is left over is taken to outlast its age by as much as the tail outlasts its shortest draw.
    """
    scored = sample.weight * sample.is_scored
    after, mass = _after(scored), max(TAIL * total(scored), LEAST_TAIL * unplaced)
    if not len(at := ((after < mass) & (scored > 0)).nonzero()[0]):
        return 0.0
    top, tail = (np.clip(own - after[at], 0.0, scored[at]) for own in (unplaced, mass))
    top, tail, seconds, value = top / total(top), tail / total(tail), sample.seconds[at], sample.value[at]
    longer, higher = seconds - total(tail * seconds), value - total(tail * value)
    covariance = total(tail * longer * higher)
    slope = covariance / (total(tail * longer * longer) + ROUNDING * seconds[-1] * seconds[-1] + TINY)
    explained = slope * covariance / (total(tail * higher * higher) + TINY)
    beyond = total(left_over / unplaced * sample.seconds) - longer[0] - total(top * seconds)
    return float(total(top * value) + min(explained / CLEAR_TREND, 1.0) * slope * max(beyond, 0.0))


def _after(values: Floats) -> Floats:
    """For each place, the sum of the values after it."""
    return np.concatenate([np.cumsum(values[:0:-1])[::-1], [0.0]])
