"""How soon a broken worker is convicted, and what sound fleets pay, in virtual time.

    python -m benchmarks.scheduler_evidence power|sound RUNS [FIRST_SEED [TRIAL ...]]

Failures take five times as long as passes, and a tenth of the draws are preempted.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from tests.scheduler.suspects import TASKS, Faulty

LATE, SOUND = Faulty(breaks_at=30), Faulty(broken=0, speeds=(1, 0.5, 1, 2))
LARGE_SHARDS = Faulty("alike", "generator", ((32, 100),), (1,) * 8, draw_s=0.2, preempted=0)
SUITES = {
    "power": {
        "half of its passes": LATE,
        "all of them": replace(LATE, lost_passes=1),
        "three tenths": replace(LATE, lost_passes=0.3),
        "half, in shards of 20": replace(LATE, jobs=((250, 20),) * 4),
        "half, and tasks are all or nothing": replace(LATE, tasks="all or nothing"),
        "half, as one of three": replace(LATE, slots=(16, 128, 8), preempted=0),
        "four score zeros": replace(LATE, lost_passes=1, broken=4),
        "half, in one job of 32 shards of 100": LARGE_SHARDS,
    },
    "sound": {tasks: replace(SOUND, tasks=tasks) for tasks in TASKS}
    | {
        "heavy tails": replace(SOUND, sigma=1.4),
        "large workers": replace(SOUND, slots=(2000, 1000, 2000, 500), jobs=((6000, 10),), preempted=0),
        "few large shards": replace(SOUND, jobs=((12, 2000),)),
        "generators": replace(SOUND, form="generator", slots=(8,) * 12, draw_s=2),
        "32 shards of 100": replace(LARGE_SHARDS, tasks="a few impossible", broken=0),
    },
}


def main(suite, runs, first_seed=0, *chosen):
    print("trial | convicted | median seconds | and draws | false scores | sound convicted | ", end="")
    print("their most evidence | replays | draws")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        for name in chosen or SUITES[suite]:
            found = processes.map(SUITES[suite][name].run, range(first_seed, first_seed + runs))
            seconds, delays, false, wrong, most, replays, draws = np.transpose(list(found))
            print(
                f"{name} | {np.isfinite(delays).sum()} of {runs} | {np.median(seconds):.0f} |",
                f"{np.median(delays):.0f} |",
                f"{false.mean():.0f} | {wrong.sum():.0f} | {most.max():.1f} |",
                f"{replays.sum() / draws.sum():.2%} | {draws.sum():,.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:4]), *sys.argv[4:])
