"""Continuous backups to a folder, through faults of the cluster and of the store."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import clippool
from clippool.node.backup import backup_file, interrupted, packs, parts, series
from clippool.node.backup.stores import open_store
from tests.backup.site import PLAN, Site, finish, report, survive_the_loss_of_every_disk
from tests.node.harness import cli, eventually
from tests.worker.crew import Crew

pytestmark = pytest.mark.integration


@pytest.fixture
def store(tmp_path):
    (tmp_path / "store").mkdir()
    return tmp_path / "store"


def closed_in(location):
    found = series.find(open_store(location))
    jobs = parts.read(found.each(series.CLOSED), parts.all_marks(found), [])
    return sorted(job.closed.summary.id for job in jobs)


def files_in(location):
    return {path: path.read_bytes() for path in Path(location).rglob("*") if path.is_file()}


def test_a_cluster_that_loses_a_zone_and_then_every_disk_is_restored(tmp_path, store):
    survive_the_loss_of_every_disk(tmp_path / "cluster", store)


def test_late_reports_are_saved_without_the_counted_ones_unless_the_store_loses_those(tmp_path, store):
    def with_counted():
        saved = series.find(open_store(location))
        return [
            Path(location, series.path_of(series.CLOSED, name))
            for name, data in saved.each(series.CLOSED)
            if any(job.packed.counted for job in backup_file.read(backup_file.InMemory(name, data)))
        ]

    def report_late(shard):
        with suppress(clippool.ClippoolError):
            report(client, "old", [shard])
        site.wait_for_backup()

    with Site(tmp_path / "cluster", store) as site, site.client() as client:
        job = client.submit("old", shards=9, **PLAN)
        report(client, "old", [0])
        job.cancel()
        location = site.wait_for_backup().location
        report_late(1)
        first = with_counted()
        report_late(2)
        assert with_counted() == first
        for path in first:
            path.unlink()
        report_late(3)
        report_late(4)
        site.lose_every_disk()
        assert site.verb("restore", location)["jobs"] == 1
        assert list(client.submit("new", from_job="old").status().progress.counted) == [0, 1, 2, 3, 4]


def test_workers_finish_a_resumed_job_and_the_old_series_is_untouched(tmp_path, store):
    with Site(tmp_path / "cluster", store) as site, site.client() as client:
        crew, gate = Crew(site, tmp_path), tmp_path / "gate"
        try:
            params = {"gate": str(gate), "trail": str(crew.trail)}
            client.submit("run", shards=4, rollouts_per_shard=3, task=crew.task, params=params, **PLAN)
            client.submit("large", shards=200_000, **PLAN)
            with client.reporter("w") as reporter:
                reporter.report_many("large", np.arange(0, 200_000, 2), np.full(100_000, 0.5), 10, 20)
            client.job("run").set_priority(7)
            crew.hire("first")
            eventually(lambda: list(crew.trail.iterdir()))
            old = site.wait_for_backup().location
            crew.workers["first"].kill()
            site.lose_every_disk()
            before = files_in(old)
            assert site.verb("restore", old)["interrupted"] == ["large", "run"]
            assert list(client.job("large").status().result.counted) == list(range(0, 200_000, 2))
            assert site.verb("resume", old, "run")["jobs"] == {"run": "run-resumed"}
            assert client.job("run-resumed").priority() == client.job("run").priority() == 7
            gate.touch()
            crew.hire("second")
            result = client.job("run-resumed").result(timeout=90)
            assert (result.coverage, result.unknown_draws) == (1, 12)
            assert closed_in(site.wait_for_backup().location) == ["large", "run", "run-resumed"]
            assert files_in(old) == before
        finally:
            for worker in crew.workers.values():
                worker.kill()
                worker.wait()
            crew.client.close()


def test_faults_of_the_store_hurt_no_job_and_an_outage_is_named(tmp_path, store):
    with Site(tmp_path / "cluster", store) as site, site.client() as client:
        finish(client, "first")
        running = client.submit("open", shards=3, **PLAN)
        location = site.wait_for_backup().location
        assert site.verb("restore", store)["interrupted"] == [] and running.status().status == "running"
        assert site.verb("resume", store)["jobs"] == {}

        while store.exists():
            shutil.rmtree(store, ignore_errors=True)
        eventually(lambda: "No such file" in (site.backup().problem or ""))
        finish(client, "second")
        report(client, "open", [0])
        assert "s old, and it failed" in cli("cluster", env=os.environ | site.env()).stdout
        store.mkdir()
        site.wait_for_backup()
        assert closed_in(location) == ["first", "second"] and list(Path(location, "open").iterdir())

        for number in range(parts.MERGED_AT_ONCE):
            finish(client, f"small-{number}")
            site.wait_for_backup()
        running.cancel()
        eventually(lambda: not list(Path(location, "open").iterdir()), "the closed job's pieces to go")
        assert len(list(Path(location, "closed").iterdir())) < parts.MERGED_AT_ONCE
        jobs = closed_in(location)
        assert len(jobs) == parts.MERGED_AT_ONCE + 3

        site.wait_healthy()
        site.kill("n1", "n2")
        shutil.rmtree(Path(location, "closed"))
        eventually(lambda: "whose replicas are on n1, n2" in (site.backup().problem or ""))

        def is_saved_again():
            with suppress(clippool.ClippoolError):
                return closed_in(location) == jobs

        eventually(is_saved_again)
        told = site.verb("backup", tmp_path / "outage.db", code=1)
        assert "n1, n2" in told["lacks"][0] and "tokens" in told["lacks"][1]
        assert not (tmp_path / "outage.db").exists()
        assert sorted(job.closed.summary.id for job in backup_file.read(Path(told["file"]))) == jobs
        site.lose_every_disk()
        restored = site.verb("restore", told["file"], code=1)
        assert (restored["jobs"], restored["lacks"]) == (len(jobs), told["lacks"])


def test_the_next_writer_mends_damage_and_deletes_what_a_killed_one_left(tmp_path, store):
    with Site(tmp_path / "cluster", store) as site, site.client() as client:
        finish(client, "victim-closed")
        client.submit("victim-open", shards=3, **PLAN)
        report(client, "victim-open", [1])
        backup = site.wait_for_backup()
        site.power_off(*site.names)
        for path, data in files_in(backup.location).items():
            path.write_bytes(data.replace(b"victim", b"victor"))
        (left := Path(backup.location, "open", "1-a.v1.partial")).write_bytes(b"half")
        site.start(*site.names)

        def is_mended():
            jobs, damaged = packs.read_all(series.find(open_store(backup.location)))
            return not damaged and any(map(interrupted.entry_in, jobs.values())) and not left.exists()

        eventually(is_mended, "the open job to be saved again")
        eventually(lambda: "damaged" in (site.backup().problem or ""), "the damaged part to be named")
        Path(backup.location, site.wait_for_backup().problem.split()[-1]).unlink()
        eventually(lambda: not site.backup().problem, "the problem to end")
        site.wait_for_backup()
        site.lose_every_disk()
        restored = site.verb("restore", backup.location)
        assert (restored["jobs"], restored["interrupted"]) == (1, ["victim-open"])
        assert [one.shard for one in client.job("victim-open").reports()] == [1]
