"""Prints what single rollouts cost a local cluster of three reducers: CPU, memory, and the time to close.

    python benchmarks/single_rollouts.py [JOBS ROLLOUTS [KIND ...]]

Each shard has 20 rollouts, which 50 workers run at random. All but each job's last are saved first, so the
time to close is from sending that one to having the result. A stall is the slowest `/livez` meanwhile.
"""

import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

import numpy as np

import clippool
from clippool.node.local import LocalCluster
from clippool.simulate.meter import Meter

PER_SHARD, WORKERS, AT_ONCE = 20, 50, 5_000
KINDS = "plain", "timed", "uri", "preempted"


def time_answers(clients, done, stalls):
    while not done.wait(0.005):
        for client in clients:
            began = time.perf_counter()
            client.call("GET", "/livez")
            stalls.append(time.perf_counter() - began)


def send(reporter, job, numbers, kind, rng):
    more = {} if kind == "plain" else {"seconds": rng.lognormal(3, 1, len(numbers))}
    if kind == "uri":
        more["uris"] = [f"s3://transcripts/{job}/{number}.json" for number in numbers.tolist()]
    if kind == "preempted":
        ages = rng.exponential(300, len(numbers)), rng.lognormal(3, 1, len(numbers))
        more["lost"] = [
            [{"cause": "preempted", "age_s": age}] * (age < length)
            for age, length in np.transpose(ages).tolist()
        ]
    scores = (rng.random(len(numbers)) < 0.7).astype(float)
    reporter.report_rollouts(job, *np.divmod(numbers, PER_SHARD), scores, **more)


def run(cluster, jobs, rollouts, kind):
    client, rng = clippool.Client(cluster.urls, cluster.token), np.random.default_rng(0)
    probes = [clippool.Client(url, cluster.token) for url in cluster.urls]
    spec = {"shards": rollouts // PER_SHARD, "rollouts_per_shard": PER_SHARD, "value_range": (0, 1)}
    handles = [client.submit(uuid.uuid4().hex, deadline_s=3600, **spec) for _ in range(jobs)]
    meter, done, stalls, closes_s = Meter(cluster), threading.Event(), [], []
    meter.sample()
    idle_bytes = meter.peak_reducer_rss_bytes
    for worker, own in enumerate(np.array_split(rng.permutation(rollouts - 1), WORKERS)):
        with client.reporter(f"w{worker}", spool=False) as reporter:
            for job in handles:
                for start in range(0, len(own), AT_ONCE):
                    send(reporter, job.id, own[start : start + AT_ONCE], kind, rng)
    meter.sample()
    cpu_s, held_bytes = meter.cpu_s(reducers_only=True), meter.peak_reducer_rss_bytes - idle_bytes
    time.sleep(3)
    (probe := threading.Thread(target=time_answers, args=(probes, done, stalls), daemon=True)).start()
    with client.reporter("w0", spool=False) as reporter:
        for job in handles[:100]:
            began = time.perf_counter()
            send(reporter, job.id, np.array([rollouts - 1]), kind, rng)
            reporter.flush()
            assert job.result().rollouts == rollouts
            closes_s.append(time.perf_counter() - began)
    time.sleep(3)  # for the archives
    done.set()
    probe.join()
    count = jobs * rollouts
    return (
        f"reducers {1e6 * cpu_s / count:5.1f} us and {held_bytes / count:4.0f} B each a rollout, "
        f"closing p50 {np.median(closes_s):.3f} s, worst {max(closes_s):.3f} s, "
        f"longest stall {max(stalls):.3f} s"
    )


if __name__ == "__main__":
    jobs, rollouts = map(int, sys.argv[1:3] or (25, 40_000))
    for kind in sys.argv[3:] or KINDS:
        with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), reducers=1) as cluster:
            print(f"{kind:6}", run(cluster, jobs, rollouts, kind), flush=True)
