"""What stopping saves, and how often it errs, on a running three-node cluster with 600 real workers.

    python -m benchmarks.stopping_cluster [--waves 10] [--only TEXT]

Only the shard function is a stand-in: it sleeps, and gives the scores of `stopping.py`. Each wave is ten jobs
at once on a new fleet, so that its six liars have no record. The workers count every rollout that they begin.
"""

import argparse
import asyncio
import math
import random
import tempfile
import time
from collections import Counter
from functools import lru_cache

import numpy as np

from benchmarks.stopping import LIARS, ROLLOUTS, SHARDS, WORKERS, differing, paired
from clippool.client import Client
from clippool.model.report import summarize
from clippool.node.local import LocalCluster
from clippool.simulate.processes import allow_many_connections
from clippool.simulate.stragglers import running
from clippool.simulate.stragglers_fleet import Part, SleepingSlot, Troupe
from clippool.wire.work import Record
from clippool.worker.slots import Outcome

JOBS, SHARD_S = 10, 0.8
SPEC = {"shards": SHARDS, "rollouts_per_shard": ROLLOUTS, "value_range": (0, 1), "deadline_s": 900}
# The gain over the baseline (None: stop at a width), what liars report, and their share of an honest time.
CASES = {
    "honest, to ±0.03": (None, None, 1),
    "honest, gain of 0.05": (0.05, None, 1),
    "honest, no change": (0.0, None, 1),
    "instant liars, to ±0.03": (None, 1, 0),
    "instant liars, gain of 0.05": (0.05, 0, 0),
    "instant liars, no change": (0.0, 1, 0),
    "quick liars, no change": (0.0, 1, 0.25),
    "liars at the usual speed, no change": (0.0, 1, 1),
}


@lru_cache(maxsize=4 * JOBS)
def tasks_of(case, seed):
    rng, gain = np.random.default_rng(seed), CASES[case][0]
    return differing(rng) if gain is None else paired(rng, gain)


def record_of(score):
    passes = round(score * ROLLOUTS)
    estimate, precision, n = summarize([1] * passes + [0] * (ROLLOUTS - passes))
    return Record(estimate, precision if precision < math.inf else None, n)


class Slot(SleepingSlot):
    def __init__(self, troupe, part, spent):
        super().__init__(troupe, part, spent)
        self._case = troupe.task.partition(":")[0]
        self._is_liar = part.name.startswith("liar")

    async def run(self, task, assignment):
        score = tasks_of(self._case, assignment.seed).scores[assignment.shard]
        length_s = (
            SHARD_S * (1.5 - score) * random.lognormvariate(0, 0.3)
        )  # failing takes three times as long
        if self._is_liar:
            _, score, share = CASES[self._case]
            length_s *= share
        start = time.monotonic()
        self._ends = [start + length_s * (at + 1) / ROLLOUTS for at in range(ROLLOUTS)]
        try:
            await asyncio.sleep(length_s)
            self._ends = [0] * ROLLOUTS
        finally:
            self._spent.rollouts += min(self.steps + 1, ROLLOUTS)
        return Outcome(record_of(score))


def submit(client, case, task, seed):
    tasks, name = tasks_of(case, seed), f"job-{seed}"
    if tasks.old is None:
        return client.submit(name, task=task, seed=seed, stop={"half_width": tasks.goal.half_width}, **SPEC)
    old = client.submit(f"{name}-old", own_scores=True, **SPEC)
    with client.reporter() as reporter:
        reporter.report_many(old.id, np.arange(SHARDS), tasks.old, None, ROLLOUTS)
    old.result()
    stop = {"baseline": old.id, "margin": tasks.goal.margin}
    return client.submit(name, task=task, seed=seed, stop=stop, **SPEC)


def run_wave(cluster, client, case, wave):
    liars, task = LIARS * (CASES[case][1] is not None), f"{case}:{wave}"
    parts = [Part(f"{'liar' if at < liars else 'w'}{at}-{wave}", f"z{at}") for at in range(WORKERS)]
    seeds, counts = range(wave * JOBS, (wave + 1) * JOBS), Counter()
    with running(Troupe(cluster.urls, cluster.token, task, parts, 0, 0, True, Slot), WORKERS // 2) as spent:
        results = [job.result() for job in [submit(client, case, task, seed) for seed in seeds]]
        time.sleep(4 * SHARD_S)  # so that the work in flight is counted
    for seed, result in zip(seeds, results, strict=True):
        truth, stop = tasks_of(case, seed).truth, result.stop
        low, high = stop.interval or result.interval
        is_true = {"better": truth > 0, "worse": truth < 0, "within": abs(truth) < 0.02}
        counts["misses"] += not low <= truth <= high
        counts["false verdicts"] += not is_true.get(stop.outcome, True)
        counts["unmet"] += stop.outcome == "unmet"
        counts["rollouts_run"] += result.rollouts_run
    counts["paid"] = spent.rollouts
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--waves", type=int, default=10)
    parser.add_argument("--only", default="")
    arguments = parser.parse_args()
    allow_many_connections()
    for case in (case for case in CASES if arguments.only in case):
        with (
            tempfile.TemporaryDirectory() as folder,
            LocalCluster(folder, reducers=1) as cluster,
            Client(cluster.urls, cluster.token) as client,
        ):
            counts = sum(
                (run_wave(cluster, client, case, wave) for wave in range(arguments.waves)), Counter()
            )
        jobs = arguments.waves * JOBS
        print(
            f"{case}: {jobs} jobs saved {1 - counts['paid'] / (jobs * SHARDS * ROLLOUTS):.1%}, with",
            ", ".join(f"{counts[name]} {name}" for name in ("misses", "false verdicts", "unmet")),
            f"(rollouts_run had {counts['rollouts_run'] / counts['paid']:.2%} of what was paid)",
            flush=True,
        )


if __name__ == "__main__":
    main()
