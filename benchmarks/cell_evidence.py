"""How soon a cell convicts a broken worker, and how near it comes to convicting a sound one, in virtual time.

    python -m benchmarks.cell_evidence broken|sound RUNS [FIRST_SEED [TRIAL ...]]

Failures take five times as long as passes, tasks differ, and so do the workers' sizes and speeds.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from tests.cell.suspects import Fleet

SUITES = {
    "broken": {
        "scores zeros": Fleet(keeps=0),
        "fails half of its passes": Fleet(keeps=0.5),
        "the same, with one rollout a shard": Fleet(keeps=0.5, per_shard=1),
        "the same, with preemption": Fleet(keeps=0.5, wave_s=8),
        "the same, as one of three": Fleet(keeps=0.5, slots=(16, 128, 8)),
        "the same, as one of three alike": Fleet(keeps=0.5, slots=(32, 32, 32)),
        "four of twelve score zeros": Fleet(keeps=0, broken=4),
        "two score zeros, beside a large one": Fleet(keeps=0, broken=2, slots=(16,) * 11 + (160,)),
        "passes at 0.7 times the rate": Fleet(keeps=0.7),
    },
    "sound": {
        "uneven speeds": (SOUND := Fleet(rollouts=60_000)),
        "with preemption": replace(SOUND, wave_s=3),
        "with heavy tails": replace(SOUND, sigma=1.2),
        "with large workers": replace(SOUND, slots=(2000, 1000, 2000, 500)),
        "with few large shards": replace(SOUND, per_shard=2000),
    },
}


def main(suite, runs, first_seed=0, *chosen):
    print(
        "trial | broken convicted | its median draws by then | sound convicted | their most evidence | draws"
    )
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        for name in chosen or SUITES[suite]:
            fleet = SUITES[suite][name]
            rows = np.array(list(processes.map(fleet.run, range(first_seed, first_seed + runs))))
            caught = rows[rows[:, 0] > 0, 0]
            print(
                f"{name} | {len(caught)} of {runs} | {np.median(caught) if len(caught) else 0:.0f} | "
                f"{rows[:, 1].sum():.0f} | {rows[:, 2].max():.1f} | {rows[:, 3].sum():,.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:4]), *sys.argv[4:])
