"""Bias and coverage of a long job into which urgent jobs break, and of those, in seeded virtual time.

python -m benchmarks.scheduler_preemption [SEEDS]  # 200
"""

import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from tests.scheduler.preempting import Figures, Interrupted

CASES = {
    "failures are slow": Interrupted(0),
    "passes are slow": Interrupted(1),
    "failures are slow, and no job preempts": Interrupted(0, preempts=False),
}


def main(seeds=200):
    with ProcessPoolExecutor(3) as pool:
        for name, case in CASES.items():
            runs = np.array(list(pool.map(case.run, range(seeds if case.preempts else -(-seeds // 10)))))
            figures = zip(Figures._fields, runs.mean(0), runs.std(0) / len(runs) ** 0.5, strict=True)
            print(
                f"{name}:",
                ", ".join(f"{what} {mean:.3f} ± {error:.3f}" for what, mean, error in figures),
                flush=True,
            )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
