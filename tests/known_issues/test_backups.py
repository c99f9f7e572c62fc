"""What a series cannot give back after most of a cluster's disks have gone back in time."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from clippool.model.cluster import Tuning
from clippool.model.spec import key_of
from clippool.node.backup import interrupted, keeper, packs
from clippool.node.backup.reach import Reach
from clippool.node.backup.series import OPEN, Round, Series
from clippool.node.backup.shipper import Shipper
from clippool.node.backup.stores import open_store
from clippool.node.config import BackupSettings
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap
from clippool.server.changes import Surveyed
from clippool.storage.encoding import pack_reports
from tests.backup.test_changes import ENTRY
from tests.backup.test_series import add_job
from tests.backup.test_writers import REPLICAS
from tests.storage.jobs import reports_of


@pytest.fixture
def series(tmp_path):
    return Series(open_store(str(tmp_path)), "one")


def add_open_job(series, entry, shards):
    head = packs.Piece(key_of(entry.id), entry.nonce, "entry", "", 0, entry.accepted_ms, b"")
    pieces = [head._replace(value=msgspec.msgpack.encode(entry))]
    pieces += [head._replace(kind="reports", value=pack_reports(reports_of(0, [one]))) for one in shards]
    series.add(OPEN, entry.accepted_ms, packs.pack(pieces))


def saved_reports(series):
    return sum(one.kind == "reports" for some in interrupted.read_pieces(series)[0].values() for one in some)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore reads only the later job of an id")
def test_a_forgotten_jobs_reports_come_back_after_its_id_was_submitted_again(series):
    add_open_job(series, ENTRY, range(3))
    add_open_job(series, replace(ENTRY, nonce=ENTRY.nonce + 2, accepted_ms=ENTRY.accepted_ms + 1), [])
    assert saved_reports(series) == 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only an operator's command tells the writer of old disks"
)
def test_a_series_keeps_the_reports_that_a_result_from_old_disks_lacks(series, monkeypatch):
    add_open_job(series, replace(ENTRY, id="job", accepted_ms=1), range(3))
    series.replace_rounds([], Round(10, 10))
    add_job(series, "job", 11)  # which counts one shard
    answers = {name: Surveyed([], None, list(range(PARTITIONS)), {}, now_ms=12) for name in REPLICAS}
    now = Reach([], PartitionMap.first([REPLICAS] * PARTITIONS), answers)
    monkeypatch.setattr("clippool.node.backup.shipper.reach", mock.AsyncMock(return_value=now))
    operator = mock.Mock(config=SimpleNamespace(settings=SimpleNamespace(tuning=Tuning())))
    shipper = Shipper(operator, series, keeper.Order("", "n1", [], BackupSettings("/store"), "one"))
    shipper._save_ledger = shipper._closed.save = mock.AsyncMock(return_value=True)
    asyncio.run(shipper.save())
    shipper.tidy()
    assert saved_reports(series) == 3
