"""Which workers' mean scores lie apart from the main body of their fleet."""

from functools import lru_cache
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

BODY = 2.5  # standard errors from the centre, within which a worker belongs to the main body
BODY_VARIANCE = 0.911  # of a normal variable that is cut off there
SLACK = 1.2  # times the variance of chance, up to which the body is taken to differ by chance alone
MEDIAN_VARIANCE = np.pi / 2  # times that of a mean
STEPS = 12
FEW_WORKERS = 100  # a fleet of this size may have twice the variance that its main body shows
ALARM_RATE = 0.001  # of the tests of a sound fleet
ALARM_FALSE_SHARE = 0.04  # of the workers that raise an alarm, since the main body's spread is an estimate
FALSE_SHARE = 0.2  # of the outliers of a fleet that has some


def distances(means: Floats, noise: Floats, by_tasks: Floats, tail: Floats) -> tuple[Floats, float]:
    """Each worker's signed distance from the fleet's centre, in standard errors, and that centre.

    `noise` is the variance of each mean by chance, and `tail` is Bernstein's term for skewed scores.

    A scheduler that always gives a worker the same tasks makes all workers differ, though none is broken.
    So the errors include the variance between the workers of the main body (Efron's empirical null). A small
    fleet shows that poorly, so it gets more, up to `by_tasks`: the most that repeated tasks could explain.

    The centre is a median, and so is as noisy as the typical worker makes it. That noise is small beside
    that worker's own, but may be nearly all of the error of a far larger one.
    """
    centre, between, typical = _median(means), 0.0, _median(noise)
    for _ in range(STEPS):
        squares = np.square(means - centre) / (noise + between)
        body, before = squares < BODY * BODY, (centre, between)
        if 2 * np.count_nonzero(body) <= len(means):
            between = max(2 * between, _median(np.square(means - centre)))
            continue
        centre = _median(means[body])
        excess = float(squares[body].mean()) / BODY_VARIANCE
        between = max((typical + between) * excess - typical, 0.0)
        between *= between > (SLACK - 1) * typical
        if (centre, between) == before:
            break
    apart, variance = means - centre, noise + between
    variance += np.clip(by_tasks - between, 0, variance * FEW_WORKERS / len(means))
    variance += MEDIAN_VARIANCE * np.maximum(typical - noise, 0) / len(means)
    return apart / np.sqrt(variance + tail * np.abs(apart)), centre


def outliers(distance: Floats) -> NDArray[np.bool_]:
    """On each side, a strict test raises the alarm, and Benjamini and Hochberg's lenient one then says who.

    So a sound fleet seldom has an outlier, and the more workers are off, the less each needs to stand out.
    """
    found, (for_alarm, for_naming) = np.zeros(len(distance), bool), _limits(len(distance))
    for side in distance, -distance:
        falling = np.sort(side)[::-1][: len(for_alarm)]
        if (falling > for_alarm).any():
            found |= side >= falling[falling > for_naming][-1]
    return found


@lru_cache(maxsize=64)
def _limits(workers: int) -> list[Floats]:
    """For both tests: the distance that the farthest worker must pass, then the second, and so on to half.

    If m workers pass a distance on average, k do so with a chance of at most m ** k / k!.
    """
    k = np.arange(1.0, (workers - 1) // 2 + 1)
    rare = np.exp((np.log(ALARM_RATE / 2 / (k * k)) + np.log(k).cumsum()) / k)
    expected = np.minimum(rare, k * ALARM_FALSE_SHARE / 2), k * FALSE_SHARE / 2
    return [np.interp(np.log(own / workers), _LOG_TAILS, _DISTANCES) for own in expected]


def _median(values: Floats) -> float:
    """`np.median` takes several times as long."""
    ordered = np.sort(values)
    return float(ordered[len(ordered) // 2] + ordered[(len(ordered) - 1) // 2]) / 2


_DISTANCES = np.linspace(7, 0, 141)
_LOG_TAILS = np.log([NormalDist().cdf(-distance) for distance in _DISTANCES])
