import os
import subprocess

import pytest

from clippool.node.local import LocalCluster
from tests.node.harness import cli

pytestmark = pytest.mark.integration

READ_ONLY = 'mount --bind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@"'


@pytest.mark.skipif(
    os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"]).returncode != 0,
    reason="needs a mount namespace",
)
def test_a_node_that_answers_while_its_ledger_member_cannot_run_is_removed(tmp_path):
    failed = set()

    def prefix(name):
        return (
            ["unshare", "--mount", "sh", "-c", READ_ONLY, str(own.data_dir(name))] if name in failed else []
        )

    own = LocalCluster(tmp_path, nodes=4, reducers=1, prefix=prefix)
    with own:
        own.stop("n3")
        failed.add("n3")
        own.start("n3")
        cli("cluster", "remove", own.dir, "n3", "--timeout", 90)
        assert [node.name for node in own.config.nodes if node.ledger] == ["n1", "n2", "n4"]
