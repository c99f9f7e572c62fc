"""How far a job overshoots its budget, and whether stopping there biases it. The fleet is in virtual time.

    python -m benchmarks.budgets [SEEDS SHARDS]  # 400 100

Each job has 4 rollouts a shard, on 32 slots, and a budget for about half of them. Seven in ten pass. One
outcome costs ten times as much as the other, and is billed as it ends. Failures take five times as long.
"""

import sys

import numpy as np

from tests.scheduler.test_spending import job_cut_short


def main(seeds=400, shards=100):
    for name, prices in ("failures", (10, 1)), ("passes", (1, 10)):
        errors, covers, over = np.array([job_cut_short(seed, shards, prices) for seed in range(seeds)]).T
        print(
            f"With costly {name}: a bias of {errors.mean():+.2f} ± {errors.std() / seeds**0.5:.2f} standard "
            f"errors, and {covers.mean():.0%} of intervals cover. The overshoot is {over.mean():.2f} mean "
            f"rollouts for each slot, and at most {over.max():.2f}"
        )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
