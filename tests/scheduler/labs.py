"""Many jobs on one fleet in virtual time, with the faults of `clippool simulate agents` and uneven work."""

import heapq
import math
from collections import Counter
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

import numpy as np

from clippool import pool
from clippool.model.causes import Cause
from clippool.model.report import summarize
from clippool.wire.fleet import Happened
from tests.scheduler.evaluations import result_of
from tests.scheduler.fleet import Run
from tests.scheduler.forms import Forms

ZONES, NOTICE = 8, 0.2


class Figures(NamedTuple):
    """Bias and width are against each job's first draws, and times against an ideal schedule."""

    bias: float
    covers: float  # `interval_these_tasks`
    width: float
    mean_time: float
    last_time: float
    extra: float
    interrupted: float
    wrongly_slow: int
    losses: Counter


@dataclass(frozen=True)
class Lab:
    """The first workers are the slow ones, and the next are the broken ones. Neither kind is preempted."""

    score: str = "slow failures"  # or "slow passes", or "cost"
    form: str = "rollout"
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
    moves_every_s: float = math.inf
    turn_s: float = 0.05

    def run(self, seed):
        return _Run(self, seed).figures()


class _Run:
    def __init__(self, lab, seed):
        self.lab, self.random, self.faults = lab, Random(seed), Random(-seed - 1)
        self.world = world = Forms(self._draw, seed, is_checked=False, turn_s=lab.turn_s)
        self.machines = [
            world.worker(slots, slowness=lab.slowness if at < lab.slow else 1, form=lab.form)
            for at, slots in enumerate(lab.slots)
        ]
        self.broken = self.machines[lab.slow : lab.slow + lab.broken]
        self.hazard = lab.preempted / (1 - lab.preempted)
        self.tasks, self.firsts, self.begun = {}, {}, set()
        world.run(1)
        self.began_at = world.now
        for shards, rollouts in lab.jobs:
            self._submit(shards, rollouts)
        sound = range(lab.slow + lab.broken, len(lab.slots))
        for zone in range(ZONES):
            self._plan(sound[zone::ZONES], self.hazard * lab.in_waves)
        for machine in sound:
            self._plan([machine], self.hazard * (1 - lab.in_waves) / (1 - NOTICE), NOTICE)
            self._plan([machine], lab.crashed)
        world.at(world.now + lab.moves_every_s, self._move)
        world.finish(most_s=86_400)

    def _submit(self, shards, rollouts):
        lab, random = self.lab, self.random
        ends = [shards * at // len(lab.groups) for at in range(len(lab.groups) + 1)]
        groups = {f"g{at}": ((ends[at], ends[at + 1] - 1),) for at in range(len(lab.groups))}
        job = self.world.submit(
            shards,
            rollouts,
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

    def _draw(self, held, _):
        if not held.is_trial and (key := (held.token, held.rollout)) not in self.begun:
            self.begun.add(key)
            score, seconds = self.firsts[held.brief.id][held.shard][held.rollout % held.brief.per_shard]
        else:
            score, seconds = self._outcome(*self.tasks[held.brief.id][held.shard])
        is_lost = held.worker in self.broken and self.faults.random() < self.lab.lost_passes
        return Run(seconds, (score * (not is_lost),))

    def _plan(self, machines, share, notice=0):
        if share:
            wait_s = self.faults.expovariate(share / self.lab.draw_s)
            self.world.at(self.world.now + wait_s, self._warn, machines, share, notice)

    def _warn(self, machines, share, notice):
        if notice:
            self.machines[machines[0]].drain()
        self.world.at(self.world.now + notice * self.lab.draw_s, self._replace, machines, share, notice)

    def _replace(self, machines, share, notice):
        for machine in machines:
            self.machines[machine].die()
            self.machines[machine] = self.world.worker(self.lab.slots[machine], form=self.lab.form)
        self._plan(machines, share, notice)

    def _move(self):
        self.world.new_leader()
        self.world.at(self.world.now + self.lab.moves_every_s, self._move)

    def ideal_ends(self):
        """The sound slots run the same first draws in order, and restart at once what they lose."""
        lab, ends, rate = self.lab, [], (self.hazard + self.lab.crashed) / self.lab.draw_s
        free_at = [0.0] * sum(lab.slots[lab.slow + lab.broken :])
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
        result, scores, spec = result_of(job), np.array(self.firsts[job.id])[:, :, 0], job.spec
        sound = pool(
            *np.array([summarize(row) for row in scores]).T,
            rollouts_per_shard=spec.rollouts_per_shard,
            value_range=spec.value_range,
            groups=spec.groups,
        )
        (low, high), base = (each.interval_these_tasks or each.interval for each in (result, sound))
        covers = low <= np.mean([mean for mean, _ in self.tasks[job.id]]) <= high
        return (result.estimate - sound.estimate) / sound.stderr, covers, (high - low) / np.ptp(base)

    def figures(self):
        world, jobs = self.world, self.world.jobs.values()
        bias, covers, width = np.array([self._truth(job) for job in jobs]).T
        ends, ideal = [job.over_at - self.began_at for job in jobs], self.ideal_ends()
        interrupted = sum(one.run.kind == Happened.LOST for one in world.starts)
        lost = [row for job in jobs for row in job.lost]
        stopped = {row.runner for row in lost if row.cause == Cause.SLOW_WORKER}
        return Figures(
            bias.mean(),
            covers.mean(),
            np.median(width),
            sum(ends) / sum(ideal),
            max(ends) / max(ideal),
            (len(world.starts) - interrupted) / sum(job.size for job in jobs) - 1,
            interrupted / len(world.starts),
            sum(one.key in stopped and one.slowness == 1 for one in world.workers),
            Counter(Cause(row.cause).name.lower() for row in lost),
        )
