"""Workers outlive the loss of two disks, and the cluster goes on from a third that lacks their scores."""

import shutil

import pytest

import clippool
from clippool.node.local import LocalCluster
from tests.backup.site import PLAN
from tests.backup.test_old_disk import counted, worker
from tests.node.harness import cli, eventually

pytestmark = pytest.mark.integration

# Half of all draws pass, and those end first.
TASK = """
import asyncio, os, clippool

@clippool.rollout
async def run(rollout):
    is_first = not os.path.exists(started := f"started-{rollout.shard}")
    open(started, "w").close()
    passes = rollout.shard % 2 if is_first else rollout.shard // 2 % 2
    while is_first and not os.path.exists("quick" if passes else "slow"):
        await asyncio.sleep(0.05)
    return float(passes)
"""


def test_the_draws_that_ran_again_are_unknown_so_the_interval_holds_the_truth(tmp_path):
    with (
        LocalCluster(tmp_path, reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        *lost, old = cluster.names
        spec = PLAN | {"shards": 40, "rollouts_per_shard": 1, "redundancy": "none", "min_coverage": 1}
        job, queued = (client.submit(one, task=f"{one}:run", **spec) for one in ("begun", "queued"))
        with worker(cluster, modules=["begun"], task=TASK):
            eventually(lambda: len(list(tmp_path.glob("started-*"))) == 40)
            cluster.stop(old)
            (tmp_path / "quick").touch()
            eventually(lambda: len(counted(client, job.id)) == 20)
            cluster.stop(*lost)
            for name in lost:
                shutil.rmtree(cluster.data_dir(name) / "reducer-0")
            cluster.start(*cluster.names)
            eventually(lambda: any("accept-loss" in (cluster.trouble(name) or "") for name in lost))
            cli("cluster", "accept-loss", cluster.dir)
            cluster.wait_healthy()
            (tmp_path / "slow").touch()
            result = job.result(timeout=90)
        assert result.interval[0] < 0.5 < result.interval[1]
        assert result.unknown_draws == 40
        assert not queued.status().progress.ever_failed
