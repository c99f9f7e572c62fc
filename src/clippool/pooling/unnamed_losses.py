"""How many lost draws were a broken worker's, where reports do not say whose they were.

A worker whose fault leaves its lengths alone ends as large a share of its draws early as any other. So its
early ends show how many draws it began, and those that it did not finish were lost. A fault that makes its
draws brief would look the same, but then they differ from others' early ends, or else score as those do.
"""

import math

import numpy as np

from clippool.pooling.passes import ranks
from clippool.pooling.reports import TINY, Floats, Mask, count, total
from clippool.pooling.survey import fade

LEAST_EARLY = 10  # ends, of the broken workers and of the others
ALIKE_ERRORS, UNLIKE_ERRORS = 3.0, 4.0  # of those ends' lengths at most, and of their scores at least
MAX_APART = 0.35  # in ranks, however few they are


def _errors_apart(values: Floats, is_own: Mask) -> tuple[float, float]:
    """How far these lie from the rest: in ranks from -1 to 1, and in standard errors."""
    rank, own = ranks(np.zeros(len(values), np.int64), values), count(is_own)
    information, apart = own * (1 - own / len(values)), abs(total(rank[is_own]))
    return apart / information, apart / math.sqrt(information * total(rank * rank) / len(values) + TINY)


def lost_by_broken(seconds: Floats, scores: Floats, is_broken: Mask, ages: Floats) -> float:
    """The first three are of the first draws that finished, and `ages` of those that were lost."""
    is_early = seconds < np.median(ages)
    early, own = count(is_early), count(is_early & is_broken)
    if min(own, early - own) < LEAST_EARLY:
        return 0.0
    (apart, errors), (_, in_scores) = (
        _errors_apart(values[is_early], is_broken[is_early]) for values in (seconds, scores)
    )
    if apart > MAX_APART or errors > ALIKE_ERRORS or in_scores < UNLIKE_ERRORS:
        return 0.0
    began = own * (each := (len(seconds) + len(ages)) / early)
    lost, error = began - count(is_broken), math.sqrt(began * (each - 1)) + TINY
    return float(lost * (1 - fade(lost, error / 2, 2.0)))
