"""Each format, as it was first written. These files never change: a later format gets fixtures of its own."""

import asyncio
import shutil
import subprocess
from pathlib import Path

import pytest

from clippool.protocol.reports.values import Search
from clippool.storage.archive import DiskArchive
from clippool.storage.log import FileLog
from tests.migration.releases import python_of
from tests.storage.jobs import key_of

FIXTURES = Path(__file__).parent.parent / "fixtures" / "reducer-v2"
LOG_3 = FIXTURES.with_name("reducer-v3") / "wal"  # its last segment is in a file that held an earlier one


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


def test_a_log_of_format_3_opens(tmp_path):
    async def run():
        records, intact = FileLog(shutil.copytree(LOG_3, tmp_path / "reducer" / "wal"), pytest.fail).replay()
        assert (list(records), intact) == ([b"one", b"two" * 2000, b"three"], True)

    asyncio.run(run())


@pytest.mark.integration
def test_release_0_4_refuses_a_log_of_format_3_and_leaves_it_as_it_is(tmp_path):
    folder = shutil.copytree(LOG_3, tmp_path / "reducer" / "wal")
    code = "import sys, pathlib, clippool.storage.log as log; log.FileLog(pathlib.Path(sys.argv[1]), print)"
    done = subprocess.run(python_of("0.4.0", "-c", code, folder), capture_output=True, text=True)
    assert "format 3, which needs a later release" in done.stderr
    assert {p.name: p.read_bytes() for p in folder.iterdir()} == {
        p.name: p.read_bytes() for p in LOG_3.iterdir()
    }
