"""The real 0.15 is stopped while its workers run. Each draw that began and gave no score is listed."""

import contextlib
import time
from collections import Counter

import pytest

import clippool
from clippool.analysis.audit import verify
from tests.migration.drawn_jobs import starts
from tests.migration.test_stopping import upgrade
from tests.migration.upgrading import cluster_of, worker_of
from tests.node.harness import eventually
from tests.plain_http import Api

pytestmark = pytest.mark.integration

SPEC = {"shards": 4, "rollouts_per_shard": 3, "deadline_s": 3600, "min_coverage": 1, "value_range": (0, 1)}
FUNCTIONS = "rollout", "generator", "whole"
# Until the upgrade, the second rollout of each odd shard hangs.
TASK = """
import asyncio, os, time, clippool

def hangs(job, number):
    is_old = not os.path.exists("upgraded")
    with open("starts.txt", "a") as file:
        file.write(f"{job} {number} {'old' if is_old else 'new'}\\n")
    return is_old and number % 6 == 4

@clippool.rollout
async def rollout(one):
    await asyncio.sleep(10**6 * hangs(one.job, number := 3 * one.shard + one.index))
    return number % 2

def generator(shard):
    for number, _ in enumerate(shard.rollout_seeds, 3 * shard.index):
        time.sleep(10**6 * hangs(shard.job, number))
        yield number % 2

def whole(shard):
    return list(generator(shard))
"""


def hire(stack, release, cluster):
    for name in FUNCTIONS:
        slots = ("--concurrency", 32) if name == "rollout" else ("--processes", 4)
        options = "--task", f"drawn:{name}", "--name", f"{'old' if release else 'new'}-{name}", *slots
        stack.enter_context(worker_of(release, cluster, *options))


def test_open_and_cancelled_jobs_carry_on_with_their_lost_draws_listed(tmp_path):
    with (
        cluster_of("0.15.0", tmp_path) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
        contextlib.ExitStack() as workers,
    ):
        (cluster.dir / "drawn.py").write_text(TASK)
        tasks = {name: name for name in FUNCTIONS} | {"cancelled": "rollout"}
        jobs = {
            id: client.submit(id, task=f"drawn:{name}", redundancy="none", **SPEC)
            for id, name in tasks.items()
        }
        began_at = time.monotonic()
        hire(workers, "0.15.0", cluster)
        eventually(lambda: sum(number % 6 == 4 for _, number, _ in starts(cluster.dir)) == 2 * len(jobs))
        eventually(lambda: all({0, 2} <= set(job.status().progress.counted) for job in jobs.values()))
        time.sleep(3)  # for the hung draws to have an age
        jobs["cancelled"].cancel()
        body = client.call("GET", "/v1/jobs/cancelled").body
        saved = {id: Api(cluster)("GET", f"/v1/jobs/{id}/rollouts").json["rollouts"] for id in jobs}

        upgrade(cluster)
        most_s = time.monotonic() - began_at
        upgrade(cluster)  # the old records are read again
        (cluster.dir / "upgraded").touch()
        assert client.call("GET", "/v1/jobs/cancelled").body == body
        jobs["cancelled"] = client.submit("resumed", from_job="cancelled")
        hire(workers, None, cluster)
        old_runs = Counter((id, number) for id, number, who in starts(cluster.dir) if who == "old")
        for id, job in jobs.items():
            result, rollouts = (
                job.result(timeout=90),
                {(one.shard, one.rollout): one for one in job.rollouts()},
            )
            assert (result.rollouts, result.plain_mean) == (12, 0.5)
            assert verify(job.status(), list(job.reports())).matches
            for one in saved[id]:
                now = rollouts[one["shard"], one["rollout"]]
                assert (now.scores, now.worker) == (one["scores"], one["worker"])
            for (shard, index), one in rollouts.items():
                if old_runs[id, 3 * shard + index] and one.worker.startswith("new"):
                    assert [loss.lost_by[0] for loss in one.lost] == [f"old-{tasks[id]}"]
            assert all(rollouts[shard, 1].worker.startswith("new") for shard in (1, 3))
            assert id == "whole" or all(0.5 < rollouts[at, 1].lost[0].age_s < most_s for at in (1, 3))
