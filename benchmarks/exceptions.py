"""What a late or refused report costs a real cluster, beside one on time, and how long a small job waits.

python benchmarks/exceptions.py [REPORTS]
"""

import asyncio
import logging
import os
import sys
import tempfile
import time

import numpy as np
import psutil
import uvloop

from clippool.client import AsyncClient
from clippool.model.rows import report_dtype
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster
from clippool.wire.frames import LENGTH, with_length
from clippool.wire.stream import SWITCHED, Records, encode, upgrade_request

REPORTS = int(sys.argv[1]) if len(sys.argv) > 1 else 500_000
BATCH = 10_000


def rows_for(jobs, shards, estimate=0.5):
    """Each job's shards, with the jobs mixed."""
    rows = np.zeros(len(jobs) * shards, report_dtype(1))
    rows["job"] = np.tile(np.array([key_of(job) for job in jobs], np.uint64), shards)
    rows["shard"], rows["values"] = np.arange(shards).repeat(len(jobs)), (estimate, 80, 20)
    return rows


async def flood(cluster, rows):
    """On a bare stream, so that the load costs this process nothing for each row."""
    node = cluster.config.nodes[0]
    reader, writer = await asyncio.open_connection(node.host, node.port, limit=2**24)
    writer.write(upgrade_request(node.host, cluster.token))
    await reader.readexactly(len(SWITCHED))
    for at in range(0, len(rows), BATCH):
        writer.write(with_length(encode(Records(at + 1, "flood", rows[at : at + BATCH].tobytes()))))
        await reader.readexactly(LENGTH.unpack(await reader.readexactly(4))[0])
    writer.close()


async def small_jobs(client, name, waits_s):
    reporter = client.reporter("small")
    while True:
        job, started = f"small-{name}-{len(waits_s)}", time.monotonic()
        handle = await client.submit(job, shards=1, deadline_s=60)
        reporter.report(job, 0, estimate=0.5, precision=80, n=20)
        await handle.result()
        waits_s.append(time.monotonic() - started)
        await asyncio.sleep(0.1)


async def measure(cluster):
    reducers = [psutil.Process(pid) for name in cluster.names for pid in cluster.reducer_pids(name)]

    def cpu_s():
        return sum(sum(process.cpu_times()[:2]) for process in reducers)

    async with AsyncClient() as client:
        for count in 1, 200:
            shards, on_time = REPORTS // count, None
            for case in "on time", "late", "unknown job", "out of range", "malformed":
                name = f"{case.replace(' ', '-')}-{count}"
                jobs, handles = [f"{name}-{at}" for at in range(count)], []
                for job in jobs if case != "unknown job" else ():
                    spec = {"shards": shards + 1, "value_range": (0, 1), "close": "manual"}
                    handles.append(handle := await client.submit(job, deadline_s=600, **spec))
                    if case == "late":
                        await handle.cancel()
                rows = rows_for(jobs, shards, {"out of range": 7, "malformed": np.nan}.get(case, 0.5))
                await asyncio.sleep(0.5)
                waits_s, before = [], cpu_s()
                beside = asyncio.create_task(small_jobs(client, name, waits_s))
                await flood(cluster, rows)
                await asyncio.sleep(0.3)  # late rows reach the archive
                beside.cancel()
                cost_us = (cpu_s() - before) / len(rows) * 1e6
                on_time = on_time or cost_us or np.nan
                print(
                    f"{count:>3} jobs, {case:<13}{cost_us:6.2f} CPU us a report, {cost_us / on_time:4.1f}x; "
                    f"a small job took {max(waits_s, default=np.inf) * 1e3:,.0f} ms at most",
                    flush=True,
                )
                for handle in handles if case != "late" else ():
                    await handle.cancel()


if __name__ == "__main__":
    logging.disable(logging.ERROR)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, reducers=1) as cluster:
        os.environ.update(cluster.env())
        uvloop.run(measure(cluster))
