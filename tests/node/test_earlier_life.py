"""A disk from before a cluster was started afresh harms nothing, and is kept."""

import shutil

import pytest

import clippool
from clippool.node.local import LocalCluster
from tests.node.harness import cli, eventually, waiting

pytestmark = pytest.mark.integration


def finish(cluster, jobs, score):
    with clippool.Client(cluster.urls, cluster.token) as client, client.reporter() as reporter:
        for job in jobs:
            client.submit(job, shards=1, deadline_s=600)
            reporter.report_scores(job, 0, [score])
        return [client.job(job).result(timeout=60) for job in jobs]


@pytest.mark.parametrize(
    ("nodes", "all_restart"),
    [(3, False), (4, False), (3, True)],
    ids=["a ledger member", "another node", "a ledger member at a cold start"],
)
def test_a_node_that_returns_on_it_sets_it_aside_and_catches_up(tmp_path, nodes, all_restart):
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

        cluster.power_off(*(restarted := cluster.names if all_restart else [last]))
        shutil.rmtree(cluster.data_dir(last))
        (tmp_path / "old").rename(cluster.data_dir(last))
        cluster.start(*restarted)
        cluster.wait_healthy()
        for url in cluster.urls:
            with clippool.Client([url], cluster.token) as client:
                assert [client.job(job).result(timeout=60) for job in jobs] == results
                with pytest.raises(clippool.NotFound):
                    client.job("only-before").status()
        kept = [name for name in cluster.names for _ in cluster.data_dir(name).glob("aside-*/archive")]
        assert kept == [last]


def test_a_kept_folder_starts_a_new_life_after_a_command_has_changed_its_nodes(tmp_path):
    with LocalCluster(tmp_path, reducers=1) as cluster:
        cli("cluster", "drain", cluster.dir, "n3", "--undo")
        for name in cluster.names:
            cluster.wipe(name)
        cluster.start(*cluster.names)
        eventually(lambda: all("cluster recover" in waiting(cluster, name) for name in cluster.names))
        cli("cluster", "recover", cluster.dir)
        cluster.wait_healthy()
        assert finish(cluster, ["job"], 1)
