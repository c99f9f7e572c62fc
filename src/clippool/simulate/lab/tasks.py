"""What a job's rollouts score, and how long they take.

A job's seed fixes each task's mean score and usual length, but no draw: those take fresh random numbers.
The formulas take plain numbers, for a worker's one draw, or arrays, for the ideal schedule's millions.
"""

import math
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

OVERDUE, MIN_OVERDUE_S = 2, 1.0  # times the 99th percentile of a job's finished draws, and at least

_MASK = 2**64 - 1


class World(NamedTuple):
    """A kind of rollout."""

    truths: tuple[float, float]  # a job's mean score is between these
    task_spread: float  # a task's mean score is within this of its job's
    task_length_spread: float  # and its usual length within this share of its job's
    length_sigma: float  # of the logarithm of a draw's length, given its task and its outcome
    pass_lengths: tuple[float, float] = 1, 1  # over a failure's, in jobs of even and of odd seeds
    is_cost: bool = False  # a draw's score is in proportion to its length, and has no range

    @property
    def value_range(self) -> tuple[float, float] | None:
        return None if self.is_cost else (0, 1)


WORLDS = {
    "mixed": World((0.3, 0.7), 0.25, 0.5, 0.8, (1 / 5, 5)),
    "slow-passes": World((0.6, 0.6), 0.15, 0, 0.4, (5, 5)),
    "slow-failures": World((0.6, 0.6), 0.15, 0, 0.4, (1 / 5, 1 / 5)),
    "cost": World((0.6, 0.6), 0.15, 0, 0.7, is_cost=True),
    "steady": World((0.5, 0.5), 0, 0, 0.03, (1 / 3, 1 / 3)),
}


def two_uniforms(seed: Any, number: Any = -1) -> tuple[Any, Any]:
    """Arrays must be of `uint64`."""
    key = seed + (number + 1) * 0x9E3779B97F4A7C15 & _MASK
    key = (key ^ (key >> 30)) * 0xBF58476D1CE4E5B9 & _MASK
    key = (key ^ (key >> 27)) * 0x94D049BB133111EB & _MASK
    key ^= key >> 31
    return (key >> 32) / 2**32, (key & 0xFFFFFFFF) / 2**32


class Tasks(NamedTuple):
    """The tasks of one job, one to a shard. With arrays for fields, of one job for each draw."""

    world: World
    seed: Any
    truth: Any  # the mean score over all tasks that the job could have had
    pass_length: Any  # the mean length of a pass, in mean rollouts
    failure_length: Any

    @classmethod
    def of(cls, seed: Any, world_name: str = "mixed") -> "Tasks":
        world = WORLDS[world_name]
        (least, most), (even, odd) = world.truths, world.pass_lengths
        truth, passing = least + (most - least) * two_uniforms(seed)[0], even + (odd - even) * (seed & 1)
        mean = truth * passing + 1 - truth
        return cls(world, seed, truth, passing / mean, 1 / mean)

    def task(self, shard: Any) -> tuple[Any, Any]:
        """Its mean score and its relative length."""
        world, (ease, length) = self.world, two_uniforms(self.seed, shard)
        return self.truth + world.task_spread * (2 * ease - 1), 1 + world.task_length_spread * (
            2 * length - 1
        )

    def draw(self, shard: Any, uniform: Any, normal: Any) -> tuple[Any, Any]:
        """The score of a draw with these random numbers, and its length in mean rollouts."""
        (mean, length), sigma = self.task(shard), self.world.length_sigma
        noise = math.e ** (sigma * normal - sigma**2 / 2)
        if self.world.is_cost:
            return mean * noise, mean * noise / self.truth
        passes = uniform < mean
        return passes, noise * length * (
            self.failure_length + passes * (self.pass_length - self.failure_length)
        )


tasks_of = lru_cache(maxsize=65_536)(Tasks.of)


def overdue_after_s(finished_s: Any) -> float:
    """The age at which a draw is overdue, in a job whose finished draws took so long."""
    return max(OVERDUE * float(np.quantile(finished_s, 0.99, method="higher")), MIN_OVERDUE_S)
