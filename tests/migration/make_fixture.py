"""Freezes the stored data of the release that runs it:

    python -m tests.migration.make_fixture FOLDER FIXTURE

It packs the ledger's keys and the reducers' files as a kill under load left them, a backup from just before,
the spool of a killed reporter, and what the cluster had promised. A fixture never changes once it is made.
That of release 0.4 lacks `lasting_jobs` and the spool. Those before 0.10 lack `single_rollouts`,
`amended_jobs` and the continuous backup. Those before 0.15 lack the jobs of `drawn_jobs`.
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

from msgspec.structs import replace

import clippool
from clippool.ledger import admin
from clippool.node.config import BackupSettings
from clippool.node.local import LocalCluster
from tests.migration import drawn_jobs

FOREVER_S = 10**7
PACKED = "ledger.json", "promised.json", "backup.db", "series", "spool", "*.py", "data/*/reducer-*"
TASK = """
import os, time

def run(shard):
    for seed in shard.rollout_seeds:
        while shard.index in shard.params["stuck"] and "STICK" in os.environ:
            time.sleep(1)
        yield seed % 2
"""
SPOOLER = """
import os, signal, sys, time, clippool

reporter = clippool.Client().reporter("spooler", spool=sys.argv[1])
for shard in range(10):
    reporter.report("spooled", shard, shard / 10, 90, 20)
    reporter.report_scores("spooled-metrics", shard, [{"pass": 1, "cost": shard}, {"pass": 0, "cost": 1}])
for rollout in range(3):
    reporter.report_rollout("spooled-singly", 0, rollout, 1, uri=f"logs/{rollout}")
reporter.fail("spooled-singly", 1, "out of memory")
time.sleep(2)
os.kill(os.getpid(), signal.SIGKILL)
"""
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
    promised["reports"][job.id] = json.loads(client.call("GET", f"/v1/jobs/{job.id}/reports").body)["reports"]
    promised["bodies"][job.id] = client.call("GET", f"/v1/jobs/{job.id}").body.decode()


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


def lasting_jobs(client):
    """Open jobs of the kinds that a later release must carry on."""
    forever = {"deadline_s": FOREVER_S, "value_range": (0, 1)}
    client.submit("spooled", shards=10, **forever)
    client.submit("spooled-metrics", shards=10, deadline_s=FOREVER_S, metrics={"pass": {}, "cost": {}})
    client.submit("resumed", shards=3, deadline_s=FOREVER_S, from_job="late")
    client.submit("uneven", shards=10, max_rollouts_per_shard=20, **forever)
    client.submit("held", shards=10, close="hold", **forever)
    baseline = client.submit("baseline", shards=400, rollouts_per_shard=4, **forever)
    with client.reporter("first") as first, client.reporter("rival") as rival:
        for shard in range(400):
            first.report_scores("baseline", shard, [0, 0, 0, shard % 2])
        for shard in range(9):
            first.report("uneven", shard, 0.5, 20, shard + 1)
            first.report("held", shard, 0.25, 90, 20)
            rival.report("held", shard, 0.75, 90, 20, attempt=1)
        first.fail("held", 9, "out of memory")
    read_closed(client, baseline)
    goal = client.submit("goal", shards=400, rollouts_per_shard=4, stop={"baseline": "baseline"}, **forever)
    with client.reporter("first") as first:
        for shard in json.loads(client.call("GET", "/v1/jobs/goal/wanted?count=5").body)["shards"]:
            first.report_scores(goal.id, shard, [1, 1, 1, shard % 2])


def single_rollouts(client):
    """Of each job's 12 rollouts, the number 5 has lost a draw. Those from 7 on are late, or not yet sent."""
    spec = {"shards": 3, "rollouts_per_shard": 4, "deadline_s": FOREVER_S, "value_range": (0, 1)}

    def send(job, numbers):
        with client.reporter("single") as reporter:
            for number in numbers:
                options = {"uri": f"logs/{number}", "seconds": 1 + number, "lost": ["error"] * (number == 5)}
                reporter.report_rollout(job, *divmod(number, 4), number % 2, **options)

    client.submit("spooled-singly", **spec)
    for name, count in ("singly", 12), ("open-singly", 7), ("late-singly", 7):
        client.submit(name, **spec)
        send(name, range(count))
    client.job("late-singly").cancel()
    with suppress(clippool.ClippoolError):
        send("late-singly", range(7, 12))
    for name in "singly", "late-singly":
        read_closed(client, client.job(name))


def amended_jobs(client, team):
    deleted = team.submit("deleted", shards=2, deadline_s=FOREVER_S, params={"key": "secret"})
    deleted.cancel()
    deleted.delete()
    labelled = submit(team, "labelled", 2, labels={"sweep": "typo", "draft": "yes"})
    report(client, labelled, range(2))
    read_closed(client, labelled)
    labelled.label({"sweep": "june", "draft": None})
    labelled.share("guests")
    team.submit("lengthened", shards=1, deadline_s=60).extend(deadline_s=FOREVER_S)
    client.set_quota("team", open_jobs=50)
    client.set_limit("gpus", 7)


def jobs_with_a_task(client, cluster):
    """One is final. The other stays open, since one of its shards never ends."""
    (cluster.dir / "frozen_task.py").write_text(TASK)
    command = [sys.executable, "-P", "-m", "clippool", "worker", "--task", "frozen_task:run", "--slots", "3"]
    command += ["--name", "frozen"]
    spec = {"shards": 30, "rollouts_per_shard": 4, "deadline_s": FOREVER_S, "task": "frozen_task:run"}
    with subprocess.Popen(command, cwd=cluster.dir, env=os.environ | cluster.env() | {"STICK": ""}) as worker:
        read_closed(client, client.submit("task", params={"stuck": []}, **spec))
        client.submit("open-task", params={"stuck": [7]}, min_coverage=1, **spec)
        while json.loads(client.call("GET", "/v1/jobs/open-task").body)["progress"]["coverage"] < 0.9:
            time.sleep(0.1)
        worker.kill()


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

    cluster = LocalCluster(folder, reducers=2, prefix=lambda _: drawn_jobs.stalling_closes(folder))
    (folder / "series").mkdir()
    cluster.config.save(replace(cluster.config.settings, backup=BackupSettings(str(folder / "series"), 0.5)))
    with cluster:
        promised["token"] = operate("token", "add", folder, "team").split()[0]
        client = clippool.Client(cluster.urls, cluster.token)
        odd_jobs(client, team := clippool.Client(cluster.urls, promised["token"]))
        single_rollouts(client)
        amended_jobs(client, team)
        lasting_jobs(client)
        jobs_with_a_task(client, cluster)
        promised["drawn"], worker = drawn_jobs.make(client, cluster)
        operate("backup", folder, folder / "backup.db")
        time.sleep(5)  # for the continuous backup to have all of the above
        for lane in range(4):
            threading.Thread(target=load, args=(cluster, lane), daemon=True).start()
        time.sleep(1)
        for pid in [pid for name in cluster.names for pid in cluster.pids(name)]:
            if b"backup.shipper" in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, signal.SIGSTOP)  # a stalled close would leave the backup's last round partial
        promised["drawn"]["half"] = drawn_jobs.half_closed(client, cluster)
        for pid in [pid for name in cluster.names for pid in cluster.reducer_pids(name)]:
            os.kill(pid, signal.SIGSTOP)
        worker.kill()
        promised["drawn"]["starts"] = drawn_jobs.starts(folder)
        (folder / "ledger.json").write_text(json.dumps(asyncio.run(ledger_keys(cluster))))
    subprocess.run([sys.executable, "-P", "-c", SPOOLER, folder / "spool"], env=os.environ | cluster.env())
    (folder / "promised.json").write_text(json.dumps(promised))
    with tarfile.open(fixture, "w:xz") as packed:
        for pattern in PACKED:
            for path in sorted(folder.glob(pattern)):
                packed.add(path, path.relative_to(folder))
    os._exit(0)  # the lanes still wait for answers


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
