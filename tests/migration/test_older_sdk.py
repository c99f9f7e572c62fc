"""The SDK of an earlier release, with a cluster of this one."""

import os
import subprocess

import pytest

from tests.migration.releases import python_of

pytestmark = pytest.mark.integration

READS = (
    "import sys, clippool; print(*(one.cause for one in clippool.Client().job(sys.argv[1]).result().doubts))"
)


def test_release_0_9_reads_a_later_result_with_a_rerun(cluster, client, name):
    job = client.submit(name, shards=40, value_range=(0, 1), deadline_s=600)
    with client.reporter() as reporter:
        for shard in range(40):
            reporter.report(name, shard, 0.3 + shard % 10 / 25, 80, 20, attempt=int(shard == 7))
    assert [one.cause for one in job.result(timeout=60).doubts] == ["redrawn"]
    command = python_of("0.9.0", "-c", READS, name)
    assert subprocess.check_output(command, env=os.environ | cluster.env(), text=True) == "missing\n"
