"""Bias, coverage and cost of the real scheduler and estimator, in virtual time.

    python -m benchmarks.scheduling_draws truth 200  # a key of SUITES, and the jobs of each world

Bias is against the same job's first draws, in their standard errors. Time is over an ideal schedule, which
has no delays, no faults and only the sound workers. Stretch is over a fault-free run of the same job under
`none`. Extra rollouts are those started, less the planned and the interrupted ones.
"""

import heapq
import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np
from clippool.worker.machine import WorkerMachine
from tests.scheduler.agents import AgentFleet, World, result_of

from clippool import pool
from clippool.model.report import summarize

SCORES = "slow failures", "slow passes", "cost"
MIXED = World(slots=(8, 4, 4, 2, 2, 2, 1, 1, 1, 1, 1, 2), rollouts=10, slow=1, preempted=0.1, crashes=0.002)
BRIEF = World(shards=2000, slots=(1,) * 600, slow=6, draw_s=0.3)
AT_ONCE = replace(BRIEF, slots=(67,) * 600, draw_s=1)
SUITES = {
    "truth": {score: replace(MIXED, score=score) for score in SCORES},
    "functions": {kind: replace(MIXED, function=kind) for kind in ("generator", "list")},
    "stretch": {"rollout": BRIEF, "generator": replace(BRIEF, function="generator"), "all at once": AT_ONCE},
    "slow": {
        f"{score}, {shards} x {rollouts}": World(
            score, shards=shards, rollouts=rollouts, slots=(16,) * 20, slow=2
        )
        for score in SCORES
        for shards, rollouts in ((300, 1), (100, 10))
    },
    "policies": {
        policy: World(function="generator", slots=(2,) * 20, slow=1, redundancy=policy)
        for policy in ("none", "hedge", "replicate:2")
    },
}


def measure(world, has_stretch, seed):
    AgentFleet.CHECK_COST, WorkerMachine.check = math.inf, lambda _: None
    fleet, job, firsts = world.run(seed)
    slots = [0.0] * sum(world.slots[: len(world.slots) - world.slow])
    for seconds in firsts[:, :, 1].ravel().tolist():
        heapq.heapreplace(slots, slots[0] + seconds)
    sound = pool(*np.array([summarize(row) for row in firsts[:, :, 0]]).T, value_range=job.spec.value_range)
    result, calm = result_of(job), replace(world, slow=0, preempted=0, crashes=0, redundancy="none")
    planned = world.shards * world.rollouts
    return (
        (result.estimate - sound.estimate) / sound.stderr,
        result.interval[0] <= world.truth <= result.interval[1],
        np.ptp(result.interval) / np.ptp(sound.interval),
        job.closed_at / max(slots),
        job.closed_at / calm.run(seed)[1].closed_at if has_stretch else math.nan,
        (fleet.rollouts - fleet.interrupted) / planned - 1,
        fleet.interrupted / planned,
    )


def main(suite, jobs, first_seed=0):
    print("world | bias | covers | median width | time | stretch | extra rollouts | interrupted")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        for name, world in SUITES[suite].items():
            run = partial(measure, world, suite in ("stretch", "policies"))
            rows = np.array(list(processes.map(run, range(first_seed, first_seed + jobs))))
            bias, covers, _, time, stretch, extra, interrupted = rows.mean(0)
            print(
                f"{name} | {bias:+.2f} ± {rows[:, 0].std() / jobs**0.5:.2f} | {covers:.1%} | "
                f"{np.median(rows[:, 2]):.2f} | {time:.2f} | {stretch:.2f} (worst {rows[:, 4].max():.2f}) | "
                f"{extra:.1%} | {interrupted:.1%}",
                flush=True,
            )


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
