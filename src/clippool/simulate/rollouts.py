"""Synthetic rollouts whose true mean is known.

A score is a pure function of its rollout's seed. So any machine can make just the shards that it needs,
every attempt at a shard agrees, and a checker can make them all again without being sent anything.
"""

import math
from typing import Any, Literal, NamedTuple, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

Kind = Literal["pass_fail", "graded", "cost"]
KINDS: tuple[Kind, ...] = get_args(Kind)

Keys = NDArray[np.uint64]
Floats = NDArray[np.float64]

COST_SIGMA = 1.0  # of a cost's logarithm: 1% of rollouts cost over ten times the median


def mix(*parts: ArrayLike) -> Keys:
    """Hash whole numbers, or arrays of them that broadcast, into keys (SplitMix64's output function)."""
    key: Any = np.zeros(1, np.uint64)
    for part in parts:
        key = key + np.asarray(part).astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
        key = (key ^ (key >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        key = (key ^ (key >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        key ^= key >> np.uint64(31)
    keys: Keys = key
    return keys


def uniform(*parts: ArrayLike) -> Floats:
    """A draw strictly between 0 and 1 for each key of `mix(*parts)`."""
    return ((mix(*parts) >> np.uint64(12)).astype(np.float64) + 0.5) * 2.0**-52


def lognormal(sigma: float, keys: ArrayLike) -> Floats:
    """A draw with mean 1 for each key. `sigma` is the spread of its logarithm."""
    normal = np.sqrt(-2 * np.log(uniform(keys))) * np.cos(2 * math.pi * uniform(keys, 1))
    draws: Floats = np.exp(sigma * normal - sigma**2 / 2)
    return draws


def kind_of(job: int) -> Kind:
    """The kinds take turns."""
    return KINDS[job % len(KINDS)]


def truths_of(seed: int, jobs: ArrayLike) -> Floats:
    return 0.15 + 0.6 * uniform(seed, jobs)


def value_range_of(kind: Kind) -> tuple[float, float] | None:
    return None if kind == "cost" else (0.0, 1.0)


class Metric(NamedTuple):
    """What an evaluation measures. `truth` is the mean score over all seeds, between 0 and 1 for every kind.

    `pass_fail` scores 0 or 1, `graded` is Beta(a, 1), and `cost` is log-normal.

    >>> Metric("pass_fail", 0.3).scores(range(100_000)).mean().round(2).item()
    0.3
    """

    kind: Kind
    truth: float

    @classmethod
    def draw(cls, seed: int, job: int) -> "Metric":
        return cls(kind_of(job), float(truths_of(seed, job)[0]))

    @property
    def value_range(self) -> tuple[float, float] | None:
        return value_range_of(self.kind)

    @property
    def spread(self) -> float:
        """The standard deviation of one score."""
        truth = self.truth
        if self.kind == "cost":
            return truth * math.sqrt(math.expm1(COST_SIGMA**2))
        second_moment = truth if self.kind == "pass_fail" else truth / (2 - truth)
        return math.sqrt(second_moment - truth**2)

    def scores(self, seeds: ArrayLike) -> Floats:
        return scores_of(self.kind, self.truth, seeds)

    def score(self, seed: int) -> float:
        return float(self.scores(np.uint64(seed))[0])


def scores_of(kind: Kind, truth: float | Floats, seeds: ArrayLike) -> Floats:
    """One score for each seed. An array of truths broadcasts against the seeds."""
    if kind == "pass_fail":
        return (uniform(seeds) < truth).astype(np.float64)
    if kind == "graded":
        return np.power(uniform(seeds), (1 - truth) / truth)
    return truth * lognormal(COST_SIGMA, seeds)


def summarize_each(scores: Floats) -> tuple[Floats, Floats]:
    """The estimate and precision of each row of scores, as `model.report.summarize` gives for one row."""
    n = scores.shape[1]
    estimates = scores.mean(axis=1)
    squares = np.square(scores - estimates[:, None]).sum(axis=1)
    precisions = np.divide(n * (n - 1), squares, out=np.full(len(scores), np.inf), where=squares > 0)
    return estimates, precisions
