"""An operator holds an upgrade from the real release 0.9, takes every node back, and then finishes it."""

import os

import pytest

import clippool
from tests.deploy.mounts import steady_jobs
from tests.migration.releases import prefix_of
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

    def takes_a_new_field():
        spec = {"shards": 1, "deadline_s": 600, "seeded": True}
        return lab.call(lab.token, "PUT", "/v1/jobs/new-field", spec).status < 300

    def status():
        return cli("cluster", env=os.environ | lab.env()).stdout

    def bodies(jobs):
        return [lab.call(lab.token, "GET", f"/v1/jobs/{job}").json["result"] for job in jobs]

    with (
        Lab(tmp_path, prefix=lambda name: prefix_of("0.9.0") if name in old else []) as lab,
        steady_jobs(lab.client) as advance,
        lab.client() as client,
    ):
        cli("cluster", "upgrade", "hold", lab.dir)
        roll(old.remove)
        jobs = advance()
        results, half_done = bodies(jobs), client.submit("half-done", shards=2, deadline_s=600)
        with client.reporter("w", spool=False) as reporter:
            reporter.report_scores(half_done.id, 0, [1, 0])
        assert status().count(clippool.__version__) == 3 and "upgrade is held" in status()
        assert not takes_a_new_field()

        roll(old.add)
        assert bodies(jobs) == results
        with client.reporter("w", spool=False) as reporter:
            reporter.report_scores(half_done.id, 1, [1, 0])
        assert half_done.result(timeout=90).coverage == 1
        assert "n1, n2, n3" in cli("cluster", "upgrade", "finish", lab.dir, code=1).stderr

        roll(old.remove)
        assert not takes_a_new_field()
        for _ in range(2):
            cli("cluster", "upgrade", "finish", lab.dir)
        eventually(takes_a_new_field)
        eventually(lambda: "upgrade" not in status())
        assert "no upgrade to hold" in cli("cluster", "upgrade", "hold", lab.dir, code=1).stderr
        assert bodies(jobs) == results
    assert not any("a reducer ended" in lab.log_path(name).read_text() for name in lab.names)
