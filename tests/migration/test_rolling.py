"""An upgrade from the real releases since 0.9 goes node by node, while their SDKs and workers work on."""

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
from clippool.analysis.audit import verify
from clippool.node.local import LocalCluster
from clippool.simulate.checker.programs import reporters
from tests.migration.releases import creator, prefix_of, python_of
from tests.migration.sdk_load import KINDS, LATER_KINDS, TASK
from tests.node.harness import cli, eventually
from tests.plain_http import Api, report

pytestmark = pytest.mark.integration

OLD = "0.9.0"
SDK_LOAD = Path(__file__).with_name("sdk_load.py")
STAGED_TASK = """
import asyncio, os, clippool

@clippool.rollout
async def run(rollout):
    while not os.path.exists(f"stage-{rollout.shard % rollout.params['stages']}"):
        await asyncio.sleep(0.5)
    return rollout.shard % 2
"""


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


@contextlib.contextmanager
def cluster_of(release, tmp_path):
    """A node starts on the old release while its name is in `cluster.still_old`."""
    with creator(release, tmp_path / "cluster") as create:
        create(reducers=1)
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


def takes_a_new_field(cluster):
    spec = {"shards": 1, "deadline_s": 3600, "seeded": True}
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


def is_upgraded(cluster):
    with clippool.Client(cluster.urls, cluster.token) as client:
        view = client.cluster()
    return not view.upgrade and {one.release for one in view.reducers} == {clippool.__version__}


@pytest.mark.parametrize("release", ["0.9.0", "0.10.0", "0.11.0", "0.12.0", "0.13.0", "0.14.0"])
def test_the_upgrade_rolls_under_load_and_can_be_undone_until_the_last_node(release, tmp_path):
    """From 0.10, some of one job's rollouts end after each restart, and the others run on through it."""
    steps = [("n1", False, "stop"), ("n2", False, "kill"), ("n2", True, "kill"), ("n3", False, "stop")]
    steps.append(("n2", False, "stop"))
    has_rollouts = release != "0.9.0"
    has_ended = is_upgraded if has_rollouts else takes_a_new_field

    def hire(*options):
        for _ in range(2):
            command, env = (
                python_of(release, "-m", "clippool", "worker", *options),
                os.environ | cluster.env(),
            )
            stack.callback(stack.enter_context(subprocess.Popen(command, cwd=tmp_path, env=env)).kill)

    def start_load(command, kinds, name):
        load = Load(cluster, command, kinds, tmp_path / name)
        stack.callback(stack.enter_context(load.process).kill)
        load.advance()
        return load

    with cluster_of(release, tmp_path) as cluster:
        with contextlib.ExitStack() as stack:
            hire("--task", TASK)
            if has_rollouts:
                (tmp_path / "staged.py").write_text(STAGED_TASK)
                hire("--task", "staged:run", "--concurrency", 128)
                client = stack.enter_context(clippool.Client(cluster.urls, cluster.token))
                spec = {"shards": 60, "rollouts_per_shard": 3, "min_coverage": 1, "deadline_s": 3600}
                staged = client.submit("staged", task="staged:run", params={"stages": len(steps)}, **spec)
            old_load = start_load(python_of(release, SDK_LOAD), LATER_KINDS if has_rollouts else KINDS, "old")
            for stage, (name, old, end) in enumerate(steps):
                assert not has_ended(cluster)
                (tmp_path / f"stage-{stage - 1}").touch()
                restart(cluster, name, old=old, end=getattr(cluster, end))
                cluster.wait_healthy()
                old_load.advance()
            eventually(lambda: has_ended(cluster))
            new_load = start_load([sys.executable, SDK_LOAD], LATER_KINDS, "new")
            if has_rollouts:
                (tmp_path / f"stage-{stage}").touch()
                result = staged.result(timeout=90)
                assert (result.rollouts, result.plain_mean) == (180, 0.5)
            jobs = old_load.finish() + new_load.finish()
        for name in cluster.names:
            assert "a reducer ended" not in cluster.log_path(name).read_text()
        check(cluster, jobs)


def test_only_a_job_from_after_the_last_nodes_upgrade_takes_single_rollouts(old_cluster):
    cluster, spec = old_cluster, {"shards": 1, "deadline_s": 3600, "rollouts_per_shard": 2}

    def send(job):
        with client.reporter("w", spool=False) as reporter:
            reporter.report_rollouts(job.id, [0, 0], [0, 1], [1, 0])

    restart(cluster, "n1", old=False, end=cluster.stop)
    cluster.wait_healthy()
    with clippool.Client(cluster.urls[0], cluster.token) as client:
        early = client.submit("early", **spec)
        with (
            clippool.Client(cluster.urls[2], cluster.token) as of_old_node,
            pytest.raises(clippool.Undelivered, match=r"upgraded to 0\.10 before it takes single rollouts"),
        ):
            (reporter := of_old_node.reporter("w", spool=False)).report_rollout("early", 0, 0, 1)
            assert of_old_node.job("early").status().status == "running"
            reporter.close(timeout=1)
        for name in "n2", "n3":
            with pytest.raises(clippool.Undelivered, match="before every node was upgraded"):
                send(early)
            assert not len(early.rollouts()) and early.explain(0).state == "missing"
            restart(cluster, name, old=False, end=cluster.stop)
            cluster.wait_healthy()
        eventually(lambda: takes_a_new_field(cluster))
        with client.reporter("w", spool=False) as reporter:
            reporter.report_scores("early", 0, [1, 0])
        send(late := client.submit("late", seeded=True, **spec))
        assert late.result(timeout=60).interval == early.result(timeout=60).interval


def test_a_job_from_before_keeps_its_meaning_and_a_lost_draw_waits_for_the_last_node(old_cluster):
    cluster, spec = old_cluster, {"shards": 4, "deadline_s": 3600, "rollouts_per_shard": 20}
    api = Api(cluster)
    assert api("PUT", "/v1/jobs/job", spec).status == 201
    api.post([report("job", 0, n=5, attempt=1), report("job", 1, n=9)])
    restart(cluster, "n1", old=False, end=cluster.stop)
    cluster.wait_healthy()
    with clippool.Client(cluster.urls[0], cluster.token) as client, client.reporter("w") as reporter:
        reporter.report_scores("job", 2, [1, 0], lost=[clippool.LostDraw(1, "error")])
        with pytest.raises(clippool.Undelivered, match="every node to be upgraded"):
            reporter.flush(timeout=3)
        for name in "n2", "n3":
            restart(cluster, name, old=False, end=cluster.stop)
            cluster.wait_healthy()
        reporter.report_scores("job", 3, [1, 0], attempt=1)
        reporter.flush(timeout=60)
        result = client.job("job").result(timeout=60)
        assert (result.rollout_coverage, result.redrawn) == (1, {"error": 1, "retried": 7})
        assert (
            result.untracked_draws
            and verify(client.job("job").status(), list(client.job("job").reports())).matches
        )
        assert api("PUT", "/v1/jobs/job", spec).status == 200
        heir = client.submit("heir", from_job="job", **spec).result(timeout=60)
        assert (heir.rollout_coverage, heir.redrawn, heir.untracked_draws) == (1, result.redrawn, True)


def test_the_old_release_gets_no_vote_once_every_node_is_upgraded(old_cluster):
    cluster = old_cluster
    for name in cluster.names:
        restart(cluster, name, old=False, end=cluster.stop)
        cluster.wait_healthy()
    eventually(lambda: takes_a_new_field(cluster))
    logged = len(cluster.log_path("n3").read_text())
    restart(cluster, "n3", old=True, end=cluster.stop)
    eventually(lambda: "the ledger member is serving" in cluster.log_path("n3").read_text()[logged:])
    for number in range(100):
        with clippool.Client(cluster.urls[:2], cluster.token) as client:
            client.submit(f"job-{number}", shards=1, deadline_s=3600, own_scores=True).cancel()
        assert cluster.trouble("n3")
    restart(cluster, "n3", old=False, end=cluster.stop)
    cluster.wait_healthy()


@pytest.mark.parametrize("release", ["0.4.0", "0.8.0"])
def test_an_older_cluster_serves_on_until_all_of_its_nodes_have_stopped(release, tmp_path):
    with cluster_of(release, tmp_path) as cluster:
        job = Api(cluster).submit(10)
        restart(cluster, "n1", old=False, end=cluster.stop)
        eventually(lambda: "n2, n3 to stop" in (cluster.trouble("n1") or ""))
        (old_nodes := Api(cluster)).urls = cluster.urls[1:]
        old_nodes.save(job, range(3))
        restart(cluster, "n1", old=True, end=cluster.stop)
        cluster.wait_healthy()
        Api(cluster).save(job, range(3, 6))
        for name in cluster.names:
            restart(cluster, name, old=False, end=cluster.kill)
        cluster.wait_healthy()
        (api := Api(cluster)).save(job, range(6, 10))
        assert api.closed(job)["result"]["coverage"] == 1


def test_a_restore_loads_no_job_that_a_running_node_cannot_read(old_cluster, tmp_path):
    with LocalCluster(tmp_path / "new", reducers=1) as new:
        job = (api := Api(new)).submit(seeded=True)
        api("POST", f"/v1/jobs/{job}/cancel")
        cli("cluster", "backup", new.dir, tmp_path / "backup.db")
    refusal = cli("cluster", "restore", old_cluster.dir, tmp_path / "backup.db", code=1).stderr
    assert "need every node to be upgraded" in refusal
    assert Api(old_cluster)("GET", f"/v1/jobs/{job}").status == 404


def test_the_old_token_commands_cannot_free_a_fleet_of_its_limits(tmp_path):
    with LocalCluster(tmp_path, reducers=1) as cluster:
        add = python_of(OLD, "-m", "clippool", "cluster", "token", "add", cluster.dir)
        subprocess.run([*add, "red"], check=True)
        cli("cluster", "token", "add", cluster.dir, "fleet", "--teams", "red")
        before = cli("cluster", "token", "list", cluster.dir, "--json").stdout
        assert subprocess.run([*add, "blue"]).returncode
        assert cli("cluster", "token", "list", cluster.dir, "--json").stdout == before


def test_the_checkers_reporters_run_on_the_old_sdk(cluster):
    batch = json.dumps({"worker": "w", "reports": [report(Api(cluster).submit(), 0, attempt=0)]})
    command, env = python_of(OLD, reporters.__file__), os.environ | cluster.env()
    receipt = subprocess.check_output(command, input=batch + "\n", env=env, text=True)
    assert json.loads(receipt) == ["w", {"saved": 1, "refused": []}]


def test_release_0_9_reads_a_result_with_a_rerun_from_a_held_upgrade(tmp_path):
    with cluster_of("0.9.0", tmp_path) as cluster:
        cli("cluster", "upgrade", "hold", cluster.dir)
        for name in cluster.names:
            restart(cluster, name, old=False, end=cluster.stop)
            cluster.wait_healthy()
        with clippool.Client(cluster.urls, cluster.token) as client, client.reporter() as reporter:
            job = client.submit("job", shards=40, value_range=(0, 1), deadline_s=600)
            for shard in range(40):
                reporter.report("job", shard, 0.3 + shard % 10 / 25, 80, 20, attempt=int(shard == 7))
            assert job.result(timeout=60).redrawn and verify(job.status(), list(job.reports())).matches
        read = subprocess.run(
            python_of("0.9.0", "-m", "clippool", "result", "job"), env=os.environ | cluster.env()
        )
    assert read.returncode == 0
