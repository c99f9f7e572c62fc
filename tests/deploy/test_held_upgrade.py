"""An operator holds an upgrade to the next release, takes every node back, and then finishes it."""

import os
import subprocess

import pytest

from clippool.model.spec import FORMAT
from tests.deploy.mounts import steady_jobs
from tests.migration.releases import NEXT, prefix_of, python_of
from tests.migration.upgrading import format_of
from tests.node.harness import cli, eventually, settle
from tests.security.lab import Lab

pytestmark = pytest.mark.integration


def test_every_node_can_go_back_until_the_operator_finishes(tmp_path):
    old = {"n1", "n2", "n3"}

    def roll(change):
        for name in lab.names:
            lab.stop(name)
            change(name)
            lab.start(name)
            lab.wait_healthy()
            settle(lab)
        return advance()

    def upgrade(verb, code=0):
        command = python_of(NEXT, "-m", "clippool", "cluster", "upgrade", verb, lab.dir)
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode == code, done.stderr
        return done.stderr

    def status():
        return cli("cluster", env=os.environ | lab.env()).stdout

    def bodies(jobs):
        return [lab.call(lab.token, "GET", f"/v1/jobs/{job}").json["result"] for job in jobs]

    with (
        Lab(tmp_path, prefix=lambda name: [] if name in old else prefix_of(NEXT)) as lab,
        steady_jobs(lab.client) as advance,
        lab.client() as client,
    ):
        upgrade("hold")
        roll(old.remove)
        jobs = advance()
        results, half_done = bodies(jobs), client.submit("half-done", shards=2, deadline_s=600)
        with client.reporter("w", spool=False) as reporter:
            reporter.report_scores(half_done.id, 0, [1, 0])
        assert status().count(NEXT) == 3 and "upgrade is held" in status()
        assert format_of(lab) == FORMAT

        roll(old.add)
        assert bodies(jobs) == results
        with client.reporter("w", spool=False) as reporter:
            reporter.report_scores(half_done.id, 1, [1, 0])
        assert half_done.result(timeout=90).coverage == 1
        assert "n1, n2, n3" in upgrade("finish", code=1)

        roll(old.remove)
        assert format_of(lab) == FORMAT
        for _ in range(2):
            upgrade("finish")
        assert format_of(lab) == FORMAT + 1
        eventually(lambda: "upgrade" not in status())
        assert "no upgrade to hold" in upgrade("hold", code=1)
        assert bodies(jobs) == results
    assert not any("a reducer ended" in lab.log_path(name).read_text() for name in lab.names)
