"""What a rollout costs with each form of function.

    python -m benchmarks.shard_functions leader [ROLLOUTS_A_SECOND SECONDS]  # 4000 10: by the job's shape
    python -m benchmarks.shard_functions nodes [SLOTS SHARDS]  # 16 1000: three real nodes' CPU

The first has real workers' logic in virtual time. Its leader's calls are timed as a second one repeats them.
"""

import gc
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from random import Random

import psutil

import clippool
from clippool.node.local import LocalCluster
from clippool.scheduler.scheduler import Scheduler
from tests.scheduler.agents import FORMS, Agents

SHAPES = (2000, 20), (4, 10_000), (1_000_000, 1)
WORKERS, MOST_SLOTS, ROLLOUT_S = 4, 400, 0.01


class Recorded(Agents):
    def call(self, method, *arguments):
        self.calls = getattr(self, "calls", [])
        self.calls.append((method, arguments, self.now))
        return super().call(method, *arguments)


def leader(rate=4000, seconds=10):
    gc.disable()
    for shards, size in SHAPES:
        for form in FORMS:
            slots, random = MOST_SLOTS if form == "rollout" else min(MOST_SLOTS, shards), Random(0)
            draw = lambda *_: (random.random(), random.uniform(0.5, 1.5) * slots / rate)  # noqa: B023, E731
            world = Recorded([slots // WORKERS] * WORKERS, form, draw, is_checked=False)
            job = world.submit(shards, size)
            world.until(lambda: job.over_at or (size == 1 and world.elapsed_s > seconds))  # noqa: B023
            scheduler, spent_s = Scheduler(world.scheduler.leader_id, world.began_at), 0.0
            for method, arguments, now in world.calls:
                began = time.perf_counter()
                getattr(scheduler, method)(*arguments, now)
                share = world.rollouts / job.size if method == "add" else 1
                spent_s += (time.perf_counter() - began) * share
            print(
                f"{shards:,} x {size:,}, {form}: {1e6 * spent_s / world.rollouts:.1f} µs a rollout, "
                f"at {world.rollouts / world.elapsed_s:,.0f} a second on {slots} slots"
            )


@clippool.rollout
def as_rollout(rollout):
    time.sleep(ROLLOUT_S)
    return rollout.seed % 2


def as_generator(shard):
    for seed in shard.rollout_seeds:
        time.sleep(ROLLOUT_S)
        yield seed % 2


def as_list(shard):
    return list(as_generator(shard))


def nodes(slots=16, shards=1000):
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        processes = psutil.Process().children(recursive=True)
        for form in FORMS:
            task = f"benchmarks.shard_functions:as_{form}"
            command = sys.executable, "-m", "clippool", "worker", "--task", task, "--processes", str(slots)
            with subprocess.Popen(
                command, env=os.environ | cluster.env(), stderr=subprocess.DEVNULL
            ) as worker:
                spec = {"task": task, "rollouts_per_shard": 20, "deadline_s": 600, "min_coverage": 1}
                client.submit(f"warm-{form}", shards=8 * slots, **spec).result(600)
                began, before = time.monotonic(), sum(sum(one.cpu_times()[:2]) for one in processes)
                rollouts = client.submit(form, shards=shards, **spec).result(600).rollouts
                spent_s = sum(sum(one.cpu_times()[:2]) for one in processes) - before
                rate = rollouts / (time.monotonic() - began)
                worker.terminate()
            print(f"{form}: {1e6 * spent_s / rollouts:.0f} µs a rollout, at {rate:,.0f} a second")


if __name__ == "__main__":
    {"leader": leader, "nodes": nodes}[sys.argv[1]](*map(int, sys.argv[2:]))
