"""Rules for when to back a shard up, on the real scheduler with scripted workers in virtual time.

It needs the scheduler of release 0.9.0. Run from its root: python -m experiments.hedge_rules [ROUNDS]

600 workers and 2,000 shards of 20 rollouts. Each cell is the mean stretch and the extra rollouts.
"""

import random
import sys
from contextlib import nullcontext
from statistics import fmean
from unittest.mock import patch

from clippool.scheduler import hedging
from tests.scheduler.fleet import OneJob

WORKERS, SHARDS, ROLLOUTS = 600, 2000, 20


def overdue(shard, paces, _lateness, now):
    """Speculative execution with no sight of progress: one backup at 1.5 times the typical shard."""
    return shard.backups == 0 and now - shard.live[0].started_at > 1.5 * paces.shard_s > 0


def race_to_the_end(*_):
    return False


RULES = {
    "every last shard": {"needs_backup": lambda shard, *_: shard.backups == 0, "has_lost": race_to_the_end},
    "overdue": {"needs_backup": overdue, "has_lost": race_to_the_end},
    "lagging": {"has_lost": race_to_the_end},
    "lagging, loser stops (ours)": {},
}

# name: (the share of workers that are slow, whether they turn slow only late, a rollout's relative length)
CASES = {
    "1% slow": (0.01, False, lambda draw, shard: draw.choice([0.5, 1.5])),
    "1% turn slow late": (0.01, True, lambda draw, shard: draw.choice([0.5, 1.5])),
    "20% slow": (0.2, False, lambda draw, shard: draw.choice([0.5, 1.5])),
    "1% slow, 10% of shards 5x": (0.01, False, lambda draw, shard: 5 if shard % 10 == 0 else 1),
    "1% slow, lognormal 1.5": (0.01, False, lambda draw, shard: draw.lognormvariate(-1.125, 1.5)),
}


def run(case, seed, faulty):
    share, late, length = CASES[case]
    draw = random.Random(seed)
    lengths = [[0.1 * length(draw, shard) for _ in range(ROLLOUTS)] for shard in range(SHARDS)]
    slow = draw.sample(range(WORKERS), round(share * WORKERS) * faulty)
    slow_from = {worker: draw.uniform(4, 6.5) * late for worker in slow}

    def rollout_s(worker, shard, step):
        return lengths[shard][step] * (20 if fleet.now >= slow_from.get(worker, 1e9) else 1)

    fleet = OneJob(WORKERS, rollout_s, shards=SHARDS, redundancy="hedge" if faulty else "none")
    return fleet.run()


def main(rounds=5):
    print("| case | " + " | ".join(RULES) + " |")
    for case in CASES:
        bases, cells = [run(case, seed, False).now for seed in range(rounds)], []
        for rule in RULES.values():
            with patch.multiple(hedging, **rule) if rule else nullcontext():
                fleets = [run(case, seed, True) for seed in range(rounds)]
            stretch = fmean(fleet.now / base for fleet, base in zip(fleets, bases, strict=True))
            cells.append(f"{stretch:.2f}, {fmean(fleet.extra_rollouts for fleet in fleets):.1%}")
        print(f"| {case} | " + " | ".join(cells) + " |", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
