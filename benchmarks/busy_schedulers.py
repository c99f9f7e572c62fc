"""Times one team's small jobs while a lab's workers offer more scheduling than the reducers can do.

The jobs have no task, so they need only votes and a close. Every answer is checked. Beside each, it times
the submit of a large job that waits for workers. Other options go to `clippool simulate lab`.
"""

import argparse
import asyncio
import subprocess
import sys
import time
from collections import Counter

import numpy as np

import clippool
from clippool.model.errors import ClippoolError
from clippool.simulate.lab.run import cluster_in_zones

SHARDS = 20

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seconds", type=float, default=40)
parser.add_argument("--rate", type=float, default=5, help="the timed jobs a second")
parser.add_argument("--reducers", type=int, default=1, help="on each of three nodes")
parser.add_argument("--cluster-cpus", help="as taskset takes them")
options, for_lab = parser.parse_known_args()


async def run_job(number, client, reporter):
    """The submit's outcome and seconds, and the seconds from the reports to the result."""
    began, estimates = time.monotonic(), np.random.default_rng(number).binomial(20, 0.6, SHARDS) / 20
    try:
        job = await client.submit(f"timed-{number}", shards=SHARDS, deadline_s=600, value_range=(0, 1))
    except ClippoolError as error:
        return error.status, time.monotonic() - began, None
    accepted, ones = time.monotonic(), np.ones(SHARDS)
    reporter.report_many(job.id, range(SHARDS), estimates, 83, 20)
    result, expected = await job.result(), clippool.pool(estimates, 83 * ones, 20 * ones, value_range=(0, 1))
    assert len(result.counted) == SHARDS and abs(result.estimate - expected.estimate) < 1e-12
    return 201, accepted - began, time.monotonic() - accepted


async def queue_job(number, client):
    """The outcome and seconds of a large submit for a task that has no workers."""
    began = time.monotonic()
    try:
        await client.submit(
            f"queued-{number}", shards=5000, rollouts_per_shard=4, deadline_s=600, task="idle"
        )
    except ClippoolError as error:
        return error.status, time.monotonic() - began
    return 201, time.monotonic() - began


def spread(times):
    p50, p99, most = np.quantile(times or [np.nan], [0.5, 0.99, 1], method="higher")
    return f"p50 {p50:.3f} s, p99 {p99:.3f} s, at most {most:.2f} s"


async def main(cluster):
    clients = [clippool.AsyncClient(url, cluster.token) for url in cluster.urls]
    pairs = [(client, client.reporter("w")) for client in clients]
    jobs, queued, due = [], [], time.monotonic()
    for number in range(round(options.seconds * options.rate)):
        jobs.append(asyncio.create_task(run_job(number, *pairs[number % len(pairs)])))
        queued.append(asyncio.create_task(queue_job(number, clients[number % len(clients)])))
        await asyncio.sleep((due := due + 1 / options.rate) - time.monotonic())
    statuses, submits, closes = zip(*await asyncio.gather(*jobs), strict=True)
    task_statuses, task_submits = zip(*await asyncio.gather(*queued), strict=True)
    await asyncio.gather(*(client.close() for client in clients))
    print(f"Submits got {dict(Counter(statuses))}: {spread(submits)}")
    print(f"Submits with a task got {dict(Counter(task_statuses))}: {spread(task_submits)}")
    print(f"Results, all right: {spread([one for one in closes if one])}")


with cluster_in_zones(3, options.reducers, options.cluster_cpus) as cluster:
    lab = [sys.executable, "-m", "clippool", "simulate", "lab", "--keep-zone", "--drain-s", "0"]
    with subprocess.Popen([*lab, "--hold-s", str(options.seconds), *for_lab]):
        asyncio.run(main(cluster))
