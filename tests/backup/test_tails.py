"""A series keeps its newest late reports as the archives stored them. The test makes each round itself."""

import asyncio
import uuid
from contextlib import suppress
from pathlib import Path

import pytest

import clippool
from clippool.node.admin.operations import operate
from clippool.node.backup import parts, series, tails
from clippool.node.backup.keeper import Order
from clippool.node.backup.series import CLOSED, TAILS, Series, path_of
from clippool.node.backup.shipper import Shipper, _series_name
from clippool.node.backup.stores import open_store
from clippool.node.config import BackupSettings
from clippool.storage.encoding import unpack_reports
from tests.backup.site import PLAN, report
from tests.node.harness import cli
from tests.security.lab import Lab

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("lab")) as running:
        yield running


class Drill:
    """A closed job, whose late report for shard 1 is in a part, and those for 2 and 3 in tails."""

    def __init__(self, run, operator, client, folder):
        self.run, self.operator, self.client, self.folder = run, operator, client, folder
        self.series = Series(open_store(str(folder)), run(_series_name(operator)))
        self.job = client.submit(uuid.uuid4().hex, shards=9, **PLAN)
        report(client, self.job.id, [0])
        self.job.cancel()
        self.change_writer()
        for shard in 1, 2, 3:
            self.round(shard)

    def change_writer(self):
        nodes, settings = self.operator.config.nodes, BackupSettings(str(self.folder), 60)
        self.shipper = Shipper(self.operator, self.series, Order("", nodes[0].name, nodes, settings, ""))

    def round(self, *shards):
        for shard in shards:
            with suppress(clippool.ClippoolError):
                report(self.client, self.job.id, [shard], worker=f"late-{shard}")
        assert not self.run(self.shipper.save()).lacks
        self.shipper.tidy()

    def saved(self):
        found = parts.read(self.series.each(CLOSED), parts.all_marks(self.series), [])
        jobs = tails.added_to(found, tails.read(self.series))
        return [job for job in jobs if not job or job.closed.summary.id == self.job.id]

    def saved_shards(self):
        [job] = self.saved()
        assert not job.lacks_late
        return sorted(unpack_reports(job.packed.late).array["shard"].tolist())

    def tails(self):
        return [Path(self.series.location, path_of(TAILS, name)) for name in self.series.sizes(TAILS)]


@pytest.fixture
def drill(lab, tmp_path):
    with asyncio.Runner() as runner, lab.client() as client:
        operator = runner.run((operating := operate(lab.config, print, 600)).__aenter__())
        yield Drill(runner.run, operator, client, tmp_path)
        runner.run(operating.__aexit__(None, None, None))


def test_a_new_writer_takes_on_the_tails_and_copies_their_jobs_once_they_are_due(drill, monkeypatch):
    assert len(drill.series.sizes(CLOSED)) == 1 and drill.saved_shards() == [1, 2, 3]
    drill.change_writer()
    drill.round(4)
    drill.round(5)
    assert drill.tails() and drill.saved_shards() == [1, 2, 3, 4, 5]
    monkeypatch.setattr(tails, "KEPT_ROUNDS", 0)
    drill.change_writer()
    drill.round()
    assert not drill.tails() and drill.saved_shards() == [1, 2, 3, 4, 5]


def test_a_job_is_saved_again_if_its_tail_is_deleted(drill):
    for path in drill.tails():
        path.unlink()
    drill.round(4)
    assert drill.saved_shards() == [1, 2, 3, 4]


def test_damage_never_passes_for_a_whole_backup_and_the_next_writer_mends_it(drill):
    for path in drill.tails():
        path.write_bytes(path.read_bytes().replace(b"late-2", b"rotten"))
    assert drill.saved()[0].lacks_late
    path.write_bytes(path.read_bytes()[:-1])
    assert None in drill.saved()
    drill.change_writer()
    drill.round()
    assert not drill.tails() and drill.saved_shards() == [1, 2, 3]


def test_a_deleted_job_leaves_the_tails(drill):
    drill.job.delete()
    drill.round()
    assert not any(b"late-" in path.read_bytes() for path in drill.tails())
    assert drill.saved()[0].closed.is_deleted


def test_a_restore_has_the_tails_and_an_earlier_release_refuses_them(drill, tmp_path_factory, monkeypatch):
    with Lab(tmp_path_factory.mktemp("new")) as new, new.client() as client:
        cli("cluster", "restore", new.dir, drill.series.location)
        assert list(client.submit("new", from_job=drill.job.id).status().progress.counted) == [0, 1, 2, 3]
    monkeypatch.setattr(series, "FORMAT", 1)
    with pytest.raises(clippool.Invalid, match="needs a later release"):
        drill.series.last_round()
