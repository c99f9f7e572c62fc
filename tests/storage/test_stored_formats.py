"""Format 2, as it was first written. These files never change: a later format gets fixtures of its own."""

import asyncio
import shutil
from pathlib import Path

import pytest

from clippool.protocol.values import Search
from clippool.storage.archive import DiskArchive
from clippool.storage.log import FileLog
from tests.storage.jobs import key_of

FIXTURES = Path(__file__).parent.parent / "fixtures" / "reducer-v2"


def test_a_log_and_an_archive_of_format_2_open(tmp_path):
    async def run():
        folder = shutil.copytree(FIXTURES, tmp_path / "reducer")
        records, intact = FileLog(folder / "wal", pytest.fail).replay()
        assert (list(records), intact) == ([b"one", b"two", b"three"], True)
        archive = DiskArchive(folder / "archive", pytest.fail)
        assert archive.intact and len(archive) == 7
        assert b'"Job-6"' in archive.lookup(key_of(6)).body
        assert (await archive.counted(key_of(2))).array["shard"].tolist() == [0, 1, 2, 3, 4]
        assert (await archive.late(key_of(2))).array["shard"].tolist() == [9, 900]
        assert [job.key for job in (await archive.search(Search(5, labels={"run": "3"}))).jobs] == [key_of(3)]

    asyncio.run(run())
