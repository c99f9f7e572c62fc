"""Times continuous backups to a folder, on three nodes with one reducer each.

python benchmarks/continuous_backup.py restore [JOBS] [--shards N] [--store FOLDER]
python benchmarks/continuous_backup.py cost [JOBS_A_SECOND] [--shards N] [--open-s SECONDS]
python benchmarks/continuous_backup.py cost --simulate "tenfold --duration 300" [--older PYTHONPATH]

`restore` times the first backup of so many stored jobs, and their restore. They have reports only with
`--shards`. `cost` runs a steady load with and without a backup, in turn. Jobs report in ten parts.
With `--simulate`, the load is that simulation, whose late reports reach their full rate after 200 s.
"""

import argparse
import asyncio
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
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
from clippool.simulate.run import pointing_at

PARTS = 10
ROLES = {"shipper": "backup.shipper", "reducers": "clippool.server", "etcd": "etcd", "supervisors": ""}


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
        print(in_words(cpu_s(cluster)))


def cpu_s(cluster):
    by_role = Counter()
    for process in (psutil.Process(pid) for name in cluster.names for pid in cluster.pids(name)):
        role = next(role for role, word in ROLES.items() if word in " ".join(process.cmdline()))
        by_role[role] += sum(process.cpu_times()[:2])
    return by_role


def in_words(by_role):
    return f"{by_role.total():.1f} s of CPU ({', '.join(f'{one} {by_role[one]:.1f}' for one in ROLES)})"


def simulated_load(cluster, asked):
    command = [sys.executable, "-m", "clippool", "simulate", *asked.simulate.split(), "--json"]
    before = cpu_s(cluster)
    with pointing_at(cluster):
        run = json.loads(subprocess.run(command, capture_output=True).stdout)
    failed = [gate["name"] for gate in run["gates"] if not gate["passed"]]
    return (
        f"{in_words(cpu_s(cluster) - before)}; p50 {run['latency']['p50_s'] * 1e3:.0f} ms, "
        f"p99 {run['latency']['p99_s'] * 1e3:.0f} ms; failed gates {failed}; starved: {run.get('starved')}"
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
            ages_s.append(np.inf if backup.age_s is None else backup.age_s)
            if asked.freeze and number == 5 * asked.jobs:
                cluster.pause(backup.node)

    async with clippool.AsyncClient(cluster.urls, cluster.token) as client, client.reporter("w") as reporter:
        before = cpu_s(cluster)
        await asyncio.gather(*map(run, range(asked.jobs * asked.seconds)))
    return (
        f"{(cpu_s(cluster) - before).total() / len(waits_ms) * 1e3:.2f} ms of CPU a job; to its result "
        f"{np.median(waits_ms):.1f} ms, p99 {np.quantile(waits_ms, 0.99):.1f} ms; oldest {max(ages_s):.0f} s"
    )


def cost(folder, store, asked):
    prefix = ["taskset", "-c", asked.cluster_cpus] * bool(asked.cluster_cpus)
    prefix += ["env", f"PYTHONPATH={asked.older}"] * bool(asked.older)
    only = "with" if asked.freeze else asked.only
    for has_backup in ([only == "with"] if only else [False, True]) * asked.runs:
        cluster = LocalCluster(folder / "a", reducers=asked.reducers, prefix=lambda _: prefix)
        if has_backup:
            back_up_to(cluster, store)
        with cluster:
            if has_backup:
                wait_until_whole(cluster)
            said = (
                simulated_load(cluster, asked) if asked.simulate else uvloop.run(steady_load(cluster, asked))
            )
        print(f"with ({size_of(store) / 1e6:,.0f} MB)" if has_backup else "without", said, flush=True)
        for used in cluster.dir, *store.iterdir():
            shutil.rmtree(used)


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
    parser.add_argument("--simulate", help="the arguments of `clippool simulate`")
    parser.add_argument("--older", help="where another release is installed, for `cost` to run")
    parser.add_argument("--cluster-cpus", help="for `cost`, such as 0-11")
    parser.add_argument("--reducers", type=int, default=1, help="of each node, for `cost`")
    parser.add_argument("--only", choices=["with", "without"], help="a backup, to run both side by side")
    parser.add_argument("--runs", type=int, default=3)
    asked = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir=asked.store) as store:
        measures[asked.measure](Path(folder), Path(store), asked)


if __name__ == "__main__":
    main()
