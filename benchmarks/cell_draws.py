"""Bias, coverage and cost of the real cell and estimator, with a scripted fleet and store in virtual time.

    python -m benchmarks.cell_draws truth 200 1000  # a key of SUITES, the runs of each trial, and the first
    seed

Bias is against the same job's first draws, in their standard errors, and width is over that of their
interval. Time is over an ideal schedule, which has no delays, no faults and only the sound workers. Extra
rollouts are those started, less the planned and the interrupted ones.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from tests.cell.evaluations import Evaluation

SCORES = "slow failures", "slow passes", "cost"
UNEVEN = Evaluation(
    slots=(8, 4, 4, 2, 2, 2, 1, 1, 1, 1, 1, 2), rollouts=10, slow=1, preempted=0.1, crashes=0.002
)
LARGE = replace(UNEVEN, slots=(32, 128, 64, 32, 48, 96, 32, 64, 40, 72, 32, 56), draw_s=5)
BRIEF = Evaluation(shards=2000, slots=(1,) * 600, slow=6, draw_s=0.3)
SMALL = Evaluation(jobs=12, shards=12, rollouts=2, slots=(4,) * 12, draw_s=2, slow=1)
SOUND = Evaluation(slots=(8, 64, 16, 32, 128, 4, 1, 16), speeds=2, draw_s=1, shards=200)
SUITES = {
    "truth": {score: replace(UNEVEN, score=score) for score in SCORES},
    "large": {
        "single rollouts": replace(LARGE, shards=2500, rollouts=1),
        "five jobs": replace(LARGE, jobs=5, shards=100, rollouts=8, score="slow passes"),
        "heavy tails": replace(LARGE, shards=150, rollouts=16, sigma=1.2, task_sigma=0.5),
    },
    "stretch": {"in turn": BRIEF, "all at once": replace(BRIEF, slots=(68,) * 600, draw_s=1)},
    "slow": {
        f"{score}, {shards} x {rollouts}": Evaluation(score, shards, rollouts, slots=(16,) * 20, slow=2)
        for score in SCORES
        for shards, rollouts in ((300, 1), (100, 10))
    },
    "fivefold": {
        score: Evaluation(score, 300, 10, slots=(16,) * 200, slow=20, slowness=5) for score in SCORES
    },
    "small": {"twelve jobs": SMALL, "heavy tails": replace(SMALL, sigma=1.2, task_sigma=0.5)},
    "sound": {
        "even lengths": replace(SOUND, sigma=0.02, ratio=1),
        "heavy tails": replace(SOUND, sigma=1.5),
        "far slower failures": replace(SOUND, ratio=40, draw_s=0.5),
        "small jobs": replace(SMALL, slow=0, sigma=1.5, task_sigma=0.5, draw_s=1, jobs=40),
        "unlike tasks": replace(SOUND, task_sigma=1.2, shards=12, rollouts=200),
    },
    "main": {
        "a tenth of the main job": Evaluation(
            "slow passes", 2000, 20, jobs=20, slots=(256,) * 60, slow=1, ratio=3, draw_s=3.3
        )
    },
}


def main(suite, runs, first_seed=0):
    print("trial | bias | covers | width | mean time | last time | extra | interrupted | wrongly slow")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        for name, evaluation in SUITES[suite].items():
            rows = np.array(list(processes.map(evaluation.run, range(first_seed, first_seed + runs))))
            bias, covers, _, mean, last, extra, interrupted, _ = rows.mean(0)
            print(
                f"{name} | {bias:+.2f} ± {rows[:, 0].std() / runs**0.5:.2f} | {covers:.1%} | "
                f"{np.median(rows[:, 2]):.2f} | {mean:.2f} | {last:.2f} (worst {rows[:, 4].max():.2f}) | "
                f"{extra:.1%} | {interrupted:.1%} | {rows[:, 7].sum():.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
