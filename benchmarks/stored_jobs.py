"""Times start-up, listing and a new job, with few stored jobs and with many. Also sizes a stored result.

python benchmarks/stored_jobs.py [JOBS]
"""

import asyncio
import statistics
import sys
import tempfile
import time

import numpy as np
import uvloop

import clippool
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster
from clippool.reducer.admission import MAX_LEDGER_SHARE

SIZED_JOBS = 2000
AT_ONCE = 200
CLIENTS = 12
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


async def time_calls(cluster):
    times_s = {"list 50 jobs": [], "submit, report and read a 20-shard job": []}
    async with clippool.AsyncClient(",".join(cluster.urls), cluster.token) as client:
        for _ in range(100):
            calls = client.call("GET", "/v1/jobs?limit=50"), run_job(client, f"new-{time.time_ns()}", 20)
            for times, call in zip(times_s.values(), calls, strict=True):
                started = time.perf_counter()
                await call
                times.append(time.perf_counter() - started)
    return times_s


def measure(cluster, stored):
    starts_s = []
    for _ in range(3):
        cluster.stop(*cluster.names)
        started = time.perf_counter()
        cluster.start(*cluster.names)
        cluster.wait_healthy()
        starts_s.append(time.perf_counter() - started)
    for name, times in ({"restart all nodes": starts_s} | uvloop.run(time_calls(cluster))).items():
        spread = f"{min(times) * 1e3:,.1f} to {max(times) * 1e3:,.1f}"
        print(
            f"{stored:<24}{name:<40}{statistics.median(times) * 1e3:>8,.1f} ms  ({spread})",
            flush=True,
        )


def main(jobs):
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        uvloop.run(fill(cluster, "sized", SIZED_JOBS, 2000))
        each = settled_ledger_bytes(cluster) / SIZED_JOBS
        room = MAX_LEDGER_SHARE * Tuning().ledger_quota_bytes / each
        print(
            f"a job of 2,000 shards takes {each:,.0f} bytes of ledger, so the default quota holds {room:,.0f}"
        )
        measure(cluster, f"{SIZED_JOBS:,} stored")
        started = time.perf_counter()
        uvloop.run(fill(cluster, "small", jobs - SIZED_JOBS, 20))
        print(f"filled in {time.perf_counter() - started:.0f} s")
        measure(cluster, f"{jobs:,} just written")
        print(f"the ledger holds {settled_ledger_bytes(cluster) / 1e6:,.0f} MB")
        measure(cluster, f"{jobs:,} stored")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 100_000)
