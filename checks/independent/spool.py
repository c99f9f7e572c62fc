"""Kills workers that report through a spool. Each report whose call had returned must count, once.

Uses the cluster in CLIPPOOL_URL, with an admin's token. The cluster may be under faults meanwhile.
"""

import argparse
import json
import multiprocessing
import os
import random
import socket
import sys
import time
from pathlib import Path

import clippool

SHARDS, WORKERS, LIVES = 120_000, 4, 5
SHARE = SHARDS // (WORKERS * LIVES)


def estimate(shard):
    return shard * 7919 % 1000 / 1000


def work(url, spool, job, life, returned):
    reporter = clippool.Client(url).reporter(f"life-{life}", spool=spool)
    for shard in range(life * SHARE, (life + 1) * SHARE - 1):
        reporter.report(job, shard, estimate(shard), 50.0, 20)
        returned[life] += 1
        if shard % 20 == 0:
            time.sleep(0.001)
    time.sleep(3600)


def run(job, spool, silent_url):
    """Half of the lives reach no node, and the workers of a round share the folder."""
    spawn, urls = multiprocessing.get_context("spawn"), os.environ["CLIPPOOL_URL"]
    returned = spawn.RawArray("q", WORKERS * LIVES)
    with clippool.Client() as client:
        client.submit(job, shards=SHARDS, deadline_s=3600, min_coverage=1e-6, close="manual")
        for first in range(0, WORKERS * LIVES, WORKERS):
            lives = {
                life: spawn.Process(
                    target=work, args=[random.choice([urls, silent_url]), spool, job, life, returned]
                )
                for life in range(first, first + WORKERS)
            }
            for process in lives.values():
                process.start()
            for life, process in lives.items():
                goal = random.randrange(1, SHARE)
                while returned[life] < goal:
                    assert process.is_alive()
                    time.sleep(0.001)
                process.kill()
                process.join()
        owed = {life * SHARE + step for life, count in enumerate(returned) for step in range(count)}
        before = sum(high + 1 - low for low, high in job_of(client, job)["progress"]["counted"])
        client.reporter("heir", spool=spool).close(timeout=120)
        client.call("POST", f"/v1/jobs/{job}/close")
        client.job(job).wait(timeout=120)
        reports = job_of(client, f"{job}/reports")["reports"]
    counted = {report["shard"] for report in reports}
    in_flight = {life * SHARE + count for life, count in enumerate(returned)}
    wrong = {
        "lost": len(owed - counted),
        "never sent": len(counted - owed - in_flight),
        "twice": len(reports) - len(counted),
        "changed": sum(
            (r["estimate"], r["worker"]) != (estimate(r["shard"]), f"life-{r['shard'] // SHARE}")
            for r in reports
        ),
        "left in the spool": len(list(spool.glob("*.spool"))),
    }
    print(
        f"{job}: {len(owed):,} reported, {len(counted) - before:,} only after the last kill; {wrong}",
        flush=True,
    )
    return not any(wrong.values())


def job_of(client, path):
    return json.loads(client.call("GET", f"/v1/jobs/{path}").body)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the spools; its name starts each job's id")
    parser.add_argument("--jobs", type=int, default=5)
    args = parser.parse_args()
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"http://127.0.0.1:{silent.getsockname()[1]}"
        jobs = [f"{args.folder.name}-{number}" for number in range(args.jobs)]
        sys.exit(not all([run(job, args.folder / job, url) for job in jobs]))  # noqa: C419 - every job runs
