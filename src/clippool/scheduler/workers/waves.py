"""Tells a wave of preemption from deaths that the workers' own draws may have caused.

Draws kill their workers one at a time, and go on doing so. So a wave must stand out from the recent rate of
lone deaths. It must also stand out from the deaths just before and after it, however those were judged.
That is not asked of a brief burst in a calm fleet, or where all those deaths came in sudden bursts.
"""

import math
from bisect import bisect_left
from collections.abc import Sequence
from itertools import pairwise

from clippool.wire.work import MAX_BEAT_S

WAVE_WORKERS, WAVE_SHARE = 3, 0.01  # a wave has at least so many, and this share of the fleet
WAVE_S = 1.5 * MAX_BEAT_S  # to either side of its middle
CONTRAST = 10  # times the deaths in as long a time before the wave, or after it
CALM_S = 10.0  # a calm fleet has run draws for so long, and has had hardly any recent lone deaths
RECENT_S, DEATHS_KEPT_S = 30.0, 600.0


def _count(times: Sequence[float], start: float, end: float) -> int:
    return bisect_left(times, end) - bisect_left(times, start)


def _bursts(at: float, deaths: Sequence[float]) -> list[Sequence[float]]:
    """The deaths around this time, in runs that follow each other within a heartbeat."""
    around = deaths[bisect_left(deaths, at - 4 * WAVE_S) : bisect_left(deaths, at + 4 * WAVE_S)]
    starts = [
        place for place in range(len(around)) if not place or around[place] - around[place - 1] > MAX_BEAT_S
    ]
    bursts = (around[start:end] for start, end in pairwise([*starts, len(around)]))
    return [one for one in bursts if one[0] < at + 3 * WAVE_S and one[-1] > at - 3 * WAVE_S]


def _stands_out(middle: float, deaths: Sequence[float], least: float, contrast: int) -> bool:
    edges = [middle + steps * WAVE_S for steps in (-3, -1, 1, 3)]
    before, near, after = (_count(deaths, *span) for span in pairwise(edges))
    return near >= max(least, contrast * before, contrast * after)


def is_wave(
    at: float, deaths: Sequence[float], lone: Sequence[float], workers: int, began_at: float, busy_at: float
) -> bool:
    """Whether the death at this time was in a wave.

    `deaths` has the times of all, ascending, and `lone` of those in no wave. They go back to `began_at`. The
    fleet has been running draws since `busy_at`.

    >>> deaths = [60, 60.2, 60.4, 62.5, 62.6, 62.7]
    >>> is_wave(60, deaths, [], 16, 0, busy_at=0), is_wave(60, deaths, [], 16, 0, busy_at=59)
    (True, False)
    """
    watched_s = max(at - WAVE_S - began_at, 2 * WAVE_S)
    counts = {span_s: _count(lone, at - span_s, math.inf) for span_s in (RECENT_S, DEATHS_KEPT_S)}
    expected = max(count * 2 * WAVE_S / min(span_s, watched_s) for span_s, count in counts.items())
    least = max(WAVE_WORKERS, WAVE_SHARE * workers, 1 + expected + 4 * math.sqrt(expected))
    is_calm = at - busy_at > CALM_S and counts[RECENT_S] < WAVE_WORKERS
    if any(_stands_out(middle, deaths, least, CONTRAST) for middle in (at, at - MAX_BEAT_S)):
        return True
    bursts = _bursts(at, deaths)
    is_brief = all(one[-1] - one[0] <= 2 * WAVE_S for one in bursts if one[0] <= at <= one[-1])
    are_sudden = all(len(one) >= WAVE_WORKERS and one[-1] - one[0] <= MAX_BEAT_S for one in bursts)
    if not (are_sudden or (is_calm and is_brief)):
        return False
    return any(_stands_out(middle, deaths, least, 0) for middle in (at, at - MAX_BEAT_S))
