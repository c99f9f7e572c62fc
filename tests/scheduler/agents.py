"""The real scheduler, workers' logic and estimator in virtual time, on rollouts that ignore their seeds."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial
from random import Random

import numpy as np

from clippool import pool
from clippool.scheduler.messages import FIRST_TRIAL
from clippool.wire.work import Take, Tell, WorkerInfo
from tests.scheduler.fleet import ROUND_TRIP_S, Fleet
from tests.worker.virtual import LOST, VirtualWorker


class AgentFleet(Fleet):
    """`draw(worker, assignment, rollout)` gives a draw's score, or None for a crash, and its seconds."""

    WRITES_AT_ONCE = False

    def __init__(self, slots, function, draw, seed=0, round_trip_s=ROUND_TRIP_S):
        super().__init__([], None, seed)
        self.function, self.draw, self.round_trip_s = function, draw, round_trip_s
        self.workers, self.dead, self.cut_off = [], set(), set()
        self.first_draws = defaultdict(dict)  # by job, and by shard and rollout: the score and the seconds
        self.interrupted = 0
        for count in slots:
            self.join(count)

    def join(self, slots):
        fleet, number = self, len(self.workers)

        class Clock:
            def time(self):
                return fleet.now

            def call_at(self, when, callback):
                fleet.at(max(when, fleet.now), lambda: number in fleet.dead or callback())

        info = WorkerInfo(str(number), "t", str(number), slots, run_id="run")
        serve = partial(self._serve, number, clock := Clock())
        self.workers.append(VirtualWorker(clock, info, self.function, partial(self._draw, number), serve))

    def kill(self, number, *, is_replaced=True):
        runner = self.workers[number].runner
        self.dead.add(number)
        self.interrupted += len(runner.running)
        if is_replaced:
            self.join(runner.slots)

    def _draw(self, worker, given, rollout):
        self.rollouts += 1
        drawn = self.draw(worker, given, rollout)
        if given.attempt < FIRST_TRIAL:
            if not (
                self.function == "list" and given.attempt and self.jobs[given.job].spec.policy.copies > 1
            ):
                self.first_draws[given.job].setdefault((given.shard, rollout), drawn)
            self.given.append((given.job, given.shard, worker))
        else:
            self.trials += 1
        return drawn

    def _serve(self, number, clock, message, reply):
        def answer(value):
            clock.call_at(self.now + self.round_trip_s, partial(reply, value))

        if number in self.cut_off:
            answer(LOST)
        elif isinstance(message, Tell):
            self.scheduler.call(message, lambda orders: answer(LOST if orders is None else orders), self.now)
        elif isinstance(message, Take):
            self.scheduler.call(message, answer, self.now)
        else:
            answer([])
        self.act()

    def first_mean(self, job):
        return np.mean([score for score, _ in self.first_draws[job.id].values()])


def result_of(job):
    reports = [job.reports[shard] for shard in sorted(job.reports)]
    return pool(
        *np.array([report.values for report in reports]).T,
        shards=[report.shard for report in reports],
        total_shards=job.spec.shards,
        unscored=[report.unscored for report in reports],
        workers=[report.source.worker for report in reports],
        provenance=[report.source for report in reports],
        rollouts_per_shard=job.spec.rollouts_per_shard,
        value_range=job.spec.value_range,
        groups=job.spec.groups,
    )


def losses_of(job):
    return Counter(loss.cause for report in job.reports.values() for loss in report.source.lost)


def mean_of(job):
    values = np.array([report.values for report in job.reports.values()])
    return np.average(values[:, 0], weights=values[:, 2])


@dataclass(frozen=True)
class World:
    """One job on a new fleet. The last workers are the slow ones."""

    score: str = "slow failures"  # or "slow passes", or "cost"
    function: str = "rollout"
    shards: int = 100
    rollouts: int = 20
    slots: tuple[int, ...] = (4,) * 8
    ratio: float = 5  # of the slower outcome's length to the quicker's
    sigma: float = 0.5  # of a draw's log length
    task_sigma: float = 0  # of a task's. If it is not 0, tasks differ in their pass rates too
    draw_s: float = 2
    slow: int = 0
    slowness: float = 20
    preempted: float = 0  # about this share of the draws, in waves
    crashes: float = 0  # of the draws, whatever their outcomes
    redundancy: str = "hedge"

    def run(self, seed, **spec):
        """Returns the fleet, the job, and the scores of its first draws as if none had been lost."""
        random, faults = Random(seed), Random(-seed - 1)
        rates = [random.betavariate(1.4, 0.6) if self.task_sigma else 0.7 for _ in range(self.shards)]
        scales = [
            random.lognormvariate(-(self.task_sigma**2) / 2, self.task_sigma) for _ in range(self.shards)
        ]

        def outcome(shard):
            passes = random.random() < rates[shard]
            seconds = self.draw_s * scales[shard] * random.lognormvariate(-(self.sigma**2) / 2, self.sigma)
            seconds *= self.ratio if passes == (self.score == "slow passes") else 1
            return seconds if self.score == "cost" else float(passes), seconds

        firsts = [[outcome(shard) for _ in range(self.rollouts)] for shard in range(self.shards)]

        def draw(worker, given, rollout):
            is_first = (
                given.attempt < FIRST_TRIAL and (given.shard, rollout) not in fleet.first_draws[given.job]
            )
            score, seconds = firsts[given.shard][rollout] if is_first else outcome(given.shard)
            is_slow = len(self.slots) - self.slow <= worker < len(self.slots)
            return None if faults.random() < self.crashes else score, seconds * (
                self.slowness if is_slow else 1
            )

        def preempt():
            size = max(len(self.slots) // 4, 3)
            while True:
                yield faults.uniform(0.5, 1.5) * self.mean_s * size / len(self.slots) / self.preempted
                for worker in faults.sample(sorted(set(range(len(fleet.workers))) - fleet.dead), size):
                    fleet.kill(worker)

        fleet = AgentFleet(self.slots, self.function, draw, seed)
        if self.preempted:
            fleet.spawn(preempt())
        spec = {"min_coverage": 0.98, "value_range": None if self.score == "cost" else (0, 1)} | spec
        job = fleet.submit(
            shards=self.shards,
            rollouts_per_shard=self.rollouts,
            redundancy=self.redundancy,
            deadline_s=86_400,
            **spec,
        )
        return fleet.run(until=20_000), job, np.array(firsts)

    @property
    def mean_s(self):
        return self.draw_s * (1 + (self.ratio - 1) * (0.7 if self.score == "slow passes" else 0.3))

    @property
    def truth(self):
        return self.mean_s if self.score == "cost" else 0.7
