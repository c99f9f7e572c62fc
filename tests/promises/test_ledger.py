"""What the ledger is needed for, and what it is not."""

import os
import signal

import pytest

from clippool.node.local import LocalCluster
from tests.node.harness import cli, eventually
from tests.plain_http import Api

pytestmark = pytest.mark.integration


def run_jobs(api, count):
    jobs = [api.submit() for _ in range(count)]
    for job in jobs:
        api.save(job, range(10))
    return {job: api.closed(job) for job in jobs}


def test_jobs_go_on_with_no_ledger_and_one_node_down(own):
    api = Api(own)
    own.kill("n3")
    api.urls = api.urls[:2]
    for name in ("n1", "n2"):
        os.kill(own.ledger_pid(name), signal.SIGSTOP)
    eventually(lambda: "ledger" in (own.trouble("n1") or ""))
    assert {job["status"] for job in run_jobs(api, 10).values()} == {"final"}
    assert api("GET", "/v1/cluster").status == 200


def test_with_five_ledger_members_earlier_jobs_outlast_two_lost_disks(tmp_path):
    with LocalCluster(tmp_path, nodes=5, reducers=1) as five:
        api = Api(five)
        closed = run_jobs(api, 20)
        cli("cluster", "ledger", five.dir, ",".join(five.names))
        five.wipe("n1")
        five.wipe("n2")
        api.urls = api.urls[2:]
        assert {job: api.closed(job) for job in closed} == closed
        assert len(run_jobs(api, 20)) == 20
