"""Compares one large cluster with separate three-node clusters on the same cores, under the same load.

python benchmarks/scaling.py --nodes 12 --first-core 0 --load-cores 12-31 100 130

Each three nodes bring one `tenfold` load of their own, with 250 workers, at each of the given rates. The
loads go to a cluster each, and then all to one cluster. The share of linear growth is the highest rate that
the one cluster holds, over the highest that all the separate ones hold. On several machines, start the same
loads by hand: `--show` prints the command.
"""

import argparse
import contextlib
import json
import math
import os
import subprocess
import sys
import tempfile
import time

from clippool.node.local import LocalCluster
from clippool.simulate.capacity import MAX_P99_S
from clippool.simulate.meter import Meter
from clippool.simulate.run import percentiles
from clippool.simulate.workload import Workload

NODES_PER_LOAD, WORKERS_PER_LOAD = 3, 250
PREPARE_S = 20


def load_command(rate, hold_s):
    jobs = round(rate * Workload.map_s)
    shape = f"--rate {rate} --jobs {jobs} --duration {hold_s} --workers {WORKERS_PER_LOAD}"
    return f"clippool simulate tenfold {shape} --audit-share 0.02 --json --per-job"


def start_cluster(stack, nodes, first_core):
    def pinned(name):
        return ["taskset", "-c", str(first_core + int(name.removeprefix("n")) - 1)]

    folder = stack.enter_context(tempfile.TemporaryDirectory())
    return stack.enter_context(LocalCluster(folder, nodes, 1, prefix=pinned))


def run(options, size, rate):
    """Gives each load's summary, and the processor seconds that the clusters took."""
    with contextlib.ExitStack() as stack:
        clusters = [
            start_cluster(stack, size, options.first_core + at) for at in range(0, options.nodes, size)
        ]
        meters = list(map(Meter, clusters))
        command = f"{load_command(rate, options.hold_s)} --processes 2 --start-at {time.time() + PREPARE_S}"
        loads = [
            subprocess.Popen(
                ["taskset", "-c", options.load_cores, sys.executable, "-m", *command.split()],
                env=os.environ | clusters[at // size].env(),
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
            for at in range(0, options.nodes, NODES_PER_LOAD)
        ]
        outputs = [load.communicate() for load in loads]
        for meter in meters:
            meter.sample()
    summaries = [json.loads(out) if out else sys.exit(errors) for out, errors in outputs]
    return summaries, sum(meter.cpu_s() for meter in meters)


def describe(summaries, cpu_s, hold_s):
    jobs = [job for summary in summaries for job in summary["per_job"]]
    latencies_s = [math.inf if job["latency_s"] is None else job["latency_s"] for job in jobs]
    final_s = [s for s in latencies_s if s < math.inf] or [math.inf]
    latency = percentiles(final_s)
    late_s = max(summary["lateness"]["p99_s"] for summary in summaries)
    failed = sorted(
        {gate["name"] for summary in summaries for gate in summary["gates"] if not gate["passed"]}
    )
    failed += [summary["starved"] for summary in summaries if summary["starved"]][:1]
    is_held = latency["p99_s"] < MAX_P99_S and not failed
    return (
        f"{'held' if is_held else 'NOT held'}, {len(final_s) / hold_s:.0f} final a second "
        f"with p50 {latency['p50_s']:.2f} s and p99 {latency['p99_s']:.2f} s, "
        f"{cpu_s / len(final_s) * 1000:.1f} CPU ms each, sent {late_s * 1000:.0f} ms late"
        + "".join(f", failed {name}" for name in failed)
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, choices=(6, 9, 12), default=12, help="with one core each")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--load-cores", default="12-31", help="as for taskset")
    parser.add_argument("--hold-s", type=int, default=300, help="shorter holds flatter it")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--show", action="store_true", help="only print each load's command")
    parser.add_argument("rates", type=int, nargs="+", help="jobs a second for each three nodes")
    options = parser.parse_args()
    for rate in options.rates:
        print(load_command(rate, options.hold_s), flush=True)
        for size in [] if options.show else [NODES_PER_LOAD, options.nodes] * options.runs:
            figures = describe(*run(options, size, rate), options.hold_s)
            print(f"  {options.nodes // size} x {size} nodes: {figures}", flush=True)
