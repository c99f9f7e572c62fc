"""How often `compare` holds the true difference, on simulated pairs of jobs.

python -m benchmarks.compare [TRIALS]
"""

import sys
from typing import Any, NamedTuple

import numpy as np

from clippool.analysis.audit import pool_reports
from clippool.analysis.compare import compare_jobs
from clippool.model.job import Job
from clippool.model.ranges import ranges_of
from clippool.model.report import CountedReport
from clippool.model.spec import Spec

ROLLOUTS = 20


class Case(NamedTuple):
    a: Any  # a row of scores for each shard; NaN for a rollout with no score
    b: Any
    truth: float
    workers: Any = None  # by shard, in both jobs; by default dealt at random in each
    suite: Any = None  # a mask of shards that may be declared as a group


def final_job(scores, workers=None, **fields):
    """A job, and its counted reports."""
    ns = (~np.isnan(scores)).sum(axis=1)
    means = np.nansum(scores, axis=1) / np.maximum(ns, 1)
    squares = np.nansum((scores - means[:, None]) ** 2, axis=1)
    names = [""] * len(scores) if workers is None else [f"w{worker}" for worker in workers]
    columns = zip(means.tolist(), squares.tolist(), ns.tolist(), names, strict=True)
    reports = [
        CountedReport(shard, 0, mean, n * (n - 1) / square if square else None, n, name, scores.shape[1] - n)
        for shard, (mean, square, n, name) in enumerate(columns)
        if n
    ]
    return job_of(Spec(len(scores), 60, 0.1, **fields), reports)


def job_of(spec, reports):
    return Job(id="j", status="final", spec=spec, accepted_at="", result=pool_reports(spec, reports)), reports


def _passes(rng, shards, a, b, **rest):
    """`a` and `b` are the shards' pass rates."""
    rates = [np.broadcast_to(rate, shards)[:, None] for rate in (a, b)]
    scores = ((rng.random((shards, ROLLOUTS)) < rate) * 1.0 for rate in rates)
    return Case(*scores, float(np.mean(rates[1] - rates[0])), **rest)


def mixed_difficulty(rng, shards):
    rate = rng.beta(0.5, 1.5, shards)
    return _passes(rng, shards, rate, rate + 0.1 * (1 - rate))


def rare_passes(rng, shards):
    return _passes(rng, shards, 0.001, 0.003)


def same_seeds(rng, shards):
    """The two jobs agree on all but a few rollouts."""
    a = rng.random((shards, ROLLOUTS)) < 0.5
    return Case(a * 1.0, (a | (rng.random(a.shape) < 0.004)) * 1.0, 0.002)


def same_seeds_and_a_task_breaks(rng, shards):
    a = (rng.random((shards, ROLLOUTS)) < 0.85) * 1.0
    broken = rng.permutation(shards)[:, None] < shards // 500 + 1
    return Case(a, np.where(broken, 0.0, a), -0.85 * broken.mean())


def graded(rng, shards):
    level = rng.normal(10, 3, (shards, 1))
    return Case(
        level + rng.normal(0, 1, (shards, ROLLOUTS)), level + rng.normal(0.1, 2, (shards, ROLLOUTS)), 0.1
    )


def heavy_tailed_cost(rng, shards):
    level = rng.lognormal(0, 0.5, (shards, 1))
    a, b = (factor * level * rng.lognormal(0, 1, (shards, ROLLOUTS)) for factor in (1, 1.1))
    return Case(a, b, 0.1 * np.exp(0.5) * level.mean())


def a_block_falls(rng, shards):
    suite = np.arange(shards) >= shards - max(shards // 20, 2)
    return _passes(rng, shards, 0.85, np.where(suite, 0.1, 0.85), suite=suite)


def scattered_tasks_fall(rng, shards):
    suite = rng.permutation(shards) < max(shards // 20, 2)
    return _passes(rng, shards, 0.85, np.where(suite, 0.1, 0.85), suite=suite)


def a_stride_on_its_own_workers_falls(rng, shards):
    suite, workers = np.arange(shards) % 10 == 3, np.arange(shards) % min(100, shards // 30 * 10)
    return _passes(rng, shards, 0.85, np.where(suite, 0.1, 0.85), suite=suite, workers=workers)


def a_scattered_queue_on_its_own_workers_falls(rng, shards):
    workers = rng.permutation(shards) % (shards // 20 + 9)
    suite = workers <= workers.max() // 20
    return _passes(rng, shards, 0.85, np.where(suite, 0.1, 0.85), suite=suite, workers=workers)


def a_gain_in_the_noisier_suite(rng, shards):
    suite = np.arange(shards) < shards // 3
    a, b = (rng.normal(0, 1, (shards, ROLLOUTS)) * np.where(suite, 1, 0.1)[:, None] for _ in "ab")
    return Case(a, b + 0.03 * suite[:, None], 0.03 * suite.mean(), suite=suite)


def failing_shards_are_missing(rng, shards):
    hangs = rng.permutation(shards) <= shards // 50
    case = _passes(rng, shards, 0.9, np.where(hangs, 0, 0.9))
    case.b[hangs] = np.nan
    return case


def failing_rollouts_are_unscored(rng, shards):
    case = _passes(rng, shards, 0.9, 0.88)
    case.b[(case.b == 0) & (rng.random(case.b.shape) < 0.2)] = np.nan
    return case


def some_workers_send_zeros(rng, shards):
    workers = rng.permutation(shards) % (shards // 20 + 9)
    case = _passes(rng, shards, 0.7, 0.72, workers=workers)
    case.b[workers <= workers.max() // 20] = 0
    return case


def some_workers_are_a_little_off(rng, shards):
    """By far less than tasks differ, so only the pairs show it."""
    workers = rng.permutation(shards) % (shards // 20 + 9)
    case = graded(rng, shards)._replace(workers=workers)
    case.b[workers <= workers.max() // 10] += 0.5
    return case


SCENARIOS = [
    mixed_difficulty,
    rare_passes,
    same_seeds,
    same_seeds_and_a_task_breaks,
    graded,
    heavy_tailed_cost,
    a_block_falls,
    scattered_tasks_fall,
    a_stride_on_its_own_workers_falls,
    a_scattered_queue_on_its_own_workers_falls,
    a_gain_in_the_noisier_suite,
    failing_shards_are_missing,
    failing_rollouts_are_unscored,
    some_workers_send_zeros,
    some_workers_are_a_little_off,
]


class Outcome(NamedTuple):
    coverage: float
    unpaired_coverage: float
    bias: float  # in standard deviations of the difference of the plain means
    width: float  # over 3.92 of them
    width_to_unpaired: float


def measure(scenario, shards, trials, seed=0, groups=False, **fields):
    rng, rows = np.random.default_rng([shards, seed]), []
    for _ in range(trials):
        case = scenario(rng, shards)
        if groups:
            masks = {"suite": case.suite, "rest": ~case.suite}
            fields["groups"] = {
                name: ranges_of(np.flatnonzero(mask).tolist()) for name, mask in masks.items()
            }
        a, b = (
            final_job(
                scores,
                rng.integers(0, shards // 3, shards) if case.workers is None else case.workers,
                **fields,
            )
            for scores in (case.a, case.b)
        )
        paired, unpaired = compare_jobs(*a, *b), compare_jobs(a[0], None, b[0], None)
        holds = [low <= case.truth <= high for low, high in (paired.interval, unpaired.interval)]
        plain = np.nanmean(case.b) - np.nanmean(case.a) - case.truth
        rows.append(
            [
                *holds,
                paired.difference - case.truth,
                plain,
                np.ptp(paired.interval),
                np.ptp(unpaired.interval),
            ]
        )
    holds, unpaired_holds, errors, plain, widths, unpaired_widths = np.array(rows).T
    ideal, width = plain.std(), np.median(widths)
    return Outcome(
        holds.mean(),
        unpaired_holds.mean(),
        errors.mean() / ideal,
        width / 3.92 / ideal,
        width / np.median(unpaired_widths),
    )


def main(trials):
    print(
        "| Set-up | 30 shards | 200 | 2,000 | Unpaired | Bias | Width | Over unpaired |\n" + "|---" * 8 + "|"
    )
    for scenario in SCENARIOS:
        variants = {"": {}}
        if scenario(np.random.default_rng(0), 30).suite is not None:
            variants[", as a group"] = {"groups": True}
        if scenario is some_workers_send_zeros:
            variants[", dealt at random"] = {"assignment": "random"}
        for label, options in variants.items():
            *small, large = (
                measure(scenario, shards, trials, seed=1, **options) for shards in (30, 200, 2000)
            )
            covers = [f"{share:.1%}" for share in (*(one.coverage for one in small), *large[:2])]
            cells = [scenario.__name__.replace("_", " ") + label, *covers, *(f"{x:.2f}" for x in large[2:])]
            print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 1000)
