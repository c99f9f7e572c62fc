"""Takes absurd scores out of shared shards before pooling, so that they do not void the rollouts beside them.

With no range, a score is absurd if |y| > 100,000 u. The unit u is the least power of 16 that is at least 1,
and at least the median report's size. A shared report's size is that of its median score other than 0, and
any other report's is that of its mean. Scores in a wrong unit leave with them (`wrong_unit.py`).
"""

import math
from typing import NamedTuple

import numpy as np

from clippool.pooling.draws import Draws
from clippool.pooling.proof import ABSURD
from clippool.pooling.reports import WITNESSES, Floats, Mask, count, most
from clippool.pooling.rollouts import Runners
from clippool.pooling.survey import LENIENT, SIDES, largest, ordered
from clippool.pooling.wrong_unit import has_few_each, in_wrong_unit


class Screened(NamedTuple):
    """What was taken out of one metric. The first two have a value for each of the job's reports."""

    is_thinned: Mask
    unproved: Floats  # what the scores that could be rare vast outcomes would add to its mean
    accused: Mask  # for each of the `Runners`
    is_steady: bool  # whether every neighbour takes the same scores out of the other reports


def screened(draws: Draws, runners: Runners, metric: int, values: Floats) -> Screened | None:
    """Changes the `draws`, and the metric's estimates, precisions and n in `values`. None if none is near."""
    (x, precision, n), report = values, draws.slot_report
    scores, is_scored = draws.slot_scores(metric, x, n, None)
    size = np.abs(scores) * (is_scored & runners.is_shared[report])
    may_be_in_unit = has_few_each(draws, runners, LENIENT) and count(size)
    if most(size) <= ABSURD and not may_be_in_unit:
        return None
    at = size.nonzero()[0]
    ascending, counts = (
        size[at][np.lexsort((size[at], report[at]))],
        np.bincount(report[at], minlength=len(x)),
    )
    usual = np.where(counts > 0, ascending[counts.cumsum() - counts // 2 - 1], np.abs(x) * (n > 0))
    in_unit = in_wrong_unit(draws, runners, size, ascending, counts)
    if most(size) <= ABSURD and not any(map(count, in_unit)):
        return None
    middle, usual = count(usual > 0) // 2 + 1, ordered(usual[usual > 0])
    # Three reports must show a size, where the metric has so many. Fewer are all the evidence that there is.
    ranks = (max(middle, WITNESSES * (count(n > 0) - side >= WITNESSES)) - side for side in SIDES)
    is_absurd, surely, possibly = (size > ABSURD * _unit(largest(usual, rank)) for rank in ranks)

    sent, made = (
        np.bincount(runners.of_slot[own], minlength=runners.count) for own in (is_scored, is_absurd)
    )
    is_ordinary = (made > 0) & ((2 * made <= sent) | ~runners.is_named)
    is_common = count(is_ordinary) + int(made[~runners.is_named].sum()) >= WITNESSES
    accused = (made > 0) & ~(is_ordinary & is_common)

    is_absurd, surely, possibly = map(np.logical_or, (is_absurd, surely, possibly), in_unit)
    is_kept, is_thinned = is_scored & ~is_absurd, draws.sum(is_absurd) > 0
    left, is_unproved = draws.sum(is_kept), is_absurd & ~accused[runners.of_slot]
    mean = draws.sum(scores * is_kept) / np.maximum(left, 1)
    squares, at = draws.sum(np.square((scores - mean[report]) * is_kept)), is_thinned & (left > 0)
    unproved = draws.sum((scores - mean[report]) * is_unproved) / np.maximum(left, 1)  # its n is `left`
    x[at], n[at] = mean[at], left[at]  # step 2 judges a report that has nothing else
    precision[at] = np.divide(left * (left - 1), squares, np.full(len(x), np.inf), where=squares > 0)[at]
    draws.forget(metric, is_absurd)
    return Screened(is_thinned, unproved * at, accused, count(surely) == count(possibly))


def _unit(size: float) -> float:
    fraction, exponent = math.frexp(max(size, 1.0))
    return math.ldexp(1.0, 4 * math.ceil((exponent - (fraction == 0.5)) / 4))
