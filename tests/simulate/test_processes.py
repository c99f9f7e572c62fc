"""A refusal that the checker's load meets belongs in its record, and must not end the parent's run."""

import subprocess
import sys

import pytest

pytestmark = pytest.mark.integration

PROGRAM = """
import os, sys
import clippool
from clippool.simulate.processes import SPAWN, answer_for_own_reports

url, token, job, whose = sys.argv[1:]

def load():
    if whose == "own":
        answer_for_own_reports()
    clippool.Client(url, token).reporter("w", wait_for_job_s=0).report(job, 0, 0.5, 50.0, 20)
    os._exit(0)

if __name__ == "__main__":
    with clippool.Client(url, token):
        child = SPAWN.Process(target=load)
        child.start()
        child.join()
    sys.exit(child.exitcode)
"""


@pytest.mark.parametrize(("whose", "is_raised"), [("own", False), ("parents", True)])
def test_a_child_that_answers_for_its_reports_raises_nothing_in_its_parent(
    cluster, name, tmp_path, whose, is_raised
):
    (program := tmp_path / "program.py").write_text(PROGRAM)
    command = [sys.executable, program, cluster.urls[0], cluster.token, name, whose]
    done = subprocess.run(command, capture_output=True, text=True)
    assert ("Undelivered" in done.stderr, done.returncode) == (is_raised, int(is_raised)), done.stderr
