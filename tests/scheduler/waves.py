"""Waves of jobs on a fleet with broken workers, in virtual time. Rollouts ignore their seeds."""

import math
from dataclasses import dataclass

import numpy as np

from clippool.wire.work import Record
from tests.scheduler.fleet import Fleet, Machine, Plan

ROLLOUTS, SHARD_S, FAILURE_COST = 20, 2.0, 3


def _uneven_groups(rng, shards):
    return np.repeat([0.8, 0.1, 0.5], [shards - shards // 20 - 3, shards // 20, 3])


# Each gives the pass rates of one job's shards.
FAMILIES = {
    "alike": lambda rng, shards: np.full(shards, rng.uniform(0.3, 0.7)),
    "by task": lambda rng, shards: rng.beta(0.5, 0.5, shards),
    "alike at 0.1": lambda rng, shards: np.full(shards, 0.1),
    "rare": lambda rng, shards: np.full(shards, 0.005),
    "skewed": lambda rng, shards: rng.beta(0.3, 4, shards),
    "groups": _uneven_groups,
}

# Each gives a broken worker's pass rate, from the shard's and the deviation of the job's shards.
FAULTS = {
    "none": lambda rate, sd, rng: rate,
    "zeros": lambda rate, sd, rng: 0,
    "+2 sd": lambda rate, sd, rng: rate + 2 * sd,
    "+1 sd": lambda rate, sd, rng: rate + sd,
    "x0.7": lambda rate, sd, rng: 0.7 * rate,
    "+0.5 sd": lambda rate, sd, rng: rate + sd / 2,
    "+0.25 sd": lambda rate, sd, rng: rate + sd / 4,
    "zeros on 10%": lambda rate, sd, rng: rate * (rng.random() > 0.1),
}

RECORDS = [
    Record(
        k / ROLLOUTS, ROLLOUTS**2 * (ROLLOUTS - 1) / (k * (ROLLOUTS - k)) if k % ROLLOUTS else None, ROLLOUTS
    )
    for k in range(ROLLOUTS + 1)
]


@dataclass
class Wave:
    """The first workers are broken from `breaks_at` to `mended_at`, and the last are 20 times slower."""

    workers: int = 600
    jobs: int = 200
    shards: int = 2000
    family: str = "alike"
    fault: str = "none"
    broken: int = 0
    slow: int = 0
    first_slots: int = 1  # the others have one
    breaks_at: float = -math.inf
    mended_at: float = math.inf
    redundancy: str = "hedge"
    seed: int = 0

    def start(self):
        self.rng = np.random.default_rng(self.seed)
        self.fleet = Fleet(
            [Machine(self.first_slots), *(Machine() for _ in range(1, self.workers))], self._plan, self.seed
        )
        self.rates, self._sds, self.finished_when_broken = {}, {}, {}
        spec = {"shards": self.shards, "deadline_s": 100_000, "redundancy": self.redundancy}
        if self.family == "groups":
            easy = self.shards - self.shards // 20 - 3
            spec["groups"] = {
                "easy": [[0, easy - 1]],
                "hard": [[easy, self.shards - 4]],
                "few": [[self.shards - 3, self.shards - 1]],
            }
        for _ in range(self.jobs):
            job = self.fleet.submit(**spec)
            rates = FAMILIES[self.family](self.rng, self.shards)
            self.rates[job.id] = rates.tolist()
            self._sds[job.id] = math.sqrt(rates.var() + (rates * (1 - rates)).mean() / ROLLOUTS)
        return self

    def run(self):
        self.start().fleet.run(until=100_000)
        return self

    def _plan(self, worker, job, shard):
        rate, rng = self.rates[job.id][shard], self.rng
        if worker < self.broken and self.breaks_at <= self.fleet.now < self.mended_at:
            self.finished_when_broken.setdefault(worker, self.fleet.finished[worker])
            rate = min(FAULTS[self.fault](rate, self._sds[job.id], rng), 1)
        passes = int(rng.binomial(ROLLOUTS, rate))
        cost = (passes + FAILURE_COST * (ROLLOUTS - passes)) / (ROLLOUTS * (1 + FAILURE_COST) / 2)
        slowness = 20 if worker >= self.workers - self.slow else 1
        return Plan(SHARD_S * cost * slowness * self.fleet.random.uniform(0.9, 1.1), RECORDS[passes])

    @property
    def delays(self):
        """For each broken worker, the bad shards that it finished before its conviction."""
        first = {worker: shards for worker, _, shards in reversed(self.fleet.convictions)}
        return [
            first.get(worker, math.inf) - self.finished_when_broken.get(worker, 0)
            for worker in range(self.broken)
        ]

    @property
    def wrongly_convicted(self):
        return [worker for worker, *_ in self.fleet.convictions if worker >= self.broken]

    def error_in_stderrs(self, job, estimate):
        """Against the expected score of the job's own shards, over the spread of an honest job's mean."""
        return (estimate - np.mean(self.rates[job.id])) / (self._sds[job.id] / math.sqrt(self.shards))
