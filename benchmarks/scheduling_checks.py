"""How soon a broken worker is convicted, and what sound fleets pay, with and without cross-checks.

    python -m benchmarks.scheduling_checks power 12 100  # a key of SUITES, the runs, and the first seed

It runs the real scheduler and workers' logic in virtual time.
"""

import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np
from clippool.scheduler.workers import suspicions
from clippool.worker.machine import WorkerMachine
from tests.scheduler.agents import AgentFleet
from tests.scheduler.faulty import TASKS, Faulty

LATE = Faulty(breaks_at=30)
LARGE_SHARDS = Faulty("alike", "generator", ((32, 100),), (1,) * 8, draw_s=0.2, preempted=0)
SUITES = {
    "power": {
        "half of its passes": LATE,
        "all of them": replace(LATE, lost_passes=1),
        "three tenths": replace(LATE, lost_passes=0.3),
        "half, in shards of 20": replace(LATE, jobs=((250, 20),) * 4),
        "half, and tasks are all or nothing": replace(LATE, tasks="all or nothing"),
        "half, in one job of 32 shards of 100": LARGE_SHARDS,
    },
    "sound": {tasks: Faulty(tasks, broken=0, speeds=(1, 0.5, 1, 2)) for tasks in TASKS}
    | {"32 shards of 100": replace(LARGE_SHARDS, tasks="a few impossible", broken=0)},
}


def measure(world, level, seed):
    AgentFleet.CHECK_COST, WorkerMachine.check = math.inf, lambda _: None
    with patch.object(suspicions, "LEVEL", level):
        run = replace(world, seed=seed).run()
    wrong = sum(worker >= world.broken for worker in run.convicted)
    return max(run.delays, default=math.inf), run.false_scores, wrong, run.replays, run.fleet.rollouts


def main(suite, runs, first_seed=0):
    seeds = range(first_seed, first_seed + runs)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        print("world | cross-checks | convicted | median draws until then | false scores | ", end="")
        print("sound convicted | replays | draws")
        for name, world in SUITES[suite].items():
            for level in (suspicions.LEVEL, math.inf)[: 1 + world.broken]:
                delays, false, wrong, replays, draws = np.transpose(
                    list(processes.map(partial(measure, world, level), seeds))
                )
                print(
                    f"{name} | {level < math.inf} | {np.isfinite(delays).sum()} of {runs} | "
                    f"{np.median(delays):.0f} | {false.mean():.0f} | "
                    f"{wrong.sum():.0f} | {replays.sum() / draws.sum():.2%} | "
                    f"{draws.sum():,.0f}",
                    flush=True,
                )


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
