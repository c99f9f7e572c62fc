"""The size and the faults of a lab. Every part of a run derives the same lab from these few numbers."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal, get_args

from clippool.model.errors import Invalid
from clippool.model.spec import Redundancy
from clippool.simulate.lab.tasks import WORLDS
from clippool.wire.work import Form

# Who runs the rollouts: clippool's workers, or the teams' own sandboxes, which report by SDK or over HTTP.
Senders = Literal["workers", "sdk", "http"]
# What befalls some of a batch's workers for good: slow links, a crash of each, or of all at once in one zone.
Fault = Literal["none", "link", "crash", "rack"]

OPEN_JOBS, WORKERS, RUNNING, SCORES_PER_S = 2_000, 5_000, 400_000, 20_000  # at scale 1
SMALLEST_JOB, LARGEST_JOB = 400, 1_000_000  # rollouts
MIN_SCALE, MAX_SCALE = 0.001, 10
TEAMS, ZONES = 8, 3
MAX_NUMBER = 2**16 - 1  # that the log of draws has room for
ROLLOUT_S = RUNNING / SCORES_PER_S
WARM_UP = 3  # mean rollouts. The workers and the first jobs arrive during the first of them
MAX_HOLD = 20_000  # mean rollouts
SETTLE_S = 2.0  # for which a batch's workers are there before its jobs


def _check_choice(name: str, value: str, choices: Iterable[str]) -> None:
    if value not in choices:
        raise Invalid(f"{name} must be one of {', '.join(choices)}, not {value!r}")


@dataclass(frozen=True, kw_only=True)
class Batch:
    """Equal jobs that one team submits at once, to a fleet of equal workers."""

    jobs: int
    shards: int
    rollouts: int  # of each shard
    workers: int
    slots: int
    zones: int
    fault: Fault = "none"
    faulty: float = 0  # the share of workers that get that fault
    min_coverage: float | None = None
    is_warmed: bool = False  # the other jobs are submitted once the first has ended

    def __post_init__(self) -> None:
        _check_choice("fault", self.fault, get_args(Fault))
        if min(self.jobs, self.shards, self.rollouts, self.workers, self.slots) < 1:
            raise Invalid("jobs, shards, rollouts, workers and slots must be positive")
        if max(self.rollouts, self.workers, self.slots) > MAX_NUMBER:
            raise Invalid(f"rollouts, workers and slots must be at most {MAX_NUMBER:,}")


@dataclass(frozen=True, kw_only=True)
class Lab:
    title: str = "lab"
    seed: int = 0
    scale: float = 1
    senders: Senders = "workers"
    batch: Batch | None = None  # in place of the jobs and the fleet that `scale` gives
    world: str = "mixed"
    function: Form = "rollout"
    redundancy: str = "hedge"
    is_seeded: bool = False  # scores follow the rollouts' seeds, and the jobs say so
    hold_s: float = 600
    rollout_s: float = ROLLOUT_S  # the mean, on a sound worker
    slow: float = 0.01  # the share of workers
    broken: float = 0.005  # the share of workers
    preempted: float = 0.1  # the share of draws
    in_waves: float = 0.5  # the share of those preemptions that come with no notice
    crashed: float = 0.003  # the share of draws whose machine dies alone, with no notice
    failures_crash: float = 0  # the share of failing draws that crash in place of giving their score
    loses_zone: bool = True

    def __post_init__(self) -> None:
        _check_choice("senders", self.senders, get_args(Senders))
        _check_choice("world", self.world, WORLDS)
        _check_choice("function", self.function, get_args(Form))
        Redundancy.parse(self.redundancy)
        if not MIN_SCALE <= self.scale <= MAX_SCALE:
            raise Invalid(f"scale must be from {MIN_SCALE} to {MAX_SCALE}, not {self.scale}")
        if not 0.001 <= self.rollout_s <= 600:
            raise Invalid(f"a rollout must take from 0.001 to 600 s, not {self.rollout_s:g}")
        if not 0 < self.hold_s <= MAX_HOLD * self.rollout_s:
            raise Invalid(f"the work must last for over 0 s, and for at most {MAX_HOLD:,} mean rollouts")
        shares = self.slow, self.broken, self.preempted, self.crashed, self.failures_crash, self.in_waves / 2
        if not all(0 <= share <= 0.5 for share in (*shares, self.batch.faulty if self.batch else 0)):
            raise Invalid("each share of faults must be from 0 to 0.5, and in_waves from 0 to 1")
        if self.broken_workers + self.slow_workers >= self.workers:
            raise Invalid("at least one worker must be neither slow nor broken")

    @property
    def open_jobs(self) -> int:
        return math.ceil(OPEN_JOBS * self.scale)

    @property
    def workers(self) -> int:
        return self.batch.workers if self.batch else round(WORKERS * self.scale)

    @property
    def slow_workers(self) -> int:
        return round(self.slow * self.workers)

    @property
    def broken_workers(self) -> int:
        return round(self.broken * self.workers)

    @property
    def largest_job(self) -> int:
        return round(LARGEST_JOB * min(self.scale, 1))

    @property
    def hold(self) -> tuple[float, float]:
        """When the steady state begins and ends. All times are seconds from the start of the run."""
        start = SETTLE_S if self.batch else WARM_UP * self.rollout_s
        return start, start + self.hold_s

    @property
    def zone_lost_at(self) -> float:
        return sum(self.hold) / 2 if self.loses_zone else math.inf

    @property
    def lost_zone(self) -> int:
        return self.seed % ZONES

    @property
    def horizon_s(self) -> float:
        """Machines go on failing until then, which is long after the last job should have ended."""
        more_s = 5 * self.hold_s + 40 * self.batch.rollouts * self.rollout_s if self.batch else 0
        return self.hold[1] + 150 * self.rollout_s + more_s

    @property
    def name(self) -> str:
        """Of its task, and the start of the names of its jobs and workers."""
        return f"{self.title}-{self.seed}"

    def job_id(self, index: int) -> str:
        return f"{self.name}-{index}"

    def worker_name(self, machine: int, life: int) -> str:
        return f"{self.name}-w{machine}.{life}"


def job_index(job_id: str) -> int:
    return int(job_id.rpartition("-")[2])


def zone_name(zone: int) -> str:
    return f"zone{zone}"
