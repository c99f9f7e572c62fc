"""P-values from intervals, and corrections for testing many things at once."""

import math
from collections.abc import Sequence
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from clippool.pooling import t_975

LEVEL = 0.05
NORMAL_FREEDOM = 1e6  # at which Student's t is as good as normal
_MAX_TERMS, _TINY = 300, 1e-300

Floats = NDArray[np.float64]
_log_gamma = np.vectorize(math.lgamma, otypes=[float])


class Estimated(Protocol):
    @property
    def difference(self) -> float: ...
    @property
    def stderr(self) -> float: ...
    @property
    def interval(self) -> tuple[float, float]: ...
    @property
    def freedom(self) -> float | None: ...
    @property
    def scatter(self) -> tuple[float, float]: ...


class Evidence(NamedTuple):
    """Differences whose 95% intervals are split into Student's margin and a room for doubts on each side.

    Only the margin grows with a stricter level. A test moves the difference by the room toward the value that
    it tests, so its p-value is under 0.05 only if the interval leaves that value out.
    """

    difference: Floats
    stderr: Floats
    freedom: Floats
    below: Floats
    above: Floats
    error_below: Floats  # what missing and unknown scores add to `stderr` on each side
    error_above: Floats

    @classmethod
    def of(cls, found: Sequence[Estimated]) -> "Evidence":
        rows = [
            (one.difference, one.stderr, one.freedom or NORMAL_FREEDOM, *one.interval, *one.scatter)
            for one in found
        ]
        difference, stderr, freedom, low, high, *scatter = np.array(rows, float).reshape(-1, 7).T
        margins = t_975(freedom) * stderr + scatter
        below, above = np.maximum(np.array([difference - low, high - difference]) - margins, 0)
        return cls(difference, stderr, freedom, below, above, *(scatter / t_975(freedom)))

    def p_values(self, value: float = 0.0) -> Floats:
        """Two-sided, for the hypothesis that each true difference is `value`."""
        apart = np.abs(self.difference - value) - np.where(self.difference > value, self.below, self.above)
        stderr = self.stderr + np.where(self.difference > value, self.error_below, self.error_above)
        return t_tails(np.maximum(apart, 0) / np.maximum(stderr, _TINY + 1e-100 * abs(apart)), self.freedom)


def t_tails(t: Floats, freedom: Floats) -> Floats:
    """The chance that Student's t is farther from 0 than this.

    >>> t_tails(np.array([0, 2.228]), np.array([10, 10])).round(3).tolist()
    [1.0, 0.05]
    """
    half, near, far = freedom / 2, freedom / (freedom + t * t), t * t / (freedom + t * t)
    is_tail = near < (half + 1) / (half + 2.5)  # the fraction settles quickly only on this side
    a, b = np.where(is_tail, half, 0.5), np.where(is_tail, 0.5, half)
    found = _incomplete_beta(a, b, np.where(is_tail, near, far))
    return np.where(is_tail, found, 1 - found)


def _incomplete_beta(a: Floats, b: Floats, x: Floats) -> Floats:
    """The regularized function, from its continued fraction by Lentz's method."""
    upper, lower = np.ones_like(x), 1 / (1 - (a + b) * x / (a + 1))
    value = lower
    for m in range(1, _MAX_TERMS):
        for top in m * (b - m) / (a + 2 * m - 1), -(a + m) * (a + b + m) / (a + 2 * m + 1):
            term = top * x / (a + 2 * m)
            upper, lower = 1 + term / upper, 1 / (1 + term * lower)
            value = value * upper * lower
        if np.abs(upper * lower - 1).max(initial=0) < 1e-10:
            break
    log_beta = _log_gamma(a) + _log_gamma(b) - _log_gamma(a + b)
    found: Floats = np.exp(a * np.log(x + _TINY) + b * np.log1p(-x) - log_beta) * value / a
    return found


def overall_last(groups: int) -> Floats:
    """Weights for `holm`: the overall test has half of the level, and the groups' tests share the rest."""
    return np.append(np.ones(groups), groups or 1)


def holm(p: Floats, weights: Floats | None = None) -> Floats:
    """Holm's adjusted p-values. The chance that any true hypothesis has one under 0.05 is at most 5%.

    >>> holm(np.array([0.01, 0.04, 0.03])).tolist()
    [0.03, 0.06, 0.06]
    """
    weights = np.ones(len(p)) if weights is None else weights
    order = (p / weights).argsort()
    left = weights[order][::-1].cumsum()[::-1]
    return np.minimum(np.maximum.accumulate((p / weights)[order] * left), 1)[order.argsort()]


def benjamini_hochberg(p: Floats) -> Floats:
    """Adjusted p-values. Of the hypotheses that have one under some rate, that share is true on average."""
    order = p.argsort()[::-1]
    return np.minimum(np.minimum.accumulate(p[order] * len(p) / np.arange(len(p), 0, -1)), 1)[order.argsort()]
