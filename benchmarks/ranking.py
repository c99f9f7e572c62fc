"""Times each question on a cluster of three nodes, through the SDK, the command line and HTTP, and on files.

python -m benchmarks.ranking [JOBS [TASKS [SEED [TIMES]]]]
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np

import clippool
from benchmarks.sweeps import SETUPS, draw, groups_of
from clippool.node.local import LocalCluster

SWEEPS = [
    ("plain", 0.1),
    ("groups", 0),
    ("groups", 0.1),
    ("missing", 0.1),
    ("liars", 0.1),
]  # and the best's gain


def submit(client, name, scores, workers, **fields):
    names = [f"task-{at}" for at in range(len(scores))]
    job = client.submit(
        name, shards=len(scores), deadline_s=600, value_range=(0, 1), shard_names=names, **fields
    )
    is_sent = ~np.isnan(scores[:, 0])
    with np.errstate(divide="ignore"):
        columns = scores.mean(axis=1), scores.shape[1] / scores.var(axis=1, ddof=1)
    reporters = [client.reporter(f"{name}-{worker}", spool=False) for worker in range(workers.max() + 1)]
    for worker, reporter in enumerate(reporters):
        at = np.flatnonzero(is_sent & (workers == worker))
        reporter.report_many(name, at, *(one[at] for one in columns), scores.shape[1])
    for reporter in reporters:
        reporter.close()
    job.close(int(is_sent.sum()))
    job.result(60)


def as_file(path, scores, suites):
    rows = (
        f"task-{task},s{task % (suites or 1)},{epoch},{'' if score != score else int(score)}\n"
        for task, own in enumerate(scores.tolist())
        for epoch, score in enumerate(own)
    )
    path.write_text("task_id,suite,epoch,score\n" + "".join(rows))
    return path


def timed(call, times):
    found = []
    for _ in range(times):
        began = time.perf_counter()
        call()
        found.append(f"{time.perf_counter() - began:.2f}")
    return ", ".join(found)


def main(jobs=50, tasks=2000, seed=0, times=2):
    rng = np.random.default_rng(seed)
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):

        def run(*arguments):
            command = [sys.executable, "-m", "clippool", *arguments]
            subprocess.run(command, env=os.environ | cluster.env(), check=True, capture_output=True)

        def post(ids):
            ids.append(ids.pop(0))  # or the node would have the answer at hand
            assert client.call("POST", "/v1/rank", json.dumps({"jobs": ids}).encode()).status == 200

        def row(title, call, *arguments, more=()):
            cells = (timed(one, times) for one in (call, partial(run, *arguments), *more))
            print(f"| {title} | {' | '.join(cells)} |", flush=True)

        print("| Seconds | SDK | Command | HTTP | Files |")
        for setup, gain in SWEEPS:
            labels, groups = {"sweep": (sweep := f"{setup}-{gain}")}, groups_of(tasks, SETUPS[setup][0])
            ids, files = [f"{sweep}-{at}" for at in range(jobs)], []
            for name, own in zip(ids, draw(rng, np.linspace(0, gain, jobs), tasks, setup), strict=True):
                submit(client, name, *own, labels=labels, groups=groups)
                files.append(as_file(Path(folder, f"{name}.csv"), own[0], SETUPS[setup][0]))
            by_label, more = ("--label", f"sweep={sweep}"), (partial(post, ids), partial(run, "rank", *files))
            row(f"rank {sweep}", partial(client.rank, labels=labels), "rank", *by_label, more=more)
        print(f"| only fetching them | {timed(partial(client.evaluations, labels=labels), times)} | |")
        a, b = f"{sweep}-0", f"{sweep}-1"
        row("compare", partial(client.compare, a, b), "compare", a, b)
        row("regressed", partial(client.regressed, a, b), "regressed", a, b)
        row("figures", partial(client.figures, a, "pass@5"), "figures", a, "pass@5")
        row("plan", partial(client.plan, a, b, difference=0.01), "plan", a, b, "--difference", "0.01")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
