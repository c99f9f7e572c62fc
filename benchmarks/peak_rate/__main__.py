"""Offers a local cluster as many rollouts as a fleet can run, and prints what it carries and what that costs.

python -m benchmarks.peak_rate --cluster-cpus 0-11 --load-cpus 12-31 --tasks 12 --workers 5000 --slots 160

The fleet offers WORKERS x SLOTS / MEAN_S rollouts a second, each with its length and `uri`. A rollout is
*saved* when its worker is told to forget its score. It exits with 1 if a result is wrong.
"""

import argparse
import asyncio
import gc
import logging
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace

import psutil
import uvloop

import clippool
from benchmarks.hard import slow_disk
from benchmarks.peak_rate import faults, table
from benchmarks.peak_rate.fleet import Board, Fleet
from benchmarks.peak_rate.team import Team
from clippool.dispatch.places import Places
from clippool.node.local import LocalCluster
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import node_of
from clippool.simulate.chaos.sandbox import Sandbox
from clippool.simulate.processes import allow_many_connections

JOBS_OF_A_LOAD = 10**6
OPTIONS = {
    "tasks": (1, "which share the workers and the jobs evenly"),
    "workers": (1000, ""),
    "slots": (88, "of each worker"),
    "mean_s": (1.0, "of a rollout"),
    "rollouts": (40_000, "of each job"),
    "jobs": (0, "open at once. By default, enough to fill the slots three times"),
    "nodes": (3, ""),
    "reducers": (4, "of each node"),
    "cluster_cpus": ("", "as 0-11"),
    "load_cpus": ("", "the fleet has a process for each of them but one"),
    "warm_s": (8.0, "from the first jobs' acceptance to the hold"),
    "hold_s": (20.0, "over which the rate and the cost are taken"),
    "fault": ("", f"after the hold, one of {', '.join(faults.FAULTS)}"),
    "fault_s": (12.0, "how long it lasts"),
    "starved_share": (0.1, "of the time, for which a starved node runs"),
    "after_s": (20.0, "how long the run goes on after it"),
    "logs": ("", "a folder for the nodes' logs"),
    "load": (0, "start no cluster, and be this one of the loads of the environment's, counting from 1"),
}


def cpus_in(text):
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def run_fleet(*arguments):
    async def run():
        await Fleet(*arguments).run()

    logging.disable(logging.ERROR)  # uvloop logs each TLS connection that a fault cuts
    gc.disable()
    uvloop.run(run())


def start_site(options, stack):
    if options.load:
        return SimpleNamespace(cluster=SimpleNamespace(names=[], env=dict))
    folder, sandbox = Path(stack.enter_context(tempfile.TemporaryDirectory())), None
    if options.apart or options.fault.startswith("cut"):
        sandbox = Sandbox.enter([f"n{number + 1}" for number in range(options.nodes)])

    def prefix(name):
        words = ["taskset", "-c", options.cluster_cpus] if options.cluster_cpus else []
        if options.fault == "slow-disk":
            words += slow_disk.prefix(folder / f"{name}.slow", faults.SLOW_SYNC_S)
        return words + (sandbox.prefix(name) if sandbox else [])

    hosts = sandbox and list(sandbox.addresses.values())
    cluster = LocalCluster(folder / "cluster", options.nodes, options.reducers, hosts=hosts, prefix=prefix)
    for name in cluster.names if options.logs else ():
        Path(options.logs).mkdir(parents=True, exist_ok=True)
        stack.callback(shutil.copy, cluster.log_path(name), options.logs)
    return SimpleNamespace(
        cluster=stack.enter_context(cluster),
        sandbox=sandbox,
        folder=folder,
        starved_share=options.starved_share,
    )


def start_fleet(options, tasks, stack):
    """Returns its processes and their board."""
    board = Board(parts := min(max(len(os.sched_getaffinity(0)) - 1, 1), options.workers))
    names = [(f"w{options.load}-{at}", tasks[at % len(tasks)], f"z{at % 3}") for at in range(options.workers)]
    processes = []
    for part in range(parts):
        arguments = names[part::parts], options.slots, options.mean_s, board, part
        process = multiprocessing.get_context("fork").Process(target=run_fleet, args=arguments)
        process.start()
        stack.callback(process.kill)
        processes.append(process)
    return processes, board


def used(cluster, processes):
    """By process: its kind, its seconds in user and kernel mode, and its memory."""
    found = {}
    kinds = {pid: "other" for name in cluster.names for pid in cluster.pids(name)}
    kinds |= {pid: name for name in cluster.names for pid in cluster.reducer_pids(name)}
    for pid, kind in (kinds | {process.pid: "load" for process in processes}).items():
        with suppress(psutil.Error):
            process = psutil.Process(pid)
            found[pid] = table.Used(kind, *process.cpu_times()[:2], process.memory_info().rss)
    return time.time(), found


async def measure(options, site, tasks, processes):
    loop, cluster, marks = asyncio.get_running_loop(), site.cluster, SimpleNamespace(fault=None)
    slots = options.workers * options.slots * (faults.SURGE if options.fault == "surge" else 1)
    jobs = options.jobs or 3 * slots // options.rollouts
    jobs = max(jobs, 3 * len(tasks))

    def cause_fault():
        began_s, places = time.time(), Places(list(reducers_of(cluster.config.nodes)), 0)
        for wait_s in faults.FAULTS[options.fault](site, node_of(places.owner_of(tasks[0])), options.fault_s):
            time.sleep(wait_s)
        ended_s = time.time()
        cluster.wait_healthy()
        return began_s, ended_s, time.time()

    async with clippool.AsyncClient(timeout=120) as client, asyncio.TaskGroup() as group:
        team = Team(client, options.rollouts, options.load * JOBS_OF_A_LOAD)
        keepers = [group.create_task(team.keep_one_open(tasks[at % len(tasks)])) for at in range(jobs)]
        while team.submitted < jobs:
            await asyncio.sleep(0.1)
        await asyncio.sleep(options.warm_s)
        marks.before = used(cluster, processes)
        print("holding", flush=True)
        await asyncio.sleep(options.hold_s)
        marks.after = used(cluster, processes)
        if options.fault:
            marks.fault = await loop.run_in_executor(site.thread, cause_fault)
            await asyncio.sleep(options.after_s)
        marks.ended_s = time.time()
        for keeper in keepers:
            keeper.cancel()
    return team, marks


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, (default, meaning) in OPTIONS.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default, help=meaning)
    parser.add_argument(
        "--apart", action="store_true", help="a network for each node, and TLS. It needs root"
    )
    options = parser.parse_args()
    if options.fault and options.fault not in faults.FAULTS:
        parser.error(f"no such fault: {options.fault}")
    if options.fault and options.load:
        parser.error("a fault needs a cluster of its own")
    tasks = [f"peak:task{options.load * options.tasks + number}" for number in range(options.tasks)]
    allow_many_connections()
    with ExitStack() as stack:
        site = start_site(options, stack)
        site.thread = stack.enter_context(
            ThreadPoolExecutor(1)
        )  # a node ends with the thread that started it
        os.environ.update(site.cluster.env())
        if options.load_cpus:
            os.sched_setaffinity(0, cpus_in(options.load_cpus))
        processes, site.board = start_fleet(options, tasks, stack)
        team, marks = uvloop.run(measure(options, site, tasks, processes))
        if not all(process.is_alive() for process in processes):
            sys.exit("a process of the fleet has failed")
        for process in processes:
            process.kill()
        table.show(options, marks, site.board, team.final)
        read = team.audit()
    print(
        f"{len(team.final):,} results were checked, {read:,} of them rollout by rollout, and "
        f"{len(team.wrong)} were wrong. "
        f"{team.redrawn:,} rollouts were redrawn, and {team.refused} submits refused"
    )
    sys.exit(bool(team.wrong))


if __name__ == "__main__":
    main()
