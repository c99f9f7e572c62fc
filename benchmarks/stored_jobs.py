"""Times a real cluster with few stored jobs and with many: calls, restarts, an empty disk, and backups.

python benchmarks/stored_jobs.py calls [JOBS] [--archive FOLDER]
python benchmarks/stored_jobs.py empty-disk [JOBS] [--archive FOLDER]
python benchmarks/stored_jobs.py backup [JOBS] [--shards N]

The jobs are written straight into the archives of three stopped nodes, each with one reducer, which so holds
them all. Only those of `backup` have their reports. `--archive` is filled once, and used again.
"""

import argparse
import asyncio
import contextlib
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil
import uvloop
from one_archive import closed_of, fill, numbered, open_archive, reports_of

import clippool
from clippool.node.local import LocalCluster

FEW_JOBS = 2000
CALLS = 300
LONG_AGO_MS = 10**12
CALM_S = 10


async def write_archive(folder, jobs, shards=None):
    archive = open_archive(folder)
    if shards:
        reports, now_ms = reports_of(shards), time.time_ns() // 10**6
        template = closed_of(reports)
        for first in range(0, jobs, 500):
            numbers = range(first, min(first + 500, jobs))
            await archive.put([(*numbered(template, n, now_ms - jobs + n), reports) for n in numbers])
    else:
        await fill(archive, jobs, LONG_AGO_MS)
    archive.close()


def copy_file(source, target):
    """Full segments never change, so the nodes can share them."""
    is_full = Path(source).with_suffix(".table").exists()
    (os.link if is_full else shutil.copy)(source, target)


@contextlib.contextmanager
def cluster_with(folder, archive):
    with LocalCluster(folder, reducers=1) as cluster:
        cluster.stop(*cluster.names)
        for name in cluster.names:
            shutil.rmtree(target := cluster.data_dir(name) / "reducer-0" / "archive")
            shutil.copytree(archive, target, copy_function=copy_file)
        cluster.start(*cluster.names)
        cluster.wait_healthy(timeout_s=600)
        yield cluster


async def run_job(client):
    job = await client.submit(f"new-{time.time_ns()}", shards=20, deadline_s=600)
    async with client.reporter("w") as reporter:
        reporter.report_many(job.id, np.arange(20), np.linspace(0.2, 0.4, 20), 90, 20)
    await job.result(timeout=600)


async def time_calls(clusters, times_s):
    """The clusters take turns, so they share any noise."""
    clients = {jobs: clippool.AsyncClient(each.urls, each.token) for jobs, each in clusters.items()}
    for turn in range(CALLS):
        for jobs, client in clients.items():
            calls = {
                "list 50 jobs": client.call("GET", "/v1/jobs?limit=50"),
                "read an old result": client.call("GET", f"/v1/jobs/job-{turn * jobs // CALLS:09}"),
                "submit, report and read a 20-shard job": run_job(client),
            }
            if turn % 30 == 0:
                calls["find the oldest by label"] = client.call("GET", "/v1/jobs?label=run=job-000000000")
            for name, call in calls.items():
                began = time.perf_counter()
                await call
                times_s[name, jobs].append(time.perf_counter() - began)
    await asyncio.gather(*(client.close() for client in clients.values()))


def time_start(cluster, *names):
    began = time.perf_counter()
    cluster.start(*names)
    cluster.wait_healthy(timeout_s=3600)
    return time.perf_counter() - began


def peak_memory_mb(cluster, name):
    [pid] = cluster.reducer_pids(name)
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1e3


def calls(folder, asked):
    uvloop.run(write_archive(folder / "few", FEW_JOBS))
    with cluster_with(folder / "a", folder / "few") as few, cluster_with(folder / "b", asked.archive) as many:
        clusters, times_s = {FEW_JOBS: few, asked.jobs: many}, defaultdict(list)
        for _ in range(asked.runs):
            for jobs, cluster in clusters.items():
                for name, nodes in ("restart one node", ["n1"]), ("restart all nodes", cluster.names):
                    cluster.stop(*nodes)
                    times_s[name, jobs].append(time_start(cluster, *nodes))
        uvloop.run(time_calls(clusters, times_s))
        for (name, jobs), times in sorted(times_s.items()):
            spread = f"{min(times) * 1e3:,.1f} to {max(times) * 1e3:,.1f}"
            print(f"{name:<40}{jobs:>11,} jobs{statistics.median(times) * 1e3:>9,.1f} ms  ({spread})")
        for jobs, cluster in clusters.items():
            print(
                f"{'peak memory of a reducer':<40}{jobs:>11,} jobs{peak_memory_mb(cluster, 'n1'):>9,.0f} MB"
            )


def empty_disk(folder, asked):
    with cluster_with(folder / "a", asked.archive) as cluster:
        for _ in range(asked.runs):
            cluster.wipe("n1")
            took_s, cpu = time_start(cluster, "n1"), psutil.Process(cluster.reducer_pids("n1")[0]).cpu_times()
            print(
                f"{asked.jobs:,} jobs: an empty disk is well after {took_s:.1f} s, with "
                f"{cpu.user + cpu.system:.1f} s of CPU and {peak_memory_mb(cluster, 'n1'):.0f} MB",
                flush=True,
            )


async def time_jobs(cluster, goes_on):
    times_ms = []
    async with clippool.AsyncClient(cluster.urls, cluster.token) as client:
        waiting = await client.submit(f"open-{time.time_ns()}", shards=1, deadline_s=3600)
        while goes_on():
            began = time.perf_counter()
            await run_job(client)
            times_ms.append((time.perf_counter() - began) * 1e3)
        await waiting.cancel()
    return f"a job takes {np.median(times_ms):.1f} ms, p99 {np.quantile(times_ms, 0.99):.1f} ms"


def time_verb(cluster, verb, file):
    calm_until = time.monotonic() + CALM_S
    print(f"before: {uvloop.run(time_jobs(cluster, lambda: time.monotonic() < calm_until))}")
    began = time.perf_counter()
    command = [sys.executable, "-m", "clippool", "cluster", verb, cluster.dir, file]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as running:
        meanwhile = uvloop.run(time_jobs(cluster, lambda: running.poll() is None))
    assert running.returncode == 0
    print(
        f"{verb} of {file.stat().st_size / 1e6:,.0f} MB: {time.perf_counter() - began:.1f} s; {meanwhile}",
        flush=True,
    )


def backup(folder, asked):
    with cluster_with(folder / "a", asked.archive) as cluster:
        time_verb(cluster, "backup", folder / "backup.db")
    with LocalCluster(folder / "b", reducers=1) as cluster:
        time_verb(cluster, "restore", folder / "backup.db")


def main():
    measures = {"calls": calls, "empty-disk": empty_disk, "backup": backup}
    parser = argparse.ArgumentParser()
    parser.add_argument("measure", choices=measures)
    parser.add_argument("jobs", type=int, nargs="?", default=100_000)
    parser.add_argument("--archive", type=Path)
    parser.add_argument("--shards", type=int, default=20)
    parser.add_argument("--runs", type=int, default=3, help="of each restart")
    asked = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        asked.archive = asked.archive or Path(folder, "archive")
        uvloop.run(
            write_archive(asked.archive, asked.jobs, asked.shards if asked.measure == "backup" else None)
        )
        measures[asked.measure](Path(folder), asked)


if __name__ == "__main__":
    main()
