"""Runs `tenfold`'s load at given rates on a cluster whose nodes have one core each.

python benchmarks/scaling.py --nodes 12 --first-core 0 --load-cores 12-31 300 400

A cluster's throughput is the highest rate at which the checks pass with a p99 of 1 s. Cores share memory and
a disk, so keep as many busy for each size: run four clusters of 3 nodes at once, to compare with one of 12.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile

from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster

MAP_S, DURATION_S = 10, 24
JOBS_PER_S_PER_PROCESS = 50


def run(options, rate):
    def pinned(name):
        return ["taskset", "-c", str(options.first_core + int(name.removeprefix("n")) - 1)]

    processes = max(rate // JOBS_PER_S_PER_PROCESS, 2)
    load = f"--rate {rate} --jobs {rate * MAP_S} --duration {DURATION_S} --processes {processes}"
    command = f"-m clippool simulate tenfold {load} --teams {processes // 2} --json"
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, options.nodes, 1, Tuning(max_open_jobs=50_000), prefix=pinned) as cluster,
    ):
        done = subprocess.run(
            ["taskset", "-c", options.load_cores, sys.executable, *command.split()],
            env=os.environ | cluster.env(),
            capture_output=True,
            text=True,
        )
    if not done.stdout:
        sys.exit(done.stderr)
    summary = json.loads(done.stdout)
    failed = [gate["detail"] for gate in summary["gates"] if not gate["passed"]]
    figures = ", ".join(
        f"{name[:3]} {value or float('inf'):.2f} s" for name, value in summary["latency"].items()
    )
    late_ms = summary["lateness"]["p99_s"] * 1000
    print(f"{options.nodes} nodes, {rate} jobs/s: {figures}; sent {late_ms:.0f} ms late", *failed, flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--load-cores", required=True, help="as for taskset")
    parser.add_argument("rates", type=int, nargs="+", help="jobs a second")
    options = parser.parse_args()
    for rate in options.rates:
        run(options, rate)
