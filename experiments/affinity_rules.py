"""Rules for choosing a worker's affinity that lost to the one in `scheduler/affinity.py`. See journal 5600.

python -m experiments.affinity_rules [SEEDS]  # 2
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from dataclasses import replace
from unittest.mock import patch

import numpy as np

from clippool.scheduler.affinity import _Plan
from tests.scheduler.sweeps import Sweep


def never_shares(plan, view, idle_s=0):
    return view.is_ready & (plan._servers == 0)


def always_shares(plan, view, idle_s=0):
    return view.is_ready & (view.wanted > plan._slots)


def oldest(plan, view, own):
    """As jobs with no affinity go: every worker to the oldest."""
    return int(own[view.accepted_ms[own].argmin()])


RULES = {
    "chosen": nullcontext,
    "never share": lambda: patch.object(_Plan, "_are_worth", never_shares),
    "share any queue": lambda: patch.object(_Plan, "_are_worth", always_shares),
    "oldest first": lambda: patch.multiple(_Plan, _are_worth=always_shares, _first=oldest),
    "no affinity": nullcontext,
}
SMALL = Sweep(benchmarks=3, turn_s=0.1, draw_s=1.5)
SWEEPS = {
    "30 checkpoints": SMALL,
    "30, loads of 60 s": replace(SMALL, load_s=60),
    "31 of uneven speed": replace(SMALL, checkpoints=31, spread=10, draw_s=0.5),
    "7": replace(SMALL, checkpoints=7, draw_s=6),
}


def run(rule, sweep, seed):
    with RULES[rule]():
        if rule == "no affinity":
            sweep = replace(sweep, has_affinity=False, loads_first=False, turn_s=0.5)
        figures = sweep.run(seed)
    return figures.time, figures.loads


def main(seeds=2):
    with ProcessPoolExecutor(3) as pool:
        runs = {
            rule: [
                [pool.submit(run, rule, sweep, seed) for seed in range(seeds)] for sweep in SWEEPS.values()
            ]
            for rule in RULES
        }
        print("time over the ideal, and loads |", " | ".join(SWEEPS))
        for rule, row in runs.items():
            means = (np.mean([one.result() for one in own], 0) for own in row)
            print(rule, *(f"{time:.2f}, {loads:.0f}" for time, loads in means), sep=" | ", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
