"""Sweeps of 30 checkpoints of 10 jobs on six workers, beside an ideal schedule that pays for its loads.

    python -m benchmarks.scheduler_sweep [SEEDS [CHECKPOINTS]]  # 3 30

The scheduler and the workers' state machines are the real ones, in seeded virtual time.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from tests.scheduler.sweeps import Figures, Sweep

SWEEPS = {
    "loads of 10 s, and 25 s of work each": Sweep(),
    "loads of 60 s": Sweep(load_s=60),
    "loads of 1 s": Sweep(load_s=1),
    "submitted benchmark by benchmark": Sweep(is_by_benchmark=True),
    "the first rollout loads": Sweep(loads_first=False),
    "checkpoints differ 10 times in speed": Sweep(spread=10),
    "64 slots, and rollouts of 20 s": Sweep(slots=64, shards=50, draw_s=20, sigma=1, load_s=60, turn_s=0.2),
    "one slot, and whole shards": Sweep(slots=1, form="list", draw_s=0.04, load_s=3),
    "three new leaders": Sweep(takeovers=3),
}


def main(seeds=3, checkpoints=30, sweeps=SWEEPS):
    print(f"{'':40} time (worst)  over the bound  loads  extra  accused")
    with ProcessPoolExecutor(3) as pool:
        runs = {
            name: pool.map(replace(sweep, checkpoints=checkpoints).run, range(seeds))
            for name, sweep in sweeps.items()
        }
        for name, own in runs.items():
            own = Figures(*np.array(list(own)).T)
            print(
                f"{name:40} {own.time.mean():.2f} ({own.time.max():.2f}) {own.over_bound.mean():16.2f} "
                f"{own.loads.mean():6.0f} {own.extra.mean():6.1%} {own.accused.sum():8.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
