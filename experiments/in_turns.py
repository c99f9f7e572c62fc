"""Compares ways of pacing a reducer within one run, by changing the way each second.

python experiments/in_turns.py steady chosen receipts-at-once
python experiments/in_turns.py trickle chosen thin-flights gather-writes gather-log

A machine's speed drifts between runs by more than these differ. Within a run, it drifts alike for all.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from clippool.reducer import log, saver
from clippool.server import network

LOADS = {"steady": "staggered --slow-share 0 --jobs 1000", "trickle": "staggered --duration 60"}
WAYS = "chosen", "receipts-at-once", "thin-flights", "gather-writes", "gather-log"
GATHER_S, READY_S, RAMP_S = 0.004, 20, 12


def way_at(ways, unix_s):
    return ways[int(unix_s) % len(ways)]


def patch_reducer(ways, folder):
    """Runs in each reducer, before its start."""

    class GatheringLoop:
        def __init__(self, loop, way):
            self._loop, self._way = loop, way

        def call_soon(self, *call):
            if way_at(ways, time.time()) == self._way:
                return self._loop.call_later(GATHER_S, *call)
            return self._loop.call_soon(*call)

        def __getattr__(self, name):
            return getattr(self._loop, name)

    def gather(kind, way):
        def init(self, *args, init=kind.__init__):
            init(self, *args)
            self._loop = GatheringLoop(self._loop, way)

        kind.__init__ = init

    def take_turns(crowd=saver.CROWD_REQUESTS, pause_s=saver.PAUSE_S_PER_STRAND):
        with open(Path(folder, "cpu"), "a", buffering=1) as used:
            while True:
                time.sleep(1 - time.time() % 1)
                way, began_at, cpu_s = way_at(ways, time.time()), time.time(), time.process_time()
                saver.CROWD_REQUESTS = sys.maxsize if way == "receipts-at-once" else crowd
                saver.PAUSE_S_PER_STRAND = pause_s / 5 if way == "thin-flights" else pause_s
                time.sleep(0.9)
                print(began_at, (time.process_time() - cpu_s) / 0.9, file=used)

    gather(network.TcpNetwork, "gather-writes")
    gather(log.FileLog, "gather-log")
    threading.Thread(target=take_turns, daemon=True).start()


def compare(load, ways):
    start_at = time.time() + READY_S
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").write_text(
            "import sys\nif 'clippool.server' in sys.orig_argv:\n"
            f"    import in_turns\n    in_turns.patch_reducer({ways!r}, {folder!r})\n"
        )
        command = f"-m clippool simulate {LOADS[load]} --nodes 3 --start-at {start_at} --per-job --json"
        env = os.environ | {"PYTHONPATH": f"{folder}:{Path(__file__).parent}", "OPENBLAS_NUM_THREADS": "1"}
        done = subprocess.run([sys.executable, *command.split()], env=env, stdout=subprocess.PIPE, check=True)
        samples = np.loadtxt(Path(folder, "cpu"))
    jobs, latencies_ms, loads = json.loads(done.stdout)["per_job"], defaultdict(list), defaultdict(list)
    for job in jobs:
        if (ended_at := start_at + job["map_end_s"]) % 1 + job["latency_s"] < 1:
            latencies_ms[way_at(ways, ended_at)].append(job["latency_s"] * 1000)
    for at, share in samples:
        if RAMP_S < at - start_at < jobs[-1]["map_end_s"] - RAMP_S:
            loads[way_at(ways, at)].append(share)
    for way in ways:
        p50, p90, p99 = np.percentile(latencies_ms[way], [50, 90, 99])
        figures = f"p50 {p50:.1f}, p90 {p90:.1f}, p99 {p99:.1f} ms over {len(latencies_ms[way])} jobs"
        print(f"{way:18} {figures}; a reducer takes {np.mean(loads[way]):.0%} of a core")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("load", choices=LOADS)
    parser.add_argument("ways", nargs="+", choices=WAYS)
    compare(**vars(parser.parse_args()))
