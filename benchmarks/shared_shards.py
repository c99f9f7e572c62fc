"""Measures the estimator on shards whose rollouts came from several workers, and prints a Markdown table.

python -m benchmarks.shared_shards [WORD ...] [--trials 400] [--seed N]

Only the rows that have every word are run. Each job is compared with one that has the same first draws and
no fault. Bias is in that job's standard errors, and width is over that job's.
"""

import argparse
import os
import secrets
from dataclasses import dataclass, replace
from multiprocessing import Pool

import numpy as np
from msgspec import structs

from benchmarks.lost_draws import Job, World
from clippool.model.provenance import LostDraw, pack_ran_by


@dataclass(frozen=True)
class Fleet:
    deal: str = "random"  # see `runners`
    fault: str = "none"  # see `broken_scores`
    workers: int = 600
    broken: int = 60  # the first so many workers have the fault
    shards: int = 2000
    rollouts: int = 20
    score: str = "slow failures"
    lost: float = 0.0
    assignment: str = "unknown"
    timed: bool = True

    def __str__(self):
        more = [
            f"{name} {value}" for name, value in list(vars(self).items())[6:] if value != getattr(Fleet, name)
        ]
        fault = "sound" if self.fault == "none" else f"{self.broken} {self.fault}"
        return ", ".join([f"{self.shards} x {self.rollouts}", self.deal, f"{fault} of {self.workers}", *more])

    def runners(self, job, rng):
        """The worker of each rollout."""
        shape, index = job.scores.shape, np.arange(self.rollouts)
        owner = np.arange(self.shards)[:, None] % self.workers + 0 * index
        if self.deal == "whole":
            return owner
        if self.deal == "array":  # each worker runs one rollout of every task
            return index % self.workers + 0 * owner
        if self.deal == "pairs":  # two workers always share their shards
            return np.where(2 * index < self.rollouts, owner, self.workers - 1 - owner)
        if self.deal == "helpers":  # a fifth of the workers take only the tails of slow shards
            helpers, starts = np.arange(0, self.workers, 5), job.seconds.cumsum(axis=1) - job.seconds
            owner = np.setdiff1d(np.arange(self.workers), helpers).take(np.arange(self.shards), mode="wrap")
            is_moved = starts > np.median(job.seconds.sum(axis=1))
            return np.where(is_moved, rng.choice(helpers, (self.shards, 1)), owner[:, None])
        return rng.integers(self.workers, size=shape)  # also where each rollout has its own name, or none

    def broken_scores(self, scores, rng):
        chance = rng.random(scores.shape)
        return {
            "zeros": 0 * scores,
            "ones": 1 + 0 * scores,
            "halved": scores * (chance < 0.5),
            "faint": scores * (chance < 0.8),
            "thousandfold": 1000 * scores,
            "absurd": 1e30 + scores,
        }.get(self.fault, scores)


@dataclass
class SharedJob(Job):
    names: np.ndarray = None  # of each rollout's worker
    guilty: frozenset = frozenset()
    assignment: str = "unknown"

    @classmethod
    def on(cls, fleet, rng, means=None):
        world = World(fleet.score, shards=fleet.shards, rollouts=fleet.rollouts, lost=fleet.lost or 1e-12)
        job = Job.run(world, rng, means)
        is_broken = (runners := fleet.runners(job, rng)) < fleet.broken
        job.scores = np.where(is_broken, fleet.broken_scores(job.scores, rng), job.scores)
        if fleet.fault == "milliseconds":
            job.seconds[is_broken] *= 1000
        if fleet.fault == "made-up losses":
            age_s = float(np.quantile(job.seconds, 0.99))
            for shard, rollout in np.argwhere(is_broken).tolist():
                job.lost[shard].append(LostDraw(rollout, "preempted", age_s))
        if fleet.fault == "spot":
            _preempt(job, runners, is_broken, fleet, rng)
        if not fleet.timed:
            job.seconds[:] = np.nan
        names = np.char.add("w", runners.astype(str))
        if fleet.deal in ("sandboxes", "anonymous"):
            names = np.where(fleet.deal == "anonymous", "", np.arange(runners.size).astype(str)).reshape(
                names.shape
            )
        guilty = frozenset(names[is_broken].tolist()) if fleet.fault not in ("none", "spot") else frozenset()
        return cls(**vars(job), names=names, guilty=guilty, assignment=fleet.assignment)

    @property
    def workers(self):
        return self.names[:, 0].tolist()

    def provenance(self):
        found = []
        for plain, names in zip(super().provenance(), self.names.tolist(), strict=True):
            index = {name: at for at, name in enumerate(dict.fromkeys(names))}
            found.append(
                structs.replace(plain, others=tuple(index)[1:], ran_by=pack_ran_by(map(index.get, names)))
            )
        return found

    def pool(self, tells=True, **settings):
        return super().pool(tells, **{"assignment": self.assignment} | settings)


def _preempt(job, runners, is_spot, fleet, rng):
    """Sound workers lose a third of their draws, and the other workers run the stand-ins."""
    ages = rng.exponential(2 * job.seconds.mean(), job.seconds.shape)
    is_lost = is_spot & (ages < job.seconds)
    for shard, rollout in np.argwhere(is_lost).tolist():
        job.lost[shard].append(LostDraw(rollout, "preempted", float(ages[shard, rollout])))
    for own, again in zip((job.scores, job.seconds), job.world.draw(rng, job.means, job.speeds), strict=True):
        own[is_lost] = again[is_lost]
    runners[is_lost] = rng.integers(fleet.broken, fleet.workers, is_lost.sum())


SMALL = {"shards": 200, "rollouts": 8, "workers": 20, "broken": 1}
FLEETS = [
    *(Fleet(deal) for deal in ("whole", "random", "helpers", "pairs", "sandboxes", "anonymous")),
    *(Fleet(deal, **SMALL) for deal in ("random", "helpers", "array")),
    *(Fleet("helpers", workers=20, timed=timed) for timed in (True, False)),
    *(Fleet("helpers", workers=20, rollouts=rollouts) for rollouts in (2, 4)),
    Fleet("helpers", workers=20, score="cost", lost=0.1),
    Fleet("sandboxes", score="cost"),
    *(Fleet("random", "spot", 20, broken) for broken in (2, 10)),
    *(
        Fleet(deal, fault)
        for fault in ("zeros", "ones", "halved", "faint")
        for deal in ("whole", "random", "helpers")
    ),
    *(
        Fleet(deal, fault, **SMALL)
        for fault in ("zeros", "halved")
        for deal in ("whole", "random", "helpers")
    ),
    *(Fleet(deal, "faint", 20, 2) for deal in ("whole", "random")),
    *(Fleet(deal, "zeros", 20, 1) for deal in ("array", "pairs")),
    Fleet("pairs", "ones"),
    *(Fleet(deal, "halved", 20, 2, rollouts=2) for deal in ("whole", "random")),
    *(Fleet("random", "zeros", lost=lost, assignment="random") for lost in (0.0, 0.1)),
    *(
        Fleet(deal, fault, score="cost", assignment="random")
        for fault in ("thousandfold", "absurd")
        for deal in ("whole", "random")
    ),
    *(Fleet("sandboxes", fault, broken=6, score="cost") for fault in ("thousandfold", "absurd")),
    Fleet("sandboxes", "zeros"),
    *(
        Fleet(deal, fault, 20, 1, rollouts=rollouts, score="cost", lost=0.1)
        for fault in ("milliseconds", "made-up losses")
        for deal, rollouts in (("whole", 1), ("whole", 20), ("random", 20))
    ),
]


def measure(fleet, trials, seed):
    rows = []
    for trial in range(trials):
        job = SharedJob.on(fleet, np.random.default_rng([seed, trial, *str(fleet).encode()]))
        result, sound = job.pool(), replace(job, names=np.full_like(job.names, "")).fault_free()
        named = set(result.suspect_workers)
        rows.append(
            [
                (result.estimate - sound.estimate) / sound.stderr,
                result.interval[0] <= job.world.truth <= result.interval[1],
                len(named & job.guilty) / max(len(job.guilty), 1),
                bool(named - job.guilty),
                np.ptp(result.interval) / np.ptp(sound.interval),
                (result.clip_bound or np.inf) / sound.stderr,
            ]
        )
    return *np.mean(rows, axis=0)[:4], *np.median(rows, axis=0)[4:]


def _row(arguments):
    return "| {} | {:.2f} | {:.1%} | {:.0%} | {:.1%} | {:.3g} | {:.3g} |".format(
        arguments[0], *measure(*arguments)
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    options = parser.parse_args()
    fleets = [fleet for fleet in FLEETS if all(word in str(fleet) for word in options.words)]
    print(f"Seed {options.seed}, {options.trials:,} jobs a row.\n")
    print(
        "| Jobs | Bias | Covers | Broken workers named | Jobs that name a sound one | Width | `clip_bound` |"
    )
    print("|---" * 7 + "|")
    with Pool(len(os.sched_getaffinity(0))) as processes:
        for row in processes.imap(_row, [(fleet, options.trials, options.seed) for fleet in fleets]):
            print(row, flush=True)


if __name__ == "__main__":
    main()
