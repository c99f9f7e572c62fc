"""Varied jobs whose every bit is the same on any machine, so that their results can be pinned.

Draws come from a hash and from arithmetic that IEEE 754 rounds exactly. numpy's generators, `exp` and `sum`
promise no such thing.
"""

import hashlib
import itertools

import numpy as np

from clippool.model.codec import to_json
from clippool.simulate.rollouts import uniform
from tests.pooling.hostile import EXTREMES

ROLLOUTS = 8
COUNTS = {
    "tiny": range(1, 13),
    "small": range(13, 140),
    "usual": (300, 1000, 2000),
    "large": (9000, 21_000),  # past numpy's buffer, and past the length at which kernels release the lock
}


class Draws:
    def __init__(self, seed):
        self.seed, self.turns = seed, itertools.count()

    def uniform(self, count):
        return uniform(self.seed, next(self.turns), np.arange(count))

    def among(self, options, count):
        return np.asarray(options)[(self.uniform(count) * len(options)).astype(int)]

    def one_of(self, *options):
        return options[int(self.uniform(1)[0] * len(options))]


def honest_columns(draw, count):
    rate, noise = draw.one_of(0.002, 0.05, 0.4), 1 + 9 * draw.uniform(count)
    hard = draw.uniform(count) < draw.one_of(0.01, 0.05, 0.3)
    score = draw.one_of(
        lambda u: 1.0 * (u < rate),
        lambda u: u * u,
        lambda u: 1 / np.sqrt(u),
        lambda u: u + 3 * hard,
        lambda u: noise * (u - 0.5),
        lambda u: noise * noise * (u + u * u / 4),
        lambda u: 1 + u / 10 - 100 * (u < rate / 20),
    )
    scores = [score(draw.uniform(count)) for _ in range(ROLLOUTS)]
    estimates = sum(scores) / ROLLOUTS
    variances = sum((row - estimates) * (row - estimates) for row in scores) / (ROLLOUTS * (ROLLOUTS - 1))
    precisions = np.divide(1, variances, np.full(count, np.inf), where=variances > 0)
    sizes = draw.one_of([8.0], [8.0], [8.0], [1.0], [1.0, 5, 6, 8, 9, 200], [2.0**39 - 1])
    return estimates, precisions, draw.among(sizes, count)


def varied_job(seed, counts):
    """The arguments and the keywords for `pool`."""
    draw = Draws(seed)
    count = draw.one_of(*counts)
    fleet, shards = draw.one_of(4, 10, count // 3 + 1, count // 3 + 1, count // 2 + 1), np.arange(count)
    owners = draw.one_of(shards % fleet, shards * fleet // count, draw.among(range(fleet), count))
    x, p, n = honest_columns(draw, count)
    if draw.one_of(*range(8)) == 0:
        x, p, n = (draw.among(draw.among(values, 3), count) for values in EXTREMES)
    else:
        lying = (owners < draw.one_of(0, 1, 3, fleet / 10)) & (draw.uniform(count) < draw.one_of(1, 1, 0.6))
        spread = np.sort(x)[count * 9 // 10] - np.sort(x)[count // 10] or 0.1
        x[lying] += spread * draw.one_of(0.5, 1, -2, 4, -8, 30, 1e9)
        p[lying] *= draw.one_of(1, 1, 1e9, 1e-6, np.inf)
        n[lying] *= draw.one_of(1, 1, 1, 3, 10**6)
    anonymous = draw.uniform(count) < draw.one_of(0, 0, 0, 0.2, 1)
    return (x, p, n), {
        "workers": np.where(anonymous, None, owners),
        "shards": shards + shards // draw.one_of(7, count),
        "rollouts_per_shard": draw.one_of(None, None, ROLLOUTS, ROLLOUTS, 2**40 - 1),
        "value_range": draw.one_of(None, (min(x.min(), 0), max(x.max(), 1))),
        "weighting": draw.one_of("auto", "auto", "auto", "auto", "precision"),
    }


def digest(pool, size, jobs):
    arguments = (varied_job(seed, COUNTS[size]) for seed in range(jobs))
    results = [pool(*columns, **settings) for columns, settings in arguments]
    return hashlib.sha256(to_json(results)).hexdigest()[:16]
