"""A metered local cluster, with the workers and the small jobs that a load asks for."""

import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from typing import ClassVar

import numpy as np
import psutil

import clippool
from benchmarks.hard import task
from benchmarks.hard.parts import job_options
from clippool.dispatch.places import Places
from clippool.node.local import LocalCluster
from clippool.node.parent_death import CLIPPOOL, ending_with_parent
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import node_of
from clippool.simulate.processes import allow_many_connections

REPOSITORY = Path(__file__).resolve().parents[2]
PATIENCE_S = 300
SAMPLE_EVERY_S = 1.0

now = time.monotonic


def until(is_met, patience_s=PATIENCE_S, every_s=0.05):
    """Returns the seconds that it took."""
    began = now()
    while not is_met():
        if now() - began > patience_s:
            raise SystemExit(f"gave up after {patience_s} s")
        time.sleep(every_s)
    return now() - began


def spread(seconds):
    if not len(seconds):
        return "none"
    half, most = np.quantile(seconds, [0.5, 0.99], method="inverted_cdf")
    return f"{len(seconds)} took {half:.3f} s at the median, {most:.3f} at p99 and {max(seconds):.3f} at most"


class Rig:
    """Enter it to start the nodes. `cluster` has their faults, and `client` is an SDK client."""

    defaults: ClassVar[dict] = {"reducers": 1, "node_cores": 0, "tick_s": 0, "logs": None}

    def __init__(self, nodes=3, prefix=(), tuning=None, sandbox=None):
        """`prefix` goes before each node's command. A `sandbox` gives each node a network."""
        self._nodes, self._prefix, self._tuning, self._sandbox = nodes, prefix, tuning, sandbox
        self._stack, self._is_over = ExitStack(), threading.Event()
        self._load, self._cpu_s, self.peak_mb = [], defaultdict(dict), 0.0

    def __enter__(self):
        with ExitStack() as stack:
            cores, reducers = sorted(os.sched_getaffinity(0)), self.defaults["reducers"]
            split = self.defaults["node_cores"] or max(min(self._nodes * reducers, len(cores) - 2), 1)
            self.load_cores = cores[split:] or cores
            prefix = ["taskset", "-c", ",".join(map(str, cores[:split])), *self._prefix]
            self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            os.environ.update({"OPENBLAS_NUM_THREADS": "1", task.FOLDER: str(self.folder)})
            allow_many_connections()
            stack.callback(self._keep_logs)
            self.cluster = stack.enter_context(
                LocalCluster(
                    self.folder / "cluster",
                    self._nodes,
                    reducers,
                    self._tuning,
                    hosts=self._sandbox and list(self._sandbox.addresses.values()),
                    prefix=lambda name: prefix + (self._sandbox.prefix(name) if self._sandbox else []),
                )
            )
            os.environ.update(self.cluster.env())
            os.sched_setaffinity(0, self.load_cores)
            stack.callback(os.sched_setaffinity, 0, cores)
            stack.callback(lambda: self.end(*self._load))
            self.client = stack.enter_context(clippool.Client(timeout=PATIENCE_S))
            (watcher := threading.Thread(target=self._watch, daemon=True)).start()
            stack.callback(watcher.join)
            stack.callback(self._is_over.set)
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._stack.close()

    def _keep_logs(self):
        if folder := self.defaults["logs"]:
            folder.mkdir(parents=True, exist_ok=True)
            for path in [*self.folder.glob("*.log"), *self.folder.glob("cluster/*.log")]:
                shutil.copy(path, folder)

    # The load

    def spawn(self, *command, **env):
        """It ends with the rig."""
        with open(self.folder / "load.log", "ab") as log:
            command = ending_with_parent(list(map(str, command)), signal.SIGKILL)
            process = subprocess.Popen(command, cwd=REPOSITORY, env=os.environ | env, stdout=log, stderr=log)
        self._load.append(process)
        return process

    def _part(self, name, env, options):
        return self.spawn(sys.executable, "-m", "benchmarks.hard.parts", name, json.dumps(options), **env)

    def worker(self, name, slots, tasks=("run",), *more, **env):
        """A real `clippool worker`."""
        offered = [word for one in tasks for word in ("--task", task.task_named(one))]
        return self.spawn(*CLIPPOOL, "worker", *offered, "--name", name, "--concurrency", slots, *more, **env)

    def fleet(self, workers, slots, tasks=("run",), *, processes=0, name="w", start_at=0, **env):
        """Stand-ins, by default in one process for each of the load's cores. Returns the processes."""
        processes = min(processes or len(self.load_cores), workers)
        common = {"name": name, "slots": slots, "tasks": tasks, "start_at": start_at}
        return [
            self._part("fleet", env, common | {"numbers": [n, workers, processes]}) for n in range(processes)
        ]

    def end(self, *processes):
        """SIGKILL, to their children too."""
        for one in _with_children(process.pid for process in processes if process.poll() is None):
            with suppress(psutil.Error):
                one.kill()
        for process in processes:
            process.wait()

    def wait_for_workers(self, count, name=None):
        def live():
            workers = self.client.workers().workers
            return sum(one.live and (not name or one.task == task.task_named(name)) for one in workers)

        until(lambda: live() >= count, every_s=0.25)

    def submit(self, job_id, shards, each, name="run", spec=(), **params):
        return self.client.submit(job_id, **job_options(shards, each, name, **params) | dict(spec))

    def result(self, job_id, shards, each, patience_s=PATIENCE_S):
        """Waits for it, and checks it."""
        task.check(result := self.client.job(job_id).result(timeout=patience_s), shards, each)
        return result

    def leader_of(self, name="run"):
        """The node that leads the task while all are up."""
        places = Places(list(reducers_of(self.cluster.config.nodes)), 0)
        return node_of(places.owner_of(task.task_named(name)))

    # Small jobs: 50 rollouts of 10 ms, on an idle worker of other tasks

    def start_small_jobs(self, every_s=0.25, tasks=3, **env):
        """They take turns among several tasks, so that some are likely to share a reducer with the load."""
        names = [f"small{number}" for number in range(tasks)]
        self.worker("small", 64, names, **env)
        for name in names:
            self.wait_for_workers(1, name)
        (self.folder / "small-jobs").touch()
        process = self._part("small_jobs", env, {"tasks": names, "every_s": every_s})
        until(lambda: sum("ended" in job for job in self._small_jobs()) >= tasks)
        return process

    def _small_jobs(self):
        jobs = defaultdict(dict)
        for line in map(json.loads, (self.folder / "small-jobs").read_text().split("\n")[:-1]):
            if "error" in line:
                raise SystemExit(f"a small job failed: {line}")
            jobs[line["job"]] |= line
        return jobs.values()

    def small_jobs_s(self, since=0, till=math.inf, start="began", end="ended"):
        """From submit to result, of those that began in that span. It waits for them."""
        till = min(till, now())

        def chosen():
            return [job for job in self._small_jobs() if since <= job["began"] < till]

        until(lambda: all("ended" in job for job in chosen()))
        return [job[end] - job[start] for job in chosen()]

    def print_small_jobs(self, since):
        till = now()
        print("Small jobs:", spread(self.small_jobs_s(since, till)))
        for start, end in pairwise(("began", "accepted", "scored", "ended")):
            print(f"  From {start} to {end}:", spread(self.small_jobs_s(since, till, start, end)))

    # Meters

    def _counts(self):
        rows = [np.fromfile(path) for path in self.folder.glob("*.counts")]
        return np.array([np.zeros(len(task.COUNTS)), *filter(len, rows)])

    def begun(self):
        return int(self._counts()[:, task.BEGUN].sum())

    def ended(self):
        """A stand-in counts a rollout's start and its end when it next speaks."""
        return int(self._counts()[:, task.ENDED].sum())

    def last_end_at(self):
        return self._counts()[:, task.LAST_END_AT].max()

    def cpu_s_by_node(self):
        """Of all their processes so far. One that has died keeps its last sample."""
        for name in self.cluster.names:
            for pid in self.cluster.pids(name):
                with suppress(psutil.Error):
                    self._cpu_s[name][pid] = sum((process := psutil.Process(pid)).cpu_times()[:2])
                    self.peak_mb = max(self.peak_mb, process.memory_info().rss / 1e6)
        return {name: sum(own.copy().values()) for name, own in self._cpu_s.copy().items()}

    def cpu_s(self):
        return sum(self.cpu_s_by_node().values())

    def load_cpu_s(self, *processes):
        """Of those processes, or of this one and all the living that it has spawned."""
        total = 0 if processes else time.process_time()
        for one in _with_children(
            process.pid for process in processes or self._load if process.poll() is None
        ):
            with suppress(psutil.Error):
                total += sum(one.cpu_times()[:4])
        return total

    def span(self):
        return Span(self)

    def _watch(self):
        span = self.span()
        while not self._is_over.wait(SAMPLE_EVERY_S):
            self.cpu_s()
            if 0 < self.defaults["tick_s"] <= now() - span.began:
                print(
                    f"  {self.ended():,} ended, {self.begun() - self.ended():,} running.",
                    span.stop(),
                    flush=True,
                )
                span = self.span()


class Span:
    """What was done and used from when it is made until `stop`."""

    def __init__(self, rig):
        self._rig, self._before = rig, (rig.ended(), rig.cpu_s_by_node(), rig.load_cpu_s())
        self.began = now()

    def stop(self):
        rig, (ended, by_node, load_s) = self._rig, self._before
        self.seconds, self.rollouts = now() - self.began, rig.ended() - ended
        self.by_node = [cpu_s - by_node.get(name, 0) for name, cpu_s in rig.cpu_s_by_node().items()]
        self.cpu_s, self.load_cpu_s = sum(self.by_node), rig.load_cpu_s() - load_s
        return self

    def __str__(self):
        cores = " + ".join(f"{cpu_s / self.seconds:.2f}" for cpu_s in self.by_node)
        return (
            f"In {self.seconds:.1f} s, {self.rollouts / self.seconds:,.0f} rollouts a second at "
            f"{self.cpu_s / max(self.rollouts, 1) * 1e6:,.0f} µs of the nodes' CPU each. "
            f"The nodes used {cores} cores, "
            f"and the load {self.load_cpu_s / self.seconds:.2f} of its {len(self._rig.load_cores)}"
        )


def _with_children(pids):
    found = []
    for pid in pids:
        with suppress(psutil.Error):
            found += [parent := psutil.Process(pid), *parent.children(recursive=True)]
    return found
