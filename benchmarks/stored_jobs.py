"""Times start-up, listing and a new job, with few stored jobs and with many.

Two clusters take turns, so they share any noise. Also sizes a stored result, and times the copy
to a node that has lost its disk.

python benchmarks/stored_jobs.py [JOBS]
"""

import asyncio
import statistics
import sys
import tempfile
import time
from collections import defaultdict

import numpy as np
import uvloop
from clippool.reducer.admission import MAX_LEDGER_SHARE

import clippool
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster

SIZED_JOBS = 2000
AT_ONCE = 200
CLIENTS = 12
RESTARTS = 3
CALLS = 300
SETTLE_S = 20  # the ledger drops the history of the fill, and reducers read its new size


async def run_job(client, name, shards):
    passes = np.random.default_rng().binomial(20, 0.3, shards) / 20
    with np.errstate(divide="ignore"):
        precisions = 19 / (passes * (1 - passes))
    job = await client.submit(name, shards=shards, deadline_s=600, rollouts_per_shard=20, value_range=(0, 1))
    async with client.reporter("w") as reporter:
        reporter.report_many(name, np.arange(shards), passes, precisions, 20)
    await job.result(timeout=600)


async def fill(cluster, prefix, jobs, shards):
    clients = [clippool.AsyncClient(",".join(cluster.urls), cluster.token) for _ in range(CLIENTS)]

    async def lane(first):
        for job in range(first, jobs, AT_ONCE):
            await run_job(clients[first % CLIENTS], f"{prefix}-{job}", shards)

    await asyncio.gather(*map(lane, range(AT_ONCE)))
    await asyncio.gather(*(client.close() for client in clients))


def settled_ledger_bytes(cluster):
    time.sleep(SETTLE_S)
    with clippool.Client(cluster.urls, cluster.token) as client:
        return client.cluster().ledger_bytes


async def time_calls(clusters, times_s):
    clients = {jobs: clippool.AsyncClient(each.urls, each.token) for jobs, each in clusters.items()}
    for _ in range(CALLS):
        for jobs, client in clients.items():
            calls = {
                "list 50 jobs": client.call("GET", "/v1/jobs?limit=50"),
                "submit, report and read a 20-shard job": run_job(client, f"new-{time.time_ns()}", 20),
            }
            for name, call in calls.items():
                started = time.perf_counter()
                await call
                times_s[name, jobs].append(time.perf_counter() - started)
    await asyncio.gather(*(client.close() for client in clients.values()))


def measure(clusters):
    times_s = defaultdict(list)
    for _ in range(RESTARTS):
        for jobs, cluster in clusters.items():
            cluster.stop(*cluster.names)
            started = time.perf_counter()
            cluster.start(*cluster.names)
            cluster.wait_healthy()
            times_s["restart all nodes", jobs].append(time.perf_counter() - started)
    uvloop.run(time_calls(clusters, times_s))
    for (name, jobs), times in sorted(times_s.items()):
        spread = f"{min(times) * 1e3:,.1f} to {max(times) * 1e3:,.1f}"
        print(
            f"  {name:<40}{jobs:>9,} jobs{statistics.median(times) * 1e3:>9,.1f} ms  ({spread})", flush=True
        )


def time_refill(cluster, jobs):
    cluster.wipe(name := cluster.names[0])
    started = time.perf_counter()
    cluster.start(name)
    cluster.wait_healthy(timeout_s=jobs)
    print(f"a node with an empty disk is well after {time.perf_counter() - started:.1f} s")


def main(jobs):
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(f"{folder}/few") as few,
        LocalCluster(f"{folder}/many") as many,
    ):
        for cluster in few, many:
            uvloop.run(fill(cluster, "sized", SIZED_JOBS, 2000))
        each = settled_ledger_bytes(few) / SIZED_JOBS
        room = MAX_LEDGER_SHARE * Tuning().ledger_quota_bytes / each
        print(f"a job of 2,000 shards takes {each:,.0f} bytes of ledger; the default quota holds {room:,.0f}")
        started = time.perf_counter()
        uvloop.run(fill(many, "small", jobs - SIZED_JOBS, 20))
        print(f"straight after a fill of {time.perf_counter() - started:.0f} s:")
        measure({jobs: many, SIZED_JOBS: few})
        print(f"settled, at {settled_ledger_bytes(many) / 1e6:,.0f} MB of ledger:")
        measure({jobs: many, SIZED_JOBS: few})
        time_refill(many, jobs)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 100_000)
