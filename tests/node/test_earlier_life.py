"""A disk from before a cluster was started afresh harms nothing, and is kept."""

import shutil
from contextlib import closing

import psutil
import pytest

import clippool
from clippool.node.local import LocalCluster
from tests.migration.releases import prefix_of
from tests.node.harness import settle

pytestmark = pytest.mark.integration


def finish(cluster, jobs, score):
    with clippool.Client(cluster.urls, cluster.token) as client, client.reporter() as reporter:
        for job in jobs:
            client.submit(job, shards=1, deadline_s=600)
            reporter.report_scores(job, 0, [score])
        return [client.job(job).result(timeout=60) for job in jobs]


@pytest.mark.parametrize("nodes", [3, 4], ids=["a ledger member", "another node"])
def test_a_node_that_returns_on_it_sets_it_aside_and_catches_up(tmp_path, nodes):
    last, jobs = f"n{nodes}", [f"job-{number}" for number in range(20)]
    with LocalCluster(tmp_path / "cluster", nodes=nodes, reducers=1) as cluster:
        finish(cluster, [*jobs, "only-before"], 0)
        for _ in range(2):  # so that its ledger's term and its map's version are the higher ones
            cluster.stop(*cluster.names)
            cluster.start(*cluster.names)
            cluster.wait_healthy()
        cluster.power_off(*cluster.names)
        cluster.data_dir(last).rename(tmp_path / "old")
        for name in cluster.names:
            shutil.rmtree(cluster.data_dir(name), ignore_errors=True)
        cluster.start(*cluster.names)
        cluster.wait_healthy()
        results = finish(cluster, jobs, 1)

        cluster.power_off(last)
        shutil.rmtree(cluster.data_dir(last))
        (tmp_path / "old").rename(cluster.data_dir(last))
        cluster.start(last)
        cluster.wait_healthy()
        for url in cluster.urls:
            with clippool.Client([url], cluster.token) as client:
                assert [client.job(job).result(timeout=60) for job in jobs] == results
                with pytest.raises(clippool.NotFound):
                    client.job("only-before").status()
        kept = [name for name in cluster.names for _ in cluster.data_dir(name).glob("aside-*/archive")]
        assert kept == [last]


@pytest.mark.parametrize("old", ["n1", "n2"])
def test_a_node_of_the_release_before_founds_the_same_ledger(tmp_path, old):
    cluster = LocalCluster(tmp_path, reducers=1, prefix=lambda name: prefix_of("0.12.0") * (name == old))
    with closing(cluster):
        cluster.start(*cluster.names)
        settle(cluster)
        commands = [psutil.Process(cluster.ledger_pid(name)).cmdline() for name in cluster.names]
        assert (
            len({flag for one in commands for flag in one if flag.startswith("--initial-cluster-token")}) == 1
        )
