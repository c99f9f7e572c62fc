"""Each second, writes down the machine's counters, and what its nodes' and workers' processes have used."""

import json
import os
import socket
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.main_job.task import SECONDS

PARENT = "BENCH_PARENT"  # a local run counts only this process's descendants, since it may share the machine
SEARCH_EVERY_S, WORKERS_EVERY_S = 10, 5
USER, KERNEL, QUEUED, MEMORY, WRITTEN = COLUMNS = range(5)  # of a process


def _started_by(verb):
    """The processes of that command, with their descendants."""
    parent = os.environ.get(PARENT)
    found, children = [], defaultdict(list)
    for process in psutil.Process(int(parent)).children(recursive=True) if parent else psutil.process_iter():
        with suppress(psutil.Error):
            children[process.ppid()].append(process)
            if f" -m clippool {verb} " in " ".join(process.cmdline()):
                found.append(process)
    for process in found:
        found += [child for child in children.pop(process.pid, ()) if child not in found]
    return found


def _used(processes):
    used = {}
    for process in processes:
        with suppress(psutil.Error, OSError), process.oneshot():
            queued_s = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9
            memory, written = process.memory_info().rss, process.io_counters().write_bytes
            used[process.pid] = [*process.cpu_times()[:2], queued_s, memory, written]
    return used


def run(options):
    path = options.out / f"meter-{socket.gethostname()}.jsonl"
    with open(path, "w", buffering=1) as out, suppress(KeyboardInterrupt):
        for second in range(SECONDS):
            if second % SEARCH_EVERY_S == 0:
                nodes, workers = _started_by("node"), _started_by("worker")
            times = psutil.cpu_times()
            row = {
                "t": time.time(),
                "idle": times.idle,
                "all": sum(times),
                "sent": psutil.net_io_counters().bytes_sent,
                "disk_ms": max(
                    (disk.busy_time for disk in psutil.disk_io_counters(True).values()), default=0
                ),
                "nodes": _used(nodes),
                "workers": _used(workers if second % WORKERS_EVERY_S == 0 else ()),
            }
            print(json.dumps(row), file=out)
            time.sleep(1)
