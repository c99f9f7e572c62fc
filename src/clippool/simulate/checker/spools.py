"""Kills workers that report through a spool. Each report whose call had returned must count, once."""

import json
import os
import random
import socket
import time
from pathlib import Path
from typing import Any

import clippool
from clippool.model.errors import ClippoolError, Overloaded, Unavailable
from clippool.simulate.processes import SPAWN, answer_for_own_reports

SHARDS, WORKERS, LIVES = 120_000, 4, 5
SHARE = SHARDS // (WORKERS * LIVES)
TIMEOUT_S = 120


def _estimate(shard: int) -> float:
    return shard * 7919 % 1000 / 1000


def _work(url: str, spool: Path, job: str, life: int, returned: Any) -> None:
    answer_for_own_reports()  # or the parent would send what the spool had lost
    reporter = clippool.Client(url).reporter(f"life-{life}", spool=spool)
    for shard in range(life * SHARE, (life + 1) * SHARE - 1):
        reporter.report(job, shard, _estimate(shard), 50.0, 20)
        returned[life] += 1
        if shard % 20 == 0:
            time.sleep(0.001)
    time.sleep(TIMEOUT_S)


def _live_and_die(job: str, spool: Path) -> list[int]:
    """Returns each life's calls that returned. Half reach no node, and those of a round share the folder."""
    returned = SPAWN.RawArray("q", WORKERS * LIVES)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        urls = os.environ["CLIPPOOL_URL"], f"http://127.0.0.1:{silent.getsockname()[1]}"
        for first in range(0, WORKERS * LIVES, WORKERS):
            lives = {
                life: SPAWN.Process(target=_work, args=[random.choice(urls), spool, job, life, returned])
                for life in range(first, first + WORKERS)
            }
            for process in lives.values():
                process.start()
            for life, process in lives.items():
                goal = random.randrange(1, SHARE)
                while returned[life] < goal:
                    if not process.is_alive():
                        raise ClippoolError("a worker with a spool failed")
                    time.sleep(0.001)
                process.kill()
                process.join()
    return list(returned)


def _submit(client: clippool.Client, job: str) -> None:
    """A client that has never reached a node gives up in a second, and all of them may be down just now."""
    give_up_at = time.monotonic() + TIMEOUT_S
    while True:
        left_s = max(give_up_at - time.monotonic(), 0)
        try:
            client.submit(
                job, shards=SHARDS, deadline_s=3600, min_coverage=1e-6, close="manual", timeout=left_s
            )
            return
        except Unavailable as error:
            if isinstance(error, Overloaded) or time.monotonic() >= give_up_at:
                raise


def run(job: str, spool: Path) -> dict[str, int]:
    """Counts each way of going wrong. The cluster in the environment may be under faults meanwhile."""
    with clippool.Client(timeout=TIMEOUT_S) as client:
        _submit(client, job)
        returned = _live_and_die(job, spool)
        client.reporter("heir", spool=spool).close(timeout=TIMEOUT_S)
        client.job(job).close()
        client.job(job).wait(timeout=TIMEOUT_S)
        reports = json.loads(client.call("GET", f"/v1/jobs/{job}/reports").body)["reports"]
    owed = {life * SHARE + step for life, count in enumerate(returned) for step in range(count)}
    in_flight = {life * SHARE + count for life, count in enumerate(returned)}
    counted = {report["shard"] for report in reports}
    return {
        "lost": len(owed - counted),
        "never sent": len(counted - owed - in_flight),
        "twice": len(reports) - len(counted),
        "changed": sum(
            (one["estimate"], one["worker"]) != (_estimate(one["shard"]), f"life-{one['shard'] // SHARE}")
            for one in reports
        ),
        "left in the spool": len(list(spool.glob("*.spool"))),
    }
