"""A cluster of release 0.4 that was killed under load opens whole, and so does its backup."""

import json
import os

import pytest

import clippool
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster
from tests.migration.stored import from_fixture, unpack
from tests.node.harness import cli, eventually
from tests.plain_http import Api, report

FIXTURE = "cluster-0.4.tar.xz"


def check_closed(cluster, promised, jobs):
    api = Api(cluster)
    for job in jobs:
        assert {api("GET", f"/v1/jobs/{job}").body.decode() for _ in api.urls} == {promised["bodies"][job]}
        for now, then in zip(
            api("GET", f"/v1/jobs/{job}/reports").json["reports"], promised["reports"][job], strict=True
        ):
            assert then.items() <= now.items()
    with clippool.Client(cluster.urls, cluster.token) as client:
        heir = client.submit("heir", shards=3, deadline_s=600, from_job="late")
        heir.cancel()
        assert [one.estimate for one in heir.reports()] == [promised["saved"]["late"]["0"], 0.25]
        assert "suites" in [job.id for job in client.jobs(labels={"m": "x"}).jobs]
    eventually(lambda: "broken" in cli("workers", env=os.environ | cluster.env()).stdout)


@pytest.mark.parametrize("wiped", [None, "n2"])
def test_its_folders_open_whole(tmp_path, wiped):
    with from_fixture(tmp_path, FIXTURE) as cluster:
        promised, api = json.loads((tmp_path / "promised.json").read_text()), Api(cluster)
        if wiped:
            cluster.wipe(wiped)
        cluster.start(*cluster.names)
        cluster.wait_healthy()
        check_closed(cluster, promised, promised["bodies"])
        assert api("PUT", "/v1/jobs/new", {"shards": 1, "deadline_s": 9}, promised["token"]).status == 201
        unread = {job: saved for job, saved in promised["saved"].items() if job not in promised["bodies"]}
        assert len(unread) > 10 and "redone" in unread
        for job, saved in unread.items():
            rest = [shard for shard in range(promised["shards"][job]) if str(shard) not in saved]
            api.post([report(job, shard, generation=int(job == "redone")) for shard in rest])
            assert api.closed(job)["result"]["coverage"] == 1
            counted = {
                str(one["shard"]): one["estimate"]
                for one in api("GET", f"/v1/jobs/{job}/reports").json["reports"]
            }
            assert saved.items() <= counted.items()
        with clippool.Client(cluster.urls, cluster.token) as client:
            with client.reporter() as reporter:
                reporter.report_scores(
                    "open-suites", 39, [{"pass": 1, "cost": 0.5}, {"pass": 0, "cost": 0.2}]
                )
            assert client.job("open-suites").result(timeout=60).coverage == 1


def test_its_backup_restores(tmp_path):
    unpack(FIXTURE, tmp_path)
    with LocalCluster(tmp_path / "new", reducers=1, tuning=Tuning(keep_reports_s=1e10)) as cluster:
        cli("cluster", "restore", cluster.dir, tmp_path / "backup.db")
        check_closed(cluster, json.loads((tmp_path / "promised.json").read_text()), ["suites", "late"])
