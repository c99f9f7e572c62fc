"""Real workers on a real cluster, with TLS."""

import json
import os
import secrets
import subprocess
import sys
from collections import Counter

import psutil
import pytest

import clippool
from clippool.analysis.audit import verify
from clippool.dispatch.places import Places
from clippool.node.local import LocalCluster
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import node_of
from tests.fleet.task import score
from tests.worker.crew import REPOSITORY, TIMEOUT_S, wait_for

pytestmark = [pytest.mark.integration, pytest.mark.xdist_group("fleet_nodes")]

SHARDS, PER_SHARD, SLOTS = 12, 4, 8


@pytest.fixture(scope="module")
def fleet_nodes(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fleet_nodes")
    cluster = LocalCluster(folder, reducers=1)
    path = folder / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"tls": True}))
    with cluster:
        yield cluster


class Fleet:
    """Its task and its workers have names of their own."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.workers = cluster, folder, {}
        self.client = clippool.Client(cluster.urls, cluster.token, ca=cluster.config.ca)
        self.module = f"task_{secrets.token_hex(4)}"
        self.task = f"{self.module}:run"
        (folder / f"{self.module}.py").write_text("from tests.fleet.task import run\n")
        (folder / "starts").touch()

    def hire(self, **options):
        name = f"{self.module}-{len(self.workers)}"
        arguments = ["worker", "--task", self.task, "--name", name, "--concurrency", str(SLOTS)]
        env = {"PYTHONPATH": str(REPOSITORY), "WHO": name}
        self.workers[name] = subprocess.Popen(
            [sys.executable, "-m", "clippool", *arguments],
            cwd=self.folder,
            env=os.environ | self.cluster.env() | env,
            **options,
        )
        return name

    def kill(self, name):
        if (worker := self.workers[name]).poll() is None:
            children = psutil.Process(worker.pid).children(recursive=True)
            worker.kill()
            worker.wait()
            for child in psutil.wait_procs(children, 0)[1]:
                child.kill()

    def submit(self, held_from=SHARDS, **more):
        """The rollouts of shards from `held_from` on run until `release`."""
        params = {
            "starts": str(self.folder / "starts"),
            "go": str(self.folder / "go"),
            "held_from": held_from,
            **more,
        }
        spec = {"shards": SHARDS, "rollouts_per_shard": PER_SHARD, "min_coverage": 1.0, "deadline_s": 600}
        return self.client.submit(secrets.token_hex(8), task=self.task, params=params, **spec)

    def release(self):
        (self.folder / "go").touch()

    def starts(self):
        lines = (self.folder / "starts").read_text().splitlines()
        return [(int(shard), int(index), who) for shard, index, who in map(str.split, lines)]

    def wait_until_held(self, held_from, workers):
        wait_for(lambda: sum(shard >= held_from for shard, _, _ in self.starts()) >= workers * SLOTS)

    def statuses(self):
        return {one.name: one for one in self.client.workers().workers if one.name in self.workers}

    def leaders_node(self):
        return node_of(Places(list(reducers_of(self.cluster.config.nodes)), 0).owner_of(self.task))

    def audit(self, job):
        """Each rollout must count once, with its own score. Returns the counted runs, and the lost draws."""
        result, table = job.result(TIMEOUT_S), job.rollouts().to_dict()
        rows = [dict(zip(table, row, strict=True)) for row in zip(*table.values(), strict=True)]
        counted = []
        for row in rows:
            if row["score"] is not None:
                shard, index, who = row["uri"].split("/")
                assert (row["shard"], row["worker"]) == (int(shard), who)
                assert row["score"] == score(int(shard), int(index))
                counted.append((int(shard), int(index), who))
        every = [(shard, index) for shard in range(SHARDS) for index in range(PER_SHARD)]
        assert sorted(run[:2] for run in counted) == every and result.rollouts == len(every)
        return counted, dict(result.redrawn or {})


@pytest.fixture
def fleet(fleet_nodes, tmp_path):
    fleet_nodes.start(*fleet_nodes.names)
    fleet_nodes.wait_healthy()
    yield (fleet := Fleet(fleet_nodes, tmp_path))
    for name in fleet.workers:
        fleet.kill(name)
    fleet.client.close()


def test_a_job_waits_for_workers_and_then_counts_each_rollout_once(fleet):
    job = fleet.submit()
    progress = wait_for(lambda: (progress := job.status().progress).workers == 0 and progress)
    assert "worker" in progress.waiting_for
    names = {fleet.hire(), fleet.hire()}
    assert fleet.audit(job)[1] == {}
    wait_for(lambda: {name for name, one in fleet.statuses().items() if one.live} == names)


def test_a_killed_workers_draws_are_listed_and_run_again(fleet):
    job, doomed = fleet.submit(held_from=0), fleet.hire()
    fleet.wait_until_held(0, workers=1)
    fleet.kill(doomed)
    heir = fleet.hire()
    fleet.release()
    counted, redrawn = fleet.audit(job)
    assert {who for _, _, who in counted} == {heir}
    assert sum(redrawn.values()) >= SLOTS  # with the grants that waited, which nobody can deny now


def kill_leaders_node(fleet):
    fleet.cluster.kill(fleet.leaders_node())


def restart_every_node(fleet):
    fleet.cluster.kill(*fleet.cluster.names)
    fleet.cluster.start(*fleet.cluster.names)


@pytest.mark.parametrize("fault", [kill_leaders_node, restart_every_node])
def test_running_rollouts_survive(fleet, fault):
    job = fleet.submit(held_from=4)
    fleet.hire(), fleet.hire()
    fleet.wait_until_held(4, workers=2)
    running = fleet.starts()
    fault(fleet)
    wait_for(lambda: job.status().progress.workers == 2)
    fleet.release()
    counted, redrawn = fleet.audit(job)
    assert not Counter(running) - Counter(counted) and redrawn == {}


def test_a_banned_workers_scores_are_run_again(fleet):
    job, banned = fleet.submit(held_from=SHARDS - 1), fleet.hire()
    wait_for(lambda: len(fleet.starts()) >= SHARDS * PER_SHARD)
    fleet.client.ban(banned)
    other = fleet.hire()
    fleet.release()
    assert {who for _, _, who in fleet.audit(job)[0]} == {other}
    assert fleet.statuses()[banned].standing == "banned"


def test_a_job_is_read_while_it_runs_and_then_resumed_verified_and_compared(fleet):
    job, done = fleet.submit(held_from=SHARDS - 1), (SHARDS - 1) * PER_SHARD
    fleet.hire(), fleet.hire()
    wait_for(lambda: len(job.rollouts()) == done and len(fleet.starts()) == SHARDS * PER_SHARD)
    scores = [score(shard, index) for shard in range(SHARDS - 1) for index in range(PER_SHARD)]
    assert job.peek().provisional_estimate == pytest.approx(sum(scores) / done)
    assert [one.scores for one in job.explain(0).rollouts] == scores[:PER_SHARD]
    job.cancel()
    assert (job.explain(0).report.scores, len(job.reports())) == (scores[:PER_SHARD], SHARDS - 1)

    resumed = fleet.client.submit(secrets.token_hex(8), from_job=job.id)
    fleet.release()
    assert sum(fleet.audit(resumed)[1].values()) == PER_SHARD
    assert len(fleet.starts()) == (SHARDS + 1) * PER_SHARD
    fleet.audit(again := fleet.submit())
    for one in resumed, again:
        assert verify(one.wait(), one.reports()).matches
    assert fleet.client.compare(resumed.id, again.id).difference == pytest.approx(0, abs=0.05)


def test_a_failing_shards_error_is_shown_while_its_job_runs_and_after(fleet):
    job, worker = fleet.submit(failing=3), fleet.hire()
    (failure,) = wait_for(lambda: job.status().progress.failures)
    assert (failure.shard, failure.worker) == (3, worker) and "no such tool" in failure.error
    assert "no such tool" in job.explain(3).text
    job.cancel()
    assert [(one.shard, one.error) for one in job.wait().result.failures] == [(3, failure.error)]
