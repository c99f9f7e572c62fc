"""The scheduler's figures, on its real logic with scripted workers in virtual time.

Run from the repository's root: python -m benchmarks.scheduling TABLE [ROUNDS] [PROCESSES]

TABLE is broken, harder, midwave, honest, false, order or fleets. A wave is 200 jobs of 2,000 shards on 600
workers with no history, and takes about a minute.
"""

import statistics
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from unittest.mock import patch

import numpy as np

import clippool
from clippool.scheduler import order
from clippool.scheduler.jobs.blocks import USUAL_SHARDS
from clippool.scheduler.messages import Scored
from clippool.scheduler.workers.reputation import SHARDS_A_DAY, Reputation
from tests.scheduler.random_fleets import check_fleet
from tests.scheduler.waves import FAMILIES, ROLLOUTS, Wave

TARGETS = "zeros", "+2 sd", "+1 sd", "x0.7", "+0.5 sd"
WAVES = {
    "broken": [Wave(fault=fault, broken=60) for fault in TARGETS],
    "midwave": [Wave(fault=fault, broken=60, breaks_at=600) for fault in TARGETS],
    "harder": [
        Wave(family=family, fault=fault, broken=60)
        for family, fault in [
            ("by task", "zeros"),
            ("by task", "x0.7"),
            ("alike at 0.1", "zeros"),
            ("groups", "x0.7"),
            ("alike", "zeros on 10%"),
            ("alike", "+0.25 sd"),
        ]
    ],
    "honest": [Wave(), *(Wave(family=family, slow=30) for family in FAMILIES if family != "alike at 0.1")],
}


def run_wave(wave):
    fleet = wave.run().fleet
    errors, covered = [], []
    for job in fleet.jobs.values():
        reports = [job.reports[shard] for shard in sorted(job.reports)]
        result = clippool.pool(
            *np.array([report.values for report in reports]).T,
            workers=[report.worker for report in reports],
            rollouts_per_shard=ROLLOUTS,
            value_range=(0, 1),
            groups={name: range(first, last + 1) for name, ((first, last),) in job.spec.groups.items()}
            if job.spec.groups
            else None,
        )
        errors.append(wave.error_in_stderrs(job, result.estimate))
        covered.append(result.interval[0] <= np.mean(wave.rates[job.id]) <= result.interval[1])
    return {
        "delays": wave.delays,
        "errors": errors,
        "covered": covered,
        "coverage": min(len(job.reports) for job in fleet.jobs.values()) / wave.shards,
        "extra": fleet.extra_rollouts,
        "redone": sum(len(job.void_before) for job in fleet.jobs.values()),
        "wrong": len(wave.wrongly_convicted),
        "finish": statistics.fmean(job.closed_at for job in fleet.jobs.values()) / fleet.now,
    }


def print_waves(waves, rounds, pool):
    print("| Shards | Fault | Shards until conviction: median, 95% | Least coverage | Bias, se ", end="")
    print("| Interval covers | Extra rollouts | Redone | Honest convicted | Finish |")
    cells = [
        [pool.submit(run_wave, replace(wave, seed=100 * row + seed)) for seed in range(rounds)]
        for row, wave in enumerate(waves)
    ]
    for wave, futures in zip(waves, cells, strict=True):
        runs = [future.result() for future in futures]
        every = {key: np.hstack([run[key] for run in runs]) for key in runs[0]}
        delays = np.quantile(every["delays"], (0.5, 0.95), method="higher") if wave.broken else ()
        print(
            f"| {wave.family}{f', {wave.slow} slow' * bool(wave.slow)} | {wave.fault} "
            f"| {', '.join(f'{each:.0f}' for each in delays)} | {every['coverage'].min():.0%} "
            f"| {every['errors'].mean():+.2f} | {every['covered'].mean():.1%} | {every['extra'].mean():.2%} "
            f"| {every['redone'].mean():.0f} | {every['wrong'].sum()} "
            f"| {every['finish'].mean():.2f} |",
            flush=True,
        )


def false_convictions(seed):
    """A day of 600 honest workers, straight into the test. Returns its convictions."""
    rng, reputation, convicted = np.random.default_rng(seed), Reputation(), 0
    workers, families = [str(number) for number in range(600)], list(FAMILIES.values())
    for _ in range(600 * SHARDS_A_DAY // USUAL_SHARDS):
        if (kind := rng.integers(len(families) + 1)) < len(families):
            scores = rng.binomial(ROLLOUTS, families[kind](rng, USUAL_SHARDS)) / ROLLOUTS
        else:
            scores = rng.lognormal(0, 2, USUAL_SHARDS)
        whose = [workers[number] for number in rng.integers(600, size=USUAL_SHARDS).tolist()]
        block = [
            Scored(0, worker, worker, (score, 1, 1))
            for worker, score in zip(whose, scores.tolist(), strict=True)
        ]
        for conviction in list(reputation.score(block, {"": 0}, lambda _: False)):
            reputation.forget(conviction.worker)
            convicted += 1
    return convicted


def equal_sharing(queue, _turn):
    queue.jobs.move_to_end(id := next(iter(queue.jobs)))
    for job in (queue.jobs[id], *queue.jobs.values()):
        yield job, True


def run_order(case):
    wave, is_equal = case
    with patch.object(order._Queue, "candidates", equal_sharing if is_equal else order._Queue.candidates):
        fleet = wave.run().fleet
    mean_s = statistics.fmean(job.closed_at for job in fleet.jobs.values())
    return mean_s, fleet.now, fleet.busy_s / (wave.workers * fleet.now), fleet.extra_rollouts


def print_order(rounds, pool):
    """Stretch is against the same wave with no slow worker and no redundancy."""
    for seed in range(rounds):
        base, lone = Wave(seed=seed, redundancy="none"), Wave(seed=seed, redundancy="none", jobs=1)
        cases = [(base, True), (base, False), (Wave(seed=seed, slow=6), False)]
        cases += [(lone, False), (Wave(seed=seed, slow=6, jobs=1), False)]
        equal, ours, slowed, one, one_slowed = pool.map(run_order, cases)
        print(
            f"mean time {ours[0] / equal[0]:.3f} of equal sharing's, slots {ours[2]:.1%} busy; with 1% slow, "
            f"stretch {slowed[0] / ours[0]:.3f} (last job {slowed[1] / ours[1]:.3f}, {slowed[3]:.2%} extra), "
            f"and {one_slowed[0] / one[0]:.3f} for a lone job",
            flush=True,
        )


def run_fleet(seed):
    fleet, kinds, troubles = check_fleet(seed)
    for trouble in troubles:
        print(f"seed {seed}: {trouble}", flush=True)
    is_named = any(kinds[int(name)] == "instant" for job in fleet.jobs.values() for name in job.unvouched)
    return Counter(
        fleets=1,
        instant="instant" in kinds,
        passed_and_named=is_named,
        late=fleet.now > 450,
        troubled=bool(troubles),
    )


def main(table, rounds=3, processes=4):
    with ProcessPoolExecutor(int(processes)) as pool:
        if table == "false":
            convicted = sum(pool.map(false_convictions, range(int(rounds))))
            print(f"{convicted} false convictions in {600 * int(rounds):,} worker-days")
        elif table == "order":
            print_order(int(rounds), pool)
        elif table == "fleets":
            print(dict(sum(pool.map(run_fleet, range(int(rounds)), chunksize=20), Counter())))
        else:
            print_waves(WAVES[table], int(rounds), pool)


if __name__ == "__main__":
    main(*sys.argv[1:])
