"""Ways to make up for preempted draws, beside the one that the estimator uses. See journal/1771 and 1902.

Run: python -m experiments.stand_ins [TRIALS]

Each cell has the bias, and the scatter that the losses add, in standard errors of a fault-free run.
"""

import os
import sys
from multiprocessing import Pool

import numpy as np

from benchmarks.lost_draws import Faults, Job, World
from experiments.kaplan_meier_by_group import MAX_GAIN, Sample, weighted

MAX_RERUNS = 30


def first_ages(job):
    """Of each rollout's first draw, or NaN if that finished."""
    ages = np.full(job.scores.shape, np.nan)
    for shard, lost in enumerate(job.lost):
        for draw in reversed(lost):
            ages[shard, draw.rollout] = draw.age_s
    return ages


def passed_on(seconds, values, is_lost):
    """The sum of the values that Kaplan-Meier weights give the lost draws."""
    order = np.lexsort((~is_lost, seconds))
    lost = is_lost[order]
    sample = Sample(seconds[order], np.ones(len(lost)), values[order], lost, ~lost, lost | True)
    return weighted(sample, np.abs(values).max()).influence.sum()


def a_longer_draw(job, rng):
    """A draw that ran at least as long stands in: the rerun, or else one of its shard, or else of the job."""
    ages, scores, order = first_ages(job), job.scores.copy(), job.seconds.ravel().argsort()
    lengths = job.seconds.ravel()[order]
    for shard, rollout in np.argwhere(job.seconds < ages):
        own = job.scores[shard][job.seconds[shard] >= ages[shard, rollout]]
        if len(own):
            scores[shard, rollout] = own[rng.integers(len(own))]
        elif (shorter := lengths.searchsorted(ages[shard, rollout])) < len(order):
            scores[shard, rollout] = job.scores.ravel()[order[rng.integers(shorter, len(order))]]
    return scores.mean()


def weights_across_tasks(job, rng):
    """Kaplan-Meier weights on the scores of first draws. The estimator does this if a shard is one draw."""
    is_lost = ~np.isnan(ages := first_ages(job).ravel())
    scores, seconds = job.scores.ravel(), np.where(is_lost, ages, job.seconds.ravel())
    return (scores[~is_lost].sum() + passed_on(seconds, scores, is_lost)) / len(scores)


def with_a_guess_by_task(job, rng):
    """The estimator's weights, on what is left after a guess from the task's other rollouts."""
    if (n := job.world.rollouts) == 1:
        return np.nan
    shard, rollout, ages = np.array(
        [(at, one.rollout, one.age_s) for at, own in enumerate(job.lost) for one in own]
    ).T
    np.add.at(lost := np.zeros(job.scores.shape), at := (shard.astype(int), rollout.astype(int)), 1)
    residual = job.scores - job.scores.mean(axis=1, keepdims=True)
    length, pull, others_lost = (
        own.sum(axis=1, keepdims=True) - own for own in (job.seconds, job.seconds * residual, lost)
    )
    guess = ((n - 1) * pull / length + residual) / (n - 1 + others_lost)
    values = np.append(residual * n / (n - 1 + lost + others_lost) - guess, 0 * ages)
    passed = passed_on(np.append(job.seconds, ages), values, np.arange(len(values)) >= guess.size)
    return job.scores.mean() + (guess[at].sum() + passed) / guess.size


def in_own_task(job, rng, prior=0.0):
    """A lost first draw takes the mean of its own task's longer draws, under the group's weights.

    The group's longer draws, as differences from their tasks' means, count as `prior` more, or fill in.
    """
    if (n := job.world.rollouts) == 1:
        return np.nan
    lost = np.array([one.age_s for own in job.lost for one in own])
    order = np.append(lost, job.seconds).argsort(kind="stable")
    gain = np.empty(len(order))
    gain[order] = np.cumprod(1 + (order < len(lost)) / np.maximum(np.arange(len(order))[::-1], 1))
    gain = np.minimum(gain[len(lost) :], MAX_GAIN).reshape(job.scores.shape)
    residual, order = job.scores - job.scores.mean(axis=1, keepdims=True), job.seconds.ravel().argsort()
    pull, mass = (own.ravel()[order][::-1].cumsum()[::-1] for own in (gain * residual * n / (n - 1), gain))
    shard, rollout = np.nonzero(~np.isnan(ages := first_ages(job)))
    ages = ages[shard, rollout]
    usual = (pull / mass).take(job.seconds.ravel()[order].searchsorted(ages), mode="clip")
    longer, prior = gain[shard] * (job.seconds[shard] >= ages[:, None]), prior + 1e-9
    filled = ((longer * residual[shard]).sum(axis=1) + prior * usual) / (longer.sum(axis=1) + prior)
    return job.scores.mean() + (filled - residual[shard, rollout]).sum() / job.scores.size


def rerun_until_as_long(world, rng):
    """Draw again until a draw outlasts the lost one. Returns the error, and the extra rollouts."""
    means, speeds = world.means(rng), rng.lognormal(0, 0.5 * (world.tasks != "alike"), world.shards)
    preempted_at = getattr(Faults(world, rng, world.draw(rng, means, speeds)[1]), world.fault)
    first, seconds = world.draw(rng, means, speeds)
    scores, kept, needed, is_open, extra = first, first, 0 * seconds, np.ones(first.shape, bool), -first.size
    for turn in range(MAX_RERUNS):
        ages = preempted_at(turn, seconds)
        ends = is_open & (seconds <= ages)
        kept, extra = np.where(ends, scores, kept if turn else np.nan), extra + ends.sum()
        is_open &= ~ends | (seconds < needed)
        needed = np.where(is_open & ~ends, np.maximum(needed, ages), needed)
        scores, seconds = world.draw(rng, means, speeds)
    return np.nanmean(kept) - first.mean(), extra / first.size


DESIGNS = {
    "Nothing": lambda job, _: job.scores.mean(),
    "The estimator": lambda job, _: job.pool().estimate,
    "A longer draw": a_longer_draw,
    "Weights across tasks": weights_across_tasks,
    "With a guess by task": with_a_guess_by_task,
    "In its own task": in_own_task,
    "The same, shrunk": lambda job, rng: in_own_task(job, rng, prior=1.0),
}
WORLDS = [
    World(tasks="alike"),
    World(),
    World(rollouts=1),
    World(shards=400, rollouts=4),
    World("cost", tail=1.0),
    World("cost", rollouts=1, tail=1.0),
    World(fault="wave", tasks="alike"),
    World(fault="wave", rollouts=1),
    World(fault="slow"),
    World(fault="waves", shards=600),
    World(fault="block", tasks="sorted"),
    World("cost"),
    World("cost", shards=400, rollouts=4),
    World("cost", fault="block", tasks="sorted"),
]


def row(world, trials):
    errors, extra = [], []
    for rng in map(np.random.default_rng, range(trials)):
        job, (error, more) = Job.run(world, rng), rerun_until_as_long(world, rng)
        found = [design(job, rng) - job.first.mean() for design in DESIGNS.values()]
        errors.append(np.array([*found, error]) / job.fault_free().stderr)
        extra.append(more)
    cells = [f"{own.mean():.2f}, {own.std():.2f}" for own in np.transpose(errors)]
    return f"| {world} | {' | '.join(cells)} | {np.mean(extra):.0%} |".replace("nan, nan", "")


if __name__ == "__main__":
    trials = int(sys.argv[1]) if len(sys.argv) > 1 else 200
    print(f"| Jobs | {' | '.join(DESIGNS)} | Rerun until as long | Its extra rollouts |\n" + "|---" * 8 + "|")
    with Pool(len(os.sched_getaffinity(0))) as processes:
        print(*processes.starmap(row, [(world, trials) for world in WORLDS], chunksize=1), sep="\n")
