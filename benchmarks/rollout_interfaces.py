"""Times single rollouts through the SDK, HTTP and the command line, on three local nodes.

python benchmarks/rollout_interfaces.py [ROLLOUTS...] [--starts 21]
"""

import argparse
import asyncio
import http.client
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pandas  # noqa: F401 - its import is no part of a read
import psutil
import uvloop

import clippool
from clippool.model import limits
from clippool.node.local import LocalCluster

PER_SHARD = 20
MOST_ONE_BY_ONE = 40_000
PART = 10_000
CONNECTIONS = 200
ONE_SCORE = "import clippool\nwith clippool.Client() as c: c.reporter().report_rollout({!r}, 0, 0, 1)"


class Bench:
    def __init__(self, cluster, client):
        self.cluster, self.client, self.numbers = cluster, client, count()
        self.reducers = [psutil.Process(pid) for name in cluster.names for pid in cluster.reducer_pids(name)]
        self.http = http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)

    @contextmanager
    def timed(self, name):
        def cpu_s():
            return sum(sum(one.cpu_times()[:2]) for one in self.reducers)

        began, own_s, nodes_s = time.perf_counter(), sum(os.times()[:4]), cpu_s()
        yield
        took = time.perf_counter() - began, sum(os.times()[:4]) - own_s, cpu_s() - nodes_s
        print("  {:<44}{:8.3f} s   CPU: client {:6.2f}, nodes {:6.2f}".format(name, *took), flush=True)

    def job(self, size):
        spec = {"shards": size // PER_SHARD, "rollouts_per_shard": PER_SHARD, "close": "hold"}
        return self.client.submit(f"job-{next(self.numbers)}", deadline_s=3600, **spec)

    def call(self, method, path, body=None):
        self.http.request(method, path, body, {"Authorization": f"Bearer {self.cluster.token}"})
        body = (answer := self.http.getresponse()).read()
        assert answer.status == 200, body
        return body

    def run(self, *command):
        """The command's CPU time."""
        before = sum(os.times()[2:4])
        subprocess.run(command, env=os.environ | self.cluster.env(), stdout=subprocess.DEVNULL, check=True)
        return sum(os.times()[2:4]) - before

    def verb(self, *arguments):
        self.run(sys.executable, "-m", "clippool", *arguments)


def as_json(job, number):
    shard, rollout = divmod(number, PER_SHARD)
    return {
        "job": job,
        "shard": shard,
        "rollout": rollout,
        "scores": number % 3 / 2,
        "uri": f"s3://logs/{number}",
    }


async def post_each_alone(cluster, job, numbers):
    async def lane():
        for number in numbers:
            url, body = urlsplit(urls[number % len(urls)]), json.dumps(as_json(job, number))
            reader, writer = await asyncio.open_connection(url.hostname, url.port)
            writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            assert b'"saved":1' in await reader.readuntil(b"}")
            writer.close()

    urls, head = (
        cluster.urls,
        f"POST /v1/rollouts HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {cluster.token}\r\n",
    )
    await asyncio.gather(*(lane() for _ in range(CONNECTIONS)))


def time_sending(bench, size):
    """Returns a job that has all but one of its rollouts, each with a `uri`."""
    numbers = np.random.default_rng().permutation(size)[1:]
    parts = np.array_split(numbers, -(-size // PART))
    job = bench.job(size)
    with bench.timed("SDK, report_rollouts"), bench.client.reporter() as reporter:
        reporter.report_rollouts(job.id, *divmod(numbers, PER_SHARD), numbers % 3 / 2)
    with bench.timed("SDK, rollouts().to_pandas() with no uris"):
        job.rollouts().to_pandas()
    job.cancel()
    job = bench.job(size)
    with bench.timed("SDK, report_rollouts with uris"), bench.client.reporter() as reporter:
        for part in parts:
            uris = [f"s3://logs/{number}" for number in part.tolist()]
            reporter.report_rollouts(job.id, *divmod(part, PER_SHARD), part % 3 / 2, uris)
            if reporter.pending > 20 * PART:
                reporter.flush()
    if size > MOST_ONE_BY_ONE:
        return job
    name = bench.job(size).id
    rollouts = [as_json(name, number) for number in numbers.tolist()]
    with bench.timed("SDK, report_rollout with uris"), bench.client.reporter() as reporter:
        for one in rollouts:
            reporter.report_rollout(**one)
    name = bench.job(size).id
    bodies = [json.dumps({"rollouts": [as_json(name, number) for number in part.tolist()]}) for part in parts]
    with bench.timed("HTTP, batches with uris"):
        for body in bodies:
            bench.call("POST", "/v1/rollouts", body)
    with bench.timed("HTTP, a connection for each, with uris"):
        uvloop.run(post_each_alone(bench.cluster, bench.job(size).id, iter(numbers.tolist())))
    return job


def time_reading(bench, job, size, folder):
    with bench.timed("SDK, rollouts().to_pandas()"):
        assert len(job.rollouts().to_pandas()) == size - 1
    bench.http.close()
    with bench.timed("HTTP, every page"):
        for start in range(0, size, limits.MAX_PAGE_ROLLOUTS):
            bench.call("GET", f"/v1/jobs/{job.id}/rollouts?start={start}")
    for kind in "csv", "parquet":
        with bench.timed(f"clippool rollouts, {kind}"):
            bench.verb("rollouts", job.id, "--out", folder / f"rollouts.{kind}")
    with bench.timed("SDK, wanted_rollouts()"):
        job.wanted_rollouts()
    with bench.timed("SDK, explain"):
        job.explain(0)
    with bench.timed("clippool explain"):
        bench.verb("explain", job.id, "0")


def time_one_score(bench, starts):
    job, cluster = bench.job(PER_SHARD).id, bench.cluster
    post = "-H", f"Authorization: Bearer {cluster.token}", "-d", json.dumps(as_json(job, 1))
    commands = {
        "Python alone": (sys.executable, "-c", "pass"),
        "import asyncio, msgspec": (sys.executable, "-c", "import asyncio, msgspec"),
        "SDK": (sys.executable, "-c", ONE_SCORE.format(job)),
        "curl": ("curl", "-sSf", *post, f"{cluster.urls[0]}/v1/rollouts"),
    }
    runs = [[bench.run(*command) for command in commands.values()] for _ in range(starts)]
    print(f"CPU of a process that reports one score, means of {starts}")
    for name, times_s in zip(commands, zip(*runs, strict=True), strict=True):
        print(f"  {name:<44}{statistics.mean(times_s):8.3f} s")


def main(folder, sizes, starts):
    with (
        LocalCluster(folder / "cluster", reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        time_one_score(bench := Bench(cluster, client), starts)
        for size in sizes:
            print(f"{size:,} rollouts")
            time_reading(bench, job := time_sending(bench, size), size, folder)
            with bench.timed("close, until the result"):
                job.close()
                job.wait()
            time_reading(bench, job, size, folder)
            if 2 * size <= limits.MAX_SINGLE_ROLLOUTS:
                with bench.timed("SDK, from_job with twice the rollouts"):
                    client.submit(f"{job.id}-more", from_job=job.id, rollouts_per_shard=2 * PER_SHARD)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("rollouts", type=int, nargs="*", default=[2_000, 40_000, 2_000_000])
    parser.add_argument("--starts", type=int, default=21, help="of each process that reports one score")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), options.rollouts, options.starts)
