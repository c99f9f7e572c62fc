"""Prints how long the largest jobs keep a reducer from answering, and the largest reducer's memory.

python benchmarks/pauses.py [tie] [ranges] [failures] [uris] [late] [--shards N] [--settle-s SECONDS]

A pause is the longest wait for `/livez`, which a process of its own asks each node for every 5 ms.
"""

import argparse
import http.client
import logging
import multiprocessing
import os
import sys
import tempfile
import threading
import time
from urllib.parse import urlsplit

import numpy as np

import clippool
from clippool.model import limits
from clippool.model.rows import report_dtype
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster
from clippool.protocol.job.failures import MAX_FAILED_SHARDS
from clippool.simulate.meter import Meter

parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("cases", nargs="*")
parser.add_argument("--shards", type=int, default=limits.MAX_SHARDS, help="a multiple of 2,000")
parser.add_argument("--settle-s", type=float, default=5, help="for which it watches after each step")
options = parser.parse_args()

SHARDS, METRICS = options.shards, [f"m{at:02}" for at in range(limits.MAX_METRICS)]
PLAIN = {"shards": SHARDS, "deadline_s": 3600, "close": "manual"}
WIDE = PLAIN | {"metrics": {name: {"value_range": (-9, 9)} for name in METRICS}}
FRAME_ROWS, SETTLE_S = 2000, options.settle_s


def probe(url, longest_s):
    connection = http.client.HTTPConnection(urlsplit(url).netloc)
    while True:
        started = time.monotonic()
        connection.request("GET", "/livez")
        connection.getresponse().read()
        longest_s.value = max(longest_s.value, time.monotonic() - started)
        time.sleep(0.005)


def sample(meter, ended):
    while not ended.wait(0.5):
        meter.find_processes()
        meter.sample()


def measured(cluster, title, work):
    pauses = {name: multiprocessing.Value("d") for name in cluster.names if cluster.is_running(name)}
    probes = [multiprocessing.Process(target=probe, args=(cluster.url(n), one)) for n, one in pauses.items()]
    for one in probes:
        one.start()
    meter, started = Meter(cluster), time.monotonic()
    meter.peak_reducer_rss_bytes = 0
    (sampler := threading.Thread(target=sample, args=(meter, ended := threading.Event()))).start()
    try:
        result = work()
        time.sleep(SETTLE_S)
    finally:
        ended.set()
        sampler.join()
        for one in probes:
            one.kill()
    took_s, pause_s = time.monotonic() - started - SETTLE_S, max(one.value for one in pauses.values())
    peak_mb = meter.peak_reducer_rss_bytes / 1e6
    print(f"{title}: {took_s:.1f} s, longest pause {pause_s * 1000:.0f} ms, {peak_mb:.0f} MB", flush=True)
    return result


def send(reporter, job, shards, metrics=METRICS, unscored=0):
    random = np.random.default_rng()
    for part in np.array_split(shards, len(shards) // FRAME_ROWS + 1):
        rows = np.zeros(len(part), report_dtype(len(metrics) or 1))
        rows["job"], rows["shard"], rows["values"] = key_of(job.id), part, (0, 100, 49)
        rows["values"][:, :, 0], rows["unscored"] = random.random(rows["values"].shape[:2]), unscored
        reporter.report_records(rows, metrics)
        reporter.flush(timeout=300)


def tie(cluster, client, reporter):
    """Unscored rollouts leave the coverage exactly at `min_coverage`, while one shard is still out."""
    job = client.submit("tie", **WIDE | {"close": "auto", "min_coverage": 0.98 * (SHARDS - 1) / SHARDS})
    send(reporter, job, np.arange(2, SHARDS), unscored=1)
    measured(cluster, "tie", lambda: (send(reporter, job, [1], unscored=1), job.wait()))


def ranges(cluster, client, reporter):
    """The result lists 500,000 ranges as counted, and as many as missing."""
    send(reporter, job := client.submit("ranges", **PLAIN), np.arange(0, SHARDS, 2), ())
    measured(cluster, "ranges, status", job.status)
    measured(cluster, "ranges", job.cancel)
    measured(cluster, "ranges, a late report", lambda: send(reporter, job, [1], ()))


def failures(cluster, client, reporter):
    """The result lists as many failures as it can."""
    job = client.submit("failures", **PLAIN | {"min_coverage": 0.5})
    send(reporter, job, np.arange(MAX_FAILED_SHARDS, SHARDS), ())
    for shard in range(MAX_FAILED_SHARDS):
        reporter.fail(job.id, shard, f"the sandbox of task {shard} did not start")
    reporter.flush(timeout=600)
    measured(cluster, "failures, status", job.status)
    measured(cluster, "failures", lambda: (job.close(), job.wait()))


def uris(cluster, client, reporter):
    """Each of a million rollouts has a link of its own."""

    def report():
        for part in np.arange(SHARDS).reshape(-1, FRAME_ROWS):
            links = [f"s3://transcripts/nightly/{number}.json" for number in part.tolist()]
            reporter.report_rollouts(job.id, part // 10, part % 10, part % 3 / 2, links)
            reporter.flush(timeout=300)

    job = client.submit("uris", **PLAIN | {"shards": SHARDS // 10, "rollouts_per_shard": 10, "close": "hold"})
    measured(cluster, "uris, reporting", report)
    measured(cluster, "uris", lambda: (job.close(), job.wait()))


def late(cluster, client, reporter):
    """A node misses the last of a million late reports, and then loses its disk."""

    def restart():
        cluster.start(node)
        cluster.wait_healthy(timeout_s=300)

    (job := client.submit("old", **WIDE)).cancel()
    send(reporter, job, np.arange(1000, SHARDS))
    cluster.kill(node := cluster.names[-1])
    send(reporter, job, np.arange(1, 1000))
    measured(cluster, "late, restart", restart)
    cluster.kill(node)
    cluster.wipe(node)
    measured(cluster, "late, empty disk", restart)
    new = measured(cluster, "late, from_job", lambda: client.submit("new", from_job="old", **PLAIN))
    if len(new.status().progress.counted) != SHARDS - 1:
        sys.exit("the new job lacks some reports")


if __name__ == "__main__":
    logging.disable(logging.WARNING)  # of late reports
    cases = {case.__name__: case for case in (tie, ranges, failures, uris, late)}
    for name in options.cases or cases:
        with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, reducers=1) as cluster:
            os.environ.update(cluster.env())
            with clippool.Client(timeout=300) as client, client.reporter("w") as reporter:
                cases[name](cluster, client, reporter)
