"""Kills all nodes while they hold open jobs, and restarts them under workers that each retry a batch.

python benchmarks/restarts.py [--restarts 20] [--jobs 1200] [--workers 4000] [--reducers N]

A restart has recovered once every worker's batch is saved. It exits 1 if one takes longer than
`--limit-s`, which is 10 by default.
"""

import argparse
import asyncio
import logging
import multiprocessing
import os
import resource
import sys
import tempfile
import time

import numpy as np
import uvloop

from clippool.client import AsyncClient
from clippool.model.rows import report_dtype
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster

GIVE_UP_S = 40
LOAD_PROCESSES = 4


async def work(pipe, part, args):
    """Each worker has its own client, and its batch is spread over many jobs."""
    logging.disable(logging.ERROR)
    keys = np.array([key_of(f"job-{at}") for at in range(args.jobs)], np.uint64)
    workers = range(part, args.workers, LOAD_PROCESSES)
    reporters = [AsyncClient().reporter(f"worker-{worker}") for worker in workers]
    while (restart := await asyncio.to_thread(pipe.recv)) is not None:
        for worker, reporter in zip(workers, reporters, strict=True):
            numbers = (restart * args.workers + worker) * args.batch + np.arange(args.batch)
            rows = np.zeros(args.batch, report_dtype(1))
            rows["job"], rows["shard"] = keys[numbers % args.jobs], numbers // args.jobs
            rows["values"] = 0.5, 80, 20
            reporter.report_records(rows.tobytes())
        pipe.send("sent")
        await asyncio.gather(*(one.flush(GIVE_UP_S) for one in reporters), return_exceptions=True)
        pipe.send(sum(one.saved for one in reporters))
    os._exit(0)


def run_workers(*args):
    uvloop.run(work(*args))


async def submit(args):
    shards = (args.restarts + 1) * args.workers * args.batch // args.jobs + 2
    async with AsyncClient() as client:
        for at in range(args.jobs):
            await client.submit(f"job-{at}", shards=shards, deadline_s=3600, close="manual", timeout=120)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    for name, default in {
        "restarts": 20,
        "jobs": 1200,
        "workers": 4000,
        "batch": 25,
        "reducers": None,
        "limit-s": 10,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    times_s = []
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, reducers=args.reducers) as cluster:
        os.environ.update(cluster.env())
        uvloop.run(submit(args))
        context, pipes = multiprocessing.get_context("spawn"), []
        for part in range(LOAD_PROCESSES):
            pipe, other_end = context.Pipe()
            context.Process(target=run_workers, args=(other_end, part, args), daemon=True).start()
            pipes.append(pipe)
        for restart in range(args.restarts + 1):  # the first round only connects the workers
            if restart:
                cluster.kill(*cluster.names)
            for pipe in pipes:
                pipe.send(restart)
            for pipe in pipes:
                pipe.recv()
            started = time.monotonic()
            cluster.start(*cluster.names)
            unsaved = (restart + 1) * args.workers * args.batch - sum(pipe.recv() for pipe in pipes)
            if restart:
                times_s.append(np.inf if unsaved else time.monotonic() - started)
                print(f"restart {restart}: {times_s[-1]:.1f} s, {unsaved:,} reports unsaved", flush=True)
        for pipe in pipes:
            pipe.send(None)
    print(f"median {np.median(times_s):.1f} s, longest {max(times_s):.1f} s, of {len(times_s)} restarts")
    return max(times_s) > args.limit_s


if __name__ == "__main__":
    sys.exit(main())
