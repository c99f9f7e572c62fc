"""A restore into a cluster that has a job open, but has lost its latest changes."""

import shutil
from contextlib import contextmanager

import pytest

from tests.backup.site import PLAN, Site, report
from tests.node.harness import eventually

pytestmark = pytest.mark.integration


def redo_the_liar(site):
    body = {"workers": ["liar"], "request": "first"}
    eventually(lambda: site.call(site.token, "POST", "/v1/jobs/job/redo", body).status == 200)


@contextmanager
def gone_back(tmp_path):
    """The cluster has shards 0 to 2. Its series has five more reports, a redo and a later deadline."""

    def restart(between):
        site.power_off(*site.names)
        between()
        site.start(*site.names)
        site.wait_healthy()

    def go_back():
        shutil.copytree(series, tmp_path / "as it was")
        shutil.rmtree(data)
        old.rename(data)

    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "site", store) as site:
        data, old = site.dir / "data", tmp_path / "old"
        with site.client() as client:
            client.submit("job", shards=10, **PLAN)
            report(client, "job", range(2))
            report(client, "job", [2], 0.0, "liar")
        restart(lambda: shutil.copytree(data, old))
        with site.client() as client:
            report(client, "job", [3, 4])
            report(client, "job", [5], 0.0, "liar")
            redo_the_liar(site)
            client.job("job").extend(deadline_s=7200)
            report(client, "job", [2, 6], generation=1)
        series = site.wait_for_backup().location
        restart(go_back)
        yield site, series


@pytest.mark.parametrize("history", ["not yet saved", "the same redos", "other redos"])
def test_a_job_that_is_open_on_old_disks_gets_its_later_changes_from_the_series(tmp_path, history):
    with gone_back(tmp_path) as (site, series), site.client() as client:
        job = client.job("job")
        assert list(job.status().progress.counted) == [0, 1, 2]
        if parts := history == "other redos":
            job.redo(shards=[0])
        if history == "not yet saved":
            series = tmp_path / "as it was"
        else:
            site.wait_for_backup()  # a round that began before most nodes were up says that it may lack some
        for _ in range(2):
            restored = site.verb("restore", series, code=int(parts))
            assert (restored["topped_up"], restored["open"]) == (["job"] * (not parts), [])
        assert job.status().progress.deadline_s == 7200
        job.cancel()
        counted = [(one.shard, one.worker) for one in job.reports()]
        assert counted == [(shard, "w") for shard in ((1, 3, 4) if parts else (0, 1, 2, 3, 4, 6))]


def test_a_redo_that_the_team_has_repeated_lets_no_void_report_back_and_voids_no_later_one(tmp_path):
    with gone_back(tmp_path) as (site, series), site.client() as client:
        redo_the_liar(site)
        report(client, "job", [2], generation=1)
        site.wait_for_backup()
        site.verb("restore", series, code=1)
        (job := client.job("job")).cancel()
        assert [one.shard for one in job.reports()] == [0, 1, 2, 3, 4]


def test_a_later_history_does_not_erase_a_redo_that_the_series_has(tmp_path):
    with gone_back(tmp_path) as (site, series):
        with site.client() as client:
            report(client, "job", [5])
            site.wait_for_backup()
            client.job("job").redo(shards=[0])
            report(client, "job", [7], generation=1)
        site.wait_for_backup(), site.wait_for_backup()
        site.lose_every_disk()
        assert site.verb("restore", series)["interrupted"] == ["job"]
        with site.client() as client:
            assert [(one.shard, one.worker) for one in client.job("job").reports()] == [
                (shard, "w") for shard in (1, 3, 4, 5, 7)
            ]


def test_a_forgotten_job_whose_id_was_submitted_again_comes_back_under_another(tmp_path):
    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "site", store) as site, site.client() as client:
        client.submit("job", shards=10, **PLAN)
        report(client, "job", range(3))
        old = site.wait_for_backup().location
        site.lose_every_disk()
        client.submit("job", shards=10, **PLAN)
        new = site.wait_for_backup().location
        site.power_off(*site.names)
        shutil.copytree(f"{new}/open", f"{old}/open", dirs_exist_ok=True)  # as if it had kept its series
        site.start(*site.names)
        site.wait_healthy()
        [(new_id, old_id)] = site.verb("restore", old)["renamed"].items()
        assert old_id == "job" and [one.shard for one in client.job(new_id).reports()] == [0, 1, 2]
        assert client.job("job").status().status == "running"
