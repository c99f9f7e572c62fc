"""A sweep on a local cluster and real workers, beside an ideal schedule that pays for its loads.

    python benchmarks/checkpoint_sweep.py [CHECKPOINTS JOBS WORKERS LOAD_S ROLLOUT_S]  # 30 10 6 3 0.2

Each job has 20 rollouts, and each worker 4 slots. Loads and rollouts sleep. The ideal loads each checkpoint
once, and keeps every slot busy. `scheduler_sweep` tries more shapes, in virtual time.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import clippool
from clippool.node.local import LocalCluster

SLOTS, ROLLOUTS = 4, 20
TASK = """
import asyncio, random, time, clippool

def load(checkpoint):
    time.sleep({load_s})
    with open("loads", "a") as loads:
        print(checkpoint, file=loads)

@clippool.loads(load)
@clippool.rollout
async def run(rollout):
    await asyncio.sleep({rollout_s} * random.uniform(0.5, 1.5))
    return random.random() < 0.7
"""


def sweep(client, checkpoints, jobs):
    spec = {"task": "task:run", "shards": ROLLOUTS // 2, "rollouts_per_shard": 2, "deadline_s": 3600}
    handles = [
        client.submit(f"{job}.{step}", affinity=f"step-{step}", value_range=(0, 1), **spec)
        for job in range(jobs)
        for step in range(checkpoints)
    ]
    return [one.result() for one in handles]


def main(checkpoints=30, jobs=10, workers=6, load_s=3, rollout_s=0.2):
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster"), reducers=1) as cluster:
        Path(name, "task.py").write_text(TASK.format(load_s=load_s, rollout_s=rollout_s))
        command = [
            sys.executable,
            "-m",
            "clippool",
            "worker",
            "--task",
            "task:run",
            "--concurrency",
            str(SLOTS),
        ]
        options = {"cwd": name, "env": os.environ | cluster.env(), "stderr": subprocess.DEVNULL}
        crew = [subprocess.Popen([*command, "--name", f"w{at}"], **options) for at in range(int(workers))]
        try:
            with clippool.Client(cluster.urls, cluster.token) as client:
                while len(client.workers().workers) < workers:
                    time.sleep(0.2)
                began = time.monotonic()
                results = sweep(client, int(checkpoints), int(jobs))
                took_s = time.monotonic() - began
        finally:
            for one in crew:
                one.kill()
                one.wait()
        loads = len(Path(name, "loads").read_text().splitlines())
    ideal_s = checkpoints * (load_s + jobs * ROLLOUTS * rollout_s / SLOTS) / workers
    extra = sum(one.rollouts_run for one in results) / len(results) / ROLLOUTS - 1
    print(f"{took_s:.1f} s, {took_s / ideal_s:.2f} times the ideal: {loads} loads, and {extra:.1%} more runs")


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
