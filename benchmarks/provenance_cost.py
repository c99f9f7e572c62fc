"""Prints what reports cost a local cluster when they are plain, carry a token's name, or list their draws.

    python benchmarks/provenance_cost.py [JOBS SHARDS [ROUNDS]]

Each shard has 20 rollouts, and 50 reporters send them. In the last kind, a tenth of the draws were preempted.
"""

import random
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from contextlib import ExitStack
from pathlib import Path

import clippool
from clippool.node.local import LocalCluster
from clippool.simulate.meter import Meter

ROLLOUTS, WORKERS = 20, 50


def shard_with_draws(share_lost):
    lost = [(at, "preempted", random.random()) for at in range(ROLLOUTS) if random.random() < share_lost]
    return {"lost": lost, "seconds": [random.lognormvariate(0, 1) for _ in range(ROLLOUTS)]}


def time_answers(clients, done, stalls):
    while not done.wait(0.02):
        for client in clients:
            began = time.perf_counter()
            client.call("GET", "/livez")
            stalls.append(time.perf_counter() - began)


def run(cluster, client, probes, jobs, shards, more):
    spec = {"shards": shards, "deadline_s": 3600, "rollouts_per_shard": ROLLOUTS, "value_range": (0, 1)}
    handles = [client.submit(uuid.uuid4().hex, **spec) for _ in range(jobs)]
    meter, done, stalls, calls_s = Meter(cluster), threading.Event(), [], 0.0
    (probe := threading.Thread(target=time_answers, args=(probes, done, stalls))).daemon = True
    with ExitStack() as stack:
        reporters = [stack.enter_context(client.reporter(f"w{at}", spool=False)) for at in range(WORKERS)]
        for job in handles:
            for at, reporter in enumerate(reporters):
                for shard in range(at, shards, WORKERS):
                    scores, told = random.choices((0, 1), k=ROLLOUTS), more()
                    began = time.thread_time()
                    reporter.report_scores(job.id, shard, scores, **told)
                    calls_s += time.thread_time() - began
    began = time.perf_counter()
    probe.start()
    assert all(len(job.result().counted) == shards for job in handles)
    closing_s = time.perf_counter() - began
    time.sleep(2)  # for the archives
    done.set()
    probe.join()
    meter.sample()
    count, began = jobs * shards, time.perf_counter()
    assert len(handles[0].reports()) == shards
    return (
        f"a call {1e6 * calls_s / count:3.0f} us, "
        f"reducers {1e6 * meter.cpu_s(reducers_only=True) / count:5.1f} us a report, "
        f"last result {closing_s:5.2f} s, longest stall {max(stalls):.2f} s, "
        f"one job's reports {time.perf_counter() - began:5.2f} s, {meter.peak_reducer_rss_bytes / 1e6:.0f} MB"
    )


if __name__ == "__main__":
    jobs, shards, rounds = [*map(int, sys.argv[1:]), *(50, 2000, 3)[len(sys.argv) - 1 :]]
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), reducers=1) as cluster:
        command = sys.executable, "-m", "clippool", "cluster", "token", "add", cluster.dir, "team"
        token = subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL).strip()
        time.sleep(3)  # until every node knows it
        own, named = clippool.Client(cluster.urls, cluster.token), clippool.Client(cluster.urls, token)
        probes = [clippool.Client(url, cluster.token) for url in cluster.urls]
        kinds = {
            "plain": (own, dict),
            "named token": (named, dict),
            "timed": (own, lambda: shard_with_draws(0)),
            "timed and lost": (own, lambda: shard_with_draws(0.1)),
        }
        for _ in range(rounds):
            for kind, (client, more) in kinds.items():
                print(f"{kind:15}", run(cluster, client, probes, jobs, shards, more), flush=True)
