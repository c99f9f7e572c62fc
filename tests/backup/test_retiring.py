"""A job's pieces leave a series only once a result there covers them. No operator need say anything."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.amendments import Amendment
from clippool.model.cluster import Node, Tuning
from clippool.model.note import Note
from clippool.model.spec import Spec, StoredSpec, key_of
from clippool.node.backup import keeper, packs, parts, retiring
from clippool.node.backup.closed_early import covers
from clippool.node.backup.reach import Reach
from clippool.node.backup.series import OPEN, Series
from clippool.node.backup.shipper import Shipper
from clippool.node.backup.stores import open_store
from clippool.node.config import BackupSettings
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap
from clippool.protocol.reports.reruns import pack_failed
from clippool.protocol.reports.values import Entry, RedoDecision
from clippool.server.changes import Cursor, Surveyed
from clippool.server.confirming import SavedChange
from clippool.storage.encoding import CheckedJob, PackedJob, pack_reports
from tests.backup.test_series import add_job
from tests.backup.test_writers import REPLICAS
from tests.protocol.test_fold import single, stored
from tests.storage.jobs import reports_of

ENTRY = Entry(
    "job", StoredSpec.of(Spec(shards=9, deadline_s=9)), 0, 1
)  # as `add_job` closes it, with shard 0
KEY = key_of("job")


def scored(shards):
    rows = (every := reports_of(0, range(9))).array[shards]
    rows["values"][:, 0, 2] = 20
    return replace(every, rows=rows.tobytes())


class Cluster:
    """It has the job open while `open` is set."""

    def __init__(self, tmp_path, monkeypatch):
        self.series, self.open, self.run = Series(open_store(str(tmp_path)), "one"), None, 1
        monkeypatch.setattr("clippool.node.backup.shipper.reach", self._reach)
        monkeypatch.setattr(retiring, "REST_PER_S", 0)
        self.change_writer()

    def change_writer(self):
        config = SimpleNamespace(settings=SimpleNamespace(tuning=Tuning()))
        order = keeper.Order("", "n1", [], BackupSettings("/store"), "one")
        self.writer = Shipper(mock.Mock(config=config, link=self), self.series, order)
        self.writer._save_ledger = self.writer._closed.save = mock.AsyncMock(return_value=True)

    async def _reach(self, *_, **__):
        nodes = [Node(name=name[:2], host="", port=0, reducers=1, ledger=True) for name in REPLICAS]
        versions = {KEY: hash((self.run, self.open.cursor.nonce))} if self.open else {}
        answer = Surveyed(nodes, None, list(range(PARTITIONS)), versions, now_ms=12, run=self.run)
        return Reach(nodes, PartitionMap.first([REPLICAS] * PARTITIONS), dict.fromkeys(REPLICAS, answer))

    async def call(self, *_):
        return [self.open]

    def rounds(self):
        for _ in range(3):
            asyncio.run(self.writer.save())
            self.writer.tidy()

    def save_open(self, shards, entry=ENTRY, redos=(), failed=()):
        every, note = scored(shards), Note(failed=pack_failed(np.isin(np.arange(9), failed)))
        self.open = SavedChange(Cursor(KEY, entry.nonce), entry, [every], list(redos), note)
        self.rounds()
        self.open = None

    def close(self, **options):
        add_job(self.series, "job", 11, counted=scored([0]), **options)
        self.rounds()

    def nonces(self):
        return [nonce for _, nonce in packs.read_all(self.series)[0]]


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    return Cluster(tmp_path, monkeypatch)


@pytest.mark.parametrize("has_new_writer", [False, True])
@pytest.mark.parametrize(
    ("saved", "result", "is_kept"),
    [
        ({"shards": [0]}, {}, False),
        ({"shards": [0, 1, 2]}, {}, True),
        ({"shards": [0], "redos": [RedoDecision("forgotten", [(5, 5)])]}, {}, True),
        ({"shards": [0], "failed": [5]}, {}, True),
        ({"shards": [0], "entry": replace(ENTRY, nonce=7)}, {}, True),
        ({"shards": [0]}, {"has_counted": False}, True),
    ],
    ids=["whole", "reports", "redo", "failure", "another job", "bare result"],
)
def test_a_series_keeps_what_a_result_from_old_disks_lacks(cluster, has_new_writer, saved, result, is_kept):
    cluster.save_open(**saved)
    cluster.run += 1
    if has_new_writer:
        cluster.change_writer()
    cluster.close(**result)
    assert bool(cluster.nonces()) == is_kept


def test_no_result_is_read_back_while_no_reducer_restarts(cluster, monkeypatch):
    monkeypatch.setattr(parts, "results_of", mock.Mock(side_effect=AssertionError))
    cluster.save_open([0])
    assert cluster.nonces()
    cluster.close()
    assert not cluster.series.sizes(OPEN)


def test_an_earlier_jobs_result_does_not_end_a_later_one_by_its_id(cluster):
    cluster.close()
    cluster.save_open([0], replace(ENTRY, nonce=7))
    cluster.rounds()
    assert cluster.nonces() == [7]


def test_a_deletion_erases_only_that_job_of_the_two_with_its_id(cluster):
    cluster.save_open([1, 2], replace(ENTRY, nonce=7, accepted_ms=5))
    cluster.run += 1
    cluster.save_open([0])
    assert sorted(cluster.nonces()) == [1, 7]
    cluster.writer._closed.amended.take((ENTRY.accepted_ms, KEY), Amendment(is_deleted=True))
    cluster.close()
    assert cluster.nonces() == [7]


@pytest.mark.parametrize("uri", ["", "s3://log"])
def test_a_result_covers_a_rollout_that_it_has_as_a_late_one(uri):
    entry = replace(ENTRY, stored=StoredSpec.of(spec := Spec(2, 9, rollouts_per_shard=2)))
    first, second = (single(at, uri=uri) for at in range(2))
    counted, saved = stored(spec, [first]), pack_reports(stored(spec, [first, second]))
    closed = conclude(Sealed(entry, counted, counted.digest(), [], Note(), "cancelled", False), 11)

    def is_covered(late):
        kept = pack_reports(stored(spec, late).with_uris_in_sources())
        result = CheckedJob(closed, PackedJob(b"", pack_reports(counted), kept))
        return covers(result, entry, [packs.Piece(KEY, entry.nonce, "reports", "", 0, 1, saved)])

    assert is_covered([second]) and not is_covered([]) and not is_covered([replace(second, uri="other")])


def test_a_backup_is_not_whole_as_of_a_round_that_lacked_a_jobs_draws(cluster):
    cluster.open = SavedChange(Cursor(KEY, ENTRY.nonce), ENTRY, [], [], Note())
    cluster.rounds()
    cluster.open.is_whole, times = False, []
    for _ in range(3):
        cluster.run += 1
        times.append(asyncio.run(cluster.writer.save()).whole_at)
    assert times[-1] in (None, times[0])
