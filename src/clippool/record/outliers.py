"""Which workers' mean scores lie apart from the main body of their fleet."""

from functools import lru_cache
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

BODY = 2.5  # standard errors from the centre, within which a worker belongs to the main body
BODY_VARIANCE = 0.911  # of a normal variable that is cut off there
SLACK = 1.2  # times the variance of chance, up to which the body is taken to differ by chance alone
STEPS = 12
FEW_WORKERS = 100
ALARM_RATE = 0.001  # of the tests of a sound fleet
FALSE_SHARE = 0.2  # of the outliers of a fleet that has some


def distances(means: Floats, noise: Floats, by_tasks: Floats, tail: Floats) -> tuple[Floats, float]:
    """Each worker's signed distance from the fleet's centre, in standard errors, and that centre.

    `noise` is the variance of each mean by chance, and `tail` is Bernstein's term for skewed scores.

    A scheduler that always gives a worker the same tasks makes all workers differ, though none is broken.
    So the errors include the variance between the workers of the main body (Efron's empirical null). A small
    fleet shows that poorly, and leans on `by_tasks`: the most variance that repeated tasks could explain.
    """
    least = by_tasks * min(FEW_WORKERS / len(means), 1.0)
    centre, between, typical = _median(means), 0.0, _median(noise + least)
    for _ in range(STEPS):
        squares = np.square(means - centre) / (noise + least + between)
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
    apart = means - centre
    return apart / np.sqrt(noise + least + between + tail * np.abs(apart)), centre


def outliers(distance: Floats) -> NDArray[np.bool_]:
    """Benjamini and Hochberg's test on each side: a strict one for the alarm, and then a lenient one.

    So a sound fleet seldom has an outlier, and the more workers are off, the less each needs to stand out.
    """
    found = np.zeros(len(distance), bool)
    for side in distance, -distance:
        falling = np.sort(side)[::-1][: (len(side) - 1) // 2]
        if (falling > _limits(len(side), ALARM_RATE)).any():
            found |= side >= falling[falling > _limits(len(side), FALSE_SHARE)][-1]
    return found


@lru_cache(maxsize=64)
def _limits(workers: int, rate: float) -> Floats:
    """The distance that the farthest worker must pass, then the second, and so on for under half of them."""
    tails = rate / 2 * np.arange(1, (workers - 1) // 2 + 1) / workers
    return np.interp(np.log(tails), _LOG_TAILS, _DISTANCES)


def _median(values: Floats) -> float:
    """`np.median` takes several times as long."""
    ordered = np.sort(values)
    return float(ordered[len(ordered) // 2] + ordered[(len(ordered) - 1) // 2]) / 2


_DISTANCES = np.linspace(7, 0, 141)
_LOG_TAILS = np.log([NormalDist().cdf(-distance) for distance in _DISTANCES])
