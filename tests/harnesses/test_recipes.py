"""The examples for Ray and for an array job, on a real cluster."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import clippool
from clippool.node.local import LocalCluster
from clippool.simulate.chaos.sandbox import NoSandbox, Sandbox
from tests.worker.crew import REPOSITORY

pytestmark = pytest.mark.integration

NO_SANDBOX = 77


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
def test_an_array_job_counts_each_rollout_once_and_its_reruns_as_such(cluster, client, name):
    def element(index, agent, **env):
        command = [REPOSITORY / "examples/array_job.sh", name, "2", "sh", "-c", agent]
        return subprocess.call(command, env=os.environ | cluster.env() | env | {"SLURM_ARRAY_TASK_ID": index})

    job = client.submit(name, shards=2, rollouts_per_shard=2, deadline_s=600, value_range=(0, 1))
    assert element("0", "echo 1") == element("1", "echo 1") == 0
    assert element("1", "echo 0", SLURM_RESTART_COUNT="1") == 0  # it was preempted after it reported
    assert element("2", "kill -9 $$") and element("3", "echo 7")
    assert element("2", "echo 1", SLURM_RESTART_COUNT="1") == element("3", "echo 0", ROUND="1") == 0
    assert (job.result(60).estimate, job.result().redrawn) == (0.75, {"retried": 2})


def test_rays_lost_draws_are_declared(tmp_path):
    command = [sys.executable, "-m", "tests.harnesses.test_recipes", tmp_path]
    ended = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, timeout=300)
    if ended.returncode == NO_SANDBOX:
        pytest.skip(f"Ray runs only in a private network: {ended.stdout}")
    assert ended.returncode == 0, ended.stdout + ended.stderr


def run_ray_in_a_private_network(folder):
    try:
        Sandbox.enter([])
    except NoSandbox as error:
        print(error)
        sys.exit(NO_SANDBOX)
    env = {"RAY_USAGE_STATS_ENABLED": "0", "AWS_EC2_METADATA_DISABLED": "true", "RAY_ADDRESS": "local"}
    env["RAY_TMPDIR"] = "/run/netns/ray"  # short enough for a socket's path, and gone with the sandbox
    env["RAY_OVERRIDE_RESOURCES"] = '{"CPU": 2, "object_store_memory": 100000000}'
    with LocalCluster(folder / "cluster") as cluster, clippool.Client(cluster.urls, cluster.token) as client:
        command = [sys.executable, REPOSITORY / "examples/with_ray.py", "on-ray"]
        subprocess.run(command, env=os.environ | cluster.env() | env, check=True, timeout=240)
        rollouts = client.job("on-ray").rollouts()
    lost = {(one.shard, one.rollout): [draw.cause for draw in one.lost] for one in rollouts if one.lost}
    assert (len(rollouts), lost) == (80, {(1, 0): ["crashed"], (2, 1): ["error"]})


if __name__ == "__main__":
    run_ray_in_a_private_network(Path(sys.argv[1]))
