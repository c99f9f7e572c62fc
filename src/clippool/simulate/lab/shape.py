"""The size and the faults of a lab. Every part of a run derives the same lab from these few numbers."""

import math
from dataclasses import dataclass
from typing import Literal, get_args

from clippool.model.errors import Invalid

# Who runs the rollouts: clippool's workers, or the teams' own sandboxes, which report by SDK or over HTTP.
Senders = Literal["workers", "sdk", "http"]

OPEN_JOBS, WORKERS, RUNNING, SCORES_PER_S = 2_000, 5_000, 400_000, 20_000  # at scale 1
SMALLEST_JOB, LARGEST_JOB = 400, 1_000_000  # rollouts
MIN_SCALE, MAX_SCALE = 0.001, 10
TEAMS, ZONES = 8, 3
ROLLOUT_S = RUNNING / SCORES_PER_S
WARM_UP = 3  # mean rollouts. The workers and the first jobs arrive during the first of them


@dataclass(frozen=True, kw_only=True)
class Lab:
    seed: int = 0
    scale: float = 1
    senders: Senders = "workers"
    hold_s: float = 600
    rollout_s: float = ROLLOUT_S  # the mean, on a sound worker
    slow: float = 0.01  # the share of workers
    broken: float = 0.005  # the share of workers
    preempted: float = 0.1  # the share of draws
    crashed: float = 0.003  # the share of draws whose machine dies alone, with no notice
    loses_zone: bool = True

    def __post_init__(self) -> None:
        if self.senders not in get_args(Senders):
            raise Invalid(f"senders must be one of {', '.join(get_args(Senders))}, not {self.senders!r}")
        if not MIN_SCALE <= self.scale <= MAX_SCALE:
            raise Invalid(f"scale must be from {MIN_SCALE} to {MAX_SCALE}, not {self.scale}")
        if not (0.01 <= self.rollout_s <= 600 and 0 < self.hold_s <= 1000 * self.rollout_s):
            raise Invalid(
                "rollout_s must be from 0.01 to 600, and hold_s above 0 and at most 1,000 times that"
            )
        if not all(0 <= share <= 0.3 for share in (self.slow, self.broken, self.preempted, self.crashed)):
            raise Invalid("each share of faults must be from 0 to 0.3")

    @property
    def open_jobs(self) -> int:
        return math.ceil(OPEN_JOBS * self.scale)

    @property
    def workers(self) -> int:
        return round(WORKERS * self.scale)

    @property
    def broken_workers(self) -> int:
        return round(self.broken * self.workers)

    @property
    def largest_job(self) -> int:
        return round(LARGEST_JOB * min(self.scale, 1))

    @property
    def hold(self) -> tuple[float, float]:
        """When the steady state begins and ends. All times are seconds from the start of the run."""
        return WARM_UP * self.rollout_s, WARM_UP * self.rollout_s + self.hold_s

    @property
    def zone_lost_at(self) -> float:
        return sum(self.hold) / 2 if self.loses_zone else math.inf

    @property
    def lost_zone(self) -> int:
        return self.seed % ZONES

    @property
    def horizon_s(self) -> float:
        """Machines go on failing until then, which is long after the last job should have ended."""
        return self.hold[1] + 150 * self.rollout_s

    @property
    def name(self) -> str:
        """Of its task, and the start of the names of its jobs and workers."""
        return f"lab-{self.seed}"

    def job_id(self, index: int) -> str:
        return f"{self.name}-{index}"

    def worker_name(self, machine: int, life: int) -> str:
        return f"{self.name}-w{machine}.{life}"


def job_index(job_id: str) -> int:
    return int(job_id.rpartition("-")[2])


def zone_name(zone: int) -> str:
    return f"zone{zone}"
