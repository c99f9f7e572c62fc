"""A cluster whose nodes change release, and the work that goes on meanwhile."""

import contextlib
import json
import os
import shutil
import subprocess
from collections import Counter
from pathlib import Path

import clippool
from clippool.ledger.partitions import MAP_KEY
from clippool.node.local import LocalCluster
from tests.migration.releases import creator, prefix_of, python_of
from tests.migration.stored import on_ledger
from tests.node.harness import eventually
from tests.plain_http import Api

SDK_LOAD = Path(__file__).with_name("sdk_load.py")
STAGED_TASK = """
import asyncio, os, clippool

@clippool.rollout
async def run(rollout):
    while not os.path.exists(f"stage-{rollout.shard % rollout.params['stages']}"):
        await asyncio.sleep(0.5)
    return rollout.shard % 2
"""


@contextlib.contextmanager
def cluster_of(release, tmp_path):
    """Each node starts on the release that `cluster.releases` has for it. None is this release."""
    with creator(release, tmp_path / "cluster") as create:
        create(reducers=1)
        cluster = LocalCluster(tmp_path / "cluster", prefix=lambda name: prefix_of(cluster.releases[name]))
        cluster.releases = dict.fromkeys(cluster.names, release)
        with cluster:
            yield cluster
    shutil.rmtree(cluster.dir / "data")


def start_on(release, cluster, *names):
    cluster.releases |= dict.fromkeys(names, release)
    cluster.start(*names)


def format_of(cluster):
    [stored] = on_ledger(cluster, lambda ledger: ledger.read([MAP_KEY]))
    return stored.value[0] + 1


@contextlib.contextmanager
def worker_of(release, cluster, *options):
    command, env = python_of(release, "-m", "clippool", "worker", *options), os.environ | cluster.env()
    with subprocess.Popen(command, cwd=cluster.dir, env=env) as worker:
        try:
            yield
        finally:
            worker.kill()


def submit_staged(client, cluster, stages):
    """A job of 180 rollouts. `end_stage` lets some of them end, while the others run on."""
    (cluster.dir / "staged.py").write_text(STAGED_TASK)
    spec = {"shards": 60, "rollouts_per_shard": 3, "min_coverage": 1, "deadline_s": 3600}
    return client.submit("staged", task="staged:run", params={"stages": stages}, **spec)


def end_stage(cluster, stage):
    (cluster.dir / f"stage-{stage}").touch()


@contextlib.contextmanager
def load_of(release, cluster, kinds):
    """The release's SDK runs jobs of these kinds. Afterwards, all that it was told must still hold."""
    load = Load(cluster, python_of(release, SDK_LOAD), kinds, cluster.dir / f"load-{release}")
    with load.process:
        try:
            load.advance()
            yield load
            check(cluster, load.finish())
        finally:
            load.process.kill()


class Load:
    def __init__(self, cluster, command, kinds, output):
        self._output, self._kinds = output, kinds
        with output.open("w") as file:
            env = os.environ | cluster.env()
            self.process = subprocess.Popen([*command, *kinds], env=env, stdin=subprocess.PIPE, stdout=file)

    def closed(self):
        return [json.loads(line) for line in self._output.read_text().split("\n")[:-1]]

    def advance(self):
        """Until two more jobs of each kind have closed, so that one ran wholly after now."""

        def counts():
            assert self.process.poll() is None, "a call of the SDK failed"
            lines = self._output.read_text().splitlines()
            return Counter(line.removeprefix('{"id": "').partition("-")[0] for line in lines)

        goal = counts() + Counter(dict.fromkeys(self._kinds, 2))
        eventually(lambda: counts() >= goal, "more jobs of each kind")

    def finish(self):
        self.process.stdin.close()
        assert self.process.wait(120) == 0
        return self.closed()


def check(cluster, jobs):
    api = Api(cluster)
    with clippool.Client(cluster.urls, cluster.token) as client:
        for job in jobs:
            assert {api("GET", f"/v1/jobs/{job['id']}").body.decode() for _ in api.urls} == {job["body"]}
            if job["saved"]:
                counted = {str(one.shard): one.estimate for one in client.job(job["id"]).reports()}
                assert counted == job["saved"]
