"""Measures how often the intervals of small samples and small groups cover, and prints a Markdown table.

python -m benchmarks.small_samples [WORD ...] [--trials 400] [--seed N]
"""

import argparse
import os
import secrets
from functools import partial
from multiprocessing import Pool

import numpy as np

from tests.pooling.worlds import Run, compare, holds

# Each case gives some intervals of one job or comparison, each with its truth.


def tasks(rng, rates, truth, rollouts=20):
    return [(Run.of_passes(rng, rates(rng), rollouts, -1).pool().interval, truth)]


def groups_of_one_shard(rng, rollouts):
    return [(Run.of_passes(rng, rng.beta(2, 2, 20), rollouts, -1).pool(group=np.arange(20)).interval, 0.5)]


def equal_groups(rng, *parts):
    """Each part is the two shapes of a beta distribution, and a number of tasks."""
    rates = np.concatenate([rng.beta(*part) for part in parts])
    group = np.repeat(range(len(parts)), [size for *_, size in parts])
    result = Run.of_passes(rng, rates, 20, np.arange(len(rates)) % 8).pool(group=group, equal_groups=True)
    return [(result.interval, np.mean([a / (a + b) for a, b, _ in parts]))]


def tied_group(rng):
    is_quiz = np.arange(530) >= 30
    rates = np.where(is_quiz, 0.7, rng.random(530) < 0.03)
    run = Run.of_passes(rng, rates, np.where(is_quiz, 2, 20), np.arange(530) % 8)
    return [(run.pool(group=is_quiz).by_group["g0"].interval, 0.03)]


def partly_broken(rng, workers, size, rollouts, rate, usual):
    worker, group = rng.integers(workers, size=3 * size), np.arange(3 * size) // size
    run = Run.of_passes(rng, np.where((worker == 0) & (group == 0), rate, usual), rollouts, worker)
    return [(run.pool(group=group).by_group["g0"].interval, usual)]


def compared_costs(rng, sigma, by, others, shape, size=5):
    """The odd groups' costs change `by` a factor, and the even groups' by `others`."""
    costs, group = rng.lognormal(0, sigma, 20 * size), np.arange(20 * size) // size
    a, b = (
        Run.of_rollouts((own * costs)[:, None] * rng.gamma(shape, 1 / shape, (len(costs), 10)), group)
        for own in (1, np.where(group % 2, by, others))
    )
    found = compare(a, b, group=group, value_range=None, own_scores=True).by_group
    return [(found[f"g{at}"].interval, (by - 1) * np.exp(sigma**2 / 2)) for at in range(1, 20, 2)]


CASES = {
    "20 groups of one shard of 100 rollouts": (groups_of_one_shard, 100),
    "20 groups of one shard of 500 rollouts": (groups_of_one_shard, 500),
    "An equal group of 2 skewed tasks": (equal_groups, (20, 20, 300), (0.3, 1, 2)),
    "An equal group of 3 skewed tasks": (equal_groups, (20, 20, 300), (0.3, 1, 3)),
    "Ten equal groups of 20 tasks": (equal_groups, *[(2, 2, 20)] * 10),
    "30 equal groups of 2 hard tasks": (equal_groups, *[(0.05, 1, 2)] * 30),
    "1.5% of 100 tasks always pass, and others by luck": (
        tasks,
        lambda rng: np.where(rng.random(100) < 0.015, 1, 0.001),
        0.015985,
    ),
    "A tied group of 30 beside a quiz": (tied_group,),
    "20 single rollouts that pass 85%": (tasks, lambda _: np.full(20, 0.85), 0.85, 1),
    "200 tasks that differ": (tasks, lambda rng: rng.beta(0.5, 0.5, 200), 0.5),
    "10 shards of 100 rollouts that are alike": (tasks, lambda _: np.full(10, 0.5), 0.5, 100),
    "One of 4 workers passes 30% for 60% in a group of 60": (partly_broken, 4, 60, 2, 0.3, 0.6),
    "One of 5 workers passes 50% for 80% in a group of 100": (partly_broken, 5, 100, 1, 0.5, 0.8),
    "4 sound workers in a group of 60": (partly_broken, 4, 60, 2, 0.6, 0.6),
    "30 sound workers in a group of 200": (partly_broken, 30, 200, 2, 0.6, 0.6),
    "`compare`: 5 costs of sigma 1.5 that rise 10%": (compared_costs, 1.5, 1.1, 1.1, 10),
    "`compare`: 5 costs of sigma 1 that fall 20% as others double": (compared_costs, 1, 0.8, 2, 100),
    "`compare`: 5 costs of sigma 1.5 that halve": (compared_costs, 1.5, 0.5, 0.5, 10),
    "`compare`: 5 costs of sigma 1 that do not change": (compared_costs, 1, 1, 1, 10),
    "`compare`: 20 costs of sigma 1 that fall 20%": (compared_costs, 1, 0.8, 0.8, 10, 20),
}


def measure(name, trials, seed):
    """The share of the intervals that cover, and their median width."""
    case, *arguments = CASES[name]
    found = [one for trial in range(trials) for one in case(np.random.default_rng([seed, trial]), *arguments)]
    return np.mean([holds(*one) for one in found]), np.median([np.ptp(interval) for interval, _ in found])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    options = parser.parse_args()
    names = [name for name in CASES if all(word in name for word in options.words)]
    print(
        f"Seed {options.seed}, {options.trials:,} jobs a row.\n",
        "| Case | Covers | Median width |\n|---|---|---|",
        sep="\n",
    )
    with Pool(len(os.sched_getaffinity(0))) as processes:
        rows = processes.imap(partial(measure, trials=options.trials, seed=options.seed), names)
        for name, (covers, width) in zip(names, rows, strict=True):
            print(f"| {name} | {covers:.1%} | {width:.3g} |", flush=True)


if __name__ == "__main__":
    main()
