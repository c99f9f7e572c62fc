"""A cluster of each release that was killed under load opens whole, and so do its backup and its spool."""

import json
import os
import subprocess

import pytest

import clippool
from clippool.analysis.audit import verify
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster
from clippool.pooling.reports import VERSIONS
from tests.migration.stored import from_fixture, unpack
from tests.node.harness import cli, command, eventually
from tests.plain_http import Api, report

pytestmark = pytest.mark.integration

RELEASES = "0.4", "0.5", "0.6", "0.7", "0.8", "0.9", "0.10", "0.11", "0.12", "0.13", "0.14", "0.15", "0.16"
WITH_ROLLOUTS = RELEASES[RELEASES.index("0.10") :]  # and with deletions, labels and a continuous backup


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


def check_rollouts_and_amendments(client, release):
    saved = [(*divmod(number, 4), f"logs/{number}") for number in range(12)]
    client.submit("late-heir", from_job="late-singly")
    for job in map(client.job, ["singly", "late-heir"]):
        result = job.result(timeout=60)
        assert (result.plain_mean, result.redrawn) == (0.5, {"error": 1})
        assert [(one.shard, one.rollout, one.uri) for one in job.rollouts()] == saved
        checked = verify(job.status(), list(job.reports()))
        older = f"clippool {release}" if result.estimator_version not in VERSIONS else None
        assert (checked.matches, checked.recompute_with) == (True, older)
    assert client.compare("singly", "late-heir").difference == pytest.approx(0)
    with pytest.raises(clippool.Deleted):
        client.job("deleted").status()
    assert [job.id for job in client.jobs(labels={"sweep": "june"}).jobs] == ["labelled"]
    assert client.job("labelled").shared_with() == ["guests"]
    assert client.limits() == {"gpus": 7} and client.quotas()["team"].open_jobs == 50


def finish_rollouts(client, job):
    with client.reporter("last") as reporter:
        for number in range(7, 12):
            reporter.report_rollout(job, *divmod(number, 4), number % 2)
    assert client.job(job).result(timeout=60).plain_mean == 0.5
    assert [one.uri for one in client.job(job).rollouts()][:7] == [f"logs/{number}" for number in range(7)]


def finish_lasting_jobs(cluster, client):
    env = os.environ | cluster.env()
    cli("resend", cluster.dir / "spool", env=env)
    assert client.job("spooled").result(timeout=60).plain_mean == pytest.approx(0.45)
    assert client.job("spooled-metrics").result(timeout=60).metrics["cost"].plain_mean == pytest.approx(2.75)

    held, goal = client.job("held"), client.job("goal")
    assert [failure.error for failure in held.status().progress.failures] == ["out of memory"]
    with client.reporter("last") as reporter:
        reporter.report("resumed", 2, 0.5, 90, 20)
        reporter.report("uneven", 9, 0.5, 20, 3)
        reporter.report("held", 9, 0.25, 90, 20)
        for shard in Api(cluster)("GET", "/v1/jobs/goal/wanted?count=400").json["shards"]:
            reporter.report_scores("goal", shard, [1, 1, 1, shard % 2])
    held.close(expect=10)
    result = held.result(timeout=60)
    assert result.plain_mean == 0.25 and list(result.flags["conflicting"]) == list(range(9))
    assert client.job("resumed").result(timeout=60).coverage == 1
    assert client.job("uneven").result(timeout=60).rollout_coverage == 1  # its size was a limit, and no plan
    assert goal.result(timeout=60).closed_by == "stopped"

    with subprocess.Popen(command("worker", "--task", "frozen_task:run"), cwd=cluster.dir, env=env) as worker:
        try:
            assert client.job("open-task").result(timeout=90).rollouts == 120
        finally:
            worker.kill()
    assert sum(one.worker == "frozen" for one in client.job("open-task").reports()) >= 27
    for job in "held", "resumed", "uneven", "goal", "open-task", "task", "baseline":
        cli("verify", job, env=env)


@pytest.mark.parametrize("wiped", [None, "n2"])
@pytest.mark.parametrize("release", RELEASES)
def test_its_folders_open_whole(tmp_path, release, wiped):
    with from_fixture(tmp_path, f"cluster-{release}.tar.xz") as cluster:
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
            if release != "0.4":
                finish_lasting_jobs(cluster, client)
            if release in WITH_ROLLOUTS:
                check_rollouts_and_amendments(client, release)
                finish_rollouts(client, "open-singly")
                assert client.job("lengthened").status().progress.deadline_s == 10**7
                assert len(client.job("spooled-singly").rollouts()) == 3
                assert [one.shard for one in client.job("spooled-singly").status().progress.failures] == [1]


@pytest.mark.parametrize(
    ("release", "backup"),
    [*((one, "backup.db") for one in RELEASES), *((one, "series") for one in WITH_ROLLOUTS)],
)
def test_its_backup_restores(tmp_path, release, backup):
    unpack(f"cluster-{release}.tar.xz", tmp_path)
    promised = json.loads((tmp_path / "promised.json").read_text())
    with (
        LocalCluster(tmp_path / "new", reducers=1, tuning=Tuning(keep_reports_s=1e10)) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        cli("cluster", "restore", cluster.dir, tmp_path / backup, "--current")
        check_closed(cluster, promised, [job for job in promised["bodies"] if not job.startswith("job-")])
        if release in WITH_ROLLOUTS:
            check_rollouts_and_amendments(client, release)
        if backup == "series":
            cli("cluster", "resume", cluster.dir, tmp_path / backup)
            finish_rollouts(client, "open-singly-resumed")
            assert client.job("open-task-resumed").status().progress.coverage >= 0.9
