"""Many jobs on one fleet in virtual time, with the faults of `clippool simulate agents` and uneven work."""

import heapq
import math
from collections import Counter
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

import numpy as np

from clippool import pool
from clippool.model.report import summarize
from clippool.scheduler.messages import FIRST_TRIAL
from tests.scheduler.agents import AgentFleet, losses_of, result_of

ZONES, NOTICE = 8, 0.2


class Figures(NamedTuple):
    """Bias and width are against each job's first draws, and times against an ideal schedule."""

    bias: float
    bias_error: float
    covers: float  # `interval_these_tasks`
    width: float
    mean_time: float
    last_time: float
    extra: float
    interrupted: float
    losses: Counter


@dataclass(frozen=True)
class Lab:
    """The first workers are the slow ones, and the next are the broken ones. Neither kind is preempted."""

    score: str = "slow failures"  # or "slow passes", or "cost"
    function: str = "rollout"
    jobs: tuple[tuple[int, int], ...] = ((30, 4),) * 200  # shards, and rollouts in each
    slots: tuple[int, ...] = (16,) * 64
    draw_s: float = 3  # the mean
    groups: tuple[float, ...] = (1,)  # their relative lengths
    sigma: float = 0.4  # of a draw's log length
    task_sigma: float = 0
    slow: int = 2
    slowness: float = 20
    broken: int = 0
    lost_passes: float = 0.5  # the share of its scores that a broken worker makes 0
    preempted: float = 0.1  # of the draws
    in_waves: float = 0.5  # of those. The rest have notice
    crashed: float = 0.003  # of the draws, with their machine
    round_trip_s: float = 0.002
    moves_every_s: float = math.inf

    def run(self, seed):
        return _Run(self, seed).figures()


class _Run:
    def __init__(self, lab, seed):
        self.lab, self.random, self.faults = lab, Random(seed), Random(-seed - 1)
        self.fleet = fleet = AgentFleet(lab.slots, lab.function, self._draw, seed, lab.round_trip_s)
        self.machines = list(range(len(lab.slots)))  # the worker that each now has
        self.hazard = lab.preempted / (1 - lab.preempted)
        self.tasks, self.firsts = {}, {}
        for shards, rollouts in lab.jobs:
            self._submit(shards, rollouts)
        sound = range(lab.slow + lab.broken, len(lab.slots))
        for zone in range(ZONES):
            fleet.spawn(self._lose(sound[zone::ZONES], self.hazard * lab.in_waves))
        for machine in sound:
            fleet.spawn(self._lose([machine], self.hazard * (1 - lab.in_waves) / (1 - NOTICE), NOTICE))
            fleet.spawn(self._lose([machine], lab.crashed))
        fleet.spawn(self._move())
        fleet.run(until=86_400)

    def _submit(self, shards, rollouts):
        lab, random = self.lab, self.random
        ends = [shards * at // len(lab.groups) for at in range(len(lab.groups) + 1)]
        groups = {f"g{at}": ((ends[at], ends[at + 1] - 1),) for at in range(len(lab.groups))}
        job = self.fleet.submit(
            shards=shards,
            rollouts_per_shard=rollouts,
            deadline_s=86_400,
            min_coverage=0.98,
            value_range=None if lab.score == "cost" else (0, 1),
            groups=groups if len(groups) > 1 else None,
            seed=random.getrandbits(32),
        )
        scales = np.array(lab.groups) * lab.draw_s / np.mean(lab.groups)
        self.tasks[job.id] = tasks = [
            (random.uniform(0.45, 0.75), scale * self._noise(lab.task_sigma))
            for scale in scales[job.spec.group_index()].tolist()
        ]
        self.firsts[job.id] = [[self._outcome(*task) for _ in range(rollouts)] for task in tasks]

    def _noise(self, sigma):
        return self.random.lognormvariate(-(sigma**2) / 2, sigma)

    def _outcome(self, mean, mean_s):
        noise, passes_are_slow = self._noise(self.lab.sigma), self.lab.score == "slow passes"
        if self.lab.score == "cost":
            return mean * noise, mean_s * noise * mean / 0.6
        passes = self.random.random() < mean
        length = (5 if passes == passes_are_slow else 1) / (3.4 if passes_are_slow else 2.6)
        return float(passes), mean_s * noise * length

    def _draw(self, worker, given, rollout):
        if given.attempt < FIRST_TRIAL and (given.shard, rollout) not in self.fleet.first_draws[given.job]:
            score, seconds = self.firsts[given.job][given.shard][rollout]
        else:
            score, seconds = self._outcome(*self.tasks[given.job][given.shard])
        if 0 <= worker - self.lab.slow < self.lab.broken and self.faults.random() < self.lab.lost_passes:
            score = 0.0
        return score, seconds * (self.lab.slowness if worker < self.lab.slow else 1)

    def _lose(self, machines, share, notice=0):
        fleet = self.fleet
        while True:
            yield self.faults.expovariate(share / self.lab.draw_s) if share else math.inf
            if notice:
                worker = fleet.workers[self.machines[machines[0]]]
                worker.feed(worker.machine.drain)
                yield notice * self.lab.draw_s
            for machine in machines:
                fleet.kill(self.machines[machine])
                self.machines[machine] = len(fleet.workers) - 1

    def _move(self):
        while True:
            yield self.lab.moves_every_s
            self.fleet.move_scheduler()

    def ideal_ends(self):
        """The sound slots run the same first draws in order, and restart at once what they lose."""
        lab, ends = self.lab, []
        free_at, rate = (
            [0.0] * sum(lab.slots[lab.slow + lab.broken :]),
            (self.hazard + lab.crashed) / lab.draw_s,
        )
        for id, tasks in self.tasks.items():
            draws = [(task, s) for task, own in zip(tasks, self.firsts[id], strict=True) for _, s in own]
            self.faults.shuffle(draws)
            ends.append(0.0)
            for task, first_s in draws:
                at, seconds = free_at[0], first_s
                while rate and (life_s := self.faults.expovariate(rate)) < seconds:
                    at, seconds = at + life_s, self._outcome(*task)[1]
                heapq.heapreplace(free_at, at + seconds)
                ends[-1] = max(ends[-1], at + seconds)
        return ends

    def _truth(self, job):
        result, scores = result_of(job), np.array(self.firsts[job.id])[:, :, 0]
        sound = pool(
            *np.array([summarize(row) for row in scores]).T,
            rollouts_per_shard=job.spec.rollouts_per_shard,
            value_range=job.spec.value_range,
            groups=job.spec.groups,
        )
        (low, high), base = (each.interval_these_tasks or each.interval for each in (result, sound))
        truth = np.mean([mean for mean, _ in self.tasks[job.id]])
        return (
            (result.estimate - sound.estimate) / sound.stderr,
            low <= truth <= high,
            (high - low) / np.ptp(base),
        )

    def figures(self):
        fleet, jobs = self.fleet, self.fleet.jobs.values()
        bias, covers, width = np.array([self._truth(job) for job in jobs]).T
        ends, ideal = [job.closed_at for job in jobs], self.ideal_ends()
        planned = sum(shards * rollouts for shards, rollouts in self.lab.jobs)
        return Figures(
            bias.mean(),
            bias.std() / len(bias) ** 0.5,
            covers.mean(),
            np.median(width),
            sum(ends) / sum(ideal),
            max(ends) / max(ideal),
            (fleet.rollouts - fleet.interrupted) / planned - 1,
            fleet.interrupted / fleet.rollouts,
            sum(map(losses_of, jobs), Counter()),
        )
