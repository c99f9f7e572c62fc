"""Until the last node is upgraded the others can go back, whatever they have been through."""

import subprocess

import pytest

from clippool.model.spec import FORMAT
from clippool.simulate.chaos import copies, damage
from tests.migration.releases import NEXT, python_of
from tests.migration.upgrading import cluster_of, format_of, start_on
from tests.node.harness import PATIENCE_S, cli, eventually
from tests.node.test_operations import finish_jobs, start_jobs

pytestmark = pytest.mark.integration


def next_cli(cluster, verb, *words):
    command = python_of(NEXT, "-m", "clippool", "cluster", verb, cluster.dir, *words)
    subprocess.run(command, check=True)


def restart(cluster, name, release):
    cluster.stop(name)
    start_on(release, cluster, name)
    cluster.wait_healthy("n1", "n2", "n3")


def test_nodes_go_back_after_a_bad_page_and_after_a_node_was_given_up(tmp_path):
    with cluster_of(None, tmp_path) as own:
        closed, held = start_jobs(own), copies.held_by(own)
        for name in "n1", "n2":
            restart(own, name, NEXT)
        own.stop("n1")
        damage.zero_page(damage.archives(own.data_dir("n1"))[0], 0.2)
        own.start("n1")
        next_cli(own, "add")
        start_on(NEXT, own, "n4")
        own.wait_healthy()
        next_cli(own, "backup", tmp_path / "mixed.db")
        own.kill("n4")
        next_cli(own, "drain", "n4", "--timeout", PATIENCE_S)
        next_cli(own, "accept-loss")
        for name in "n1", "n2":
            restart(own, name, None)
            assert copies.held_by(own, name) == held
        cli("cluster", "remove", own.dir, "n4")
        cli("cluster", "backup", own.dir, tmp_path / "old.db")
        for file in "mixed.db", "old.db":
            cli("cluster", "restore", own.dir, tmp_path / file)
        finish_jobs(own, closed)
        for name in "n1", "n2", "n3":
            assert format_of(own) == FORMAT
            restart(own, name, NEXT)
        eventually(lambda: format_of(own) == FORMAT + 1, "the last node to end the upgrade")
