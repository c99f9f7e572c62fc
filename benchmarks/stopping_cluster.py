"""What stopping saves, and how often it errs, on a running three-node cluster with 600 simulated workers.

    python -m benchmarks.stopping_cluster [--waves 5] [--jobs 20] [--only REGEX] [--public FOLDER]

The cases are those of `stopping.py`. Only the shard function is a stand-in: it sleeps, and gives their
scores. Each wave is `--jobs` at once on a new fleet, so that its liars have no record. The workers count
every rollout that they begin. Each result is also recomputed with `verify`.
"""

import argparse
import math
import re
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, closing
from functools import lru_cache
from pathlib import Path

import numpy as np

from benchmarks.stopping import LIARS, SHARDS, cases, fields_of, is_missed, times_of
from clippool.analysis.audit import verify
from clippool.client import Client
from clippool.client.transport.address import Access
from clippool.node.local import LocalCluster
from clippool.simulate.lab.load import until_told
from clippool.simulate.lab.shape import SETTLE_S
from clippool.simulate.processes import Child, allow_many_connections
from clippool.simulate.worker import SimulatedWorker
from clippool.wire.work import WorkerInfo

PROCESSES = 2
PASS_S = 0.4  # the median time of a shard whose rollouts all pass
DRAIN_S = 3  # after the last result, so that the work in flight is counted


@lru_cache(maxsize=200)
def drawn(case, seed):
    """A job's tasks, and their seconds. The team and each process of workers draw the same."""
    _, make, given, fleet = case
    tasks = make(rng := np.random.default_rng(seed), *given)
    return tasks, PASS_S * times_of(rng, tasks, fleet)


class CaseRollouts:
    """One worker's. A shard's passes come first, and its rollouts share its time equally."""

    def __init__(self, case, is_liar):
        self.begun, self._case, self._is_liar = 0, case, is_liar

    def begin(self, brief, grant, at):
        (tasks, seconds), fleet = drawn(self._case, brief.seed), self._case[-1]
        shard, index = divmod(grant.rollout, brief.per_shard)
        score, length_s = tasks.scores[shard], seconds[shard]
        if self._is_liar:
            score, length_s = fleet.lie, length_s * fleet.pace
        self.begun += 1
        return float(index < round(score * tasks.n)), at + float(length_s / tasks.n)

    def end(self, brief, grant, at):
        return ""

    def stop(self, brief, grant, at):
        pass


async def run_workers(parent, access, case, task, numbers):
    """Until the parent speaks. Returns how many rollouts they began."""
    liars = LIARS * (case[-1].lie is not None)
    rollouts = {at: CaseRollouts(case, at < liars) for at in numbers}
    infos = {at: WorkerInfo(f"w{at}-{task.partition(':')[2]}", task, f"z{at}", run_id="1") for at in numbers}
    parent.send("ready")
    await until_told(
        parent, (SimulatedWorker(access, infos[at], rollouts[at], "generator").run() for at in numbers)
    )
    return sum(one.begun for one in rollouts.values())


def goal_of(client, tasks, seed):
    if tasks.old is None:
        return {"half_width": tasks.goal.half_width}
    old = client.submit(f"old-{seed}", deadline_s=900, own_scores=True, **fields_of(tasks))
    with client.reporter() as reporter:
        reporter.report_many(old.id, np.arange(SHARDS), tasks.old, None, tasks.n)
    old.result()
    return {"baseline": old.id, "margin": tasks.goal.margin}


def run_wave(cluster, client, case, seeds):
    fleet, task, counts = case[-1], f"wave:{seeds[0]}", Counter()
    of_seed = {seed: drawn(case, seed)[0] for seed in seeds}
    specs = [
        {"task": task, "seed": seed, "stop": goal_of(client, tasks, seed), **fields_of(tasks)}
        for seed, tasks in of_seed.items()
    ]
    access = Access.of(cluster.urls, cluster.token, None)
    with ExitStack() as stack:
        shares = (range(first, fleet.workers, PROCESSES) for first in range(PROCESSES))
        children = [
            stack.enter_context(closing(Child(run_workers, access, case, task, one))) for one in shares
        ]
        for child in children:
            child.receive()
        time.sleep(SETTLE_S)
        jobs = [client.submit(f"job-{spec['seed']}", deadline_s=3600, **spec) for spec in specs]
        results = [job.result() for job in jobs]
        time.sleep(DRAIN_S)
        for child in children:
            child.pipe.send("stop")
            counts["paid"] += child.receive()
    for tasks, job, result in zip(of_seed.values(), jobs, results, strict=True):
        truth, margin = tasks.truth, tasks.goal.margin
        is_true = {"better": truth > 0, "worse": truth < 0, "within": abs(truth) < margin}
        counts["missed"] += is_missed(tasks, result)
        counts["false"] += not is_true.get(result.stop.outcome, True)
        counts["met"] += result.stop.outcome != "unmet"
        counts["unverified"] += not verify(job.status(), job.reports()).matches
        counts["told"] += result.rollouts_run
        counts["planned"] += SHARDS * tasks.n
    return counts


def wilson(count, of, z=1.96):
    """A 95% interval for a binomial rate."""
    middle, half = count + z * z / 2, z * math.sqrt(count * (of - count) / of + z * z / 4)
    return max(middle - half, 0) / (of + z * z), (middle + half) / (of + z * z)


def row_of(counts, jobs):
    low, high = wilson(counts["missed"], jobs)
    return (
        f"{jobs} | {counts['missed']}: {counts['missed'] / jobs:.1%} ({low:.1%} to {high:.1%}) | "
        f"{counts['false']} | {1 - counts['paid'] / counts['planned']:.1%} | {counts['met'] / jobs:.0%} | "
        f"{counts['told'] / counts['paid']:.1%} | {counts['unverified']}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--waves", type=int, default=5)
    parser.add_argument("--jobs", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--only", default="")
    parser.add_argument("--public", type=Path)
    options = parser.parse_args()
    allow_many_connections()
    jobs = options.waves * options.jobs
    print("| Case | Jobs | Intervals missed | False verdicts | Rollouts saved | Goal met |", end="")
    print(" `rollouts_run` of those paid | Failed `verify` |\n" + "|---" * 8 + "|")
    for at, case in enumerate(cases(options.public)):
        name, *_, fleet = case
        # The others model a team's own scheduler.
        if not (fleet.assignment == "random" and fleet.is_capped and re.search(options.only, name)):
            continue
        seeds, counts = range((options.seed * 1000 + at) * 10**6, 2**53)[:jobs], Counter()
        with (
            tempfile.TemporaryDirectory() as folder,
            LocalCluster(folder, reducers=1) as cluster,
            Client(cluster.urls, cluster.token) as client,
        ):
            for wave in range(options.waves):
                counts += run_wave(cluster, client, case, seeds[wave :: options.waves])
        print(f"| {name} | {row_of(counts, jobs)} |", flush=True)


if __name__ == "__main__":
    main()
