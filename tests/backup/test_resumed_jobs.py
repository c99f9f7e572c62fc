"""The jobs that a restore interrupts, and that `cluster resume` carries on."""

import asyncio
import shutil

import pytest

from clippool.model.note import Note
from clippool.model.spec import key_of
from clippool.node.backup import copying, interrupted, recovery
from clippool.protocol.reports.reruns import have_failed
from tests.backup.site import PLAN, Site, report
from tests.backup.test_open_draws import Backup, copy_disks, go_back, story  # noqa: F401
from tests.backup.test_spent import spend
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
def test_a_redone_workers_old_report_gives_way_to_its_rerun_in_a_resumed_job(client):
    report(client, "redone-resumed", range(3), worker="good")
    (job := client.job("redone-resumed")).result(timeout=60)
    assert [one.worker for one in job.reports()] == ["good"] * 3


@pytest.mark.integration
def test_a_resumed_job_keeps_its_own_baseline(client):
    report(client, "compared-resumed", range(200), 0.5, lost=[])
    assert client.job("compared-resumed").result(timeout=60).stop.outcome == "worse"


@pytest.mark.integration
def test_so_does_a_job_that_its_team_carries_on(client):
    job = client.submit("carried", from_job="compared")
    report(client, "carried", range(200), 0.5, lost=[])
    assert job.result(timeout=60).stop.outcome == "worse"


@pytest.mark.slow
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
def test_an_interrupted_job_counts_its_running_draws_as_unmetered(story):  # noqa: F811
    async def test(world, leader, backup):
        await leader.write([*scores(range(4)), *scores(range(4, 8), stage=GRANTED)])
        await spend(world, 4)
        await backup.save()
        [job] = interrupted.close_all([backup.job()[1]], 9)
        assert job.closed.job.result.unmetered_draws >= 4

    story(test)


@pytest.mark.integration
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
        assert len(site.verb("restore", series)["renamed"]) == 1
        for _ in range(2):
            assert list(site.verb("resume", series)["jobs"].values()) == ["job-resumed"]
        with site.client() as client:
            assert list(client.job("job-resumed").status().progress.counted) == [0, 1]


@pytest.mark.slow
def test_a_resumed_job_allows_the_versions_that_its_team_had_allowed(tmp_path, monkeypatch):
    async def test(world):
        disks, backup = copy_disks(world), Backup(world, tmp_path, monkeypatch)
        await Leader(world).submit(shards=1)
        await world.call(lambda reducer: reducer.jobs.note(key_of("job"), Note(versions=["v2"])))
        await backup.save()
        await go_back(world, disks)
        now_ms = world.processes["n0/0"].reducer.ports.clock.wall_ns() // 10**6
        await copying.load(
            backup.operator, interrupted.close_all([backup.job()[1]], now_ms), [], copying.Summary()
        )
        backup.operator.nodes = lambda: asyncio.sleep(0, world.membership.nodes)
        assert (await recovery.resume(backup.operator, backup.series)).jobs == {"job": "job-resumed"}
        assert {"v2"} in [one.notes.versions for one in Leader(world, "job-resumed").holders().values()]

    run(test)


@pytest.mark.integration
def test_a_from_job_allows_for_a_worker_of_its_baseline_that_was_banned_since(tmp_path):
    spec, goal = {"shards": 200, "weighting": "shards", **PLAN}, {"baseline": "baseline"}
    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "cluster", store) as site, site.client() as client:
        baseline = client.submit("baseline", **spec)
        report(client, "baseline", range(20), 0.5, "broken")
        report(client, "baseline", range(20, 200), 0.5)
        baseline.result(timeout=60)
        client.submit("first", stop=goal, **spec).cancel()
        client.ban("broken")
        fresh = client.submit("fresh", stop=goal, **spec).status().spec.stop
        if fresh.baseline_doubted != ("broken",):
            pytest.fail("a fresh job does not doubt the worker either")
        carried = client.submit("carried", from_job="first", stop=goal, **spec).status().spec.stop
        assert carried.baseline_doubted == ("broken",)
