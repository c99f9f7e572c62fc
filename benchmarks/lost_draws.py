"""Measures the correction for lost draws on synthetic jobs, and prints a Markdown table.

python -m benchmarks.lost_draws [WORD ...] [--trials 400] [--seed N]

Only the rows that have every word are run. Each job is compared with a fault-free run, which has the same
first draws and loses none. Bias is in that run's standard errors, and width is over that run's.
"""

import argparse
import os
import secrets
from dataclasses import dataclass, replace
from itertools import product
from multiprocessing import Pool

import numpy as np
from scipy import special

from clippool import pool
from clippool.model.provenance import EVERY_ROLLOUT, LostDraw, Provenance

SLOWNESS = 20
SUITES = 20
MAX_TRIES = 12


@dataclass(frozen=True)
class World:
    score: str = "slow failures"  # or "slow passes", "unrelated" passes, or a "cost" that grows with length
    fault: str = "steady"  # see `Faults`
    shards: int = 2000
    rollouts: int = 20
    tasks: str = "differ"  # or "alike", or "sorted" into suites, from the lowest mean up
    tail: float = 0.5  # the sigma of the lognormal noise in a draw's length
    lost: float = 0.1  # the share of first draws that are preempted
    crashes: float = 0.0  # the share of the slow outcomes that crash instead
    whole: bool = False  # a shard is one draw, as where its function returns a list
    groups: int = 1

    def __str__(self):
        more = [
            f"{name} {value}" for name, value in list(vars(self).items())[5:] if value != getattr(World, name)
        ]
        return ", ".join([f"{self.shards} x {self.rollouts}", self.score, self.fault, self.tasks, *more])

    @property
    def truth(self):
        return 1.0 if self.score == "cost" else 0.6

    def means(self, rng):
        if self.tasks == "alike":
            return np.full(self.shards, self.truth)
        ranks = rng.random(self.shards)
        if self.tasks == "sorted":
            ranks = (np.arange(self.shards) * SUITES // self.shards + ranks) / SUITES
        return (
            special.gammaincinv(4, ranks) / 4 if self.score == "cost" else special.betaincinv(1.2, 0.8, ranks)
        )

    def draw(self, rng, means, speeds):
        """A score and a length for each rollout."""
        shape = self.shards, self.rollouts
        noise = rng.lognormal(-(self.tail**2) / 2, self.tail, shape)
        if self.score == "cost":
            scores = means[:, None] * noise
            seconds = scores * rng.lognormal(0, 0.2, shape)
        else:
            scores = 1.0 * (rng.random(shape) < means[:, None])
            is_slow = (scores == (self.score == "slow passes")) & (self.score != "unrelated")
            seconds = noise * np.where(is_slow, 5, 1)
        seconds = seconds * speeds[:, None]
        return scores, seconds.sum(axis=1, keepdims=True) if self.whole else seconds


class Faults:
    """Each method gives the ages at which one try's draws would be preempted."""

    def __init__(self, world, rng, seconds, means=None):
        """`seconds` are the lengths of other draws, which set how often to preempt."""
        self.world, self.rng, self.usual, self.means = world, rng, seconds, means
        rates = np.geomspace(0.3, 30, 200) * world.lost / seconds.mean()
        sample = seconds.ravel()[:: max(seconds.size // 2000, 1)]
        self.rate = np.interp(world.lost, 1 - np.exp(-np.outer(rates, sample)).mean(axis=1), rates)

    def steady(self, turn, seconds):
        """At any moment, so stand-ins are preempted in turn."""
        return self.rng.exponential(1 / self.rate, seconds.shape)

    def wave(self, turn, seconds):
        """All rollouts run at once, and some shards' machines go at one moment."""
        is_hit = self.rng.random((len(seconds), 1)) < 2 * self.world.lost * (turn == 0)
        return np.where(is_hit, np.median(self.usual), np.inf) + 0 * seconds

    def block(self, turn, seconds):
        """A wave early in the job, which hits only the shards that are running then."""
        is_hit = np.arange(len(seconds))[:, None] < 2 * self.world.lost * len(seconds) * (turn == 0)
        return np.where(is_hit, self.rng.exponential(self.usual.mean(), seconds.shape), np.inf)

    def hardest(self, turn, seconds):
        """As `block`, but the tasks that it hits have the lowest means, whatever their ids."""
        is_hit = (self.means < np.quantile(self.means, 2 * self.world.lost))[:, None] & (turn == 0)
        return np.where(is_hit, self.rng.exponential(self.usual.mean(), seconds.shape), np.inf)

    def waves(self, turn, seconds):
        """All shards start at once and run their rollouts in order. Twice, all the machines go."""
        starts = seconds.cumsum(axis=1) - seconds
        early, late = (share * self.usual.sum(axis=1).mean() - starts for share in (0.2, 0.5))
        return np.where((turn > 0) | (late <= 0), np.inf, np.where(early > 0, early, late))

    def slow(self, turn, seconds):
        """Some shards start on slow workers, which are found out after four usual lengths."""
        is_slow = (np.arange(len(seconds))[:, None] % round(1 / self.world.lost) == 0) & (turn == 0)
        return np.where(is_slow, 4 * self.usual.mean() / SLOWNESS, np.inf) + 0 * seconds

    unscaled = slow  # and the draws that they finished are reported with their lengths on that worker


@dataclass
class Job:
    world: World
    means: np.ndarray
    first: np.ndarray  # the scores of a fault-free run
    scores: np.ndarray
    seconds: np.ndarray
    lost: list[list[LostDraw]]
    speeds: np.ndarray  # how slow each task is

    @classmethod
    def run(cls, world, rng, means=None):
        means = world.means(rng) if means is None else means
        speeds = rng.lognormal(0, 0.5 * (world.tasks != "alike"), world.shards)
        faults = Faults(world, rng, world.draw(rng, means, speeds)[1], means)
        first, seconds = world.draw(rng, means, speeds)
        job = cls(world, means, first, first, seconds, [[] for _ in means], speeds)
        scores, is_open = first, np.ones(seconds.shape, bool)
        cause = "slow_worker" if world.fault in ("slow", "unscaled") else "preempted"
        for turn in range(MAX_TRIES):
            ages = getattr(faults, world.fault)(turn, seconds)
            is_slow = scores > 1 if world.score == "cost" else scores == (world.score == "slow passes")
            crashes = is_slow[:, : seconds.shape[1]] & (rng.random(seconds.shape) < world.crashes)
            crash_ages = np.where(crashes, rng.random(seconds.shape) * seconds, np.inf)
            clock = np.where(np.isfinite(ages) & (world.fault == "unscaled"), SLOWNESS, 1)
            job.scores, job.seconds = (
                np.where(is_open, scores, job.scores),
                np.where(is_open, seconds * clock, job.seconds),
            )
            is_open &= (np.minimum(ages, crash_ages) < seconds) & (turn < MAX_TRIES - 1)
            if not is_open.any():
                break
            columns = (own[is_open].tolist() for own in (np.minimum(ages, crash_ages), crash_ages < ages))
            for (shard, rollout), age_s, crashed in zip(np.argwhere(is_open).tolist(), *columns, strict=True):
                draw = LostDraw(
                    EVERY_ROLLOUT if world.whole else rollout, "crashed" if crashed else cause, age_s
                )
                job.lost[shard].append(draw)
            scores, seconds = world.draw(rng, means, speeds)
        return job

    @property
    def workers(self):
        return [f"w{shard % max(len(self.means) * 3 // 10, 1)}" for shard in range(len(self.means))]

    def provenance(self):
        columns = self.workers, self.lost, self.seconds.astype("<f4"), self.scores
        return [
            Provenance(worker, lost=tuple(lost), seconds=seconds.tobytes(), scores=scores.tobytes())
            for worker, lost, seconds, scores in zip(*columns, strict=True)
        ]

    def columns(self):
        """Each report's estimate and precision."""
        n, spread = self.world.rollouts, self.scores.var(axis=1)
        return self.scores.mean(axis=1), np.divide(
            n - 1, spread, np.full(len(spread), np.inf), where=spread > 0
        )

    def pool(self, tells=True, **settings):
        world = self.world
        if world.groups > 1:
            settings["groups"] = np.arange(world.shards) * world.groups // world.shards
        return pool(
            *self.columns(),
            world.rollouts,
            workers=self.workers,
            provenance=self.provenance() if tells else None,
            **{"rollouts_per_shard": world.rollouts, "value_range": None if world.score == "cost" else (0, 1)}
            | settings,
        )

    def fault_free(self):
        return replace(self, scores=self.first).pool(tells=False)


SCORES = "slow failures", "slow passes", "cost"
SIZES = (2000, 20), (100, 20), (400, 4), (2000, 1), (100, 1)
WORLDS = [
    *(
        World(score, fault, shards, rollouts, tasks)
        for (shards, rollouts), fault, score, tasks in product(
            SIZES, ("steady", "wave", "slow"), SCORES, ("differ", "alike")
        )
    ),
    *(
        World(score, "steady", shards, rollouts, tasks, tail=1.0 if score == "cost" else 1.5)
        for (shards, rollouts), score, tasks in product(SIZES, SCORES[::2], ("differ", "alike"))
    ),
    *(
        World(score, rollouts=rollouts, **more)
        for more, rollouts, score in product(
            [
                {"fault": "unscaled"},
                {"fault": "block", "tasks": "sorted"},
                {"fault": "hardest"},
                {"crashes": 0.02},
                {"groups": SUITES, "tasks": "sorted"},
                {"lost": 0.3},
            ],
            (20, 1),
            SCORES[::2],
        )
    ),
    *(World(score, "waves", 600, tasks=tasks) for score in SCORES[::2] for tasks in ("differ", "alike")),
    *(World(score, tasks=tasks, whole=True) for score in SCORES[::2] for tasks in ("differ", "alike")),
    *(
        World(score, fault, 10_000, rollouts, tail=1.0 if fault == "steady" else 0.5)
        for fault, rollouts, score in product(("steady", "wave", "hardest", "waves"), (2, 4), SCORES)
    ),
]


def measure(world, trials, seed):
    rows = []
    for trial in range(trials):
        job = Job.run(world, np.random.default_rng([seed, trial, *str(world).encode()]))
        result, sound = job.pool(), job.fault_free()
        rows.append(
            [
                (result.estimate - result.age_correction - sound.estimate) / sound.stderr,
                (result.estimate - sound.estimate) / sound.stderr,
                result.interval[0] <= world.truth <= result.interval[1],
                result.interval_these_tasks[0] <= job.means.mean() <= result.interval_these_tasks[1],
                np.ptp(result.interval) / np.ptp(sound.interval),
                result.clip_bound / sound.stderr,
            ]
        )
    return *np.mean(rows, axis=0)[:4], *np.median(rows, axis=0)[4:]


def _row(arguments):
    return "| {} | {:.2f} | {:.2f} | {:.1%} | {:.1%} | {:.2f} | {:.1f} |".format(
        arguments[0], *measure(*arguments)
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    worlds = [world for world in WORLDS if all(word in str(world) for word in options.words)]
    print(f"Seed {options.seed}, {options.trials:,} jobs a row.\n")
    print(
        "| Jobs | Bias, uncorrected | Bias | Covers | For these tasks | Width | `clip_bound` |"
        + "\n|"
        + "---|" * 7
    )
    with Pool(options.processes) as processes:
        for row in processes.imap(_row, [(world, options.trials, options.seed) for world in worlds]):
            print(row, flush=True)


if __name__ == "__main__":
    main()
