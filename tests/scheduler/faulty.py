"""A stream of jobs on a fleet with some broken workers, in virtual time, for the tests of single draws."""

import math
from collections import Counter
from dataclasses import dataclass
from random import Random

from clippool.scheduler.messages import FIRST_REPLAY, FIRST_TRIAL
from tests.scheduler.agents import AgentFleet

# Each gives one task's pass rate.
TASKS = {
    "alike": lambda random: 0.6,
    "spread": lambda random: random.uniform(0.25, 0.75),
    "all or nothing": lambda random: random.betavariate(0.3, 0.3),
    "a few impossible": lambda random: 0.95 * (random.random() > 0.05),
    "rare passes": lambda random: random.betavariate(0.3, 4),
}


@dataclass
class Faulty:
    """From `breaks_at` on, the first workers score a share of their passes as failures."""

    tasks: str = "spread"
    function: str = "rollout"
    jobs: tuple[tuple[int, int], ...] = ((400, 1), (100, 4), (50, 10), (30, 20)) * 7
    slots: tuple[int, ...] = (48,) * 12
    speeds: tuple[float, ...] = (1,)  # the workers have them in turn
    broken: int = 1
    lost_passes: float = 0.5
    breaks_at: float = 0
    draw_s: float = 10
    preempted: float = 0.1  # of the draws, but never on the first four workers
    seed: int = 0

    def run(self):
        self.random = random = Random(self.seed)
        self.fleet = fleet = AgentFleet(self.slots, self.function, self._draw, self.seed)
        self.rates, self.bad_draws, self.replays = {}, [0] * self.broken, 0
        self._false = Counter()  # scores, by job and worker
        for shards, rollouts in self.jobs:
            job = fleet.submit(
                shards=shards, rollouts_per_shard=rollouts, value_range=(0, 1), deadline_s=86_400
            )
            self.rates[job.id] = [TASKS[self.tasks](random) for _ in range(shards)]
        if self.preempted:
            fleet.spawn(self._preempt())
        fleet.run(until=86_400)
        return self

    def _draw(self, worker, given, _rollout):
        random = self.random
        passes = random.random() < self.rates[given.job][given.shard]
        seconds = self.draw_s * (1 if passes else 5) / 3 * random.lognormvariate(-0.32, 0.8)
        self.replays += given.attempt >= FIRST_REPLAY
        if worker < self.broken and self.fleet.now >= self.breaks_at:
            is_false = passes and random.random() < self.lost_passes
            passes &= not is_false
            self._false[given.job, worker] += is_false and given.attempt < FIRST_TRIAL
            self.bad_draws[worker] += given.attempt < FIRST_TRIAL
        return float(passes), seconds / self.speeds[worker % len(self.speeds)]

    def _preempt(self):
        fleet = self.fleet
        while True:
            yield self.random.expovariate(self.preempted * len(self.slots) / 3 / self.draw_s)
            for worker in self.random.sample(sorted(set(range(4, len(fleet.workers))) - fleet.dead), 3):
                fleet.kill(worker)

    @property
    def convicted(self):
        return sorted(worker for worker, *_ in self.fleet.convictions)

    @property
    def false_scores(self):
        """Those that were drawn for jobs which closed before their worker was convicted."""
        jobs = self.fleet.jobs
        return sum(n for (job, worker), n in self._false.items() if str(worker) not in jobs[job].convicted)

    @property
    def delays(self):
        """For each broken worker, the draws that it started for jobs until it was convicted."""
        return [
            draws if worker in self.convicted else math.inf for worker, draws in enumerate(self.bad_draws)
        ]
