"""Times the paths beside the main one: pooling, cluster start, the command's start-up, and reporting.

python benchmarks/small_paths.py [--scale 1] [--reducers N]
"""

import argparse
import asyncio
import os
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import uvloop

import clippool
from clippool.model.report import PACKED
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster

SPEC = {"shards": 1_000_000, "deadline_s": 3600, "close": "manual"}
CLIENTS = 100
BATCHES_PER_S = 20
LOAD_S = 5

parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("--scale", type=float, default=1, help="0.1 makes a tenth of the runs and calls")
parser.add_argument("--reducers", type=int, help="of each node")
options = parser.parse_args()


def scaled(count):
    return max(round(count * options.scale), 1)


def show(name, times_s):
    median, p99, low, high = np.median(times_s), np.quantile(times_s, 0.99), min(times_s), max(times_s)
    scale, unit = (1e6, "us") if median < 2e-4 else (1e3, "ms")
    tail = f"p99 {p99 * scale:,.2f}, " if len(times_s) >= 100 else ""
    spread = f"{tail}range {low * scale:,.2f} to {high * scale:,.2f}, {len(times_s):,} runs"
    print(f"{name:<52}{median * scale:>10,.2f} {unit}  ({spread})", flush=True)


def timed(call):
    started = time.perf_counter()
    call()
    return time.perf_counter() - started


def time_pooling():
    rng = np.random.default_rng()
    for reports, runs in ((2_000, scaled(500)), (scaled(1_000_000), scaled(5))):
        estimates = rng.binomial(20, 0.3, reports) / 20
        with np.errstate(divide="ignore"):
            precisions = 19 / (estimates * (1 - estimates))
        pool = partial(clippool.pool, estimates, precisions, 20, rollouts_per_shard=20, value_range=(0, 1))
        pool()
        show(f"clippool.pool, {reports:,} reports", [timed(pool) for _ in range(runs)])
        pool = partial(pool, workers=[f"worker-{at}" for at in rng.integers(600, size=reports)])
        show("the same, with 600 workers' names", [timed(pool) for _ in range(runs)])


def time_cluster_start(folder):
    times_s = []
    for run in range(scaled(3)):
        started = time.perf_counter()
        with LocalCluster(folder / f"start-{run}", reducers=options.reducers):
            times_s.append(time.perf_counter() - started)
    show("three new nodes, until healthy", times_s)


def time_command(cluster):
    for arguments in (["--version"], ["--help"], ["status", "reported"]):
        command = [Path(sys.executable).with_name("clippool"), *arguments]
        run = partial(
            subprocess.run, command, env=os.environ | cluster.env(), capture_output=True, check=True
        )
        run()
        show(f"clippool {arguments[0]}, start to exit", [timed(run) for _ in range(scaled(15))])


def time_reporting(reporter, name, calls, gap_s=0.0):
    times_s = []
    for shard in range(scaled(calls)):
        times_s.append(timed(partial(reporter.report, "reported", shard, 0.35, 83.5, 20)))
        if gap_s:
            time.sleep(gap_s)
    show(f"Reporter.report, {name}", times_s)


async def time_batches(cluster):
    """Many clients in one process, each sending three rows at a time, as the load generator does."""
    clients = [clippool.AsyncClient(cluster.urls, cluster.token) for _ in range(CLIENTS)]
    await asyncio.gather(*(client.connect() for client in clients))
    sent_at, waits_s = {}, []

    def on_receipt(rows, refused):
        waits_s.append(time.perf_counter() - sent_at.pop(rows[: PACKED.size]))

    reporters = [client.reporter(on_receipt=on_receipt) for client in clients]
    count = scaled(CLIENTS * BATCHES_PER_S * LOAD_S)
    rows = [PACKED.pack(key_of("batched"), shard, 0, 0.35, 83.5, 20) for shard in range(3 * count)]
    started, cpu_s = time.perf_counter(), time.process_time()
    for at in range(count):
        if (early_s := started + at / (CLIENTS * BATCHES_PER_S) - time.perf_counter()) > 0.001:
            await asyncio.sleep(early_s)
        sent_at[rows[3 * at]] = time.perf_counter()
        reporters[at % CLIENTS].report_rows(b"".join(rows[3 * at : 3 * at + 3]))
    await asyncio.gather(*(client.close() for client in clients))
    cpu_s = time.process_time() - cpu_s
    show(f"{CLIENTS} clients, {BATCHES_PER_S} batches a second each, until saved", waits_s)
    print(f"{'  client CPU a batch, with system calls':<52}{cpu_s / count * 1e6:>10,.2f} us")


def main(folder):
    # An installed package has its bytecode compiled, so a checkout is timed with it too.
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    os.environ["PYTHONPYCACHEPREFIX"] = str(folder / "bytecode")
    print(f"{len(os.sched_getaffinity(0))} cores, Python {sys.version.split()[0]}; medians")
    time_pooling()
    with (
        LocalCluster(folder / "cluster", reducers=options.reducers) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        for job in ("reported", "batched"):
            client.submit(job, **SPEC)
        time_command(cluster)
        with client.reporter() as reporter:
            time_reporting(reporter, "back to back", 200_000)
            time_reporting(reporter, "10 ms apart", 300, gap_s=0.01)
            cluster.pause(*cluster.names)
            time_reporting(reporter, "every node paused", 200_000)
            cluster.resume(*cluster.names)
        with client.reporter(spool=folder / "spool") as reporter:
            time_reporting(reporter, "back to back, with a spool", 200_000)
        uvloop.run(time_batches(cluster))
    time_cluster_start(folder)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
