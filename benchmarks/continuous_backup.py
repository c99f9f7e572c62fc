"""Times continuous backups to a folder, on three nodes with one reducer each.

python benchmarks/continuous_backup.py restore [JOBS] [--shards N] [--store FOLDER]
python benchmarks/continuous_backup.py cost [JOBS_A_SECOND] [--shards N] [--open-s SECONDS]

`restore` times the first backup of so many stored jobs, and their restore. They have reports only with
`--shards`. `cost` runs a steady load with and without a backup, in turn. Jobs report in ten parts.
"""

import argparse
import asyncio
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace
from one_archive import size_of
from stored_jobs import cluster_with, write_archive

import clippool
from clippool.node.config import BackupSettings
from clippool.node.local import LocalCluster

PARTS = 10


def back_up_to(cluster, store):
    cluster.config.save(replace(cluster.config.settings, backup=BackupSettings(str(store))))


def wait_until_whole(cluster):
    cluster.wait_healthy(timeout_s=600)
    with clippool.Client(cluster.urls, cluster.token) as client:
        while not (backup := client.cluster().backup) or backup.age_s is None:
            time.sleep(0.2)


def restore(folder, store, asked):
    uvloop.run(write_archive(folder / "archive", asked.jobs, asked.shards))
    with cluster_with(folder / "a", folder / "archive") as cluster:
        cluster.stop(*cluster.names)
        back_up_to(cluster, store)
        began = time.monotonic()
        cluster.start(*cluster.names)
        wait_until_whole(cluster)
        print(f"first backup: {time.monotonic() - began:.0f} s, {size_of(store) / 1e6:,.0f} MB", flush=True)
    for old in "a", "archive":
        shutil.rmtree(folder / old)
    with LocalCluster(folder / "b", reducers=1) as cluster:
        began = time.monotonic()
        subprocess.run(
            [sys.executable, "-m", "clippool", "cluster", "restore", cluster.dir, store], check=True
        )
        print(f"restore: {time.monotonic() - began:.0f} s, {size_of(cluster.dir) / 1e6:,.0f} MB on all disks")


def cpu_s(cluster):
    return sum(
        sum(psutil.Process(pid).cpu_times()[:2]) for name in cluster.names for pid in cluster.pids(name)
    )


async def steady_load(cluster, asked):
    shards, waits_ms, ages_s = np.arange(asked.shards or 2000), [], [0]
    rng = np.random.default_rng(0)

    async def run(number):
        await asyncio.sleep(number / asked.jobs)
        job = await client.submit(f"job-{number}", shards=len(shards), deadline_s=3600)
        for some in np.array_split(shards, PARTS):
            await asyncio.sleep(asked.open_s / PARTS)
            reporter.report_many(job.id, some, rng.binomial(20, 0.3, len(some)) / 20, 90, 20)
        began = time.monotonic()
        await job.result(timeout=600)
        waits_ms.append((time.monotonic() - began) * 1e3)
        if not number % asked.jobs and (backup := (await client.cluster()).backup):
            ages_s.append(backup.age_s)
            if asked.freeze and number == 5 * asked.jobs:
                cluster.pause(backup.node)

    async with clippool.AsyncClient(cluster.urls, cluster.token) as client, client.reporter("w") as reporter:
        before_s = cpu_s(cluster)
        await asyncio.gather(*map(run, range(asked.jobs * asked.seconds)))
    return (
        f"{(cpu_s(cluster) - before_s) / len(waits_ms) * 1e3:.2f} ms of CPU a job; last report to result "
        f"{np.median(waits_ms):.1f} ms, p99 {np.quantile(waits_ms, 0.99):.1f} ms; oldest {max(ages_s):.0f} s"
    )


def cost(folder, store, asked):
    for has_backup in ([True] if asked.freeze else [False, True]) * asked.runs:
        cluster = LocalCluster(folder / "a", reducers=1)
        if has_backup:
            back_up_to(cluster, store)
        with cluster:
            if has_backup:
                wait_until_whole(cluster)
            print("with   " if has_backup else "without", uvloop.run(steady_load(cluster, asked)), flush=True)
        shutil.rmtree(cluster.dir)


def main():
    measures = {"restore": restore, "cost": cost}
    parser = argparse.ArgumentParser()
    parser.add_argument("measure", choices=measures)
    parser.add_argument("jobs", type=int, nargs="?", default=40)
    parser.add_argument("--shards", type=int)
    parser.add_argument("--store", type=Path, help="the folder in which to make a temporary store")
    parser.add_argument("--open-s", type=float, default=5)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--freeze", action="store_true", help="the node that writes the backup, for good")
    parser.add_argument("--runs", type=int, default=3)
    asked = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir=asked.store) as store:
        measures[asked.measure](Path(folder), Path(store), asked)


if __name__ == "__main__":
    main()
