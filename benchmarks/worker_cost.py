"""What one real `clippool worker` costs, on a running three-node cluster.

Run from the repository's root: python -m benchmarks.worker_cost CASE ... [--worker-cpus LIST]
CASE is one of:

    floor   a bare asyncio task and timer for each rollout, at the rates of `main` and `brief`
    main    256 async slots whose rollouts last 2.5 s on average, as in the main job
    timed   the same, with a `rollout_timeout_s`
    slow    the same slots, with rollouts of 8 s
    brief   256 async slots whose rollouts only yield, in shards of one
    plain   the same, in 16 threads
    shell   16 threads whose rollouts each run a command
    far     rollouts of 0.1 s, at a round trip of 60 ms from the cluster
    idle    500 tasks with no job

Figures come from a steady stretch. The task counts its own ends, and the system the processes' time.
"""

import argparse
import asyncio
import contextlib
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import psutil

import clippool
from clippool.node.local import LocalCluster

SLOTS, MEAN_S, ONE_WAY_S, IDLE_TASKS = 256, 2.5, 0.03, 500
TASK = f"""
import asyncio, mmap, random, subprocess, clippool

with open("ends", "r+b") as file:
    ends = memoryview(mmap.mmap(file.fileno(), 8)).cast("q")

def score(rollout):
    ends[0] += 1
    rollout.set_uri(f"s3://transcripts/{{rollout.job}}/{{rollout.shard}}/{{rollout.index}}")
    return random.random() < 0.5

@clippool.rollout
async def sleeps(rollout):
    await asyncio.sleep(rollout.params * random.uniform(0.5, 1.5))
    return score(rollout)

@clippool.rollout
def plain(rollout):
    if rollout.params:
        subprocess.run(rollout.params)
    return score(rollout)

globals().update({{f"idle{{number}}": sleeps for number in range({IDLE_TASKS})}})
"""
CASES = {  # the tasks, the slots, and the job's fields
    "main": (["sleeps"], SLOTS, {"params": MEAN_S}),
    "timed": (["sleeps"], SLOTS, {"params": MEAN_S, "rollout_timeout_s": 60}),
    "slow": (["sleeps"], SLOTS, {"params": 8}),
    "brief": (["sleeps"], SLOTS, {"params": 0}),
    "plain": (["plain"], 16, {"params": ""}),
    "shell": (["plain"], 16, {"params": "true"}),
    "far": (["sleeps"], 16, {"params": 0.1}),
    "idle": ([f"idle{number}" for number in range(IDLE_TASKS)], 1, None),
}


async def floor(mean_s, seconds):
    ends, loop = 0, asyncio.get_running_loop()

    async def rollout():
        nonlocal ends
        await asyncio.sleep(mean_s * random.uniform(0.5, 1.5))
        ends += 1
        tasks[ends % (4 * SLOTS)] = loop.create_task(rollout())

    tasks = {-slot: loop.create_task(rollout()) for slot in range(SLOTS)}
    await asyncio.sleep(2 * mean_s)
    first, cpu_s = ends, time.process_time()
    await asyncio.sleep(seconds)
    each_us = 1e6 * (time.process_time() - cpu_s) / (ends - first)
    print(f"floor: {(ends - first) / seconds:,.0f} rollouts a second, {each_us:.1f} µs each")


async def relay(url, ready):
    async def carry(reader, writer):
        later = asyncio.get_running_loop().call_later
        with contextlib.suppress(ConnectionError):
            while data := await reader.read(1 << 20):
                later(ONE_WAY_S, writer.write, data)
        later(ONE_WAY_S, writer.close)

    async def serve(reader, writer):
        their_reader, their_writer = await asyncio.open_connection(url.hostname, url.port)
        await asyncio.gather(carry(reader, their_writer), carry(their_reader, writer))

    server = await asyncio.start_server(serve, "127.0.0.1")
    ready.append(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    await server.serve_forever()


def far_url(url):
    ready = []
    threading.Thread(target=asyncio.run, args=[relay(urlsplit(url), ready)], daemon=True).start()
    while not ready:
        time.sleep(0.01)
    return ready[0]


def cpu_s_of(pid):
    """Of all its threads, to the nanosecond."""
    return time.clock_gettime(~pid << 3 | 2)


def measure(case, cluster, folder, options):
    names, slots, fields = CASES[case]
    (folder / f"{case}_task.py").write_text(TASK)
    (counter := folder / "ends").write_bytes(bytes(8))
    tasks = [f"{case}_task:{name}" for name in names]
    command = ["taskset", "-c", options.worker_cpus] * bool(options.worker_cpus)
    command += [sys.executable, "-m", "clippool", "worker", "--concurrency", str(slots)]
    command += [word for task in tasks for word in ("--task", task)]
    env = os.environ | cluster.env() | ({"CLIPPOOL_URL": far_url(cluster.urls[0])} if case == "far" else {})
    with clippool.Client(cluster.urls, cluster.token) as client, contextlib.ExitStack() as stack:
        worker = stack.enter_context(subprocess.Popen(command, cwd=folder, env=env))
        stack.callback(worker.kill)
        if fields:
            size = {"shards": 1_000_000, "rollouts_per_shard": 1, "value_range": (0, 1), "deadline_s": 600}
            stack.callback(client.submit(case, task=tasks[0], **size, **fields).cancel)
            while not any(counter.read_bytes()) and worker.poll() is None:  # until a rollout has ended
                time.sleep(0.05)
        time.sleep(options.settle_s)
        family = [psutil.Process(worker.pid), *psutil.Process(worker.pid).children()]
        reducers = [pid for name in cluster.names for pid in cluster.reducer_pids(name)]

        def reading():
            ends = int.from_bytes(counter.read_bytes(), sys.byteorder)
            own = [cpu_s_of(one.pid) for one in family]
            return time.monotonic(), ends, own[0], sum(own), sum(map(cpu_s_of, reducers))

        before = reading()
        time.sleep(options.seconds)
        seconds, ends, parent_s, all_s, nodes_s = (
            new - old for new, old in zip(reading(), before, strict=True)
        )
        memory = sum(one.memory_full_info().uss for one in family) >> 20
    words = (
        f"{all_s / seconds:.3f} cores and {memory} MiB of its own, the reducers {nodes_s / seconds:.3f} cores"
    )
    if ends:
        words += f"; {ends / seconds:,.0f} rollouts a second, {1e6 * all_s / ends:.0f} µs each"
        words += f", {1e6 * parent_s / ends:.0f} of them in the parent"
    if case == "far":
        words += f"; {slots * seconds / (ends * fields['params']):.3f} times their work"
    print(f"{case}: {words}", flush=True)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("cases", nargs="+", choices=["floor", *CASES])
    parser.add_argument("--worker-cpus", default="")
    parser.add_argument("--settle-s", type=float, default=6)
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    if "floor" in options.cases:
        for mean_s in MEAN_S, 0:
            asyncio.run(floor(mean_s, options.seconds))
    if cases := [case for case in options.cases if case != "floor"]:
        with tempfile.TemporaryDirectory() as folder, LocalCluster(f"{folder}/c", reducers=1) as cluster:
            for case in cases:
                measure(case, cluster, Path(folder), options)


if __name__ == "__main__":
    main()
