"""Two changes to the correction for age that very large jobs of small shards need. See journal entry 2371.

python -m experiments.exact_heirs ROLLOUTS [TRIALS]

The estimator has its own form of both (entry 2511), which is turned off here. This runs on release 0.10.0.
"""

import sys
from itertools import product
from unittest.mock import patch

import numpy as np

from benchmarks.lost_draws import Job, World
from clippool.pooling import ages

TASKS, ACROSS_TASKS = ages._Tasks, ages.across_tasks


def without_last_stand_ins(stand_ins, left_out, _):
    return TASKS(stand_ins, left_out, ages.KINDS)


def with_growing_claims(job):
    """An heir that has been alone for longer has inherited more, and so has a larger claim."""
    lost_s = [draw.age_s for own in job.lost for draw in own]
    rate = len(lost_s) / (sum(lost_s) + job.seconds.sum())
    return lambda sample, *rest: ACROSS_TASKS(
        sample._replace(claim=sample.claim * np.exp(-rate * sample.alone_from)), *rest
    )


def main(rollouts, trials=40):
    world, rows = World(shards=50_000, rollouts=rollouts, tail=1.0), []
    for trial in range(trials):
        job = Job.run(world, np.random.default_rng([2372, trial]))
        sound = job.fault_free()
        for across, tasks in product(
            (ACROSS_TASKS, with_growing_claims(job)), (TASKS, without_last_stand_ins)
        ):
            with patch.multiple(ages, CROWD=np.inf, MANY_REPORTS=np.inf, _Tasks=tasks, across_tasks=across):
                rows.append((job.pool().estimate - sound.estimate) / sound.stderr)
    names = "As it is", "No last stand-ins", "Growing claims", "Both"
    for name, own in zip(names, np.reshape(rows, (trials, -1)).T, strict=True):
        print(f"{world}: {name}: bias {own.mean():.2f} ± {own.std(ddof=1) / trials**0.5:.2f}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
