"""Limits on running rollouts, with real workers and nodes."""

from contextlib import closing
from itertools import accumulate

import pytest

import clippool
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster
from tests.worker.crew import TIMEOUT_S, Crew, wait_for

pytestmark = [pytest.mark.integration, pytest.mark.slow]

SOURCE = """
import asyncio
import clippool

@clippool.rollout
async def run(rollout):
    with open(rollout.params["log"], "ab", buffering=0) as log:
        log.write(b"+")
        try:
            await asyncio.sleep(0.2)
        finally:
            log.write(b"-")
    return 1
"""


def hired(cluster, folder):
    folder.mkdir()
    crew = Crew(cluster, folder)
    (folder / f"{crew.module}.py").write_text(SOURCE)
    crew.hire(folder.name, options=["--concurrency", "16"])
    return closing(crew)


def most_at_once(log):
    return max(accumulate(1 if mark == "+" else -1 for mark in log.read_text()))


def test_a_named_limit_holds_across_tasks_and_through_the_loss_of_its_keeper(tmp_path):
    log = tmp_path / "log"
    with (
        LocalCluster(tmp_path / "cluster", reducers=1) as cluster,
        hired(cluster, tmp_path / "a") as one,
        hired(cluster, tmp_path / "b") as other,
    ):
        jobs = [crew.submit(16, {"log": str(log)}, limits=["model-x"]) for crew in (one, other)]
        wait_for(lambda: all("limit model-x" in (job.status().progress.waiting_for or "") for job in jobs))
        assert not log.exists()
        one.client.set_limit("model-x", 6)
        assert other.client.limits() == {"model-x": 6}
        wait_for(lambda: all(job.status().progress.counted for job in jobs))
        cluster.kill(max(cluster.names, key=lambda name: key_of(f"limit\0model-x\0{name}/0")))
        assert [job.result(TIMEOUT_S).coverage for job in jobs] == [1, 1]
    assert most_at_once(log) == 6


def test_max_running_caps_a_job_whose_named_limit_was_removed(cluster, tmp_path):
    log = tmp_path / "log"
    with hired(cluster, tmp_path / "a") as crew:
        crew.client.set_limit(crew.module, 0)
        job = crew.submit(4, {"log": str(log)}, limits=[crew.module], max_running=3)
        crew.client.remove_limit(crew.module)
        assert job.result(TIMEOUT_S).coverage == 1 and crew.module not in crew.client.limits()
    assert most_at_once(log) == 3


def test_bad_limits_are_refused(cluster):
    with clippool.Client(cluster.urls, cluster.token) as client:
        for name, size in ("a b", 1), ("a\n", 1), ("", 1), ("a", -1), ("a", 1.5):
            with pytest.raises(clippool.Invalid):
                client.set_limit(name, size)
        with pytest.raises(clippool.NotFound):
            client.remove_limit("never-set")
        for spec in {"max_running": 2}, {"task": "t:f", "max_running": 0}, {"task": "t:f", "limits": "x"}:
            with pytest.raises(clippool.Invalid):
                client.submit("limited", shards=1, deadline_s=60, **spec)
