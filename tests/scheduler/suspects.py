"""A stream of jobs on a fleet whose first few workers may score wrongly, in virtual time."""

import math
from collections import Counter
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

import numpy as np

from clippool.scheduler.trials import FIRST_REPLAY
from tests.scheduler.fleet import Run
from tests.scheduler.forms import Forms

# Each gives one task's pass rate.
TASKS = {
    "alike": lambda random: 0.6,
    "spread": lambda random: random.uniform(0.25, 0.75),
    "all or nothing": lambda random: random.betavariate(0.3, 0.3),
    "a few impossible": lambda random: 0.95 * (random.random() > 0.05),
    "rare passes": lambda random: random.betavariate(0.3, 4),
}


class Findings(NamedTuple):
    delay_s: float  # from when the workers broke until all were convicted, or inf
    delay: float  # the most draws that a broken worker began for jobs until it was convicted, or inf
    false_scores: int  # that results count
    wrongly_convicted: int
    most_evidence: float  # against any sound worker
    replays: int
    draws: int


@dataclass
class Faulty:
    """From `breaks_at` to `mended_at`, the first workers score a share of their passes as failures."""

    tasks: str = "spread"
    form: str = "rollout"
    jobs: tuple[tuple[int, int], ...] = ((400, 1), (100, 4), (50, 10), (30, 20)) * 7
    slots: tuple[int, ...] = (48,) * 12
    speeds: tuple[float, ...] = (1,)  # the workers have them in turn
    broken: int = 1
    lost_passes: float = 0.5
    breaks_at: float = 0
    mended_at: float = math.inf
    draw_s: float = 10
    sigma: float = 0.8
    preempted: float = 0.1  # of the draws, but never on the first four workers
    moves_every_s: float = math.inf
    redundancy: str = "hedge"

    def run(self, seed=0):
        random, self.rates, self.false = Random(seed), {}, set()
        self.world = world = Forms(self._draw, seed, is_checked=False, turn_s=min(self.draw_s / 10, 0.2))
        for at, slots in enumerate(self.slots):
            world.worker(slots, str(at), slowness=1 / self.speeds[at % len(self.speeds)], form=self.form)
        world.run(1)
        self.began_at, names, most = world.now, {str(at) for at in range(self.broken)}, 0
        for shards, rollouts in self.jobs:
            job = world.submit(shards, rollouts, deadline_s=86_400, redundancy=self.redundancy)
            self.rates[job.id] = [TASKS[self.tasks](random) for _ in range(shards)]
        self._preempt(0)
        world.at(world.now + self.moves_every_s, self._move)
        while not all(job.over_at for job in world.jobs.values()):
            world.run(0.3)
            accounts = world.scheduler._state.accounts
            most = max(
                [most, *(accounts.level[at] for (name, _), at in accounts.rows.items() if name not in names)]
            )
        world.audit()
        caught_at = {verdict.worker: at for verdict, at in reversed(world.convictions)}
        bad = [one for one in world.starts if not one.is_trial and self._is_broken(one, one.began_at)]
        delays = [
            sum(one.worker.info.name == name and one.began_at < caught_at[name] for one in bad)
            if name in caught_at
            else math.inf
            for name in names
        ]
        counted = {(job.id, *row[1:3]) for job in world.jobs.values() for row in job.counted().values()}
        replays = sum(one.draw >= FIRST_REPLAY for one in world.starts)
        wrongly = len(caught_at.keys() - names)
        delay_s = (
            max((caught_at.get(name, math.inf) for name in names), default=0) - self.began_at - self.breaks_at
        )
        return Findings(
            max(delay_s, 0),
            max(delays, default=0),
            len(counted & self.false),
            wrongly,
            most,
            replays,
            len(world.starts),
        )

    def _is_broken(self, held, now):
        return (
            int(held.worker.info.name) < self.broken
            and self.breaks_at <= now - self.began_at < self.mended_at
        )

    def _draw(self, held, random):
        passes = random.random() < self.rates[held.brief.id][held.shard]
        seconds = (
            self.draw_s * (1 if passes else 5) / 3 * random.lognormvariate(-(self.sigma**2) / 2, self.sigma)
        )
        if passes and self._is_broken(held, self.world.now) and random.random() < self.lost_passes:
            passes = self.false.add((held.brief.id, held.rollout, held.draw))
        return Run(seconds, (bool(passes),))

    def _preempt(self, count):
        world = self.world
        for worker in world.random.sample([one for one in world.workers[4:] if one.is_alive], count):
            worker.die()
            world.worker(worker.slots, str(len(world.workers)), slowness=worker.slowness, form=self.form)
        if self.preempted:
            wait_s = world.random.expovariate(self.preempted * len(self.slots) / 3 / self.draw_s)
            world.at(world.now + wait_s, self._preempt, 3)

    def _move(self):
        self.world.new_leader()
        self.world.at(self.world.now + self.moves_every_s, self._move)


def convicted(world):
    return sorted(int(verdict.worker) for verdict, _ in world.convictions)


def counted_workers(world, *jobs):
    jobs = jobs or world.jobs.values()
    return {int(job.runners[row.runner].name) for job in jobs for row in job.counted().values()}


def replays_in(world):
    return sum(one.draw >= FIRST_REPLAY for one in world.starts)


def mean_of(job):
    return sum(job.scores().values()) / job.size


# Each gives the pass rates of one job's shards.
FAMILIES = {
    "alike": lambda rng: np.full(200, rng.uniform(0.3, 0.7)),
    "by task": lambda rng: rng.beta(0.5, 0.5, 200),
    "rare": lambda rng: np.full(200, 0.005),
    "skewed": lambda rng: rng.beta(0.3, 4, 200),
    "groups": lambda rng: np.repeat([0.8, 0.1, 0.5], [187, 10, 3]),
}
# Each gives a broken worker's pass rate, from the shard's and the deviation of the job's shards.
FAULTS = {"zeros": lambda *_: 0, "+1 sd": lambda rate, sd: rate + sd, "x0.7": lambda rate, _: 0.7 * rate}


@dataclass
class Wave:
    """Jobs of 200 draws, each of which gives the mean of 20 trials. The last workers are the slow ones."""

    workers: int = 40
    jobs: int = 40
    family: str = "alike"
    fault: str = "zeros"
    broken: int = 0
    slow: int = 0
    breaks_at: float = 0
    mended_at: float = math.inf
    moves_every_s: float = math.inf

    def start(self):
        self.world = world = Forms(self._draw, is_checked=False, turn_s=0.25)
        self.rng, self.sound_shards, self._bad = np.random.default_rng(0), Counter(), []
        for at in range(self.workers):
            world.worker(1, str(at), slowness=20 if at >= self.workers - self.slow else 1)
        world.run(1)
        groups = (
            {"easy": [(0, 186)], "hard": [(187, 196)], "few": [(197, 199)]}
            if self.family == "groups"
            else None
        )
        self.jobs = [world.submit(200, 1, deadline_s=100_000, groups=groups) for _ in range(self.jobs)]
        self.rates, self.began_at = {job.id: FAMILIES[self.family](self.rng) for job in self.jobs}, world.now
        world.at(world.now + self.moves_every_s, self._move)
        return self

    _move = Faulty._move

    def run(self):
        self.start().world.finish(most_s=5000)
        return self

    def _draw(self, held, random):
        rates, worker = self.rates[held.brief.id], int(held.worker.info.name)
        rate = rates[held.shard]
        if worker < self.broken and self.breaks_at <= self.world.now - self.began_at < self.mended_at:
            rate = min(
                FAULTS[self.fault](rate, math.sqrt(rates.var() + (rates * (1 - rates)).mean() / 20)), 1
            )
            self._bad += [held] * (not held.is_trial)
        else:
            self.sound_shards[worker] += 1
        passes = int(self.rng.binomial(20, rate))
        return Run((passes + 3 * (20 - passes)) / 20 * random.uniform(0.9, 1.1), (passes / 20,))

    @property
    def delays(self):
        """For each broken worker, the bad shards that it finished for jobs before its conviction."""
        caught_at = {verdict.worker: at for verdict, at in reversed(self.world.convictions)}
        return [
            sum(one.worker.info.name == name and one.ended_at < caught_at[name] for one in self._bad)
            if name in caught_at
            else math.inf
            for name in map(str, range(self.broken))
        ]
