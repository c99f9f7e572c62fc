"""Data that the first release stored. These files never change: a later format gets fixtures of its own."""

import asyncio
import shutil
from pathlib import Path

import pytest
from clippool.reducer.archive import SqliteArchive
from clippool.reducer.held import Contents
from clippool.reducer.log import FileLog
from clippool.reducer.messages import Reports
from clippool.reducer.replay import Replayed

from clippool.ledger.records import Closed, Entry
from clippool.ledger.values import load
from clippool.model.spec import key_of

FIXTURES = Path(__file__).parent.parent / "fixtures" / "reducer-v1"
KEY = key_of("fixture")


@pytest.fixture
def folder(tmp_path):
    return shutil.copytree(FIXTURES, tmp_path / "reducer")


@pytest.fixture
def closed():
    return load((FIXTURES / "closed.bin").read_bytes(), Closed)


def test_a_stored_result_renders_the_same_bytes(closed):
    assert closed.body == (FIXTURES / "closed.json").read_bytes()
    assert list(closed.counted) == list(range(0, 300, 2))


def test_an_open_job_comes_back_from_its_entry_and_its_log(folder, closed):
    async def replay():
        return Replayed(FileLog(folder / "log", pytest.fail))

    entry, past = load((FIXTURES / "entry.bin").read_bytes(), Entry), asyncio.run(replay())
    job = Contents(KEY, entry.spec, now=100)
    past.restore(job, now=100)
    assert entry.spec == closed.job.spec
    assert job.table.digest() == closed.digest
    assert list(job.chosen) == [closed.digest]
    assert (job.opened_at, job.note().map_ended) == (70, True)
    assert job.note().failures == closed.job.result.failures
    assert past.judge(entry.slots[0], job.caught_up_since, "voucher") == (False, True)


def test_archived_reports_match_their_result(folder, closed, no_damage):
    reports = load(asyncio.run(SqliteArchive(folder / "archive.db", no_damage).get(KEY)), Reports)
    assert reports.digest() == closed.digest
    assert reports.names == {key_of("w1"): "w1"}


def test_a_later_format_is_refused_by_name():
    with pytest.raises(RuntimeError, match="format 2"):
        load(b"\x02", Closed)
