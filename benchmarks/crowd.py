"""Times one team's jobs while a crowd of one-shot HTTPS clients reports to another's. Checks every answer.

All the clients start in one instant. Each opens a connection, sends one report and hangs up. As the manual
says, it repeats a call that fails on another node, after `Retry-After` if it got one.

A cluster on a loopback address has no TLS. So run this as root in a network namespace of its own:

    unshare -n sh -c 'ip link set lo up; ip address add 10.9.9.9 dev lo; python -m benchmarks.crowd 10.9.9.9'
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import os
import re
import ssl
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import uvloop

import clippool
from clippool.node.local import LocalCluster
from clippool.simulate.processes import allow_many_connections

SHARDS, TRY_S, MAX_P99_S = 2000, 30, 1

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("host")
parser.add_argument("--clients", type=int, default=40_000, help=f"a multiple of {SHARDS}")
parser.add_argument("--processes", type=int, default=8, help="among which the clients are shared")
parser.add_argument("--rate", type=float, default=20, help="the other team's jobs a second")
parser.add_argument("--reducers", type=int, default=1, help="on each of three nodes")
parser.add_argument("--cluster-cpus", help="as taskset takes them")
parser.add_argument("--seed", type=int, default=0)
options = parser.parse_args()


def estimates_of(job_id):
    return np.random.default_rng([options.seed, *job_id.encode()]).binomial(20, 0.6, SHARDS) / 20


def check(job_id, result):
    ones = np.ones(SHARDS)
    expected = clippool.pool(estimates_of(job_id), 83 * ones, 20 * ones, value_range=(0, 1))
    assert len(result.counted) == SHARDS and abs(result.estimate - expected.estimate) < 1e-12, job_id


async def post(port, tls, token, body):
    reader, writer = await asyncio.open_connection(options.host, port, ssl=tls)
    try:
        head = f"POST /v1/reports HTTP/1.1\r\nHost: {options.host}\r\nAuthorization: Bearer {token}\r\n"
        writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        answer = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        fields = dict(re.findall(r"\n([\w-]+): *([^\r]*)", answer))
        return int(answer[9:12]), fields, json.loads(await reader.readexactly(int(fields["content-length"])))
    finally:
        writer.transport.abort()


async def run_clients(first, job_ids, ports, ca, token, start_at):
    async def client(job_id, shard, estimate):
        report = {"job": job_id, "shard": shard, "estimate": estimate, "precision": 83, "n": 20}
        body = json.dumps({"worker": f"w{shard}", "reports": [report]})
        for turn in itertools.count(shard):
            try:
                async with asyncio.timeout(TRY_S):
                    status, fields, receipt = await post(ports[turn % len(ports)], tls, token, body)
            except (OSError, EOFError):
                status, fields, receipt = "no answer", {}, None
            answers[status] += 1
            if status not in ("no answer", 429, 503):
                assert status == 200 and not receipt["refused"], receipt
                return
            await asyncio.sleep(float(fields.get("retry-after", 1)))

    tls, answers = ssl.create_default_context(cafile=ca), Counter()
    reports = [(one, *report) for one in job_ids for report in enumerate(estimates_of(one).tolist())]
    await asyncio.sleep(start_at - time.monotonic())
    await asyncio.gather(*(client(*report) for report in reports[first :: options.processes]))
    return answers


def part_of_crowd(*arguments):
    os.nice(10)  # so that the other team's client never waits for a core
    return uvloop.run(run_clients(*arguments))


async def run_job(job_id, client, reporter, due):
    job = await client.submit(job_id, shards=SHARDS, deadline_s=600, value_range=(0, 1))
    reporter.report_many(job_id, range(SHARDS), estimates_of(job_id), 83, 20)
    result = await job.result()
    return time.monotonic() - due, job_id, result


async def main(cluster, pool):
    ca, ports = str(cluster.config.ca), [node.port for node in cluster.config.nodes]
    clients = [clippool.AsyncClient(cluster.urls, cluster.token, ca=ca, timeout=120) for _ in cluster.urls]
    pairs = [(client, client.reporter("w")) for client in clients]
    await asyncio.gather(*(client.connect() for client in clients))
    job_ids = [f"crowd-{number}" for number in range(options.clients // SHARDS)]
    for job_id in job_ids:
        await clients[0].submit(job_id, shards=SHARDS, deadline_s=3600, value_range=(0, 1), min_coverage=1)
    start_at = due = time.monotonic() + 5
    asked = job_ids, ports, ca, cluster.token, start_at
    parts = [pool.submit(part_of_crowd, first, *asked) for first in range(options.processes)]
    jobs = []
    while not all(part.done() for part in parts):
        await asyncio.sleep((due := due + 1 / options.rate) - time.monotonic())
        jobs.append(asyncio.create_task(run_job(f"job-{len(jobs)}", *pairs[len(jobs) % len(pairs)], due)))
    answers, finished = sum((part.result() for part in parts), Counter()), await asyncio.gather(*jobs)
    for _, job_id, result in finished:
        check(job_id, result)
    for job_id in job_ids:
        check(job_id, await clients[0].job(job_id).result())
    await asyncio.gather(*(client.close() for client in clients))
    p50, p99, most = np.quantile([one[0] for one in finished], [0.5, 0.99, 1], method="higher")
    print(f"{answers[200]} clients saved and counted in {due - start_at:.0f} s. Their tries: {dict(answers)}")
    print(f"{len(finished)} other jobs, all right: p50 {p50:.3f} s, p99 {p99:.3f} s, at most {most:.2f} s")
    return int(p99 >= MAX_P99_S)


if __name__ == "__main__":
    allow_many_connections()
    prefix = ["taskset", "-c", options.cluster_cpus] if options.cluster_cpus else []
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 3, options.reducers, hosts=[options.host] * 3, prefix=lambda _: prefix) as local,
        ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as processes,
    ):
        raise SystemExit(asyncio.run(main(local, processes)))
