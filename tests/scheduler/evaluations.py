"""Jobs whose draws' lengths depend on their outcomes, with the real scheduler and estimator."""

import heapq
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

import numpy as np

from clippool import pool
from clippool.model.causes import Cause
from clippool.model.report import summarize
from clippool.protocol.job.outcome import conclude
from clippool.protocol.reports.values import Reports
from clippool.wire.fleet import Happened
from tests.protocol.drawn import sealed_of
from tests.scheduler.fleet import Run
from tests.scheduler.world import World


def result_of(job):
    return conclude(sealed_of(job.spec, Reports(draws=job.draws(job.rows.keys() - job.void))), 3).job.result


class Figures(NamedTuple):
    bias: float
    covers: float
    width: float
    mean_time: float
    last_time: float
    extra: float
    interrupted: float
    wrongly_slow: int  # sound workers that had draws stopped


@dataclass(frozen=True)
class Evaluation:
    """Jobs on a new fleet. The last workers are the slow ones."""

    score: str = "slow failures"  # or "slow passes", or "cost"
    shards: int = 100
    rollouts: int = 20
    jobs: int = 1
    slots: tuple[int, ...] = (4,) * 8
    ratio: float = 5  # of the slower outcome's length to the quicker's
    sigma: float = 0.5  # of a draw's log length
    task_sigma: float = 0  # of a task's. If it is not 0, tasks differ in their pass rates too
    draw_s: float = 2
    speeds: float = 1  # sound workers' differ by up to this factor
    slow: int = 0
    slowness: float = 20
    preempted: float = 0  # about this share of the draws, in waves
    crashes: float = 0  # of the draws, whatever their outcomes
    turn_s: float = 0.04

    @property
    def mean_s(self):
        return self.draw_s * (1 + (self.ratio - 1) * (0.7 if self.score == "slow passes" else 0.3))

    def run(self, seed):
        random, sound = Random(seed), len(self.slots) - self.slow
        rates = [random.betavariate(1.4, 0.6) if self.task_sigma else 0.7 for _ in range(self.shards)]
        scales = [random.lognormvariate(-(self.task_sigma**2) / 2, self.task_sigma) for _ in rates]

        def outcome(shard):
            passes = random.random() < rates[shard]
            seconds = self.draw_s * scales[shard] * random.lognormvariate(-(self.sigma**2) / 2, self.sigma)
            seconds *= self.ratio if passes == (self.score == "slow passes") else 1
            return seconds if self.score == "cost" else float(passes), seconds

        def task(held, _):
            first = None if held.is_trial else unused[held.token].pop(held.rollout, None)
            score, seconds = first or outcome(held.shard)
            if random.random() < self.crashes:
                return Run(seconds * random.random(), (), Happened.FAILED, Cause.CRASHED)
            return Run(seconds, (score,))

        world, planned = World(task, seed, is_checked=False, turn_s=self.turn_s), self.shards * self.rollouts
        for at, slots in enumerate(self.slots):
            world.worker(slots, slowness=self.speeds ** random.random() if at < sound else self.slowness)
        world.run(0.2)
        fields = {"deadline_s": 86_400, "value_range": None if self.score == "cost" else (0, 1)}
        jobs = [world.submit(self.shards, self.rollouts, **fields) for _ in range(self.jobs)]
        firsts = [[outcome(at // self.rollouts) for at in range(planned)] for _ in jobs]
        unused = {job.token: dict(enumerate(own)) for job, own in zip(jobs, firsts, strict=True)}
        if self.preempted:
            self._preempt(world, random, 0)
        began = world.now
        world.finish(most_s=20_000)

        ideals_s, free = [], [0.0] * sum(self.slots[:sound])
        speed = sum(one.slots / one.slowness for one in world.workers[:sound]) / len(free)
        for own in firsts:
            ideals_s.append(max(heapq.heapreplace(free, free[0] + one) + one for _, one in own) / speed)
        times_s = [job.over_at - began for job in jobs]
        bias, covers, width = np.mean([self._judge(*pair) for pair in zip(jobs, firsts, strict=True)], 0)
        interrupted = sum(one.run.kind == Happened.LOST for one in world.starts) / planned / self.jobs
        stopped = {row.runner for job in jobs for row in job.lost if row.cause == Cause.SLOW_WORKER}
        return Figures(
            bias,
            covers,
            width,
            sum(times_s) / sum(ideals_s),
            max(times_s) / max(ideals_s),
            len(world.starts) / planned / self.jobs - interrupted - 1,
            interrupted,
            sum(one.key in stopped and one.slowness != self.slowness for one in world.workers),
        )

    def _preempt(self, world, random, count):
        for worker in random.sample([one for one in world.workers if one.is_alive], count):
            worker.die()
            world.worker(worker.slots)
        count = max(len(self.slots) // 4, 3)
        wait_s = random.uniform(0.5, 1.5) * self.mean_s * count / len(self.slots) / self.preempted
        world.at(world.now + wait_s, self._preempt, world, random, count)

    def _judge(self, job, firsts):
        scores = np.array(firsts)[:, 0].reshape(self.shards, -1)
        sound = pool(*np.array([summarize(row) for row in scores]).T, value_range=job.spec.value_range)
        result = result_of(job)
        low, high = result.interval
        covers = low <= (self.mean_s if self.score == "cost" else 0.7) <= high
        return (
            (result.estimate - sound.estimate) / sound.stderr,
            covers,
            (high - low) / np.ptp(sound.interval),
        )
