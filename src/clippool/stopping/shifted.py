"""How far a tenth of the workers, each a little off, may have moved a look's mean difference.

Such workers make their own reports alike, and give the differences a tail on one side. An early look has few
reports of each, so it allows for every shift that those two signs do not rule out.
"""

import math

import numpy as np
from numpy.typing import NDArray

from clippool.pooling.reports import Floats, Workers, count, total
from clippool.pooling.shifts import LYING_SHARE, SHOWN_DEVIATIONS

RULED_OUT = 2.2  # standard errors, of the mean and of both signs together
QUIETER = 1 / 3  # of the variance, which shifted workers may lack: scores near an end vary less
FEW = 0.01  # of the workers: a look has other room for so many
ONCE = 0.99  # workers for each report, where each shard has its own but for a few retries
STEPS = np.arange(129) / 128


def runs_one_each(worker: NDArray[np.uint64]) -> bool:
    """Whether these reports name a new worker for each shard, as where each runs in a sandbox."""
    return len(np.unique(worker[worker != 0])) >= ONCE * max(count(worker), len(worker) / 2)


def margins_for_shifts(
    apart: Floats, weights: Floats, worker: NDArray[np.uint64], stderr: float, may_show: bool
) -> tuple[float, float]:
    """Below, and above. `apart` is each difference less its group's mean, and `weights` its part in all.

    With `may_show`, running on may yet show a shift.
    """
    weights = weights / (total(weights) or 1)
    deviation = math.sqrt(total(weights * apart * apart))
    if not deviation or 2 * count(worker) <= len(worker):  # with no names, running on would show no more
        return 0.0, 0.0
    apart, author = apart / deviation, Workers(worker).of_report

    def within_workers(values: Floats) -> Floats:
        """For each, the sum of the products of its different values."""
        return np.square(np.bincount(author, values)) - np.bincount(author, values * values)

    excess, pairs = total(alike := within_workers(weights * apart)), total(within_workers(weights))
    by_chance = math.sqrt(2 * max(total(within_workers(weights * weights)), 0.0))
    of_rest = total(np.minimum(alike, np.sort(alike)[-1 - int(FEW * len(alike))]))
    is_shown = min(pairs, by_chance) > 0 and of_rest > SHOWN_DEVIATIONS * by_chance
    cubes = weights * apart * apart * apart
    skew = total(cubes)
    error = math.sqrt(total(np.square(cubes - weights * (3 * apart + skew))))

    def margin(way: int, share: float) -> float:
        """A bias of b deviations adds odds b² of variance between workers, and odds (odds - 1) b³ of skew."""
        odds, least = (1 - share) / share, 0.0
        if is_shown:
            least = deviation * math.sqrt(min((excess + by_chance) / pairs, 1.0) / odds) + RULED_OUT * stderr
        if not may_show:
            return least
        bias = STEPS * min(_of_highest(way * apart, weights, share), 1 / math.sqrt(odds))
        between = odds * bias * bias
        tail = ((odds - 1) * between - 3 * QUIETER) * bias
        lacking = np.square(np.maximum(tail - way * skew, 0.0) / (error + 1e-9))
        lacking += np.square(np.maximum(between * pairs - excess, 0.0) / (by_chance + 1e-30))
        left = RULED_OUT * RULED_OUT - (lacking - lacking.min())
        return float((deviation * bias[left > 0] + stderr * np.sqrt(left[left > 0])).max(initial=least))

    # Twice as many workers give a shorter tail, so they are allowed for on whichever side is the longer.
    below, above = (
        max(margin(way, LYING_SHARE), margin(way, 2 * LYING_SHARE) if way * skew > 0 else 0.0)
        for way in (1, -1)
    )
    return below, above


def _of_highest(apart: Floats, weights: Floats, share: float) -> float:
    """What that share of the values, the highest, add to their mean."""
    order = (-apart).argsort(kind="stable")
    falling, weights = apart[order], weights[order]
    return float(total(falling * np.clip(share - (weights.cumsum() - weights), 0.0, weights)))
