"""The `agents` workload: rollouts that ignore their seeds, and whose length depends on how they end.

Some workers are slow, a tenth of the rollouts are preempted, and machines crash. Each result is held against
a fault-free run of the same tasks, and its time against an ideal schedule.
"""

import asyncio
import heapq
import math
import random
import secrets
import statistics
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from typing import Literal, get_args

import msgspec
import numpy as np

from clippool.client import AsyncClient
from clippool.model.errors import Invalid
from clippool.model.job import Job, Result
from clippool.pooling import pool
from clippool.simulate.rollouts import summarize_each, uniform
from clippool.simulate.sleeping import Function
from clippool.simulate.stragglers import MAX_LOAD_CPU, SLOWNESS, running
from clippool.simulate.stragglers_fleet import Loss, Part, Spent, Troupe
from clippool.wire.work import Assignment

World = Literal["slow-passes", "slow-failures", "cost"]

TRUTH = 0.6  # the mean score over all tasks
TASK_SPREAD = 0.15  # a task's own mean is within this of the truth
SLOW_OUTCOME = 5  # the slower outcome takes this many times as long
LENGTH_SIGMA, COST_SIGMA = 0.4, 0.7  # of the logarithm of one outcome's length, and of a cost
NOTICE = 0.2  # from a SIGTERM to the kill, in mean rollouts
LOST_SCORES = 0.5  # the share that a broken worker quietly makes 0
ZONES = 8  # a wave takes one whole zone, with no notice
HORIZON = 20  # faults go on for this many times a perfect run
IDEAL_RUNS = 5
WORKERS_PER_PROCESS = 64

MAX_BIAS_SE, MIN_COVERED, MAX_WIDTH = 0.25, 0.92, 1.5
COST_LIMITS, BROKEN_COST_LIMITS = (1.25, 0.05), (1.5, 0.15)  # on time, and on extra rollouts


@lru_cache(maxsize=4096)
def _task_means(job_seed: int, shards: int) -> list[float]:
    return list(map(float, TRUTH + TASK_SPREAD * (2 * uniform(job_seed, np.arange(shards)) - 1)))


@dataclass(frozen=True)
class Fleet:
    world: World = "slow-failures"
    function: Function = "rollout"
    jobs: int = 200
    shards: int = 30
    rollouts: int = 4
    workers: int = 64
    slots: int = 16
    rollout_s: float = 3.0  # the mean, on a sound worker
    slow: float = 0.03  # the share of workers
    preempted: float = 0.1  # the share of rollouts
    in_waves: float = 0.5  # the share of those preemptions
    crashed: float = 0.003  # the share of rollouts whose machine dies alone, with no notice
    failures_crash: float = 0  # the share of failing rollouts that crash in place of giving their score
    broken: float = 0  # the share of workers
    seed: int = 0

    def __post_init__(self) -> None:
        for name, value, kind in (("world", self.world, World), ("function", self.function, Function)):
            if value not in get_args(kind):
                raise Invalid(f"{name} must be one of {', '.join(get_args(kind))}, not {value!r}")
        if min(self.jobs, self.shards - 1, self.rollouts, self.workers, self.slots) < 1:
            raise Invalid("jobs, rollouts, workers and slots must be positive, and shards at least 2")
        if not 0 < self.rollout_s < math.inf:
            raise Invalid(f"rollout_s must be positive, not {self.rollout_s}")
        shares = self.slow, self.preempted, self.crashed, self.failures_crash, self.broken, self.in_waves / 2
        if not all(0 <= share <= 0.5 for share in shares):
            raise Invalid("each share of faults must be from 0 to 0.5, and in_waves from 0 to 1")

    @property
    def planned(self) -> int:
        return self.jobs * self.shards * self.rollouts

    @property
    def value_range(self) -> tuple[float, float] | None:
        return None if self.world == "cost" else (0, 1)

    @property
    def slow_workers(self) -> int:
        return round(self.slow * self.workers)

    @property
    def unsound_workers(self) -> int:
        """The slow ones, and then the broken ones. They are never preempted, which would end their harm."""
        return min(self.slow_workers + round(self.broken * self.workers), self.workers - 1)

    @property
    def horizon_s(self) -> float:
        return 60 + HORIZON * self.rollout_s * (self.planned / (self.workers * self.slots) + self.rollouts)

    def job_seed(self, job: int) -> int:
        return random.Random(f"{self.seed}/{job}").getrandbits(62)

    def rollout(self, mean: float) -> tuple[float, float]:
        """The score and the seconds of a fresh draw, for a task with this mean score."""
        if self.world == "cost":
            cost = mean * random.lognormvariate(-(COST_SIGMA**2) / 2, COST_SIGMA)
            return cost, self.rollout_s * cost / TRUTH
        passes, passes_are_slow = random.random() < mean, self.world == "slow-passes"
        mean_length = 1 + (SLOW_OUTCOME - 1) * (TRUTH if passes_are_slow else 1 - TRUTH)
        length = (SLOW_OUTCOME if passes == passes_are_slow else 1) / mean_length
        noise = random.lognormvariate(-(LENGTH_SIGMA**2) / 2, LENGTH_SIGMA)
        return float(passes), self.rollout_s * length * noise

    def draw(self, part: Part, given: Assignment, index: int) -> tuple[float | None, float]:
        score, seconds = self.rollout(_task_means(given.seed, self.shards)[given.shard])
        return None if score == 0 and random.random() < self.failures_crash else score, seconds

    def parts(self, suffix: str) -> list[Part]:
        chance = random.Random(self.seed)

        def losses(share: float, notice_s: float | None = None) -> Iterator[Loss]:
            at = 0.0
            while share and (at := at + chance.expovariate(share / self.rollout_s)) < self.horizon_s:
                yield Loss(at, notice_s)

        waves = [list(losses(self._hazard * self.in_waves)) for _ in range(ZONES)]
        parts = []
        for index in range(self.workers):
            name, zone = f"w{index}-{suffix}", index % ZONES
            if index < self.unsound_workers:
                slowness, lost = (SLOWNESS, 0) if index < self.slow_workers else (1, LOST_SCORES)
                parts.append(Part(name, f"zone{zone}", slowness, slots=self.slots, lost_passes=lost))
                continue
            noticed = losses(self._hazard * (1 - self.in_waves) / (1 - NOTICE), NOTICE * self.rollout_s)
            own = sorted([*waves[zone], *noticed, *losses(self.crashed)], key=lambda loss: loss.at)
            parts.append(Part(name, f"zone{zone}", slots=self.slots, losses=tuple(own)))
        return parts

    @property
    def _hazard(self) -> float:
        """Preemptions of a slot in a mean rollout's time. Draws that are cut short make room for more."""
        return self.preempted / (1 - self.preempted)

    def ideal_times_s(self) -> list[float]:
        """When each job ends, if the sound slots run all rollouts in order, with no delays.

        They lose rollouts at the fleet's rate, and start those again at once.
        """
        free_at = [0.0] * ((self.workers - self.unsound_workers) * self.slots)
        rate, ends = (self._hazard + self.crashed) / self.rollout_s, []
        for job in range(self.jobs):
            ends.append(0.0)
            for mean in _task_means(self.job_seed(job), self.shards) * self.rollouts:
                at, seconds = free_at[0], self.rollout(mean)[1]
                while rate and (life_s := random.expovariate(rate)) < seconds:
                    at, seconds = at + life_s, self.rollout(mean)[1]
                heapq.heapreplace(free_at, at + seconds)
                ends[-1] = max(ends[-1], at + seconds)
        return ends


class Intervals(msgspec.Struct, frozen=True):
    covered: float
    fault_free_covered: float
    median_width: float

    def __str__(self) -> str:
        fault_free = f"fault-free: {self.fault_free_covered:.1%}"
        return f"{self.covered:.1%} covered ({fault_free}), median width {self.median_width:.2f}"


class Figures(msgspec.Struct, frozen=True, kw_only=True):
    """Bias and width are relative to the fault-free runs, and times to the ideal schedule."""

    fleet: Fleet
    final_jobs: int
    interrupted: float  # the share of the rollouts that were started
    redrawn: dict[str, int]
    bias_se: float
    bias_error_se: float
    interval: Intervals
    interval_these_tasks: Intervals  # the narrower, so the first to show a fault
    last_job_s: float
    last_job_time: float
    mean_job_time: float
    extra_rollouts: float
    load_cpu: float

    @property
    def checks(self) -> dict[str, bool]:
        """Shard functions are held only to honest intervals, and so are crashes that go with the outcome."""
        both = self.interval, self.interval_these_tasks
        covered, width = min(each.covered for each in both), max(each.median_width for each in both)
        checks = {
            "every job is final": self.final_jobs == self.fleet.jobs,
            f"intervals cover {MIN_COVERED:.0%} or more": covered >= MIN_COVERED,
            "the workers had CPU to spare": self.load_cpu <= MAX_LOAD_CPU,
        }
        if self.fleet.function == "rollout":
            if not self.fleet.failures_crash:
                checks[f"bias under {MAX_BIAS_SE} SE"] = abs(self.bias_se) < MAX_BIAS_SE
                checks[f"width at most {MAX_WIDTH}"] = width <= MAX_WIDTH
            most_time, most_extra = BROKEN_COST_LIMITS if self.fleet.broken else COST_LIMITS
            checks[f"time at most {most_time}"] = max(self.mean_job_time, self.last_job_time) <= most_time
            checks[f"extra rollouts at most {most_extra:.0%}"] = self.extra_rollouts <= most_extra
        return checks

    def lines(self) -> list[str]:
        fleet = self.fleet
        redrawn = ", ".join(f"{count} {cause}" for cause, count in sorted(self.redrawn.items()))
        return [
            f"{fleet.world}, {fleet.function}: {fleet.jobs} jobs of {fleet.shards} x {fleet.rollouts} "
            f"rollouts of {fleet.rollout_s:g} s, seed {fleet.seed}",
            f"fleet    {fleet.workers} workers of {fleet.slots} slots, {fleet.slow_workers} of them "
            f"{SLOWNESS}x slow and {fleet.unsound_workers - fleet.slow_workers} broken; "
            f"{self.interrupted:.1%} of rollouts were interrupted",
            f"results  {self.final_jobs} final; redrawn: {redrawn or 'none'}",
            f"Truth    bias {self.bias_se:+.3f} ± {self.bias_error_se:.3f} SE",
            f"         interval: {self.interval}",
            f"         interval_these_tasks: {self.interval_these_tasks}",
            f"Cost     time {self.mean_job_time:.2f} for the mean job, and {self.last_job_time:.2f} "
            f"for the last ({self.last_job_s:.1f} s); extra rollouts {self.extra_rollouts:.2%}",
            *(f"{'met   ' if met else 'MISSED'}   {check}" for check, met in self.checks.items()),
        ]


def run_fleet(urls: list[str], token: str, fleet: Fleet) -> Figures:
    """On fresh workers with a task of their own, so that runs can share a cluster."""
    suffix = secrets.token_hex(4)
    task, parts = f"agents:{suffix}", fleet.parts(suffix)
    troupe = Troupe(urls, token, task, parts, fleet.rollout_s, function=fleet.function, draw=fleet.draw)
    with running(troupe, WORKERS_PER_PROCESS) as spent:
        closed = asyncio.run(_evaluate(urls, token, task, fleet))
    return _figures_of(fleet, closed, spent)


async def _evaluate(urls: list[str], token: str, task: str, fleet: Fleet) -> list[tuple[Job, float]]:
    async def one(index: int) -> tuple[Job, float]:
        job = await client.submit(
            f"{task.replace(':', '-')}-{index}",
            shards=fleet.shards,
            deadline_s=fleet.horizon_s,
            rollouts_per_shard=fleet.rollouts,
            value_range=fleet.value_range,
            task=task,
            seed=fleet.job_seed(index),
        )
        return await job.status(wait=2 * fleet.horizon_s), time.monotonic() - start

    async with AsyncClient(urls, token) as client:
        start = time.monotonic()
        return await asyncio.gather(*map(one, range(fleet.jobs)))


def _fault_free(fleet: Fleet, index: int, job: str, spent: Spent) -> Result:
    """The result if every rollout's first draw had run to its end. Only failures crash, so those score 0."""
    scores = np.empty((fleet.shards, fleet.rollouts))
    for shard, mean in enumerate(_task_means(fleet.job_seed(index), fleet.shards)):
        for rollout in range(fleet.rollouts):
            first = spent.first_draws.get((job, shard, rollout))
            scores[shard, rollout] = (first[1] or 0) if first else fleet.rollout(mean)[0]
    sizes = np.full(fleet.shards, fleet.rollouts)
    return pool(
        *summarize_each(scores), sizes, rollouts_per_shard=fleet.rollouts, value_range=fleet.value_range
    )


def _intervals(fleet: Fleet, runs: list[tuple[Result, Result, float]], field: str) -> Intervals:
    """Each run is a final result, the fault-free one, and the truth. Other jobs count as not covered."""
    covered, fault_free_covered, widths = 0, 0, []
    for result, fault_free, truth in runs:
        if (ours := getattr(result, field)) and (base := getattr(fault_free, field)):
            covered += ours[0] <= truth <= ours[1]
            fault_free_covered += base[0] <= truth <= base[1]
            widths.append((ours[1] - ours[0]) / (base[1] - base[0]))
    return Intervals(
        covered / fleet.jobs, fault_free_covered / max(len(runs), 1), statistics.median(widths or [math.nan])
    )


def _figures_of(fleet: Fleet, closed: list[tuple[Job, float]], spent: Spent) -> Figures:
    shifts, runs, redrawn = [], [], Counter[str]()
    for index, (job, _) in enumerate(closed):
        if job.status == "final" and (ours := job.result):
            base = _fault_free(fleet, index, job.id, spent)
            runs.append((ours, base, statistics.fmean(_task_means(fleet.job_seed(index), fleet.shards))))
            redrawn.update(ours.redrawn or {})
            if ours.estimate is not None and base.estimate is not None and base.stderr:
                shifts.append((ours.estimate - base.estimate) / base.stderr)
    took_s, ideals_s = [each for _, each in closed], [fleet.ideal_times_s() for _ in range(IDEAL_RUNS)]
    return Figures(
        fleet=fleet,
        final_jobs=sum(job.status == "final" for job, _ in closed),
        interrupted=spent.interrupted / max(spent.rollouts, 1),
        redrawn=dict(redrawn),
        bias_se=statistics.fmean(shifts or [math.nan]),
        bias_error_se=statistics.stdev(shifts) / math.sqrt(len(shifts)) if len(shifts) > 1 else math.nan,
        interval=_intervals(fleet, [(ours, base, TRUTH) for ours, base, _ in runs], "interval"),
        interval_these_tasks=_intervals(fleet, runs, "interval_these_tasks"),
        last_job_s=max(took_s),
        last_job_time=max(took_s) / statistics.fmean(map(max, ideals_s)),
        mean_job_time=sum(took_s) / statistics.fmean(map(sum, ideals_s)),
        extra_rollouts=(spent.rollouts - spent.interrupted) / fleet.planned - 1,
        load_cpu=spent.busiest_cpu,
    )
