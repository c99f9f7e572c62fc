"""Times jobs from submit to result while one node runs for only a share of the time. Every answer is checked.

The node is stopped and continued with signals, as a CPU quota would, at each of the given periods in turn.
"""

import argparse
import asyncio
import os
import signal
import tempfile
import time

import numpy as np

import clippool
from clippool.node.local import LocalCluster

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--share", type=float, default=0.05)
parser.add_argument("--periods", type=float, nargs="+", default=[0.1, 0.5, 1])
parser.add_argument("--seconds", type=float, default=20, help="for each period")
parser.add_argument("--rate", type=float, default=20, help="jobs a second")
parser.add_argument("--shards", type=int, default=2000)
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--reducers", type=int, default=1)
parser.add_argument("--slow", default="n3")
parser.add_argument("--seed", type=int, default=0)
options = parser.parse_args()


def throttle(pids):
    for period_s in options.periods:
        for _ in range(round(options.seconds / period_s)):
            for number, share in (signal.SIGSTOP, 1 - options.share), (signal.SIGCONT, options.share):
                for pid in pids:
                    os.kill(pid, number)
                time.sleep(share * period_s)


def estimates_of(number):
    return np.random.default_rng([options.seed, number]).binomial(20, 0.6, options.shards) / 20


async def run_job(number, client, reporter, due):
    job = await client.submit(f"job-{number}", shards=options.shards, deadline_s=600, value_range=(0, 1))
    reporter.report_many(job.id, range(options.shards), estimates_of(number), 83, 20)
    result = await job.result()
    return time.monotonic() - due, result


async def main(cluster):
    clients = [clippool.AsyncClient(cluster.urls, cluster.token, timeout=120) for _ in cluster.urls]
    pairs = [(client, client.reporter("w")) for client in clients]
    await asyncio.gather(*(client.connect() for client in clients))
    throttling = asyncio.create_task(asyncio.to_thread(throttle, cluster.pids(options.slow)))
    jobs, due = [], time.monotonic()
    while not throttling.done():
        jobs.append(asyncio.create_task(run_job(len(jobs), *pairs[len(jobs) % len(pairs)], due)))
        await asyncio.sleep((due := due + 1 / options.rate) - time.monotonic())
    times, results = zip(*await asyncio.gather(*jobs), strict=True)
    await asyncio.gather(*(client.close() for client in clients))
    for number, result in enumerate(results):
        ones = np.ones(options.shards)
        expected = clippool.pool(estimates_of(number), 83 * ones, 20 * ones, value_range=(0, 1))
        assert len(result.counted) == options.shards and abs(result.estimate - expected.estimate) < 1e-12
    p50, p99, most = np.quantile(times, [0.5, 0.99, 1], method="higher")
    late = [round(at / options.rate, 1) for at, took_s in enumerate(times) if took_s > 0.5]
    print(f"{len(times)} jobs, all right: p50 {p50:.3f} s, p99 {p99:.3f} s, at most {most:.2f} s")
    print(f"{len(late)} took over 0.5 s. The first of them began at these seconds: {late[:40]}")


with (
    tempfile.TemporaryDirectory() as folder,
    LocalCluster(f"{folder}/cluster", options.nodes, options.reducers) as cluster,
):
    asyncio.run(main(cluster))
