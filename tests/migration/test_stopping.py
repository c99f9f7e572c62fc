"""An upgrade from a real release before 0.16 stops the cluster once, and loses nothing."""

import contextlib
import subprocess

import pytest

import clippool
from clippool.analysis.audit import verify
from clippool.model.spec import FORMAT
from clippool.node.local import LocalCluster
from clippool.protocol.placement.partitions import OLDEST_PEER_FORMAT
from tests.migration.releases import python_of
from tests.migration.sdk_load import KINDS, LATER_KINDS, TASK
from tests.migration.upgrading import (
    cluster_of,
    end_stage,
    format_of,
    load_of,
    start_on,
    submit_staged,
    worker_of,
)
from tests.node.harness import await_witnesses, cli, eventually
from tests.plain_http import Api, report

pytestmark = pytest.mark.integration


def upgrade(cluster):
    cluster.kill(*cluster.names)
    start_on(None, cluster, *cluster.names)
    cluster.wait_healthy()


@contextlib.contextmanager
def workers_of(release, cluster, name):
    with (
        worker_of(release, cluster, "--task", TASK),
        worker_of(release, cluster, "--task", "staged:run", "--concurrency", 256, "--name", name),
    ):
        yield


@pytest.mark.parametrize("release", ["0.10.0", "0.14.0", "0.15.0"])
def test_a_cluster_that_is_killed_under_load_carries_on(release, tmp_path):
    with (
        cluster_of(release, tmp_path) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
        contextlib.ExitStack() as workers,
    ):
        staged = submit_staged(client, cluster, 2)
        end_stage(cluster, 0)
        workers.enter_context(workers_of(release, cluster, "old"))
        with load_of(release, cluster, LATER_KINDS) as load:
            eventually(lambda: staged.status().progress.coverage == 0.5)
            workers.close()
            upgrade(cluster)
            assert format_of(cluster) == FORMAT and not client.cluster().upgrade
            end_stage(cluster, 1)
            workers.enter_context(workers_of(None, cluster, "new"))
            load.advance()
            result = staged.result(timeout=90)
        assert (result.rollouts, result.plain_mean) == (180, 0.5)
        assert [one.worker for one in staged.reports()] == ["old", "new"] * 30
        assert not any("a reducer ended" in cluster.log_path(name).read_text() for name in cluster.names)


def test_a_job_of_0_9_keeps_its_meaning(tmp_path):
    """Its `rollouts_per_shard` is a maximum, and it takes only whole shards."""
    spec = {"shards": 4, "deadline_s": 3600, "rollouts_per_shard": 20}
    with cluster_of("0.9.0", tmp_path) as cluster:
        api = Api(cluster)
        assert api("PUT", "/v1/jobs/job", spec).status == 201
        api.post([report("job", 0, n=5, attempt=1), report("job", 1, n=9)])
        with load_of("0.9.0", cluster, [kind for kind in KINDS if kind != "with_task"]) as load:
            upgrade(cluster)
            load.advance()
        with clippool.Client(cluster.urls, cluster.token) as client:
            with (
                pytest.raises(clippool.Undelivered, match="before every node was upgraded"),
                client.reporter("w", spool=False) as reporter,
            ):
                reporter.report_rollout("job", 2, 0, 1)
            job = client.job("job")
            assert job.explain(2).state == "missing"
            with client.reporter("w") as reporter:
                reporter.report_scores("job", 2, [1, 0], lost=[clippool.LostDraw(1, "error")])
                reporter.report_scores("job", 3, [1, 0], attempt=1)
            result = job.result(timeout=60)
            assert (result.rollout_coverage, result.redrawn) == (1, {"error": 1, "retried": 7})
            assert result.untracked_draws and verify(job.status(), list(job.reports())).matches
            assert api("PUT", "/v1/jobs/job", spec).status == 200
            heir = client.submit("heir", from_job="job", **spec).result(timeout=60)
            assert (heir.rollout_coverage, heir.redrawn, heir.untracked_draws) == (1, result.redrawn, True)


@pytest.mark.parametrize("release", ["0.4.0", "0.15.0"])
def test_the_old_cluster_serves_on_until_all_of_its_nodes_have_stopped(release, tmp_path):
    with cluster_of(release, tmp_path) as cluster:
        job, before = Api(cluster).submit(10), format_of(cluster)
        assert "stop every node" in cli("cluster", "upgrade", "hold", cluster.dir, code=1).stderr
        cluster.stop("n1")
        start_on(None, cluster, "n1")
        eventually(lambda: "n2, n3 to stop" in (cluster.trouble("n1") or ""))
        assert "Stop every node" in cluster.trouble("n1")
        (old_nodes := Api(cluster)).urls = cluster.urls[1:]
        old_nodes.save(job, range(3))
        cluster.stop("n1")
        start_on(release, cluster, "n1")
        cluster.wait_healthy()
        Api(cluster).save(job, range(3, 6))
        assert format_of(cluster) == before
        upgrade(cluster)
        (api := Api(cluster)).save(job, range(6, 10))
        assert api.closed(job)["result"]["coverage"] == 1


def test_an_old_program_that_starts_late_gets_no_vote_and_refuses_upgraded_data(tmp_path):
    def stored():
        return {path: path.read_bytes() for path in cluster.data_dir("n3").glob("reducer-*/*/*.log")}

    with cluster_of("0.15.0", tmp_path) as cluster:
        job = (api := Api(cluster)).submit(10)
        api.save(job, range(3))
        await_witnesses(cluster, "n1", "n2")  # a new cluster of 0.15 can be healthy just before it has them
        cluster.kill(*cluster.names)
        start_on(None, cluster, "n1", "n2")
        cluster.wait_healthy("n1", "n2")
        assert format_of(cluster) == OLDEST_PEER_FORMAT  # a later one waits for n3
        api.urls = cluster.urls[:2]

        cluster.start("n3")
        eventually(lambda: "n3/0 runs a release that is too old" in cluster.log_path("n1").read_text())
        api.save(job, range(3, 6))
        with clippool.Client(api.urls, cluster.token) as client:
            for number in range(100):
                client.submit(f"job-{number}", shards=1, deadline_s=3600).cancel()
                assert cluster.trouble("n3")
        cluster.kill("n3")
        start_on(None, cluster, "n3")
        cluster.wait_healthy()
        eventually(lambda: format_of(cluster) == FORMAT)

        cluster.kill("n3")
        before = stored()
        start_on("0.15.0", cluster, "n3")
        eventually(lambda: "needs a later release" in cluster.log_path("n3").read_text())
        cluster.kill("n3")
        assert stored() == before != {}
        start_on(None, cluster, "n3")
        cluster.wait_healthy()
        (api := Api(cluster)).save(job, range(6, 10))
        assert api.closed(job)["result"]["coverage"] == 1


def test_a_hold_on_an_earlier_upgrade_keeps_the_way_back_until_the_operator_ends_it(tmp_path):
    with cluster_of("0.14.0", tmp_path) as cluster:
        job, before = Api(cluster).submit(10), format_of(cluster)
        Api(cluster).save(job, range(5))
        hold = python_of("0.15.0", "-m", "clippool", "cluster", "upgrade", "hold", cluster.dir)
        subprocess.run(hold, check=True)
        cluster.kill(*cluster.names)
        start_on(None, cluster, *cluster.names)
        eventually(lambda: all("upgrade finish" in (cluster.trouble(name) or "") for name in cluster.names))
        assert format_of(cluster) == before
        cli("cluster", "upgrade", "finish", cluster.dir)
        cluster.wait_healthy()
        (api := Api(cluster)).save(job, range(5, 10))
        assert api.closed(job)["result"]["coverage"] == 1 and format_of(cluster) == FORMAT


def test_the_old_token_commands_cannot_free_a_fleet_of_its_limits(tmp_path):
    with LocalCluster(tmp_path, reducers=1) as cluster:
        add = python_of("0.9.0", "-m", "clippool", "cluster", "token", "add", cluster.dir)
        subprocess.run([*add, "red"], check=True)
        cli("cluster", "token", "add", cluster.dir, "fleet", "--teams", "red")
        before = cli("cluster", "token", "list", cluster.dir, "--json").stdout
        assert subprocess.run([*add, "blue"]).returncode
        assert cli("cluster", "token", "list", cluster.dir, "--json").stdout == before
