"""Until the last node is upgraded the others can go back, whatever they have been through."""

import subprocess

import pytest

from clippool.simulate.chaos import copies, damage
from tests.migration.releases import python_of
from tests.migration.test_rolling import cluster_of, restart
from tests.node.harness import PATIENCE_S, cli
from tests.node.test_operations import finish_jobs, start_jobs

pytestmark = pytest.mark.integration

OLD = "0.9.0"


def test_nodes_go_back_after_a_bad_page_and_after_a_node_was_given_up(tmp_path):
    def old_cli(verb, *words):
        subprocess.run(python_of(OLD, "-m", "clippool", "cluster", verb, own.dir, *words), check=True)

    with cluster_of(OLD, tmp_path) as own:
        closed, held = start_jobs(own), copies.held_by(own)
        for name in "n1", "n2":
            restart(own, name, old=False, end=own.stop)
            own.wait_healthy()
        own.stop("n1")
        damage.zero_page(damage.archives(own.data_dir("n1"))[0], 0.2)
        own.start("n1")
        cli("cluster", "add", own.dir)
        own.start("n4")
        own.wait_healthy()
        cli("cluster", "backup", own.dir, tmp_path / "mixed.db")
        own.kill("n4")
        cli("cluster", "drain", own.dir, "n4", "--timeout", PATIENCE_S)
        cli("cluster", "accept-loss", own.dir)
        for name in "n1", "n2":
            restart(own, name, old=True, end=own.stop)
            own.wait_healthy("n1", "n2", "n3")
            assert copies.held_by(own, name) == held
        old_cli("remove", "n4")
        old_cli("backup", tmp_path / "old.db")
        for file in "mixed.db", "old.db":
            old_cli("restore", tmp_path / file)
        finish_jobs(own, closed)
