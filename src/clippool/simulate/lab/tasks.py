"""What a job's rollouts score, and how long they take.

A job's seed fixes each task's pass rate and usual length, but no draw: those take fresh random numbers.
The formulas take plain numbers, for a worker's one draw, or arrays, for the ideal schedule's millions.
"""

import math
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

SLOW_OUTCOME = 5  # the slower outcome takes this many times as long
LENGTH_SIGMA = 0.8  # of the logarithm of a draw's length, given its task and its outcome
TASK_SPREAD = 0.25  # a task's pass rate is within this of its job's
TASK_LENGTH_SPREAD = 0.5  # and its usual length within this share of its job's
OVERDUE, MIN_OVERDUE_S = 2, 1.0  # times the 99th percentile of a job's finished draws, and at least

_MASK = 2**64 - 1


def _two_uniforms(key: Any) -> tuple[Any, Any]:
    key = (key ^ (key >> 30)) * 0xBF58476D1CE4E5B9 & _MASK
    key = (key ^ (key >> 27)) * 0x94D049BB133111EB & _MASK
    key ^= key >> 31
    return (key >> 32) / 2**32, (key & 0xFFFFFFFF) / 2**32


class Tasks(NamedTuple):
    """The tasks of one job, one to a shard. With arrays for fields, of one job for each draw."""

    seed: Any
    truth: Any  # the mean score over all tasks that the job could have had
    pass_length: Any  # the mean length of a pass, in mean rollouts
    failure_length: Any

    @classmethod
    def of(cls, seed: Any) -> "Tasks":
        """Passes are the slow outcome if the seed is odd, and failures if it is even."""
        truth, extra = 0.3 + 0.4 * _two_uniforms(seed)[0], (SLOW_OUTCOME - 1) * (seed & 1)
        passing, failing = 1 + extra, SLOW_OUTCOME - extra
        mean = truth * passing + (1 - truth) * failing
        return cls(seed, truth, passing / mean, failing / mean)

    def task(self, shard: Any) -> tuple[Any, Any]:
        """Its pass rate and its relative length. An array of shards must be of `uint64`."""
        ease, length = _two_uniforms(self.seed + (shard + 1) * 0x9E3779B97F4A7C15 & _MASK)
        return self.truth + TASK_SPREAD * (2 * ease - 1), 1 + TASK_LENGTH_SPREAD * (2 * length - 1)

    def draw(self, shard: Any, uniform: Any, normal: Any) -> tuple[Any, Any]:
        """Whether a draw with these random numbers passes, and its length in mean rollouts."""
        rate, length = self.task(shard)
        passes = uniform < rate
        length = length * (self.failure_length + passes * (self.pass_length - self.failure_length))
        return passes, length * math.e ** (LENGTH_SIGMA * normal - LENGTH_SIGMA**2 / 2)


tasks_of = lru_cache(maxsize=65_536)(Tasks.of)


def overdue_after_s(finished_s: Any) -> float:
    """The age at which a draw is overdue, in a job whose finished draws took so long."""
    return max(OVERDUE * float(np.quantile(finished_s, 0.99, method="higher")), MIN_OVERDUE_S)
