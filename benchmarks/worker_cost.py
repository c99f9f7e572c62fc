"""What one real `clippool worker` costs, on a running three-node cluster.

Run from the repository's root: python -m benchmarks.worker_cost CASE ... [--workers N] [--floor]
CASE is one of:

    main    256 async slots whose rollouts last 2.5 s on average, as in the main job
    timed   the same, with a `rollout_timeout_s`
    slow    the same slots, with rollouts of 8 s
    brief   256 async slots whose rollouts only yield, in shards of one
    plain   the same, in 16 threads
    shell   16 threads whose rollouts each run a command
    far     rollouts of 0.1 s, at a round trip of 60 ms from the cluster
    idle    500 tasks with no job

Figures come from a steady stretch. The task counts its own ends, and the system the processes' time.
`--floor` also runs each async task on a bare event loop, which is the limit. A small fleet sends more frames
and keeps its caches warmer, so the main job at full size is like `slow --workers 80 --settle-s 16`.
"""

import argparse
import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil

import clippool
from clippool.node.local import LocalCluster

SLOTS, MEAN_S, ONE_WAY_S, IDLE_TASKS = 256, 2.5, 0.03, 500
TASK = f"""
import asyncio, mmap, os, random, subprocess, clippool

with open(f"{{os.getpid()}}.ends", "w+b") as file:
    file.truncate(8)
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
BARE = """
import sys

slots, loop, tasks = int(sys.argv[1]), asyncio.new_event_loop(), {}
rollout = clippool.Rollout("job", 0, 0, None, 0, float(sys.argv[2]))

async def run(slot):
    await sleeps(rollout)
    tasks[slot] = loop.create_task(run(slot))

tasks.update({slot: loop.create_task(run(slot)) for slot in range(slots)})
loop.run_forever()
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


def counts_of(pids):
    """Their microseconds, their wake-ups, and their reads and writes of files and pipes."""
    threads = [thread.id for pid in pids for thread in psutil.Process(pid).threads()]
    wakes = 0
    for thread in threads:
        with contextlib.suppress(psutil.Error):
            wakes += psutil.Process(thread).num_ctx_switches().voluntary
    calls = sum(sum(psutil.Process(pid).io_counters()[:2]) for pid in pids)
    return 1e6 * sum(map(cpu_s_of, pids)), wakes, calls


def ends_in(folder):
    return sum(int.from_bytes(path.read_bytes(), sys.byteorder) for path in folder.glob("*.ends"))


def start(stack, folder, options, command, env=None):
    pinned = ["taskset", "-c", options.worker_cpus] * bool(options.worker_cpus)
    process = subprocess.Popen([*pinned, sys.executable, *command], cwd=folder, env=os.environ | (env or {}))
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def measure(case, cluster, folder, options):
    names, slots, fields = CASES[case]
    (folder := folder / case).mkdir()
    (folder / f"{case}_task.py").write_text(TASK)
    tasks = [f"{case}_task:{name}" for name in names]
    command = ["-m", "clippool", "worker", "--concurrency", str(slots)]
    command += [word for task in tasks for word in ("--task", task)]
    env = cluster.env() | ({"CLIPPOOL_URL": far_url(cluster.urls[0])} if case == "far" else {})
    reducers = [pid for name in cluster.names for pid in cluster.reducer_pids(name)]
    with clippool.Client(cluster.urls, cluster.token) as client, contextlib.ExitStack() as stack:
        workers = [
            start(stack, folder, options, [*command, "--name", f"{case}{number}"], env)
            for number in range(options.workers)
        ]
        while sum(one.live and one.task == tasks[-1] for one in client.workers().workers) < len(workers):
            if any(worker.poll() is not None for worker in workers):
                raise SystemExit("a worker has exited")
            time.sleep(0.2)
        if fields:
            size = {"shards": 1_000_000, "rollouts_per_shard": 1, "value_range": (0, 1), "deadline_s": 600}
            stack.callback(client.submit(case, task=tasks[0], **size, **fields).cancel)
            while not ends_in(folder):
                time.sleep(0.05)
        parents = [worker.pid for worker in workers]
        children = [child.pid for pid in parents for child in psutil.Process(pid).children(recursive=True)]
        report(case, folder, options, parents, children, reducers)
    if case == "idle":
        time.sleep(options.settle_s)
        before = sum(map(cpu_s_of, reducers))
        time.sleep(options.seconds)
        cores = (sum(map(cpu_s_of, reducers)) - before) / options.seconds
        print(f"With no worker, the reducers take {cores:.3f} cores")


def measure_floor(case, folder, options):
    """The same task on a bare event loop."""
    _, slots, fields = CASES[case]
    (folder := folder / f"floor-{case}").mkdir()
    (folder / "bare.py").write_text(TASK + BARE)
    with contextlib.ExitStack() as stack:
        command = ["bare.py", str(slots), str(fields["params"])]
        pids = [start(stack, folder, options, command).pid for _ in range(options.workers)]
        while len(list(folder.glob("*.ends"))) < len(pids) or not ends_in(folder):
            time.sleep(0.05)
        report(f"{case}, with no worker", folder, options, [], pids, [])


def report(case, folder, options, parents, children, reducers):
    def reading():
        cpu_s = sum(map(cpu_s_of, reducers))
        return np.array([time.monotonic(), ends_in(folder), cpu_s, *counts_of(parents), *counts_of(children)])

    time.sleep(options.settle_s)
    before = reading()
    time.sleep(options.seconds)
    seconds, ends, nodes_s, *counts = reading() - before
    parent, child = np.reshape(counts, (2, -1))
    memory = sum(psutil.Process(pid).memory_full_info().uss for pid in parents + children) // options.workers
    words = f"{(parent + child)[0] / 1e6 / seconds / options.workers:.3f} cores and {memory >> 20} MiB each"
    words += f", the reducers {nodes_s / seconds:.3f} cores" * bool(reducers)
    if ends:
        words += f"; {ends / seconds / options.workers:,.0f} rollouts a second, each with "
        words += "{:.0f} µs, {:.2f} wake-ups and {:.1f} reads and writes".format(*(parent + child) / ends)
        words += "; the parent's are {:.0f}, {:.2f} and {:.1f}".format(*parent / ends) * bool(parents)
    if case == "far":
        _, slots, fields = CASES[case]
        words += f"; {options.workers * slots * seconds / (ends * fields['params']):.3f} times their work"
    print(f"{case}: {words}", flush=True)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--floor", action="store_true")
    parser.add_argument("--worker-cpus", default="")
    parser.add_argument("--settle-s", type=float, default=6)
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, LocalCluster(f"{folder}/c", reducers=1) as cluster:
        for case in options.cases:
            measure(case, cluster, Path(folder), options)
            if options.floor and CASES[case][0] == ["sleeps"]:
                measure_floor(case, Path(folder), options)


if __name__ == "__main__":
    main()
