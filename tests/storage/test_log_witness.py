"""The witness vouches for the log that its run left, and for no other."""

import asyncio
import os
import shutil

import pytest

from clippool.storage import off_disk
from clippool.storage.log import FileLog
from clippool.storage.log_end import LogEnd, LogWitness
from clippool.storage.log_writer import LogWriter
from tests.storage.test_log import durable


@pytest.fixture(autouse=True)
def memory(tmp_path_factory, monkeypatch):
    monkeypatch.setattr(off_disk, "SHARED_MEMORY", folder := tmp_path_factory.mktemp("memory"))
    return folder


def open_log(folder, supervision_id="reader", on_failure=pytest.fail):
    witness = LogWitness(off_disk.OffDiskNote(folder, "reducer-0"), supervision_id)
    log = FileLog(folder / "wal", on_failure, LogEnd(folder / "wal", witness))
    log.use_latest_format()
    return log


async def write(log):
    log.append(b"record")
    await durable(log)


def test_it_vouches_for_no_copy_that_lacks_a_block_nor_after_a_reboot(tmp_path):
    async def run():
        await write(log := open_log(tmp_path, "first"))
        shutil.copytree(tmp_path / "wal", tmp_path / "copy")
        await write(log)
        assert open_log(tmp_path).witnessed_id == "first"
        (tmp_path / "wal").rename(tmp_path / "own")
        (tmp_path / "copy").rename(tmp_path / "wal")
        assert open_log(tmp_path).replay()[1] and open_log(tmp_path).witnessed_id is None
        shutil.rmtree(tmp_path / "wal")
        (tmp_path / "own").rename(tmp_path / "wal")
        assert open_log(tmp_path).witnessed_id == "first"
        off_disk.forget_notes(tmp_path)
        assert open_log(tmp_path).witnessed_id is None

    asyncio.run(run())


def test_it_does_not_vouch_after_a_run_that_it_did_not_see(tmp_path):
    async def run():
        await write(open_log(tmp_path, "first"))
        await write(FileLog(tmp_path / "wal", pytest.fail, LogEnd(tmp_path / "wal")))
        assert open_log(tmp_path).witnessed_id is None

    asyncio.run(run())


def test_it_does_not_vouch_after_a_failed_write(tmp_path, monkeypatch):
    async def run():
        failures = []
        await write(log := open_log(tmp_path, "first", failures.append))
        monkeypatch.setattr(LogWriter, "write", lambda *_: os.close(-1))
        log.append(b"record")
        while not failures:
            await asyncio.sleep(0.001)
        assert open_log(tmp_path).witnessed_id is None

    asyncio.run(run())


def test_a_folder_that_others_may_write_to_is_not_used(tmp_path, memory):
    off_disk.OffDiskNote(tmp_path, "note").write(b"kept")
    assert off_disk.OffDiskNote(tmp_path, "note").read() == b"kept"
    next(memory.iterdir()).chmod(0o777)
    assert off_disk.OffDiskNote(tmp_path, "note").read() == b""
