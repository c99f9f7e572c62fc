"""Run by the Python of release 0.3: loads a cluster, kills it mid-load, and writes down what it had promised.

python old_release.py FOLDER [--nodes N] [--reducers N] [--ledger N] [--seconds S] [--shards N] [--fixture F]

`--fixture` also packs the ledger's keys and the reducers' files, as in tests/fixtures/cluster-0.3.tar.xz.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import signal
import tarfile
import threading
import time
import urllib.request
from pathlib import Path

import clippool
from clippool.ledger import admin
from clippool.node.local import LocalCluster

promised = {"bodies": {}, "reports": {}, "saved": {}, "shards": {}}


def call(cluster, method, path, body=None):
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
    request = urllib.request.Request(random.choice(cluster.addresses) + path, data, headers, method=method)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20) as answer:
        return answer.read().decode()


def submit(cluster, job, **spec):
    call(cluster, "PUT", f"/v1/jobs/{job}", {"deadline_s": 10**7, "close": "manual"} | spec)
    promised["shards"][job] = spec["shards"]
    promised["saved"][job] = dict(promised["saved"].get(spec.get("from_job"), {}))


def report(cluster, job, shards, attempt=0):
    worker = f"wörker-{random.randrange(5)}"
    rows = [
        {
            "job": job,
            "shard": shard,
            "attempt": attempt,
            "estimate": random.random(),
            "precision": 90,
            "n": 20,
        }
        for shard in shards
    ]
    if job == "ended" and hasattr(clippool, "RetryLater"):  # the builds between 0.3.0 and the partitions
        rows[0]["unscored"] = 2
    receipt = json.loads(call(cluster, "POST", "/v1/reports", {"worker": worker, "reports": rows}))
    assert not receipt["refused"], receipt
    for row in rows:
        promised["saved"][job].setdefault(row["shard"], [row["estimate"], worker])


def read_result(cluster, job):
    body = call(cluster, "GET", f"/v1/jobs/{job}?wait=15")
    assert json.loads(body)["status"] != "running", body
    promised["bodies"][job] = body
    promised["reports"][job] = json.loads(call(cluster, "GET", f"/v1/jobs/{job}/reports"))["reports"]


def odd_jobs(cluster):
    submit(cluster, "sparse", shards=400, min_coverage=0.4, labels={"model": "rc2"})
    report(cluster, "sparse", range(0, 400, 2))
    report(cluster, "sparse", [4], attempt=1)
    call(cluster, "POST", "/v1/jobs/sparse/close")
    submit(cluster, "empty", shards=3, deadline_s=0.5)
    submit(cluster, "cancelled", shards=9)
    report(cluster, "cancelled", range(3))
    call(cluster, "POST", "/v1/jobs/cancelled/cancel")
    for job in "sparse", "empty", "cancelled":
        read_result(cluster, job)
    submit(cluster, "heir", shards=9, from_job="cancelled")
    task = {
        "task": "clippool.simulate.task:run_shard",
        "params": {"metric": ["pass_fail", 0.5], "broken_shards": 0},
        "redundancy": "parity:4+1",
    }
    call(
        cluster,
        "PUT",
        "/v1/jobs/with-task",
        {"shards": 8, "rollouts_per_shard": 3, "deadline_s": 10**7} | task,
    )
    submit(cluster, "untouched", shards=5)
    submit(cluster, "ended", shards=10, min_coverage=0.8)
    report(cluster, "ended", range(4))
    report(cluster, "ended", [1], attempt=2)
    call(cluster, "POST", "/v1/jobs/ended/failures", {"shard": 9, "error": "out of memory"})
    call(cluster, "POST", "/v1/jobs/ended/close")


def load(cluster, lane, shards, killed):
    try:
        for number in itertools.count():
            submit(cluster, job := f"job-{lane}-{number}", shards=shards, value_range=[0, 1])
            order, stays_open = random.sample(range(shards), shards), number % 4 == 0
            for part in range(4 - stays_open):
                report(cluster, job, order[part::4])
            if not stays_open:
                read_result(cluster, job)
    except Exception:
        if not killed.is_set():
            raise


async def ledger_keys(cluster):
    async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
        ledger.give_up_after_s = 60
        return {one.key.decode(): one.value.hex() for one in await ledger.scan(b"\0", b"\xff")}


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--fixture", type=Path)
    for name, default in {"nodes": 3, "reducers": 2, "ledger": 3, "seconds": 3.0, "shards": 200}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    asked, killed = parser.parse_args(), threading.Event()
    with LocalCluster(asked.folder, asked.nodes, asked.reducers, ledger_members=asked.ledger) as cluster:
        cluster.addresses = cluster.urls
        odd_jobs(cluster)
        lanes = [threading.Thread(target=load, args=(cluster, n, asked.shards, killed)) for n in range(6)]
        for lane in lanes:
            lane.start()
        time.sleep(asked.seconds)
        killed.set()
        if asked.fixture:
            for pid in [pid for name in cluster.names for pid in cluster.reducer_pids(name)]:
                os.kill(pid, signal.SIGSTOP)
            (asked.folder / "ledger.json").write_text(json.dumps(asyncio.run(ledger_keys(cluster))))
    for lane in lanes:
        lane.join()
    (asked.folder / "promised.json").write_text(json.dumps(promised))
    print(
        f"release {clippool.__version__}: {len(promised['bodies'])} of {len(promised['saved'])} jobs closed"
    )
    if asked.fixture:
        with tarfile.open(asked.fixture, "w:xz") as packed:
            for pattern in "ledger.json", "promised.json", "data/*/reducer-*":
                for path in sorted(asked.folder.glob(pattern)):
                    packed.add(path, path.relative_to(asked.folder))


if __name__ == "__main__":
    main()
