"""`record` and `check` know a cluster only by its URLs, and someone else causes the faults."""

import json
import os
import subprocess
import sys
import time

import pytest

from clippool.node.local import LocalCluster

pytestmark = pytest.mark.integration

SIMULATE = [sys.executable, "-m", "clippool", "simulate"]
# A short record need not have a job that these rules' forgeries fit.
NEED_RARE_JOBS = {"rollout_coverage_is_right", "clipped_is_flagged"}


def test_a_recorded_load_passes_and_its_forgeries_do_not(tmp_path):
    records = tmp_path / "records"
    with LocalCluster(tmp_path / "cluster", reducers=1) as cluster:
        command = [*SIMULATE, "record", records, "--tokens", cluster.dir / "secrets.json", "--seed", "1"]
        command += ["--light", "--shards", "200", "--workers", "9", "--rate", "6"]
        with subprocess.Popen(command, env=os.environ | cluster.env(), stderr=subprocess.PIPE) as load:
            try:
                assert b"seed 1" in load.stderr.readline()
                time.sleep(10)
                cluster.kill("n2")
                time.sleep(3)
                cluster.start("n2")
                cluster.wait_healthy()
            finally:
                load.terminate()
            assert b"done" in load.stderr.read()

    done = subprocess.run([*SIMULATE, "check", records, "--forge", "--json"], capture_output=True)
    summary = json.loads(done.stdout)
    assert summary["violations"] == []
    assert set(summary["forgeries_not_caught"]) <= NEED_RARE_JOBS
    assert min(summary["seen"][what] for what in ("redone", "taken over", "run by workers")) > 0
    assert b"gave 20" in subprocess.check_output([*SIMULATE, "check", records, "--job", "check-1-0-0"])
