"""Two changes to the correction for age that very large jobs of small shards need. See journal entry 2371.

python -m experiments.exact_heirs ROLLOUTS [TRIALS]

Neither was adopted, since the proof of `clip_bound` does not hold for claims that depend on other reports.
"""

import sys
from itertools import product
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from benchmarks.lost_draws import Job, World
from clippool.pooling import ages

TASKS, ACROSS_TASKS = ages._Tasks, ages.across_tasks


def without_last_stand_ins(stand_ins, left_out, is_even):
    """A rollout that was preempted as its task's only survivor is censored, however long its stand-in ran."""
    timed, draws = stand_ins.timed, stand_ins.rollouts.draws
    by_slot = np.zeros((2, draws.slots.sum()), np.float32)
    by_slot[:, draws.lost.slot] = draws.lost.first_age_s, draws.lost.age_s
    (first, oldest), alone_from = by_slot[:, timed.slot], np.roll(timed.seconds, 1)
    age = np.where(first > alone_from, first, oldest)
    is_hit = timed.was_preempted & (np.diff(timed.report, append=-1) != 0) & (age > alone_from)
    timed = timed._replace(
        seconds=np.where(is_hit, age, timed.seconds),
        is_censored=timed.is_censored | is_hit,
        passes_on=timed.passes_on | is_hit,
    )
    changed = SimpleNamespace(timed=timed, rollouts=stand_ins.rollouts, is_kind=stand_ins.is_kind)
    return TASKS(changed, left_out, is_even)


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
            with patch.multiple(ages, _Tasks=tasks, across_tasks=across):
                rows.append((job.pool().estimate - sound.estimate) / sound.stderr)
    names = "As it is", "No last stand-ins", "Growing claims", "Both"
    for name, own in zip(names, np.reshape(rows, (trials, -1)).T, strict=True):
        print(f"{world}: {name}: bias {own.mean():.2f} ± {own.std(ddof=1) / trials**0.5:.2f}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
