"""Finds scores in a wrong unit, where so many workers ran the rollouts that none can be tested.

A report's *ratio* is the size of its largest score over the median of the rest. Honest heavy tails thin out
smoothly, and a draw that runs away takes longer, or stops at one limit. A rare score of up to 1 is a pass.
A wrong unit is none of those: its ratios gather evenly on both sides of a thousand or a million, with a gap
to the rest, and no task usually scores as much.

Each test has the slack by which one changed report can move it.
"""

import math

import numpy as np

from clippool.pooling.draws import Draws
from clippool.pooling.reports import Floats, Ints, Mask, count
from clippool.pooling.rollouts import Runners
from clippool.pooling.survey import SIDES, ordered
from clippool.pooling.survey import largest as nth_largest

UNITS = 1e3, 1e6
NEAR, FAR = 8.0, 32.0  # factors: within which a ratio is near a unit, and under which a score is not in it
LEAST_REPORTS = 12
CLEAR = 8  # reports near the unit, for each that is as near to those
BALANCE_ERRORS, BALANCE = 2.5, 0.2  # how far the two sides may differ: by chance, and as a share
LONGER = 4.0  # times the mean length of its task's draws with far smaller scores
MAX_SHARE = 0.1  # of the job's scores


def in_wrong_unit(
    draws: Draws, runners: Runners, size: Floats, ascending: Floats, counts: Ints
) -> list[Mask]:
    """The slots whose scores are so, on each side.

    `size` is by slot. `ascending` has each report's sizes other than 0 in turn, and `counts` their numbers.
    """
    report, start = draws.slot_report, counts.cumsum() - counts
    lower, upper, largest = (
        ascending.take(start + at, mode="clip") for at in (counts // 2 - 1, (counts - 1) // 2, counts - 1)
    )
    usual = np.where(counts > 1, np.sqrt(lower) * np.sqrt(upper), np.inf)
    ratio, seconds = largest / usual, np.nan_to_num(draws.slot_seconds)
    is_small = size * NEAR < largest[report]
    small_s = draws.sum(seconds * is_small) / np.maximum(draws.sum(is_small), 1)
    ran_away = draws.sum((seconds > LONGER * small_s[report]) & (size == largest[report])) > 0

    def are_odd(is_near: Mask, unit: float, side: int) -> bool:
        """Whether scores so large are rare, and seldom usual in their tasks."""
        level = nth_largest(ordered(largest[is_near]), max(count(is_near) // 2 - side, 1)) / NEAR
        is_large, slack = size > level, 3 * side * int(draws.slots.max())
        far = count(is_large & (size * (FAR / unit) > usual[report]))
        return count(is_large) - slack <= min(MAX_SHARE * count(size), 2 * far)

    def is_wrong(unit: float, side: int) -> bool:
        is_near = (ratio > unit / NEAR) & (ratio < unit * NEAR)
        beside = count((ratio > unit / NEAR**2) & (ratio < unit * NEAR**2) & ~is_near) - side
        near, lean = count(is_near) + side, abs(2 * count(is_near & (ratio > unit)) - count(is_near))
        return (
            near >= max(LEAST_REPORTS, CLEAR * beside)
            and lean - 2 * side <= BALANCE_ERRORS * math.sqrt(near) + BALANCE * near
            and 2 * (count(is_near & (ran_away | (largest <= 1))) - side) < near
            and 2 * (len(np.unique(largest[is_near])) + side) > near - 2 * side
            and are_odd(is_near, unit, side)
        )

    def found(side: int) -> Mask:
        is_untestable = has_few_each(draws, runners, side)
        unit = min((one for one in UNITS if is_untestable and is_wrong(one, side)), default=math.inf)
        is_far: Mask = size * (FAR / unit) > usual[report]
        return is_far

    return list(map(found, SIDES))


def has_few_each(draws: Draws, runners: Runners, side: int) -> bool:
    """Whether the workers ran under two listed rollouts each, on average."""
    slack = 3 * side * int(draws.slots.max(initial=0))
    return 2 * runners.count + slack > len(draws.slot_report)
