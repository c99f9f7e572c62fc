"""Urgent jobs that break into a long one, again and again. In all of them, lengths depend on outcomes."""

from dataclasses import dataclass
from random import Random
from typing import NamedTuple

import numpy as np

from clippool import pool
from clippool.model.causes import Cause
from clippool.model.report import summarize
from tests.scheduler.evaluations import result_of
from tests.scheduler.fleet import Run
from tests.scheduler.world import World

RATE = 0.7


class Figures(NamedTuple):
    """A bias is in the standard errors of the same first draws, had none been stopped."""

    bias: float
    plain_bias: float  # of the mean of the scores that counted
    covers: float
    width: float
    victims: float  # for each planned rollout
    urgent_bias: float
    urgent_covers: float
    wait_s: float  # until an urgent job's rollouts have all begun


@dataclass(frozen=True)
class Interrupted:
    slow_score: int = 0  # which takes five times as long
    shards: int = 120
    rollouts: int = 5
    urgent_shards: int = 40
    every_s: float = 8
    preempts: bool = True

    def run(self, seed):
        random, firsts = Random(seed), {}

        def task(held, _):
            score = float(random.random() < RATE)
            if not held.is_trial:
                firsts.setdefault((held.token, held.rollout), score)
            return Run(2 * random.lognormvariate(0, 0.5) * (5 if score == self.slow_score else 1), (score,))

        world, urgent = World(task, seed, is_checked=False, turn_s=0.25), []
        world.fleet(8, 16)
        world.run(0.5)
        long = world.submit(self.shards, self.rollouts, deadline_s=86_400)
        while not long.over_at:
            world.run(self.every_s * random.uniform(0.5, 1.5))
            if len(urgent) < 3:
                urgent.append(
                    (world.submit(self.urgent_shards, 2, priority=1, preempts=self.preempts), world.now)
                )
        world.finish()
        waits_s = [max(one.began_at for one in world.starts_of(job)) - at for job, at in urgent]
        victims = sum(row.cause == Cause.PREEMPTED for row in long.lost) / self.shards / self.rollouts
        bias, _, covers, _ = np.mean([_judged(job, firsts) for job, _ in urgent], 0)
        return Figures(*_judged(long, firsts), victims, bias, covers, np.mean(waits_s))


def _judged(job, firsts):
    size, result = job.spec.shards * job.spec.rollouts_per_shard, result_of(job)
    scores = np.array([firsts[job.token, at] for at in range(size)]).reshape(job.spec.shards, -1)
    sound = pool(*np.array([summarize(row) for row in scores]).T, value_range=(0, 1))
    counted = np.nanmean(np.frombuffer(b"".join(row.scores for row in job.rows.values())))
    (low, high), shifts = result.interval, np.array([result.estimate, counted]) - sound.estimate
    return *(shifts / sound.stderr), low <= RATE <= high, (high - low) / np.ptp(sound.interval)
