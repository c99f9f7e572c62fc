"""The upgrade from the real release 0.4 goes one node at a time, while its SDK and workers keep working."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

import clippool
from clippool.node.local import LocalCluster
from tests.migration.releases import prefix_of, python_of
from tests.migration.sdk_load import KINDS, TASK
from tests.node.harness import eventually
from tests.plain_http import Api

OLD = "0.4.0"
SDK_LOAD = Path(__file__).with_name("sdk_load.py")


class Load:
    def __init__(self, cluster, command, output):
        self._output = output
        with output.open("w") as file:
            env = os.environ | cluster.env()
            self.process = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=file)

    def closed(self):
        return [json.loads(line) for line in self._output.read_text().split("\n")[:-1]]

    def advance(self):
        """Until two more jobs of each kind have closed, so that one ran wholly after now."""

        def counts():
            assert self.process.poll() is None, "a call of the SDK failed"
            lines = self._output.read_text().splitlines()
            return Counter(line.removeprefix('{"id": "').partition("-")[0] for line in lines)

        goal = counts() + Counter({kind.__name__: 2 for kind in KINDS})
        eventually(lambda: counts() >= goal, "more jobs of each kind")

    def finish(self):
        self.process.stdin.close()
        assert self.process.wait(120) == 0
        return self.closed()


@contextlib.contextmanager
def cluster_of(release, tmp_path):
    """A node starts on the old release while its name is in `cluster.still_old`."""
    create = "import sys; from clippool.node.local import LocalCluster; LocalCluster(sys.argv[1], reducers=1)"
    subprocess.run(python_of(release, "-c", create, tmp_path / "cluster"), check=True)
    cluster = LocalCluster(
        tmp_path / "cluster", prefix=lambda name: prefix_of(release) if name in cluster.still_old else []
    )
    cluster.still_old = set(cluster.names)
    with cluster:
        yield cluster
    shutil.rmtree(cluster.dir / "data")


@pytest.fixture
def old_cluster(tmp_path):
    with cluster_of(OLD, tmp_path) as cluster:
        yield cluster


def restart(cluster, name, *, old, end):
    end(name)
    (cluster.still_old.add if old else cluster.still_old.discard)(name)
    cluster.start(name)


def takes_format_3(cluster, **fields):
    spec = {"shards": 1, "deadline_s": 3600} | (fields or {"own_scores": True})
    api = Api(cluster)
    return any(api("PUT", "/v1/jobs/new-field", spec).status in (200, 201) for _ in api.urls)


def check(cluster, jobs):
    api = Api(cluster)
    with clippool.Client(cluster.urls, cluster.token) as client:
        for job in jobs:
            assert {api("GET", f"/v1/jobs/{job['id']}").body.decode() for _ in api.urls} == {job["body"]}
            if job["saved"]:
                counted = {str(one.shard): one.estimate for one in client.job(job["id"]).reports()}
                assert counted == job["saved"]


def test_the_upgrade_rolls_under_load_and_can_be_undone_until_the_last_node(old_cluster, tmp_path):
    cluster = old_cluster
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            command = python_of(OLD, "-m", "clippool", "worker", "--task", TASK)
            stack.callback(
                stack.enter_context(subprocess.Popen(command, env=os.environ | cluster.env())).kill
            )
        old_load = Load(cluster, python_of(OLD, SDK_LOAD), tmp_path / "old.jsonl")
        stack.callback(stack.enter_context(old_load.process).kill)
        old_load.advance()
        for name, old, end in [
            ("n1", False, cluster.stop),
            ("n2", False, cluster.kill),
            ("n2", True, cluster.kill),
            ("n3", False, cluster.stop),
            ("n2", False, cluster.stop),
        ]:
            assert not takes_format_3(cluster)
            assert not takes_format_3(
                cluster, value_range=[0, 1], rollouts_per_shard=1, stop={"half_width": 0.1}
            )
            assert not takes_format_3(cluster, close="hold")
            restart(cluster, name, old=old, end=end)
            cluster.wait_healthy()
            old_load.advance()
        eventually(lambda: takes_format_3(cluster))
        new_load = Load(cluster, [sys.executable, SDK_LOAD], tmp_path / "new.jsonl")
        stack.callback(stack.enter_context(new_load.process).kill)
        new_load.advance()
        jobs = old_load.finish() + new_load.finish()
    for name in cluster.names:
        assert "a reducer ended" not in cluster.log_path(name).read_text()
    check(cluster, jobs)


def test_the_old_release_gets_no_vote_once_every_node_is_upgraded(old_cluster):
    cluster = old_cluster
    for name in cluster.names:
        restart(cluster, name, old=False, end=cluster.stop)
        cluster.wait_healthy()
    eventually(lambda: takes_format_3(cluster))
    logged = len(cluster.log_path("n3").read_text())
    restart(cluster, "n3", old=True, end=cluster.stop)
    eventually(lambda: "the ledger member is serving" in cluster.log_path("n3").read_text()[logged:])
    for number in range(100):
        with clippool.Client(cluster.urls[:2], cluster.token) as client:
            client.submit(f"job-{number}", shards=1, deadline_s=3600, own_scores=True).cancel()
        assert cluster.trouble("n3")
    restart(cluster, "n3", old=False, end=cluster.stop)
    cluster.wait_healthy()
