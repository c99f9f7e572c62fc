"""The size of a run."""

import dataclasses
from functools import cached_property
from pathlib import Path

import numpy as np

TASK = "benchmarks.main_job.task:run"


@dataclasses.dataclass(frozen=True)
class Options:
    out: Path
    jobs: int = 200
    shards: int = 2000  # of the mean job
    zipf: float = 0  # how unequal the jobs' sizes are
    rollouts: int = 20  # of a shard
    mean_s: float = 8  # of a rollout
    workers: int = 600
    slots: int = 256
    slow_share: float = 0.01
    light: int = 0  # above 0, the workers are stand-ins, and a local run has so many processes of them
    part: str = "0/1"  # of the workers, for this machine
    limit_s: float = 3000
    reducers: int = 4  # of each node
    cluster_cpus: str = ""
    load_cpus: str = ""
    kill_at_s: float = 0  # after the first submit
    fault: str = "kill"  # or "pause", which like a loss of power closes no connection

    @cached_property
    def shards_by_job(self):
        weights = np.arange(1, self.jobs + 1) ** -float(self.zipf)
        return np.maximum(self.shards * weights / weights.mean(), 2).astype(int).tolist()

    @property
    def slow_workers(self):
        return round(self.workers * self.slow_share)

    def as_arguments(self):
        names = [field.name for field in dataclasses.fields(self)[1:]]
        return [f"--{name.replace('_', '-')}={getattr(self, name)}" for name in names]
