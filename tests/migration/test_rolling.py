"""An upgrade to a later format, from 0.16 or from this release, goes node by node while jobs keep running."""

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


def upgrade(release, verb, cluster):
    command = python_of(release, "-m", "clippool", "cluster", "upgrade", verb, cluster.dir)
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize(("old", "new", "old_format"), [("0.16.0", None, 14), (None, NEXT, FORMAT)])
def test_the_upgrade_rolls_under_load_and_can_be_undone_until_it_is_finished(tmp_path, old, new, old_format):
    """It is held. `test_format_rising` shows that any other ends with the last node."""
    steps = [("n1", new, "stop"), ("n2", new, "kill"), ("n3", new, "stop"), ("n2", old, "kill")]
    steps.append(("n2", new, "stop"))
    with (
        cluster_of(old, tmp_path) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        staged = submit_staged(client, cluster, len(steps))
        with (
            worker_of(old, cluster, "--task", TASK),
            worker_of(old, cluster, "--task", "staged:run", "--concurrency", 256),
            load_of(old, cluster, LATER_KINDS) as load,
        ):
            assert upgrade(new, "hold", cluster).returncode == 0
            for stage, (name, release, end) in enumerate(steps):
                assert format_of(cluster) == old_format
                if stage == len(steps) - 1:
                    assert "first: n2" in upgrade(new, "finish", cluster).stderr
                getattr(cluster, end)(name)
                start_on(release, cluster, name)
                cluster.wait_healthy()
                end_stage(cluster, stage)
                load.advance()
            status = cli("cluster", env=os.environ | cluster.env()).stdout
            assert status.count(new or clippool.__version__) == 3 and "upgrade is held" in status
            assert format_of(cluster) == old_format
            assert [upgrade(new, "finish", cluster).returncode for _ in range(2)] == [0, 0]
            assert format_of(cluster) == old_format + 1
            eventually(lambda: not client.cluster().upgrade)
            assert "no upgrade to hold" in upgrade(new, "hold", cluster).stderr
            load.advance()
            result = staged.result(timeout=90)
            assert (result.rollouts, result.plain_mean) == (180, 0.5)
        assert not any("a reducer ended" in cluster.log_path(name).read_text() for name in cluster.names)
