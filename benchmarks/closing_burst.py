"""Prints how long results take when many jobs of 40,000 single rollouts end at once.

Each rollout has its length and a uri, and one in fifty was preempted once. All but each job's last shard is
saved first. The defaults need 16 quiet cores. `--jobs 50 --reducers 1` gives each reducer the same load on 4.
"""

import argparse
import multiprocessing
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import clippool
from clippool.node.local import LocalCluster
from clippool.simulate.meter import Meter

SHARDS, PER_SHARD = 2000, 20

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--jobs", type=int, default=200)
parser.add_argument("--reducers", type=int, default=4, help="on each of three nodes")
parser.add_argument("--workers", type=int, default=600)
parser.add_argument("--whole", action="store_true", help="send the same scores as whole shards")
options = parser.parse_args()

random = np.random.default_rng()
SCORES = random.random((options.jobs, SHARDS, PER_SHARD)) < random.beta(0.6, 0.6, (SHARDS, 1))


def uri_of(job, shard, rollout):
    return f"s3://transcripts/j{job}/{shard}/{rollout}.json"


def report(reporter, job, shards):
    if options.whole:
        for shard in shards:
            reporter.report_scores(f"j{job}", shard, SCORES[job, shard].astype(float).tolist())
        return
    random = np.random.default_rng()
    shard, rollout = np.repeat(shards, PER_SHARD), np.tile(np.arange(PER_SHARD), len(shards))
    reporter.report_rollouts(
        f"j{job}",
        shard,
        rollout,
        SCORES[job, shard, rollout].astype(float),
        uris=[uri_of(job, *at) for at in zip(shard.tolist(), rollout.tolist(), strict=True)],
        seconds=random.lognormal(4, 0.7, len(shard)),
        lost=[[("preempted", 1 + 3000 * x)] * (x < 0.02) for x in random.random(len(shard)).tolist()],
    )


def work(urls, token, worker):
    with clippool.Client(urls, token) as client, client.reporter(f"w{worker}", spool=False) as reporter:
        for job in range(options.jobs):
            report(reporter, job, list(range(worker, SHARDS - 1, options.workers)))


def cpu_s(meter):
    meter.sample()
    return meter.cpu_s(reducers_only=True)


def run(cluster, client, senders):
    spec = {"shards": SHARDS, "rollouts_per_shard": PER_SHARD, "value_range": (0, 1), "deadline_s": 3600}
    jobs = [client.submit(f"j{job}", min_coverage=1.0, **spec) for job in range(options.jobs)]
    idle_s = cpu_s(meter := Meter(cluster))
    idle_bytes = meter.reducer_rss_bytes
    senders.starmap(work, [(cluster.urls, cluster.token, worker) for worker in range(options.workers)], 1)
    saving_s, held_bytes = cpu_s(meter) - idle_s, meter.reducer_rss_bytes - idle_bytes
    time.sleep(7)
    with client.reporter("w0", spool=False) as reporter, ThreadPoolExecutor(len(jobs)) as threads:
        answers = threads.map(lambda job: (job.result(timeout=120), time.monotonic() - ended_at), jobs)
        time.sleep(3)
        before_s, ended_at = cpu_s(meter), time.monotonic()
        for job in range(options.jobs):
            report(reporter, job, [SHARDS - 1])
        results, waits = zip(*answers, strict=True)
    closing_s = cpu_s(meter) - before_s
    for result, sent in zip(results, SCORES, strict=True):
        assert result.coverage == 1 and abs(result.plain_mean - sent.mean()) < 1e-9
    if not options.whole:
        uris = [uri_of(0, *at) for at in np.ndindex(SHARDS, PER_SHARD)]
        assert [one.uri for one in jobs[0].rollouts()] == uris
    median, p99 = np.quantile(waits, [0.5, 0.99])
    return (
        f"p50 {median:.2f} s, p99 {p99:.2f} s, {1e3 * closing_s / len(jobs):.0f} ms of CPU a job. "
        f"Saving a rollout took {1e6 * saving_s / SCORES.size:.1f} us, "
        f"and {held_bytes * options.reducers / SCORES.size:.0f} bytes on each replica"
    )


if __name__ == "__main__":
    with (
        multiprocessing.get_context("fork").Pool(12 * options.reducers) as senders,
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), reducers=options.reducers) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        print(run(cluster, client, senders))
