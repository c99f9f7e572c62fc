import os
import subprocess
import sys

import pytest

from tests.client.test_unsent_failures import PROGRAM


@pytest.mark.integration
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a named spool has no entry for a failure")
def test_a_named_spool_keeps_a_failure(cluster, client, name, tmp_path):
    job = client.submit(name, shards=1, deadline_s=600, value_range=(0, 1))
    program = PROGRAM.replace("reporter()", "reporter(spool=sys.argv[2])") + "os._exit(0)"
    subprocess.run(
        [sys.executable, "-c", program, name, tmp_path], env=os.environ | cluster.env(), check=True
    )
    with client.reporter(spool=tmp_path) as reporter:
        reporter.flush()
        reporter.report_scores(name, 0, [1, 0])
    assert job.result(timeout=60).redrawn == {"retried": 2}
