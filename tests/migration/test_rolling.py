"""An upgrade from this release to one of a later format goes node by node, while jobs keep running."""

import os
import subprocess

import pytest

import clippool
from clippool.model.spec import FORMAT
from tests.migration.releases import NEXT, python_of
from tests.migration.sdk_load import LATER_KINDS, TASK
from tests.migration.upgrading import (
    cluster_of,
    end_stage,
    format_of,
    load_of,
    start_on,
    submit_staged,
    worker_of,
)
from tests.node.harness import cli, eventually

pytestmark = pytest.mark.integration


def upgrade(verb, cluster):
    command = python_of(NEXT, "-m", "clippool", "cluster", "upgrade", verb, cluster.dir)
    return subprocess.run(command, capture_output=True, text=True)


def test_the_upgrade_rolls_under_load_and_can_be_undone_until_it_is_finished(tmp_path):
    """It is held. `test_format_rising` shows that any other ends with the last node."""
    steps = [("n1", NEXT, "stop"), ("n2", NEXT, "kill"), ("n3", NEXT, "stop"), ("n2", None, "kill")]
    steps.append(("n2", NEXT, "stop"))
    with (
        cluster_of(None, tmp_path) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        staged = submit_staged(client, cluster, len(steps))
        with (
            worker_of(None, cluster, "--task", TASK),
            worker_of(None, cluster, "--task", "staged:run", "--concurrency", 256),
            load_of(None, cluster, LATER_KINDS) as load,
        ):
            assert upgrade("hold", cluster).returncode == 0
            for stage, (name, release, end) in enumerate(steps):
                assert format_of(cluster) == FORMAT
                if stage == len(steps) - 1:
                    assert "first: n2" in upgrade("finish", cluster).stderr
                getattr(cluster, end)(name)
                start_on(release, cluster, name)
                cluster.wait_healthy()
                end_stage(cluster, stage)
                load.advance()
            status = cli("cluster", env=os.environ | cluster.env()).stdout
            assert status.count(NEXT) == 3 and "upgrade is held" in status
            assert format_of(cluster) == FORMAT
            assert [upgrade("finish", cluster).returncode for _ in range(2)] == [0, 0]
            assert format_of(cluster) == FORMAT + 1
            eventually(lambda: not client.cluster().upgrade)
            assert "no upgrade to hold" in upgrade("hold", cluster).stderr
            load.advance()
            result = staged.result(timeout=90)
            assert (result.rollouts, result.plain_mean) == (180, 0.5)
        assert not any("a reducer ended" in cluster.log_path(name).read_text() for name in cluster.names)
