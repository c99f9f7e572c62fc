"""Open bugs of the jobs that a restore interrupts, and that `cluster resume` carries on."""

import shutil

import pytest

from clippool.node.backup import interrupted
from clippool.protocol.reports.reruns import have_failed
from tests.backup.site import PLAN, Site, report
from tests.backup.test_open_draws import Backup, story  # noqa: F401
from tests.backup.test_spent import spend
from tests.known_issues.test_bounds import known
from tests.protocol.written import GRANTED, Row
from tests.reducer.staging import run
from tests.reducer.test_held_draws import Leader, no_other_leader, scores  # noqa: F401


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    """After a disaster, and a restore into a cluster that has another job named `baseline`."""
    compared = {"shards": 200, "weighting": "shards", **PLAN}

    def make_baseline(client, score):
        job = client.submit("baseline", **compared)
        report(client, "baseline", range(200), score)
        job.result(timeout=60)

    with Site(tmp_path_factory.mktemp("site") / "cluster", tmp_path_factory.mktemp("store")) as site:
        with site.client() as client:
            redone = client.submit("redone", shards=3, **PLAN)
            report(client, "redone", [0], 0.0, "broken")
            redone.redo(workers=["broken"])
            report(client, "redone", [1], 0.0, "broken", generation=0)
            make_baseline(client, 0.9)
            client.submit("compared", stop={"baseline": "baseline"}, **compared)
            old = site.wait_for_backup().location
        site.lose_every_disk()
        with site.client() as client:
            make_baseline(client, 0.1)
            site.verb("restore", old)
            site.verb("resume", old)
            yield client


@pytest.mark.integration
@known("an interrupted job does not keep its redone workers in `Closed.outdated`")
def test_a_redone_workers_old_report_gives_way_to_its_rerun_in_a_resumed_job(client):
    report(client, "redone-resumed", range(3), worker="good")
    (job := client.job("redone-resumed")).result(timeout=60)
    assert [one.worker for one in job.reports()] == ["good"] * 3


@pytest.mark.integration
@known("a resumed job looks its baseline up by an id that the restore has left to another job")
def test_a_resumed_job_keeps_its_own_baseline(client):
    report(client, "compared-resumed", range(200), 0.5, lost=[])
    assert client.job("compared-resumed").result(timeout=60).stop.outcome == "worse"


@pytest.mark.slow
@known("with no plan of rollouts, an unfinished shard is marked as failed, and not its missing rollouts")
def test_an_interrupted_jobs_saved_scores_stay_first_draws_under_max_rollouts(tmp_path, monkeypatch):
    async def test(world):
        sizes = {"rollouts_per_shard": None, "max_rollouts_per_shard": 4}
        leader, backup = await Leader(world).submit(shards=1, **sizes), Backup(world, tmp_path, monkeypatch)
        await leader.write([*scores(range(3)), Row(3, GRANTED)])
        await backup.save()
        [job] = interrupted.close_all([backup.job()[1]], 9)
        assert not have_failed(job.closed.failed, 1).any()

    run(test)


@pytest.mark.slow
@known("a backup leaves out a rollout whose only draw is open")
def test_an_interrupted_job_counts_its_running_draws_as_unmetered(story):  # noqa: F811
    async def test(world, leader, backup):
        await leader.write([*scores(range(4)), *scores(range(4, 8), stage=GRANTED)])
        await spend(world, 4)
        await backup.save()
        [job] = interrupted.close_all([backup.job()[1]], 9)
        assert job.closed.job.result.unmetered_draws >= 4

    story(test)


@pytest.mark.integration
@known("a restore takes a job that an earlier restore interrupted to lack nothing")
def test_a_second_restore_brings_the_reports_that_were_saved_since_the_first(tmp_path):
    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "cluster", store) as site:
        with site.client() as client:
            client.submit("job", shards=3, **PLAN)
            report(client, "job", [0])
            series = site.wait_for_backup().location
            site.power_off(*site.names)
            shutil.copytree(series, earlier := tmp_path / "earlier")
            site.start(*site.names)
            site.wait_healthy()
            report(client, "job", [1])
            site.wait_for_backup()
        site.lose_every_disk()
        site.verb("restore", earlier)
        site.verb("restore", series)
        resumed = site.verb("resume", series)["jobs"].values()
        with site.client() as client:
            assert [0, 1] in [list(client.job(one).status().progress.counted) for one in resumed]
