"""Bias, coverage and cost of the real scheduler and estimator, with a scripted fleet and store in
virtual time.

    python -m benchmarks.scheduler_draws SUITE RUNS [FIRST_SEED [TRIAL ...]]

Bias is against the same job's first draws, in their standard errors, and width is over that of their
interval. Time is over an ideal schedule, which has no delays, no faults and only the sound workers. Extra
rollouts are those started, less the planned and the interrupted ones.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from tests.scheduler.evaluations import Evaluation
from tests.scheduler.labs import Lab

SCORES = "slow failures", "slow passes", "cost"
UNEVEN = Evaluation(
    slots=(8, 4, 4, 2, 2, 2, 1, 1, 1, 1, 1, 2), rollouts=10, slow=1, preempted=0.1, crashes=0.002
)
LARGE = replace(UNEVEN, slots=(32, 128, 64, 32, 48, 96, 32, 64, 40, 72, 32, 56), draw_s=5)
BRIEF = Evaluation(shards=2000, slots=(1,) * 600, slow=6, draw_s=0.3)
SMALL = Lab(jobs=((12, 2),) * 12, slots=(4,) * 12, draw_s=4, slow=1, preempted=0, crashed=0)
MIXED = Lab(slots=LARGE.slots, slow=1, draw_s=10, turn_s=0.1)
NEW = Lab(slots=(16, 32, 8, 16, 24, 48, 16, 8) * 3, draw_s=10, preempted=0, crashed=0)
ONE_BROKEN = replace(MIXED, slots=(*MIXED.slots * 2, 64), draw_s=20, slow=0, broken=1, preempted=0.02)
SOUND = Evaluation(slots=(8, 64, 16, 32, 128, 4, 1, 16), speeds=2, draw_s=1, shards=200)
SUITES = {
    "truth": {score: replace(UNEVEN, score=score) for score in SCORES},
    "mixed": {
        "single rollouts": replace(MIXED, jobs=((2500, 1),)),
        "three groups": replace(MIXED, jobs=((240, 10),), groups=(1, 4, 16), score="slow passes"),
        "Zipf sizes": replace(MIXED, jobs=tuple((240 // rank, 8) for rank in (3, 1, 5, 2, 4))),
        "heavy tails": replace(MIXED, jobs=((150, 16),), sigma=1.2, task_sigma=0.5),
        "costs in groups": replace(MIXED, jobs=((2100, 1),), groups=(1, 4, 16), score="cost", sigma=0.8),
    },
    "new": {f"{job[0]} x {job[1]}": replace(NEW, jobs=(job,)) for job in ((300, 1), (100, 10), (20, 20))},
    "broken": {
        "10 jobs": replace(ONE_BROKEN, jobs=((50, 8),) * 10),
        "24 jobs": replace(
            ONE_BROKEN, jobs=tuple((max(200 // (7 * at % 24 + 1), 20), 20) for at in range(24))
        ),
        "200 jobs": Lab(broken=3),
        "a tenth of the fleet": Lab(score="slow passes", broken=6),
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
    "small": {
        **{score: replace(SMALL, score=score) for score in SCORES},
        "5 times slow": replace(SMALL, slowness=5),
        "heavy tails": replace(SMALL, sigma=1.2, task_sigma=0.5),
        "jobs of 6": replace(SMALL, jobs=((6, 1),) * 48),
        "generators": replace(SMALL, form="generator", jobs=((10, 4),) * 12),
        "large workers": replace(SMALL, slots=(16,) * 8),
    },
    "sound": {
        "even lengths": replace(SOUND, sigma=0.02, ratio=1),
        "heavy tails": replace(SOUND, sigma=1.5),
        "far slower failures": replace(SOUND, ratio=40, draw_s=0.5),
        "small jobs": replace(SMALL, slow=0, sigma=1.5, task_sigma=0.5, draw_s=2, jobs=((12, 2),) * 40),
        "unlike tasks": replace(SOUND, task_sigma=1.2, shards=12, rollouts=200),
    },
    "main": {
        "a tenth of the main job": Evaluation(
            "slow passes", 2000, 20, jobs=20, slots=(256,) * 60, slow=1, ratio=3, draw_s=3.3
        )
    },
}


def main(suite, runs, first_seed=0, *chosen):
    print("trial | bias | covers | width | mean time | last time | extra | interrupted | wrongly slow")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        for name in chosen or SUITES[suite]:
            evaluation = SUITES[suite][name]
            rows = np.array(
                list(processes.map(evaluation.run, range(first_seed, first_seed + runs))), object
            )[:, :8]
            rows = rows.astype(float)
            bias, covers, _, mean, last, extra, interrupted, _ = rows.mean(0)
            print(
                f"{name} | {bias:+.2f} ± {rows[:, 0].std() / runs**0.5:.2f} | {covers:.1%} | "
                f"{np.median(rows[:, 2]):.2f} | {mean:.2f} | {last:.2f} (worst {rows[:, 4].max():.2f}) | "
                f"{extra:.1%} | {interrupted:.1%} | {rows[:, 7].sum():.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:4]), *sys.argv[4:])
