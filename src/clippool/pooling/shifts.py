"""A test for workers that are each shifted too little to name: a one-way analysis of variance by worker.

With each report's term e in the error of the mean, and its weight w, the variance between workers is

    between = sum(e_i * e_j) / sum(w_i * w_j)    over the pairs of different reports of one worker.

If a tenth of the workers account for it, the mean is biased by sqrt(between / 9).
"""

import math
from typing import NamedTuple

import numpy as np

from clippool.pooling.passes import dot, sum_by
from clippool.pooling.reports import TINY, Z_975, Floats, Ints, total

LYING_SHARE = 0.1  # of the workers
SHOWN_DEVIATIONS = 2.0  # enough where something else points to the workers too


def bias_of(between: float) -> float:
    """Were a tenth of the workers shifted, the variance between workers would be 9 times its square."""
    return math.sqrt(max(between, 0.0) * LYING_SHARE / (1 - LYING_SHARE))


class Shifts(NamedTuple):
    """A one-way analysis of variance by worker. Its figures are in `unit`, so fourth powers stay in range."""

    unit: float
    excess: float  # the sum of the products of one worker's different terms
    squares: float  # the sum of the squares of all its products
    fourths: float  # the part of that from each term with itself
    pairs: float  # the weight of the products in `excess`
    spread: float  # the mean's 95% margin, with workers as the sample

    @classmethod
    def of(cls, worker: Ints, slots: int, senders: int, terms: Floats, parts: Floats) -> "Shifts":
        """`worker` is under `slots`. `terms` and `parts` are each report's error and weight in the mean."""
        terms = terms / (unit := math.sqrt(dot(terms, terms)) + TINY)
        sums, squares, weights = (sum_by(worker, own, slots) for own in (terms, terms * terms, parts))
        excess, own = dot(sums, sums) - total(squares), dot(parts, parts)
        pairs = max(dot(weights, weights) - own, own, TINY)
        spread = Z_975 * math.sqrt(dot(sums, sums) * senders / max(senders - 1, 1))
        return cls(unit, excess, dot(squares, squares), total(np.square(terms * terms)), pairs, spread)

    @property
    def between(self) -> float:
        """The variance between workers in the scores' own unit. Chance can make it negative."""
        return self.excess / self.pairs * self.unit * self.unit

    @property
    def by_chance(self) -> float:
        """The standard deviation of `between` where no worker is shifted."""
        return math.sqrt(2 * max(self.squares - self.fourths, 0.0)) / self.pairs * self.unit * self.unit

    @property
    def bias(self) -> float:
        return bias_of(self.excess / self.pairs) * self.unit

    def margin(self, stderr: Floats, of_job: float) -> Floats:
        """For figures with these errors, before the bias."""
        return self.spread * self.unit * np.maximum(stderr / (of_job + TINY), 1.0)


def shared_shifts(in_job: Shifts, in_other: Shifts, in_pairs: Shifts) -> tuple[float, float]:
    """The covariance of a worker's shift in one job with that in its pairs, and about its standard error."""
    variance = in_pairs.by_chance * (in_job.by_chance + in_pairs.by_chance / 4) / 2
    error = math.sqrt(variance) + 1e-9 * in_job.by_chance  # pairs that all agree still differ by rounding
    return (in_job.between - in_other.between + in_pairs.between) / 2, error
