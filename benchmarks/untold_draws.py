"""What the first draws that a lost worker never told of do to a result, in virtual time.

    python -m benchmarks.untold_draws 40 100  # the runs of each world, and the shards of their six jobs

Such a draw is *unlisted*: its rerun counts, and `redrawn` does not have it. Shifts and biases are in the
standard errors of the same job's first draws, and widths are over their interval's.
"""

import math
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random

import numpy as np
from clippool.scheduler import quiet
from clippool.scheduler.messages import FIRST_TRIAL
from clippool.worker.machine import WorkerMachine
from tests.scheduler.agents import AgentFleet, result_of

from clippool import pool
from clippool.model.provenance import EVERY_ROLLOUT, unpack_scores
from clippool.model.report import summarize

SHARDS = int(sys.argv[2]) if len(sys.argv) > 2 else 100
JOBS, ROLLOUTS, PASS_RATE, KILLERS = 6, 20, 0.7, 0.001
FAULTS = "waves", "cut off", "killers"


class Run:
    """Failures take five times as long. A *killer* is a failure that ends its worker as it starts."""

    def __init__(self, fault, draw_s, function, seed):
        self.fault, self.draw_s, self.random = fault, draw_s, Random(seed)
        self.fleet = AgentFleet([8] * 16, function, self._draw, seed)
        self.killers, self.unstarted = Counter(), Counter()  # by job
        for _ in range(JOBS):
            self.fleet.submit(shards=SHARDS, rollouts_per_shard=ROLLOUTS, value_range=(0, 1))
        self.fleet.spawn(self._lose_workers())
        self.fleet.run()

    def _draw(self, worker, given, rollout):
        """A little noise on each score tells a rollout's draws apart."""
        random, fleet = self.random, self.fleet
        passes = random.random() < PASS_RATE
        if self.fault == "killers" and random.random() < KILLERS:
            passes = False
            is_first = (given.shard, rollout) not in fleet.first_draws[given.job]
            self.killers[given.job] += is_first and given.attempt < FIRST_TRIAL
            fleet.at(fleet.now, partial(self._kill, worker))
        seconds = self.draw_s * random.lognormvariate(-0.125, 0.5) * (1 if passes else 5) / 2.2
        return abs(passes - 1e-6 * random.random()), seconds

    def _kill(self, worker):
        if worker not in self.fleet.dead:
            self._note_unstarted(worker)
            self.fleet.kill(worker)

    def _note_unstarted(self, worker):
        for attempt in self.fleet.workers[worker].machine._on_slots.values():
            self.unstarted[attempt.given.job] += max(attempt.end - attempt.have - 1, 0)

    def _lose_workers(self):
        fleet = self.fleet
        while self.fault != "killers":
            yield self.random.uniform(0.5, 1.5) * max(10 * self.draw_s, 8)
            lost = self.random.sample(sorted(set(range(len(fleet.workers))) - fleet.dead), 4)
            for worker in lost:
                (self._kill if self.fault == "waves" else self._note_unstarted)(worker)
            if self.fault == "cut off":
                fleet.cut_off = set(lost)
                yield self.random.uniform(5, 10)
                fleet.cut_off = set()
        yield math.inf

    def figures(self, job):
        drawn, unlisted, shift = self.fleet.first_draws[job.id], 0, 0
        firsts = [[drawn[shard, at][0] for at in range(ROLLOUTS)] for shard in range(SHARDS)]
        for shard, report in job.reports.items():
            lost = {loss.rollout for loss in report.source.lost}
            for at, score in enumerate(unpack_scores(report.source.scores)):
                if score not in (None, firsts[shard][at]) and not lost & {at, EVERY_ROLLOUT}:
                    unlisted, shift = unlisted + 1, shift + score - firsts[shard][at]
        sound, result = pool(*np.array([*map(summarize, firsts)]).T, value_range=(0, 1)), result_of(job)
        size, width = SHARDS * ROLLOUTS, np.ptp(sound.interval)
        truth = PASS_RATE * (1 - KILLERS * (self.fault == "killers"))
        return (
            unlisted / size,
            shift / size / sound.stderr,
            (result.estimate - sound.estimate) / sound.stderr,
            result.interval[0] <= truth <= result.interval[1],
            np.ptp(result.interval) / width,
            (np.ptp(result.interval) + self.unstarted[job.id] / size) / width,
            self.killers[job.id],
            max(self.killers[job.id] - result.unknown_draws, 0),
        )


def measure(world, seed):
    AgentFleet.CHECK_COST, WorkerMachine.check, quiet.MIN_ATTEMPTS = math.inf, lambda _: None, 0
    quiet.MIN_LAZY_RATE = 0
    run = Run(*world, seed)
    return [run.figures(job) for job in run.fleet.jobs.values()]


def main(runs):
    print("world | unlisted | their shift | bias | covers | width | if all that may have begun were unknown")
    worlds = [(fault, draw_s, "rollout") for fault in FAULTS for draw_s in (0.25, 3)]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        for world in (*worlds, ("killers", 0.25, "generator")):
            rows = np.concatenate(list(processes.map(partial(measure, world), range(runs))))
            mean, error, (*_, killers, unallowed) = rows.mean(0), rows.std(0) / len(rows) ** 0.5, rows.sum(0)
            print(
                f"{world} | {mean[0]:.2%} | {mean[1]:+.3f} ± {error[1]:.3f} | "
                f"{mean[2]:+.3f} ± {error[2]:.3f} | {mean[3]:.1%} | {mean[4]:.2f} | {mean[5]:.2f} | "
                f"{unallowed:.0f} of {killers:.0f} killers had no unknown draw in their place",
                flush=True,
            )


if __name__ == "__main__":
    main(int(sys.argv[1]))
