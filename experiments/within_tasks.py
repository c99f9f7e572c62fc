"""Ways to place the weight that no longer rollout of its own task can take. See journal/2050.

Run: python -m experiments.within_tasks [TRIALS]

Every design first accepts a stand-in that ran as long as the lost draw, and then passes the weight of each
other preempted rollout to the longer ones of its task. Each cell has the bias, and the scatter that the
losses add, in standard errors of a fault-free run.
"""

import os
import sys
from multiprocessing import Pool

import numpy as np

from benchmarks.lost_draws import Job, World


def in_tasks(job):
    """Each task's rollouts by length: lengths, scores, weights, whether censored, and first losses' ages."""
    ages, first, n = np.zeros(job.scores.shape), np.full(job.scores.shape, np.inf), job.world.rollouts
    for shard, lost in enumerate(job.lost):
        for draw in reversed(lost):
            first[shard, draw.rollout] = draw.age_s
            ages[shard, draw.rollout] = max(ages[shard, draw.rollout], draw.age_s)
    seconds = np.maximum(ages, job.seconds)
    order = seconds.argsort(axis=1)
    seconds, scores, censored = (
        np.take_along_axis(own, order, 1) for own in (seconds, job.scores, ages > job.seconds)
    )
    gain = np.ones(scores.shape)
    gain[:, 1:] = np.cumprod(1 + censored[:, :-1] / np.arange(n - 1, 0, -1), axis=1)
    return seconds, scores, gain, censored, np.take_along_axis(first, order, 1)


def estimate(tasks, donors="sole", slope=0.0, blocks=1, hit=0):
    """`donors` are "all" longer rollouts, or those that were their task's "sole" survivor at that age.

    `slope` is how far a score is taken to follow its task's other scores, or None to fit that.
    Donors that were preempted themselves come first if there are `hit` of them.
    """
    seconds, scores, gain, censored, ages = tasks
    (k, n), mass = scores.shape, gain * ~censored
    mass[:, -1] = gain[:, -1]
    others = (scores.sum(axis=1, keepdims=True) - scores) / max(n - 1, 1)
    block = np.arange(k)[:, None] * blocks // k + 0 * censored
    entry = 0 * seconds
    if donors == "sole" and n > 1:
        entry[:, :-1], entry[:, -1] = np.inf, seconds[:, -2]
    used = (entry < np.inf) & (mass > 0)
    settled = (mass * scores)[~used].sum()
    seconds, scores, mass, censored, others, block, entry, ages = (
        own[used] for own in (seconds, scores, mass, censored, others, block, entry, ages)
    )
    base = mass.copy()
    for at in sorted(censored.nonzero()[0], key=seconds.__getitem__):
        longer = seconds > seconds[at]
        risk = longer & (entry <= seconds[at])
        alike = risk & (ages <= seconds[at])
        for among in alike & (0 < hit <= alike.sum()), risk & (block == block[at]), risk, longer:
            if len(to := among.nonzero()[0]):
                share, beta = base[to] / base[to].sum(), slope
                apart = others[to] - share @ others[to]
                if slope is None:
                    beta = np.clip(share @ (apart * scores[to]) / (share @ apart**2 + 1e-9), 0, 4)
                settled += mass[at] * beta * (others[at] - share @ others[to])
                mass[to] += mass[at] * share
                break
        else:
            settled += mass[at] * scores[np.where(censored, 0, seconds).argmax()]
        mass[at] = 0
    return (settled + mass @ scores) / (k * n)


DESIGNS = {
    "All longer": {"donors": "all"},
    "All, fitted slope": {"donors": "all", "slope": None},
    "Sole survivors": {},
    "Sole, slope 1": {"slope": 1.0},
    "Sole, fitted slope": {"slope": None},
    "Sole, 16 blocks": {"blocks": 16},
    "Sole, preempted first": {"hit": 3},
}
WORLDS = [
    World(score, fault, 600 if fault == "waves" else 2000, rollouts, tasks, tail)
    for fault, tasks, tail in [
        ("steady", "differ", 0.5),
        ("steady", "alike", 0.5),
        ("steady", "differ", 1.0),
        ("wave", "differ", 0.5),
        ("waves", "differ", 0.5),
        ("block", "sorted", 0.5),
        ("hardest", "differ", 0.5),
    ]
    for score in ("slow failures", "cost", "unrelated")[: 3 if fault in ("block", "hardest") else 2]
    for rollouts in (20, 4, 1)
]


def row(world, trials):
    errors = []
    for rng in map(np.random.default_rng, range(trials)):
        job = Job.run(world, rng)
        tasks, error = in_tasks(job), job.first.mean(axis=1).std() / world.shards**0.5
        found = [
            job.scores.mean(),
            job.pool().estimate,
            *(estimate(tasks, **own) for own in DESIGNS.values()),
        ]
        errors.append((np.array(found) - job.first.mean()) / error)
    return f"| {world} | {' | '.join(f'{own.mean():.2f}, {own.std():.2f}' for own in np.transpose(errors))} |"


if __name__ == "__main__":
    trials = int(sys.argv[1]) if len(sys.argv) > 1 else 40
    print(f"| Jobs | Nothing | The estimator | {' | '.join(DESIGNS)} |\n" + "|---" * (len(DESIGNS) + 3) + "|")
    with Pool(len(os.sched_getaffinity(0))) as processes:
        print(*processes.starmap(row, [(world, trials) for world in WORLDS], chunksize=1), sep="\n")
