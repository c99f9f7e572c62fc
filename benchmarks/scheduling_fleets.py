"""Bias, width and cost on uneven fleets of large workers, in virtual time.

    python -m benchmarks.scheduling_fleets mixed 16 100  # a key of SUITES, the runs, and the first seed

Bias and width are against each job's own first draws. Time is over that of an ideal schedule, which uses only
the sound workers and at once restarts what it loses.
"""

import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np
from clippool.worker.machine import WorkerMachine
from tests.scheduler.agents import AgentFleet
from tests.scheduler.labs import Lab

MIXED = Lab(slots=(32, 128, 64, 32, 48, 96, 32, 64, 40, 72, 32, 56), slow=1, draw_s=10)
NEW = Lab(slots=(16, 32, 8, 16, 24, 48, 16, 8) * 3, draw_s=10, preempted=0, crashed=0)
SHORT = Lab(function="generator", slots=(8,) * 64, draw_s=1)
ONE_BROKEN = Lab(slots=(*MIXED.slots * 2, 64), draw_s=20, slow=0, broken=1, preempted=0.02)
SMALL = Lab(jobs=((12, 2),) * 12, slots=(4,) * 12, draw_s=4, slow=1, preempted=0, crashed=0)
SUITES = {
    "mixed": {
        "single rollouts": replace(MIXED, jobs=((2500, 1),)),
        "three groups": replace(MIXED, jobs=((240, 10),), groups=(1, 4, 16), score="slow passes"),
        "Zipf sizes": replace(MIXED, jobs=tuple((240 // rank, 8) for rank in (3, 1, 5, 2, 4))),
        "heavy tails": replace(MIXED, jobs=((150, 16),), sigma=1.2, task_sigma=0.5),
        "costs in groups": replace(MIXED, jobs=((2100, 1),), groups=(1, 4, 16), score="cost", sigma=0.8),
    },
    "new": {f"{job[0]} x {job[1]}": replace(NEW, jobs=(job,)) for job in ((300, 1), (100, 10), (20, 20))},
    "small": {
        **{score: replace(SMALL, score=score) for score in ("slow failures", "slow passes", "cost")},
        "5 times slow": replace(SMALL, slowness=5),
        "heavy tails": replace(SMALL, sigma=1.2, task_sigma=0.5),
        "jobs of 6": replace(SMALL, jobs=((6, 1),) * 48),
        "generators": replace(SMALL, function="generator", jobs=((10, 4),) * 12),
        "large workers": replace(SMALL, slots=(16,) * 8),
    },
    "broken": {
        "10 jobs": replace(ONE_BROKEN, jobs=((50, 8),) * 10),
        "24 jobs": replace(
            ONE_BROKEN, jobs=tuple((max(200 // (7 * at % 24 + 1), 20), 20) for at in range(24))
        ),
        "200 jobs": Lab(broken=3),
        "a tenth of the fleet": Lab(score="slow passes", broken=6),
    },
    "agents": {
        "the default": Lab(),
        "longer rollouts": Lab(draw_s=12),
        "a move every 20 s": Lab(moves_every_s=20),
        "short generators": SHORT,
        "and a busy scheduler": replace(SHORT, round_trip_s=0.3),
    },
}


def measure(lab, seed):
    AgentFleet.CHECK_COST, WorkerMachine.check = math.inf, lambda _: None
    return lab.run(seed)[:-1]


def main(suite, runs, first_seed=0):
    print("fleet | bias | covers | median width | time of the mean job | of the last | extra | interrupted")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        seeds = range(first_seed, first_seed + runs)
        pending = {name: processes.map(partial(measure, lab), seeds) for name, lab in SUITES[suite].items()}
        for name, figures in pending.items():
            rows = np.array(list(figures))
            bias, error, covers, _, mean, last, extra, interrupted = rows.mean(0)
            error = rows[:, 0].std(ddof=1) / runs**0.5 if runs > 1 else error
            print(
                f"{name} | {bias:+.2f} ± {error:.2f} | {covers:.1%} | {np.median(rows[:, 3]):.2f} | "
                f"{mean:.2f} | {last:.2f} (worst {rows[:, 5].max():.2f}) | {extra:.1%} | {interrupted:.1%}",
                flush=True,
            )


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
