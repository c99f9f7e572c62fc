"""Tells a wave of preemption from deaths that the workers' own draws may have caused.

Draws kill their workers one at a time, and go on doing so. So a wave must stand out from the recent rate of
lone deaths, and also from the deaths just before and after it, however those were judged.
"""

import math
from bisect import bisect_left
from collections.abc import Sequence
from itertools import pairwise

from clippool.wire.work import MAX_BEAT_S

WAVE_WORKERS, WAVE_SHARE = 3, 0.01  # a wave has at least so many, and this share of the fleet
WAVE_S = 1.5 * MAX_BEAT_S  # to either side of a death
CONTRAST = 10  # times the deaths in as long a time before the wave, or after it, if there are several
RECENT_S, DEATHS_KEPT_S = 30.0, 600.0


def _count(times: Sequence[float], start: float, end: float) -> int:
    return bisect_left(times, end) - bisect_left(times, start)


def is_wave(at: float, deaths: Sequence[float], lone: Sequence[float], workers: int, began_at: float) -> bool:
    """Whether the death at this time was in a wave.

    `deaths` has the times of all, ascending, and `lone` of those in no wave. They go back to `began_at`.

    >>> is_wave(60, [60, 60.2, 60.9, 61], [], 16, 0), is_wave(60, [60, 60.2, 60.9, 61, 62, 63], [], 16, 0)
    (True, False)
    """
    watched_s = max(at - WAVE_S - began_at, 2 * WAVE_S)
    usual = max(
        _count(lone, at - span_s, math.inf) * 2 * WAVE_S / min(span_s, watched_s)
        for span_s in (RECENT_S, DEATHS_KEPT_S)
    )
    least = max(WAVE_WORKERS, WAVE_SHARE * workers)
    return any(_stands_out(middle, deaths, usual, least) for middle in (at, at - MAX_BEAT_S))


def _stands_out(middle: float, deaths: Sequence[float], usual: float, least: float) -> bool:
    edges = [middle + steps * WAVE_S for steps in (-3, -1, 1, 3)]
    before, near, after = (_count(deaths, *span) for span in pairwise(edges))
    beside, expected = max(before, after), max(usual, (before + after) / 2)
    return near >= max(least, CONTRAST * beside * (beside > 1), 1 + expected + 4 * math.sqrt(expected))
