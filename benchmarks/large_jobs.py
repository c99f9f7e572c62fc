"""Times the close of heavy jobs that all get their last shard together, and of small jobs beside them.

python benchmarks/large_jobs.py --cpus 0,1,2                            # the largest legal job
python benchmarks/large_jobs.py --cpus 0,1,2 --jobs 8 --shards 100000   # eight at a tenth of its size
CLIPPOOL_URL=... CLIPPOOL_TOKEN=... python benchmarks/large_jobs.py     # on a running cluster

With `--cpus`, it starts a node on each of those cores. It exits 1 unless every job is final and right.
"""

import argparse
import contextlib
import os
import secrets
import sys
import tempfile
import threading
import time

import numpy as np

import clippool
from clippool.model import limits
from clippool.model.rows import report_dtype
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster

WORKERS = 20
CHUNK_BYTES = 4 * 2**20
SMALL_SHARDS = 20


@contextlib.contextmanager
def own_cluster(cpus):
    def pinned(name):
        return "taskset", "-c", cpus[cluster.names.index(name)]

    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(folder, nodes=len(cpus), reducers=1, prefix=pinned)
        with cluster:
            os.environ.update(cluster.env())
            yield


def send(reporter, job_id, shards, metrics, random):
    """Every metric's true mean is 0.5."""
    dtype = report_dtype(len(metrics) or 1)
    for part in np.array_split(shards, len(shards) * dtype.itemsize // CHUNK_BYTES + 1):
        rows = np.zeros(len(part), dtype)
        rows["job"], rows["shard"], rows["values"] = key_of(job_id), part, (0, 100, 20)
        rows["values"][:, :, 0] = random.normal(0.5, 0.1, rows["values"].shape[:2])
        reporter.report_records(rows, metrics)
        reporter.flush(timeout=300)


def run_small_jobs(client, run, stop, took_s):
    random = np.random.default_rng()
    with client.reporter("small") as reporter:
        while not stop.wait(0.05):
            job = client.submit(
                f"{run}-small-{len(took_s)}", shards=SMALL_SHARDS, deadline_s=600, timeout=300
            )
            started = time.monotonic()
            send(reporter, job.id, np.arange(SMALL_SHARDS), (), random)
            job.wait()
            took_s.append(time.monotonic() - started)


def measure(client, args):
    run, random = f"large-{secrets.token_hex(3)}", np.random.default_rng()
    metrics = [f"m{at:02}" for at in range(args.metrics)]
    edges = np.linspace(0, args.shards, args.groups + 1).astype(int).tolist()
    spec = {"shards": args.shards, "deadline_s": 3600, "close": "manual", "metrics": {m: {} for m in metrics}}
    if args.groups:
        spec["groups"] = {f"g{at}": [[edges[at], edges[at + 1] - 1]] for at in range(args.groups)}
    started = time.monotonic()
    jobs = [client.submit(f"{run}-{at}", timeout=300, **spec) for at in range(args.jobs)]
    for worker, shards in enumerate(np.array_split(random.permutation(args.shards - 1) + 1, WORKERS)):
        with client.reporter(f"w{worker}") as reporter:
            for job in jobs:
                send(reporter, job.id, shards, metrics, random)
    print(f"reported all but one shard of each job in {time.monotonic() - started:.1f} s", flush=True)

    stop, small_s = threading.Event(), []
    beside = threading.Thread(target=run_small_jobs, args=(client, run, stop, small_s), daemon=True)
    beside.start()
    started, are_right = time.monotonic(), []
    with client.reporter("w0") as reporter:
        for job in jobs:
            send(reporter, job.id, np.zeros(1, int), metrics, random)
    for job in jobs:
        result = job.result(timeout=max(started + args.timeout_s - time.monotonic(), 1))
        are_right.append(result.coverage == 1 and abs(result.estimate - 0.5) < 5 * 0.1 / args.shards**0.5)
        print(f"{job.id}: {result.estimate:.5f} after {time.monotonic() - started:.1f} s", flush=True)
    stop.set()
    beside.join()
    if small_s:
        print(f"{len(small_s)} small jobs: median {np.median(small_s):.3f} s, most {max(small_s):.3f} s")
    return all(are_right)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cpus", help="one core for each node of its own cluster, such as 0,1,2")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--shards", type=int, default=limits.MAX_SHARDS)
    parser.add_argument("--metrics", type=int, default=limits.MAX_METRICS)
    parser.add_argument("--groups", type=int, default=limits.MAX_GROUPS)
    parser.add_argument("--timeout-s", type=float, default=600, help="for the close")
    args = parser.parse_args()
    with (
        own_cluster(args.cpus.split(",")) if args.cpus else contextlib.nullcontext(),
        clippool.Client() as client,
    ):
        return 0 if measure(client, args) else 1


if __name__ == "__main__":
    sys.exit(main())
