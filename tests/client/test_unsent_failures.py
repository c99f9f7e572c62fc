"""A rerun counts as one, even if the program that saw the failure ended before it could say so."""

import json
import os
import subprocess
import sys

import pytest

from tests.commands import run

pytestmark = pytest.mark.integration

# Nothing listens at its URL, as in an outage.
PROGRAM = """
import os, socket, sys, clippool
(closed := socket.socket()).bind(("127.0.0.1", 0))
client = clippool.Client(f"http://127.0.0.1:{closed.getsockname()[1]}", timeout=0.2)
client.reporter().fail(sys.argv[1], 0, "boom")
"""


@pytest.mark.parametrize("end", ["os._exit(0)", "client.close()", ""])
@pytest.mark.parametrize("is_redone", [False, True])
def test_resend_records_the_failures_that_a_program_left(cluster, client, name, spools, end, is_redone):
    job, env = client.submit(name, shards=1, deadline_s=600, value_range=(0, 1)), os.environ | cluster.env()
    generation = job.redo(shards=[0]) if is_redone else 0
    subprocess.run([sys.executable, "-c", PROGRAM + end, name], env=env, check=True)
    [left] = json.loads(run("resend", "--json", env=env)[1])["leftovers"]
    code, _, error = run("resend", left["folder"], env=env)
    assert (code, error, list(spools.iterdir())) == (0, "", [])
    with client.reporter() as reporter:
        reporter.report_scores(name, 0, [1, 0], generation=generation)
    assert job.result(timeout=60).redrawn == {"retried": 2}
