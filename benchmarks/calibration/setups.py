"""Honest evaluations as schedulers really deal them, and jobs with faults that are no lie about a value.

Each set-up takes a generator and a number of shards. Worker counts are for 2,000 shards: a fleet of 600
shrinks with the job, and a smaller one does not.
"""

import heapq
from dataclasses import dataclass, field

import numpy as np

from benchmarks.calibration.families import ROLLOUTS, Draw, Reports, costs, passes


@dataclass
class Job:
    reports: Reports
    workers: np.ndarray
    suites: np.ndarray | None = None
    counted: np.ndarray | slice = field(default_factory=lambda: slice(None))
    unscored: np.ndarray | None = None
    broken: int | None = None  # the worker that should be named


def draw(rng, shards):
    return Draw(rng, np.full(shards, ROLLOUTS))


def pass_rates(*rates):
    return lambda d, suite: passes(lambda _: np.array(rates)[suite])(d)


def cost_levels(*levels):
    return lambda d, suite: costs(0.7, lambda _: np.array(levels)[suite])(d)


def drawn_rates(d, suite):
    return passes(lambda _: d.rng.beta(4, 1, suite.max() + 1)[suite])(d)


def rates_by_task(d, suite):
    return passes(lambda _: d.rng.beta(0.5, 0.5, d.shards))(d)


def costs_by_task(d, suite):
    return costs(0.7, lambda _: d.rng.lognormal(0, 1, d.shards))(d)


def gain_on_noisy_suite(gain):
    """A new model less the old: the same on a quiet suite, and better on a noisy one."""

    def scores(d, suite):
        mean = gain * suite
        return d.report(d.of(mean) + d.of(np.where(suite, 0.3, 0.05)) * d.noise(), mean)

    return scores


def blocks(*shares):
    return lambda rng, shards: np.searchsorted(np.cumsum(shares), (np.arange(shards) + 0.5) / shards)


def mixed(*shares):
    return lambda rng, shards: rng.permutation(blocks(*shares)(rng, shards))


def strides(count):
    return lambda rng, shards: np.arange(shards) % count


def fleet(workers, shards):
    return max(workers * shards // 2000, 2) if workers >= 100 else workers


def at_random(workers=600):
    return lambda rng, suite, x: rng.integers(fleet(workers, len(x)), size=len(x))


def round_robin(workers):
    return lambda rng, suite, x: np.arange(len(x)) % workers


def in_ranges(workers):
    return lambda rng, suite, x: np.arange(len(x)) * fleet(workers, len(x)) // len(x)


def pods(rng, suite, x):
    return np.arange(len(x))


def own_workers(share, workers=600):
    """Suite 1 runs on a share of the workers, which run nothing else."""

    def deal(rng, suite, x):
        count = fleet(workers, len(x))
        own = max(round(share * count), 1)
        return np.where(suite == 1, rng.integers(own, size=len(x)), rng.integers(own, count, len(x)))

    return deal


def by_suite(workers):
    """Each worker caches one suite's image."""

    def deal(rng, suite, x):
        suites = suite.max() + 1
        return suite + suites * rng.integers(max(fleet(workers, len(x)) // suites, 1), size=len(x))

    return deal


def queue(duration, workers=600, order="shuffled"):
    """Each worker takes the next shard when it is free."""

    def deal(rng, suite, x):
        count, times = fleet(workers, len(x)), duration(x) * rng.lognormal(0, 0.25, len(x))
        turns = {"shuffled": rng.permutation(len(x)), "by id": range(len(x)), "longest": np.argsort(-times)}
        free, owners = [(0.0, worker) for worker in range(count)], np.empty(len(x), int)
        speeds = rng.lognormal(0, 0.3, count).tolist()
        for shard in turns[order]:
            now, worker = free[0]
            owners[shard] = worker
            heapq.heapreplace(free, (now + float(times[shard]) / speeds[worker], worker))
        return owners

    return deal


def setup(suites, scores, deal):
    def job(rng, shards):
        suite = suites(rng, shards) if suites else np.zeros(shards, int)
        reports = scores(draw(rng, shards), suite)
        return Job(reports, deal(rng, suite, reports.estimates), suite if suites else None)

    return job


def time_budget(rng, shards):
    """A shard runs for a fixed time, and a failure takes three times as long. The truth is by task."""
    rates = rng.beta(2, 2, shards)
    passed = rng.random((shards, 40)) < rates[:, None]
    done = np.cumsum(np.where(passed, 1, 3), axis=1) <= 40
    reports = Draw(rng, done.sum(axis=1)).report(passed[done], rates)
    reports.truth = rates.mean()
    return Job(reports, at_random()(rng, None, rates))


def failures_slow(x):
    return 3 - 2 * x


FIVE, FIVE_RATES = blocks(0.3, 0.25, 0.2, 0.2, 0.05), pass_rates(0.85, 0.8, 0.7, 0.75, 0.15)
TWO_EASY = blocks(0.4, 0.08, 0.3, 0.05, 0.17), pass_rates(0.05, 0.6, 0.03, 0.9, 0.08)
HARD, HARDISH, RISKY = pass_rates(0.8, 0.1), pass_rates(0.8, 0.4), pass_rates(0.001, 0.3)

# Shard ids show the suites, as blocks or strides across several workers.
SHOWN = {
    "ten interleaved suites, one hard, shard % 100": setup(
        strides(10), pass_rates(*[0.8] * 3, 0.1, *[0.8] * 6), round_robin(100)
    ),
    "sorted suites, dealt at random": setup(FIVE, FIVE_RATES, at_random()),
    "sorted suites, queue in order": setup(FIVE, FIVE_RATES, queue(failures_slow, order="by id")),
    **{
        f"sorted suites, ranges, {count} workers": setup(FIVE, FIVE_RATES, in_ranges(count))
        for count in (600, 64)
    },
    **{
        f"two easy blocks, ranges, {count} workers": setup(*TWO_EASY, in_ranges(count))
        for count in (600, 100)
    },
    "hard block 5% (0.8, 0.1), own workers": setup(blocks(0.95, 0.05), HARD, own_workers(0.05)),
    "hard block 5% (0.8, 0.4), own workers": setup(blocks(0.95, 0.05), HARDISH, own_workers(0.05)),
    "hard block 10% (0.8, 0.55), ranges": setup(blocks(0.9, 0.1), pass_rates(0.8, 0.55), in_ranges(600)),
    "hard block 10% (0.6, 0.45), 4 of 32 workers": setup(
        blocks(0.9, 0.1), pass_rates(0.6, 0.45), own_workers(0.125, 32)
    ),
    "risky block 2% (0.001, 0.3), own workers": setup(blocks(0.98, 0.02), RISKY, own_workers(0.02)),
    "long block 5%, cost x10, own workers": setup(blocks(0.95, 0.05), cost_levels(1, 10), own_workers(0.05)),
    "cheap block 10%, cost / 50, own workers": setup(blocks(0.9, 0.1), cost_levels(50, 1), own_workers(0.1)),
    "costly block 0.5%, cost x30, pod a shard": setup(blocks(0.995, 0.005), cost_levels(1, 30), pods),
    "20 families, 600 workers": setup(strides(20), drawn_rates, by_suite(600)),
    "16 families, 64 workers": setup(strides(16), drawn_rates, by_suite(64)),
    "gain 0.006 on a noisy block": setup(blocks(0.5, 0.5), gain_on_noisy_suite(0.006), at_random()),
    "gain 0.012 on a noisy stride": setup(
        lambda rng, shards: (np.arange(shards) % 4 == 1) * 1, gain_on_noisy_suite(0.012), at_random()
    ),
}

# Ids show nothing, or the suite has under three workers. With no groups, only the interval can be right.
HIDDEN = {
    **{
        f"sorted suites, ranges, {count} workers": setup(FIVE, FIVE_RATES, in_ranges(count))
        for count in (16, 8)
    },
    "hard queue 5% (0.8, 0.1)": setup(mixed(0.95, 0.05), HARD, own_workers(0.05)),
    "hard queue 5% (0.8, 0.4)": setup(mixed(0.95, 0.05), HARDISH, own_workers(0.05)),
    "hard queue 6% (0.6, 0.45), 32 workers": setup(
        mixed(0.9375, 0.0625), pass_rates(0.6, 0.45), own_workers(0.0625, 32)
    ),
    "hard queue 12% (0.6, 0.5), 8 workers": setup(
        mixed(0.875, 0.125), pass_rates(0.6, 0.5), own_workers(0.125, 8)
    ),
    "risky queue 2% (0.001, 0.3)": setup(mixed(0.98, 0.02), RISKY, own_workers(0.02)),
    "weak queue 3% (0.995, 0.7)": setup(mixed(0.97, 0.03), pass_rates(0.995, 0.7), own_workers(0.03)),
    "long queue 5%, cost x10": setup(mixed(0.95, 0.05), cost_levels(1, 10), own_workers(0.05)),
    "long queue 5% on 15% of workers": setup(mixed(0.95, 0.05), cost_levels(1, 10), own_workers(0.15)),
    "stealing, failures 3x slower": setup(None, rates_by_task, queue(failures_slow)),
    **{
        f"stealing, failures 20x quicker, {count} workers": setup(
            None, rates_by_task, queue(lambda x: 0.05 + x, count)
        )
        for count in (600, 16)
    },
    "stealing, cost is the time": setup(None, costs_by_task, queue(lambda x: x)),
    "longest first, cost is the time": setup(None, costs_by_task, queue(lambda x: x, order="longest")),
    "stealing, 2% of tasks cost 30x": setup(mixed(0.98, 0.02), cost_levels(1, 30), queue(lambda x: x)),
    "stealing, 5% of tasks cost 10x": setup(mixed(0.95, 0.05), cost_levels(1, 10), queue(lambda x: x)),
    "stealing, 3% stuck tasks, 5x slower": setup(
        mixed(0.97, 0.03), pass_rates(0.9, 0), queue(lambda x: np.where(x, 1, 5))
    ),
    "pod a shard, 5% hard": setup(mixed(0.95, 0.05), HARD, pods),
    "pod a shard, 0.5% cost 30x": setup(mixed(0.995, 0.005), cost_levels(1, 30), pods),
    "pod a shard, 0.5% always fail": setup(mixed(0.995, 0.005), pass_rates(0.98, 0), pods),
    **{
        f"gain {gain} on a noisy half": setup(mixed(0.5, 0.5), gain_on_noisy_suite(gain), at_random())
        for gain in (0.006, 0.01)
    },
    "n by time budget": time_budget,
}


def losing_the_slowest(honest, share, duration):
    def job(rng, shards):
        whole = honest(rng, shards)
        times = duration(whole.reports.estimates) * rng.lognormal(0, 0.1, shards)
        whole.counted = np.sort(np.argsort(times)[: round(shards * (1 - share))])
        return whole

    return job


def losing_failed_rollouts(rate, chance):
    """A failing rollout times out, and so has no score, with this chance."""

    def job(rng, shards):
        passed = rng.random((shards, ROLLOUTS)) < rate
        scored = passed | (rng.random(passed.shape) >= chance)
        scored[:, 0] = True
        reports = Draw(rng, scored.sum(axis=1)).report(passed[scored], rate)
        return Job(reports, at_random()(rng, None, passed), unscored=ROLLOUTS - reports.ns)

    return job


def failing_fast(scores, share, workers):
    """Worker 0 takes this share of the shards, and says 0 on each."""

    def job(rng, shards):
        whole = setup(None, scores, at_random(workers))(rng, shards)
        taken = rng.random(shards) < share
        whole.workers, whole.broken = np.where(taken, 0, whole.workers + 1), 0
        whole.reports.estimates[taken], whole.reports.precisions[taken] = 0.0, np.inf
        return whole

    return job


ALIKE = {
    "pass 50%": setup(None, pass_rates(0.5), at_random()),
    "pass 90%": setup(None, pass_rates(0.9), at_random()),
    "by task": setup(None, rates_by_task, at_random()),
    "2% of tasks hang": setup(mixed(0.98, 0.02), pass_rates(0.9, 0), at_random()),
}
FAULTS = {
    **{
        f"slowest {share:.1%} missing, {name}": losing_the_slowest(honest, share, failures_slow)
        for share in (0.005, 0.02)
        for name, honest in ALIKE.items()
    },
    "slowest 2% missing, cost is the time, no range": losing_the_slowest(
        setup(None, costs_by_task, at_random()), 0.02, lambda x: x
    ),
    **{
        f"{chance:.0%} of failed rollouts unscored": losing_failed_rollouts(0.4, chance)
        for chance in (0.05, 0.9)
    },
    **{
        f"one of {workers} workers fails {share:.0%} of the shards, {name}": failing_fast(
            scores, share, workers - 1
        )
        for name, scores in {"pass 50%": pass_rates(0.5), "by task": rates_by_task}.items()
        for share, workers in ((0.4, 600), (0.6, 600), (0.9, 600), (0.6, 16), (0.6, 3))
    },
}
SETUPS = SHOWN | HIDDEN | FAULTS
