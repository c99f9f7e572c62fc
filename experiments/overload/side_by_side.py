"""Runs up to four trials at once on 32 cores, each in a network namespace, and prints a few lines of each.

A trial is `hold:RATE:SECONDS`, `surge:CAPACITY:SECONDS[:SETTINGS]`, `zone:BY`, `crowd` or `slow`. Its three
nodes get three cores, and its load the rest of its part. A zone's nine nodes share all with the load.
`sitecustomize.py` explains the settings. Run it as root.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from timeline import lines_of, unanswered_in, upset_after

from clippool.simulate.capacity import why_not_held
from clippool.simulate.gates import Gate

CALM_S = os.environ.get("CALM_S", 30)
SURGE = (
    "finished {finished_share_of_capacity}, p99 {accepted_latency[p99_s]}, max {accepted_latency[max_s]}, "
    "unanswered {unanswered_submits}, refused until {refused_after_s}, normal after {normal_after_s},"
)
OTHER = "p99 {latency[p99_s]}, max {latency[max_s]}, {not_final}, submit max {submits[max_s]},"


def command_of(kind, options, cpus, all_cpus):
    simulate, seed = f"{sys.executable} -m clippool simulate", random.getrandbits(30)
    shared = f"--reducers 1 --cluster-cpus {cpus} --audit-share {os.environ.get('AUDIT', 1)} --json"
    if kind == "hold":
        rate = int(options[0])
        return f"{simulate} tenfold --rate {rate} --jobs {10 * rate} --duration {options[1]} {shared}"
    if kind == "surge":
        shared += f" --calm-s {CALM_S}"
        return f"{simulate} surge --capacity {options[0]} --surge-s {options[1]} --times 5 --kill {shared}"
    if kind == "zone":
        return f"taskset -c {all_cpus} {simulate} zone-loss --by {options[0]} --processes 12 --json"
    if kind == "crowd":
        return f"{sys.executable} -m benchmarks.crowd 10.9.9.9 --cluster-cpus {cpus} --seed {seed}"
    return f"taskset -c {all_cpus} {sys.executable} -m benchmarks.slow_node --seed {seed}"


def trial(place, name):
    kind, *options = name.split(":")
    width = 32 // len(sys.argv[1:])
    first, last = width * place, width * (place + 1) - 1
    command = command_of(kind, options, f"{first}-{first + 2}", f"{first}-{last}")
    script = f"ip link set lo up; ip address add 10.9.9.9 dev lo; taskset -c {first + 3}-{last} {command}"
    with tempfile.NamedTemporaryFile() as trace:
        env = {"PYTHONPATH": str(Path(__file__).resolve().parent), "OVERLOAD_TRACE": trace.name}
        env |= {"OVERLOAD_SET": "".join(options[2:]), "OPENBLAS_NUM_THREADS": "1"}
        done = subprocess.run(
            ["unshare", "-n", "sh", "-c", script], env=os.environ | env, capture_output=True, text=True
        )
        lines = list(lines_of(trace.name, 6, brief=True))[-12:-1] if kind == "surge" and not place else []
        if kind == "surge":
            end_s = float(CALM_S) + float(options[1])
            lines.append(" ".join([*unanswered_in(trace.name), "after:", *upset_after(trace.name, end_s)]))
    if not done.stdout.startswith("{"):
        return f"{name}: {done.stdout[-330:]} {done.stderr[-250:]}"
    run = json.loads(done.stdout, parse_float=lambda text: round(float(text), 2))
    figures = SURGE.format(**run["surge"]) if "surge" in run else OTHER.format(**run)
    if kind == "hold" and not run["not_final"]:
        whole = json.loads(done.stdout)
        figures += f" {why_not_held(whole | {'gates': [Gate(**gate) for gate in run['gates']]}) or 'HELD'},"
    exact = next(gate["detail"] for gate in run["gates"] if gate["name"] == "exact")
    figures += f" exact {exact.partition(' results')[0]},"
    failed = [gate["detail"] for gate in run["gates"] if not gate["passed"]]
    said = f"{name[-28:]}: {figures} submit p99 {run['submits']['p99_s']} {failed=} starved={run['starved']}"
    return "\n".join([said.replace("'", ""), *lines])


with ThreadPoolExecutor() as threads:
    print(*threads.map(trial, range(4), sys.argv[1:]), sep="\n")
