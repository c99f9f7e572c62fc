"""Wrote tests/fixtures/cluster-0.4.tar.xz. Run it on release 0.4.0: python make_0_4_fixture.py FOLDER FIXTURE

It packs the ledger's keys and the reducers' files as a kill under load left them, a backup from just before,
and what the cluster had promised.
"""

import asyncio
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tarfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import clippool
from clippool.ledger import admin
from clippool.node.local import LocalCluster

FOREVER_S = 10**7
promised = {"bodies": {}, "reports": {}, "saved": {}, "shards": {}}


def submit(client, name, shards, **spec):
    job = client.submit(name, shards=shards, deadline_s=FOREVER_S, **spec)
    promised["shards"][name], promised["saved"][name] = shards, {}
    return job


def report(client, job, shards, worker="wörker", **options):
    estimates = {shard: random.randrange(100) / 100 for shard in shards}
    with client.reporter(worker) as reporter:
        for shard, estimate in estimates.items():
            reporter.report(job.id, shard, estimate, 90, 20, **options)
    promised["saved"][job.id] |= estimates


def read_closed(client, job):
    with suppress(clippool.Incomplete):
        job.result(timeout=30)
    promised["bodies"][job.id] = client.call("GET", f"/v1/jobs/{job.id}").body.decode()
    promised["reports"][job.id] = json.loads(client.call("GET", f"/v1/jobs/{job.id}/reports").body)["reports"]


def with_suites(client, name, reported):
    groups, metrics = {"a": range(20), "b": range(20, 40)}, {"pass": {"value_range": [0, 1]}, "cost": {}}
    job = client.submit(
        name, shards=40, deadline_s=FOREVER_S, groups=groups, metrics=metrics, labels={"m": "x"}
    )
    with client.reporter("w") as reporter:
        for shard in range(reported):
            rollouts = [{"pass": random.randrange(2), "cost": random.random()} for _ in range(9)]
            reporter.report_scores(name, shard, rollouts)
    return job


def odd_jobs(client, team):
    client.ban("broken")
    read_closed(client, with_suites(client, "suites", 40))
    with_suites(client, "open-suites", 39)
    late = submit(team, "late", 3)
    report(client, late, [0])
    late.cancel()
    with suppress(clippool.ClippoolError), client.reporter("slow") as reporter:
        reporter.report("late", 1, 0.25, 10, 20)
    read_closed(client, late)
    redone = submit(team, "redone", 10)
    report(client, redone, range(8), "bad")
    report(client, redone, range(4), generation=redone.redo(shards=range(4)))


def load(cluster, lane):
    with clippool.Client(cluster.urls, cluster.token) as client:
        for number in itertools.count():
            job = submit(client, f"job-{lane}-{number}", 100)
            report(client, job, range(100 if number % 4 else 70))
            if number % 4:
                read_closed(client, job)
            time.sleep(0.1)


async def ledger_keys(cluster):
    async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
        return {one.key.decode(): one.value.hex() for one in await ledger.scan(b"\0", b"\xff")}


def main(folder, fixture):
    def operate(*arguments):
        command = [sys.executable, "-P", "-m", "clippool", "cluster", *map(str, arguments)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    assert clippool.__version__ == "0.4.0"
    with LocalCluster(folder, reducers=2) as cluster:
        promised["token"] = operate("token", "add", folder, "team").split()[0]
        odd_jobs(
            clippool.Client(cluster.urls, cluster.token), clippool.Client(cluster.urls, promised["token"])
        )
        operate("backup", folder, folder / "backup.db")
        for lane in range(4):
            threading.Thread(target=load, args=(cluster, lane), daemon=True).start()
        time.sleep(2)
        for pid in [pid for name in cluster.names for pid in cluster.reducer_pids(name)]:
            os.kill(pid, signal.SIGSTOP)
        (folder / "ledger.json").write_text(json.dumps(asyncio.run(ledger_keys(cluster))))
    (folder / "promised.json").write_text(json.dumps(promised))
    with tarfile.open(fixture, "w:xz") as packed:
        for pattern in "ledger.json", "promised.json", "backup.db", "data/*/reducer-*":
            for path in sorted(folder.glob(pattern)):
                packed.add(path, path.relative_to(folder))
    os._exit(0)  # the lanes still wait for answers


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
